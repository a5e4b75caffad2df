#pragma once

#include "linux/io/watched_file.hpp"
#include "linux/io/worker.hpp"

namespace tidemesh::os {

// The store's file. A thread writes it, because a sync on flash can outlast a neighbour's patience.
class StoreFile {
 public:
  // An empty error means that the bytes are synced.
  using Handler = std::function<void(std::string_view error)>;
  // Another file has taken its place, or none, or a backup has come. The next save must replace it, with what
  // it held.
  using OnFound = std::function<void(Bytes file)>;

  // Throws only if another daemon uses the folder. With any other fault, the router can still forward.
  StoreFile(EventLoop& loop, std::string folder, Handler on_saved, OnFound on_found);

  Buffer read() { return file_.read(); }
  // One at a time.
  void save(Bytes bytes, bool replace);
  Time poll(Time now);
  // Waits for the save, and looks once more. False if another file has come, so that more is to be saved.
  bool settle();
  bool busy() const { return writer_.busy(); }

 private:
  void start(Worker::Job job, bool saving);
  void look();
  void lock_folder();
  void write(Bytes bytes, bool whole);

  const std::string folder_;
  const std::string path_;
  const Handler on_saved_;
  const OnFound on_found_;
  Worker::Job waiting_;  // a save, behind a look
  Time look_at_;
  bool took_in_ = false;

  // The thread's, once it runs.
  Fd lock_;
  WatchedFile file_;
  std::optional<Buffer> found_;

  Worker writer_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::os
