#include "linux/io/datagrams.hpp"

#include <gtest/gtest.h>
#include <sys/un.h>

namespace tidemesh::os {
namespace {

void send_to_itself(const DatagramSocket& socket, const Buffer& bytes) {
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address.sun_family;
  ASSERT_EQ(bind(socket.fd().get(), name, size), 0);
  size = sizeof address;
  ASSERT_EQ(getsockname(socket.fd().get(), name, &size), 0);
  for (const uint8_t byte : bytes) ASSERT_EQ(sendto(socket.fd().get(), &byte, 1, 0, name, size), 1);
}

TEST(DatagramSocket, LosesNothingWhenItsHandlerReadsAnotherSocket) try {
  DatagramSocket outer(AF_UNIX, SOCK_DGRAM);
  DatagramSocket inner(AF_UNIX, SOCK_DGRAM);
  send_to_itself(outer, {1, 2, 3});
  send_to_itself(inner, {7, 8, 9});
  Buffer read;
  outer.receive([&](const Datagram& first) {
    inner.receive([&](const Datagram& second) { read.push_back(second.bytes[0]); });
    read.push_back(first.bytes[0]);
  });
  EXPECT_EQ(read, (Buffer{7, 8, 9, 1, 2, 3}));
} catch (const std::system_error& error) {
  if (error.code().value() != ENOPROTOOPT) throw;
  GTEST_SKIP() << "qemu-user has no SO_TIMESTAMPNS";
}

}  // namespace
}  // namespace tidemesh::os
