#include "linux/io/disk.hpp"

namespace tidemesh::os {

void Disk::finish() {
  worker_.finish();
  for (auto& named : files_) {
    if (named.second.job) begin(named, now());
    worker_.finish();
  }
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

Time Disk::poll(Time now) {
  if (worker_.busy()) return kNever;
  const auto due = [](const Files::value_type& named) {
    return named.second.job ? named.second.due : kNever;
  };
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
  worker_.start(file.job, [&file, number = file.asked](const std::string& error) {
    if (std::exchange(file.error, error) != error && !error.empty()) log("{}; trying again", error);
    file.due = os::now() + (error.empty() ? 0s : kRetry);
    if (error.empty()) file.done = number;
    if (file.done == file.asked) file.job = nullptr;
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
