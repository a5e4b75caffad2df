#pragma once

#include <sys/epoll.h>

#include <functional>
#include <map>

#include "linux/io/system.hpp"

namespace tidemesh::os {

class EventLoop {
 public:
  // A handler may watch and forget any descriptor, its own too, and must cope with having nothing to read.
  using Handler = std::function<void()>;

  EventLoop();

  void watch(const Fd& fd, Handler handler);
  void set_events(const Fd& fd, uint32_t events);
  void forget(const Fd& fd);

  // Sleeps until there is input or `deadline` comes.
  void wait(Time deadline);
  // Those for which the last wait found input.
  void run_handlers();
  // After the handlers, all input from before this has been read.
  Time unread_since() const { return unread_since_; }
  // For a handler that has left some.
  void note_unread(Time since) { unread_since_ = std::min(unread_since_, since); }

 private:
  void control(int operation, const Fd& fd, uint32_t events);

  Fd epoll_;
  std::array<epoll_event, 64> events_{};
  size_t ready_ = 0;
  Time unread_since_;
  std::map<int, Handler> handlers_;
};

}  // namespace tidemesh::os
