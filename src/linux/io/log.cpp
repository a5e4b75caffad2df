#include "linux/io/log.hpp"

#include <poll.h>

#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "linux/io/system.hpp"

namespace tidemesh::os {
namespace {

// A merge of 15,000 conflicts logs 415 kB.
constexpr size_t kMostUnwritten = 512 << 10;
constexpr auto kPatienceAtExit = 2s;

// A line at a time, so that the lines of programs that share a pipe do not mix.
void write_lines(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(STDERR_FILENO, text.data(), text.find('\n') + 1);
    if (count >= 0) {
      text.remove_prefix(count);
    } else if (errno == EAGAIN) {
      pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

class Queue {
 public:
  void add(const std::string& line) {
    const std::lock_guard lock(mutex_);
    if (dropped_ != 0 || unwritten_.size() + line.size() > kMostUnwritten) {
      ++dropped_;
    } else {
      unwritten_ += line;
    }
    changed_.notify_all();
  }

  void start() {
    if (!std::exchange(started_, true)) std::thread([this] { work(); }).detach();
  }

  void finish() {
    start();
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kPatienceAtExit, [this] { return empty() && !writing_; });
  }

 private:
  bool empty() const { return unwritten_.empty() && dropped_ == 0; }

  [[noreturn]] void work() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !empty(); });
      std::string text = std::exchange(unwritten_, {});
      if (dropped_ != 0)
        text +=
            fmt::format("{} lines were dropped, since the log was not read\n", std::exchange(dropped_, 0));
      writing_ = true;
      lock.unlock();
      write_lines(text);
      lock.lock();
      writing_ = false;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string unwritten_;
  uint64_t dropped_ = 0;
  bool writing_ = false;
  bool started_ = false;
};

// Never destroyed, since its thread may be stuck in a write when the program ends.
Queue* queue = nullptr;

}  // namespace

void queue_log() {
  queue = new Queue;
  std::atexit([] { queue->finish(); });
}

void start_log() {
  if (queue != nullptr) queue->start();
}

void log_line(std::string line) {
  std::ranges::replace_if(
      line, [](unsigned char c) { return c < ' '; }, '?');
  line += '\n';
  queue != nullptr ? queue->add(line) : write_lines(line);
}

}  // namespace tidemesh::os
