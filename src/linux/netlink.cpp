#include "linux/netlink.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kBatchBytes = 16384;

// The errno in an NLMSG_ERROR or NLMSG_DONE.
int error_in(const nlmsghdr& message) { return -*static_cast<const int*>(mnl_nlmsg_get_payload(&message)); }

}  // namespace

Request& Request::bytes(uint16_t type, Bytes value) {
  static constexpr uint8_t kNothing = 0;
  if (!mnl_attr_put_check(message(), bytes_.size(), type, value.size(),
                          value.empty() ? &kNothing : value.data())) {
    fail(EMSGSIZE, "cannot build a netlink request");
  }
  return *this;
}

Request& Request::nest(uint16_t type, const std::function<void(Request&)>& fill) {
  nlattr* start = mnl_attr_nest_start(message(), type);
  fill(*this);
  mnl_attr_nest_end(message(), start);
  return *this;
}

Bytes Attributes::bytes(uint16_t type) const {
  const uint8_t* end = all_.data() + all_.size();
  for (const auto* attribute = reinterpret_cast<const nlattr*>(all_.data());
       mnl_attr_ok(attribute, end - reinterpret_cast<const uint8_t*>(attribute));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) != type) continue;
    return {static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)),
            mnl_attr_get_payload_len(attribute)};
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
    int size = recv(fd_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) return whole;
    if (size < 0) whole = false;
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data()); mnl_nlmsg_ok(message, size);
         message = mnl_nlmsg_next(message, &size)) {
      each(*message);
    }
  }
}

int Netlink::exchange(Request& request, const Handler& each) {
  flush();
  nlmsghdr* sent = request.message();
  if (send(fd_.get(), sent, sent->nlmsg_len, 0) < 0) return errno;
  int error = 0;
  drain([&](const nlmsghdr& message) {
    if (message.nlmsg_type == NLMSG_ERROR || message.nlmsg_type == NLMSG_DONE) {
      error = error_in(message);
    } else if (each) {
      each(message);
    }
  });
  return error;
}

}  // namespace tidemesh::os
