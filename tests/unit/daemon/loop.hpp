#pragma once

#include "linux/io/event_loop.hpp"
#include "unit/daemon/folder.hpp"

namespace tidemesh {

// A test with a folder and an event loop.
class LoopTest : public FolderTest {
 protected:
  void SetUp() override {
    try {
      turn(os::now());
    } catch (const std::system_error& error) {
      if (error.code().value() != ENOSYS) throw;
      GTEST_SKIP() << "qemu-user has no epoll_pwait2";
    }
  }

  void turn(Time deadline) {
    loop_.wait(deadline);
    loop_.run_handlers();
  }

  // Empty if nothing is waiting.
  static std::string receive(const os::Fd& socket) {
    std::string text(65536, '\0');
    text.resize(std::max<ssize_t>(0, recv(socket.get(), text.data(), text.size(), 0)));
    return text;
  }

  os::EventLoop loop_;
};

}  // namespace tidemesh
