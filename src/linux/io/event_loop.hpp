#pragma once

#include <sys/epoll.h>

#include <functional>
#include <utility>
#include <vector>

#include "linux/io/system.hpp"

namespace tidemesh::os {

class EventLoop {
 public:
  // A handler may watch and forget any descriptor, its own too, and must cope with having nothing to read.
  using Handler = std::function<void()>;

  EventLoop();

  void watch(const Fd& fd, Handler handler);
  // For the frequent input that only the router itself looks at.
  void watch_packets(const Fd& fd, Handler handler);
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
  // Whether any other handler has run since the last call.
  bool take_stirred() { return std::exchange(stirred_, false); }

 private:
  struct Watch {
    Handler handler;
    bool stirs = true;
  };

  void control(int operation, const Fd& fd, uint32_t events);

  Fd epoll_;
  bool stirred_ = true;
  size_t ready_ = 0;
  Time unread_since_;
  std::vector<Watch> watches_;  // by descriptor
  std::array<epoll_event, 64> events_{};
};

}  // namespace tidemesh::os
