#include "linux/kernel/last_flows.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>

#include "linux/bpf/hub_frames.hpp"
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

std::optional<bpf::FlowSet> LastFlows::of(Ipv4 owner) {
  std::array<uint8_t, ETH_HLEN + sizeof(bpf::FlowSet)> frame{};
  const bpf::HubHeader header{.owner = owner.value};
  const uint16_t type = htons(bpf::kFlowsOfPhone);
  std::memcpy(frame.data(), &header, sizeof header);
  std::memcpy(&frame[sizeof header], &type, sizeof type);
  pollfd answer{.fd = socket_.get(), .events = POLLIN};
  if (!socket_ || send(socket_.get(), frame.data(), frame.size(), 0) < 0 ||
      poll(&answer, 1, kLongestWaitMs) != 1 ||
      recv(socket_.get(), frame.data(), frame.size(), 0) != std::ssize(frame)) {
    socket_ = {};
    return std::nullopt;
  }
  bpf::FlowSet set{};
  std::memcpy(&set, &frame[ETH_HLEN], sizeof set);
  return set;
}

}  // namespace tidemesh::os
