#include "linux/io/disk.hpp"

namespace tidemesh::os {

void Disk::finish() {
  worker_.finish();
  for (auto& named : files_) {
    if (named.second.job && !named.second.found) begin(named, now());
    worker_.finish();
  }
}

Buffer Disk::read(const std::string& path, size_t limit) {
  worker_.finish();
  File& file = files_[path];
  file.found.reset();
  return file.watched.emplace(path, limit).read();
}

std::optional<Buffer> Disk::found(const std::string& path) {
  File& file = files_[path];
  if (file.found) file.job = nullptr;
  return std::exchange(file.found, std::nullopt);
}

Disk::Receipt Disk::save(const std::string& path, Buffer bytes) {
  return add(path, [path, bytes = std::move(bytes)] {
    make_folders(folder_of(path), 0700);
    save_durably(path, bytes);
  });
}

Disk::Receipt Disk::add(const std::string& name, Worker::Job job) {
  File& file = files_[name];
  if (!file.job || !file.error.empty()) file.due = now();
  file.job = std::move(job);
  return [&file, number = ++file.asked] { return file.done >= number; };
}

Time Disk::due(const Files::value_type& named) {
  const File& file = named.second;
  return (file.job || file.watched) && !file.found ? file.due : kNever;
}

Time Disk::poll(Time now) {
  if (worker_.busy()) return kNever;
  const auto next = std::ranges::min_element(files_, {}, due);
  if (next == files_.end()) return kNever;
  if (due(*next) > now) return due(*next);
  begin(*next, now);
  return kNever;
}

void Disk::begin(Files::value_type& named, Time now) {
  File& file = named.second;
  running_ = named.first;
  begun_ = now;
  const auto found = std::make_shared<std::optional<Buffer>>();
  const auto work = [&watched = file.watched, job = file.job, found] {
    if (!watched) return job();
    *found = job ? watched->write(job) : watched->look();
  };
  worker_.start(work,
                [this, &file, found, number = file.job ? file.asked : file.done](const std::string& error) {
                  if (std::exchange(file.error, error) != error && !error.empty())
                    log("{}; trying again", error);
                  file.found = std::move(*found);
                  // Files come together, and the others are to be seen before anything is done about this
                  // one.
                  for (auto& [name, other] : files_) other.due = file.found ? Time{} : other.due;
                  if (error.empty() && !file.found) file.done = number;
                  if (file.done == file.asked) file.job = nullptr;
                  file.due = os::now() + (!error.empty() ? kRetry : file.job ? 0s : WatchedFile::kLookEvery);
                });
}

std::string Disk::problem(Time now) const {
  if (worker_.busy() && now - begun_ >= kOverdue)
    return fmt::format("writing {} has taken {} s so far", running_, (now - begun_) / 1s);
  for (const auto& [name, file] : files_) {
    if (!file.error.empty()) return file.error;
  }
  return {};
}

}  // namespace tidemesh::os
