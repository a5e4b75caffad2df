#include "span/gathering.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "procs/lag.hpp"
#include "span/packing.hpp"

namespace tidemesh::lab::span {
namespace {

constexpr timeval kPatience{.tv_sec = 120};  // a machine stops its routers first, and others may be in line
constexpr size_t kLargestRecord = size_t{4} << 30;
constexpr uint8_t kReceipt = 1;

Buffer read_all(int socket) {
  Buffer all;
  std::array<uint8_t, 65536> block;
  while (const size_t size = procs::must(read(socket, block.data(), block.size()), "read")) {
    require(all.size() < kLargestRecord, "a record that is too large");
    all.insert(all.end(), block.begin(), block.begin() + size);
  }
  return all;
}

void write_all(int socket, Bytes bytes) {
  constexpr size_t kBlock = 1 << 20;
  while (!bytes.empty()) {
    bytes = bytes.subspan(
        procs::must(send(socket, bytes.data(), std::min(bytes.size(), kBlock), MSG_NOSIGNAL), "send"));
  }
}

}  // namespace

// The others connect from their listed addresses, which is how machine 0 tells them apart.
Gathering::Gathering(const Roster& roster) : roster_(roster), socket_(roster.bind(SOCK_STREAM)) {
  for (const int limit : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(socket_.get(), SOL_SOCKET, limit, &kPatience, sizeof kPatience);
  if (roster.own() == 0) procs::must(listen(socket_.get(), SOMAXCONN), "listen for records");
}

void Gathering::collect(const std::function<void(uint32_t, Bytes)>& take) const {
  std::vector<procs::Fd> callers(roster_.size());
  for (uint32_t missing = 1; missing < callers.size();) {
    sockaddr_in from{};
    socklen_t length = sizeof from;
    procs::Fd caller(accept4(socket_.get(), reinterpret_cast<sockaddr*>(&from), &length, SOCK_CLOEXEC));
    if (!caller) throw procs::Void(fmt::format("{} sent no record", roster_.describe(missing)));
    const uint32_t machine = roster_.find(from);
    if (machine == kNone || machine == 0 || callers[machine]) continue;
    try {
      take(machine, read_all(caller.get()));
    } catch (const std::runtime_error& error) {
      throw procs::Void(
          fmt::format("the record of {} is unusable: {}", roster_.describe(machine), error.what()));
    }
    callers[machine] = std::move(caller);
    while (missing < callers.size() && callers[missing]) ++missing;
  }
  for (const procs::Fd& caller : callers) send(caller.get(), &kReceipt, 1, MSG_NOSIGNAL);
}

void Gathering::hand_in(Bytes record) const try {
  procs::must(connect(socket_.get(), roster_.address(0), sizeof(sockaddr_in)), "connect");
  write_all(socket_.get(), record);
  shutdown(socket_.get(), SHUT_WR);
  require(read_all(socket_.get()) == Buffer{kReceipt}, "it gave no receipt");
} catch (const std::runtime_error& error) {
  throw procs::Void(fmt::format("{} did not take the record: {}", roster_.describe(0), error.what()));
}

}  // namespace tidemesh::lab::span
