#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kBatchBytes = 16384;

// The errno in an NLMSG_ERROR or NLMSG_DONE.
int error_in(const nlmsghdr& message) { return -*static_cast<const int*>(NLMSG_DATA(&message)); }

}  // namespace

Request& Request::bytes(uint16_t type, Bytes value) {
  if (message()->nlmsg_len + RTA_SPACE(value.size()) > bytes_.size())
    fail(EMSGSIZE, "cannot build a netlink request");
  auto* attribute = reinterpret_cast<rtattr*>(&bytes_[message()->nlmsg_len]);
  *attribute = {static_cast<uint16_t>(RTA_LENGTH(value.size())), type};
  std::ranges::copy(value, static_cast<uint8_t*>(RTA_DATA(attribute)));
  message()->nlmsg_len += RTA_SPACE(value.size());
  return *this;
}

Request& Request::nest(uint16_t type, const std::function<void(Request&)>& fill) {
  const uint32_t start = message()->nlmsg_len;
  fill(bytes(type | NLA_F_NESTED, {}));
  reinterpret_cast<rtattr*>(&bytes_[start])->rta_len = message()->nlmsg_len - start;
  return *this;
}

Bytes Attributes::bytes(uint16_t type) const {
  int left = all_.size();
  for (const auto* attribute = reinterpret_cast<const rtattr*>(all_.data()); RTA_OK(attribute, left);
       attribute = RTA_NEXT(attribute, left)) {
    if ((attribute->rta_type & NLA_TYPE_MASK) != type) continue;
    return {static_cast<const uint8_t*>(RTA_DATA(attribute)), static_cast<size_t>(RTA_PAYLOAD(attribute))};
  }
  return {};
}

std::string Attributes::text(uint16_t type) const {
  const Bytes found = bytes(type);
  return {found.begin(), std::ranges::find(found, 0)};
}

Prefix Attributes::prefix(uint16_t type, uint8_t family, uint8_t length) const {
  if (family == AF_INET) return Prefix::of(Ipv4{Reader(bytes(type)).u32()}, length);
  return Prefix::of(get<Ipv6>(type), length);
}

Netlink::Netlink(unsigned groups) : fd_(open_socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE)) {
  check(bind_to(fd_, sockaddr_nl{.nl_family = AF_NETLINK, .nl_groups = groups}),
        "cannot bind a netlink socket");
}

void Netlink::queue(Request request) {
  const nlmsghdr* message = request.message();
  if (queued_.size() + message->nlmsg_len > kBatchBytes) flush();
  const auto* start = reinterpret_cast<const uint8_t*>(message);
  queued_.insert(queued_.end(), start, start + message->nlmsg_len);
}

void Netlink::flush() {
  if (queued_.empty()) return;
  check(send(fd_.get(), queued_.data(), queued_.size(), 0), "cannot change the kernel's tables");
  queued_.clear();
  drain([this](const nlmsghdr& message) {
    const int error = error_in(message);
    if (error == ESRCH || error == ENOENT) return;  // what was to be removed went with its interface
    ++failures_;
    if (now() < next_complaint_) return;
    next_complaint_ = now() + 10s;
    log("the kernel refused a change of route: {}", std::strerror(error));
  });
}

bool Netlink::drain(const Handler& each) {
  alignas(nlmsghdr) std::array<uint8_t, kBatchBytes> buffer;
  bool whole = true;
  while (true) {
    const ssize_t size = recv(fd_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) return whole;
    if (size < 0) whole = false;
    int64_t left = size;
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data()); NLMSG_OK(message, left);
         message = NLMSG_NEXT(message, left)) {
      each(*message);
    }
  }
}

int Netlink::exchange(Request& request, const Handler& each) {
  flush();
  nlmsghdr* sent = request.message();
  if (send(fd_.get(), sent, sent->nlmsg_len, 0) < 0) return errno;
  int error = 0;
  bool interrupted = false;
  drain([&](const nlmsghdr& message) {
    interrupted |= (message.nlmsg_flags & NLM_F_DUMP_INTR) != 0;
    if (message.nlmsg_type == NLMSG_ERROR || message.nlmsg_type == NLMSG_DONE) {
      error = error_in(message);
    } else if (each) {
      each(message);
    }
  });
  return error == 0 && interrupted ? EINTR : error;
}

}  // namespace tidemesh::os
