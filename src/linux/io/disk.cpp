#include "linux/io/disk.hpp"

namespace tidemesh::os {

void Disk::finish() {
  worker_.finish();
  for (auto& named : files_) {
    if (named.second.job && !named.second.found) begin(named, now());
    worker_.finish();
  }
}

bool Disk::settle() {
  finish();
  bool settled = true;
  for (auto& named : files_) {
    const File& file = named.second;
    if (!file.watched) continue;
    if (!file.found && !file.job) begin(named, now());
    worker_.finish();
    settled &= !file.found;
  }
  return settled;
}

Buffer Disk::read(const std::string& path, size_t limit) {
  worker_.finish();
  File& file = files_[path];
  file.found.reset();
  if (!file.watched) file.watched.emplace(path, limit);
  return file.watched->read();
}

std::optional<Buffer> Disk::found(const std::string& path) {
  File& file = files_[path];
  if (file.found) file.job = nullptr;
  return std::exchange(file.found, std::nullopt);
}

Disk::Receipt Disk::save(const std::string& path, Buffer bytes) {
  File& file = files_[path];
  WatchedFile* const watched = file.watched ? &*file.watched : nullptr;
  return ask(file, [path, watched, bytes = std::move(bytes)]() -> std::optional<Buffer> {
    make_folders(folder_of(path), 0700);
    if (watched != nullptr) return watched->replace(bytes);
    save_durably(path, bytes);
    return std::nullopt;
  });
}

Disk::Receipt Disk::add(const std::string& name, Worker::Job job) {
  return ask(files_[name], [job = std::move(job)] {
    job();
    return std::nullopt;
  });
}

Disk::Receipt Disk::ask(File& file, Job job) {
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
    *found = job ? job() : watched->look();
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
