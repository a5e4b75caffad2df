#include "linux/kernel/last_flows.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>

#include "linux/kernel/routes.hpp"

namespace tidemesh::os {
namespace {

// The answer is there when the question has been sent, unless the kernel has left its packets to a thread.
constexpr int kLongestWaitMs = 50;

}  // namespace

LastFlows::LastFlows() : socket_(open_socket(AF_PACKET, SOCK_RAW, 0)) {
  bind_to(socket_, sockaddr_ll{.sll_family = AF_PACKET,
                               .sll_protocol = htons(bpf::kFlowsOfPhone),
                               .sll_ifindex = static_cast<int>(if_nametoindex(kHubName))});
}

template <typename Content>
bool LastFlows::ask(bpf::PageQuestion question, Content& content) {
  std::array<uint8_t, ETH_HLEN + sizeof content> frame{};
  const uint16_t type = htons(bpf::kFlowsOfPhone);
  std::memcpy(frame.data(), &question, sizeof question);
  std::memcpy(&frame[sizeof question], &type, sizeof type);
  std::memcpy(&frame[ETH_HLEN], &content, sizeof content);
  pollfd answer{.fd = socket_.get(), .events = POLLIN};
  if (!socket_ || send(socket_.get(), frame.data(), frame.size(), 0) < 0 ||
      poll(&answer, 1, kLongestWaitMs) != 1 ||
      recv(socket_.get(), frame.data(), frame.size(), 0) != std::ssize(frame)) {
    socket_ = {};
    return false;
  }
  std::memcpy(&question, frame.data(), sizeof question);
  std::memcpy(&content, &frame[ETH_HLEN], sizeof content);
  return question.wants == bpf::PageQuestion::found;
}

std::vector<bpf::FlowStore::Page> LastFlows::of(Ipv4 owner) {
  std::vector<bpf::FlowStore::Page> pages;
  for (uint32_t number = 0; number < bpf::kPages; ++number) {
    bpf::FlowStore::Page& page = pages.emplace_back();
    if (!ask({owner.value, number, bpf::PageQuestion::flows}, page.set)) break;
    page.read_ends([&](uint32_t word, bpf::PageEnds& ends) {
      return ask({owner.value, bpf::page_of_ends(number, word), bpf::PageQuestion::ends}, ends);
    });
  }
  if (!socket_) pages.clear();
  return pages;
}

std::optional<bpf::Gate> LastFlows::gate_of(bpf::ConnectionKey connection) {
  auto words = std::bit_cast<std::array<__u32, 3>>(connection);
  if (!ask({.wants = bpf::PageQuestion::gate}, words)) return std::nullopt;
  return bpf::Gate{words[0], words[1]};
}

}  // namespace tidemesh::os
