#include "linux/io/worker.hpp"

#include <sys/eventfd.h>

#include <cassert>

namespace tidemesh::os {

Worker::Worker(EventLoop& loop)
    : loop_(loop), signal_(check(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd")) {
  loop_.watch(signal_, [this] { on_signal(); });
}

Worker::~Worker() { loop_.forget(signal_); }

void Worker::start(Job job, Done done) {
  assert(!busy());
  done_ = std::move(done);
  if (!thread_) thread_.emplace();
  thread_->add([this, job = std::move(job)] {
    try {
      job();
    } catch (const std::exception& failure) {
      error_ = failure.what();
    }
    eventfd_write(signal_.get(), 1);
  });
}

void Worker::finish() {
  if (thread_) thread_->finish();
  on_signal();
}

void Worker::on_signal() {
  eventfd_t count = 0;
  if (eventfd_read(signal_.get(), &count) < 0) return;
  std::exchange(done_, nullptr)(std::exchange(error_, {}));
}

}  // namespace tidemesh::os
