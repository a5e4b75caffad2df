#include "linux/io/event_loop.hpp"

#include <linux/time_types.h>
#include <sys/syscall.h>

namespace tidemesh::os {

EventLoop::EventLoop() : epoll_(check(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll set")) {}

void EventLoop::control(int operation, const Fd& fd, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = fd.get()}};
  check(epoll_ctl(epoll_.get(), operation, fd.get(), &event), "cannot watch a descriptor");
}

void EventLoop::watch(const Fd& fd, Handler handler) {
  control(EPOLL_CTL_ADD, fd, EPOLLIN);
  watches_.resize(std::max<size_t>(watches_.size(), fd.get() + 1));
  watches_[fd.get()] = {std::move(handler)};
}

void EventLoop::watch_packets(const Fd& fd, Handler handler) {
  watch(fd, std::move(handler));
  watches_[fd.get()].stirs = false;
}

void EventLoop::set_events(const Fd& fd, uint32_t events) { control(EPOLL_CTL_MOD, fd, events); }

void EventLoop::forget(const Fd& fd) {
  const auto place = static_cast<size_t>(fd.get());
  if (place < watches_.size() && std::exchange(watches_[place], {}).handler) control(EPOLL_CTL_DEL, fd, 0);
}

void EventLoop::wait(Time deadline) {
  int count = 0;
  Time start;
  Duration sleep;
  // Resuming after a pause interrupts the wait. The inputs must still be read before the timers run.
  do {
    start = now();
    sleep = std::min<Duration>(std::max(deadline, start) - start, 1h);
    const int64_t micros = sleep.count();
    const __kernel_timespec timeout{micros / 1'000'000, micros % 1'000'000 * 1000};
    // musl has no wrapper for it.
    count = syscall(SYS_epoll_pwait2, epoll_.get(), events_.data(), events_.size(), &timeout, nullptr, 0);
  } while (count < 0 && errno == EINTR);
  ready_ = check(count, "cannot wait for input");
  // The clock is not read again, since the process may have been paused since the kernel last looked.
  if (ready_ < events_.size()) unread_since_ = ready_ == 0 ? start + sleep : start;
}

void EventLoop::run_handlers() {
  for (const epoll_event& event : std::span(events_).first(ready_)) {
    const Watch watch = watches_[event.data.fd];
    if (!watch.handler) continue;
    stirred_ |= watch.stirs;
    watch.handler();
  }
}

}  // namespace tidemesh::os
