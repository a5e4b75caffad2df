#include "linux/kernel/hub_socket.hpp"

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

HubSocket::HubSocket(Maps& maps, bool run_before)
    : maps_(maps), sender_(open_socket(AF_PACKET, SOCK_RAW, 0)) {
  if (!run_before) return;
  asker_ = open_socket(AF_PACKET, SOCK_RAW, 0);
  bind_to(asker_, sockaddr_ll{.sll_family = AF_PACKET,
                              .sll_protocol = htons(bpf::Question::kEtherType),
                              .sll_ifindex = static_cast<int>(if_nametoindex(kHubName))});
}

void HubSocket::send(Bytes frame) {
  const sockaddr_ll hub{.sll_family = AF_PACKET,
                        .sll_protocol = htons(Reader(frame.subspan(size_t{2} * ETH_ALEN)).u16()),
                        .sll_ifindex = static_cast<int>(std::atomic_ref(maps_.tables().hub).load())};
  sendto(sender_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&hub), sizeof hub);
}

bool HubSocket::exchange(Buffer& frame) {
  const std::scoped_lock lock(asking_);
  pollfd answer{.fd = asker_.get(), .events = POLLIN};
  if (asker_ && ::send(asker_.get(), frame.data(), frame.size(), 0) >= 0 &&
      poll(&answer, 1, kLongestWaitMs) == 1 &&
      recv(asker_.get(), frame.data(), frame.size(), 0) == std::ssize(frame))
    return true;
  asker_ = {};
  return false;
}

}  // namespace tidemesh::os
