#include "linux/io/disk.hpp"

#include "base/chore.hpp"
#include "linux/io/room.hpp"

namespace tidemesh::os {
namespace {

// Jobs are copied.
std::shared_ptr<const Buffer> shared(Buffer bytes) {
  return std::make_shared<const Buffer>(std::move(bytes));
}

}  // namespace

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
  take_stock();
  return file.watched->read();
}

std::optional<Buffer> Disk::found(const std::string& path) {
  if (!any_found_) return std::nullopt;
  File& file = files_[path];
  if (file.found) file.job = nullptr;
  std::optional<Buffer> found = std::exchange(file.found, std::nullopt);
  take_stock();
  return found;
}

Disk::Receipt Disk::save(const std::string& path, Buffer bytes) {
  File& file = files_[path];
  WatchedFile* const watched = file.watched ? &*file.watched : nullptr;
  return ask(file, [path, watched, bytes = shared(std::move(bytes))]() -> std::optional<Buffer> {
    std::optional<Buffer> found;
    with_room(folder_of(path), [&] {
      make_folders(folder_of(path), 0700);
      if (watched == nullptr) return save_durably(path, *bytes);
      found = watched->replace(*bytes);
    });
    return found;
  });
}

Disk::Receipt Disk::append(const std::string& path, Buffer bytes) {
  File& file = files_[path];
  return ask(file, [path, &watched = file.watched.value(), bytes = shared(std::move(bytes))] {
    std::optional<Buffer> found;
    with_room(folder_of(path), [&] { found = watched.append(*bytes); });
    return found;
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
  take_stock();
  return [&file, number = ++file.asked] { return file.done >= number; };
}

Time Disk::due(const Files::value_type& named) {
  const File& file = named.second;
  return (file.job || file.watched) && !file.found ? file.due : kNever;
}

// Every turn of the loop asks these things, and should not have to visit the files for them.
void Disk::take_stock() {
  next_ = &*std::ranges::min_element(files_, {}, due);
  next_due_ = due(*next_);
  // A look is a chore, which needs no wake-up of its own.
  begin_from_ = next_due_ - (next_->second.job ? 0s : kLongestSleep);
  any_found_ = std::ranges::any_of(files_, [](const auto& named) { return named.second.found.has_value(); });
}

Time Disk::poll(Time now) {
  if (worker_.busy()) return kNever;
  if (now < begin_from_) return next_due_;
  begin(*next_, now);
  return kNever;
}

// All the files that are only watched are looked at together, so that they cost one wake-up.
void Disk::begin(Files::value_type& named, Time now) {
  running_ = named.first;
  begun_ = now;
  const auto turns = std::make_shared<std::vector<Turn>>();
  if (File& file = named.second; file.job) {
    turns->push_back({file, file.job, file.asked});
  } else {
    for (auto& [name, other] : files_) {
      if (other.watched && !other.job && !other.found) turns->push_back({other, nullptr, other.done});
    }
  }
  const auto work = [turns] {
    for (Turn& turn : *turns) {
      try {
        turn.found = turn.job ? turn.job() : turn.file.watched->look();
      } catch (const std::exception& error) {
        turn.error = error.what();
      }
    }
  };
  worker_.start(work, [this, turns](const std::string&) {
    for (Turn& turn : *turns) end(turn);
    // Files come together, and the others are to be seen before anything is done about one.
    if (std::ranges::any_of(*turns, [](const Turn& turn) { return turn.file.found.has_value(); })) {
      for (auto& [name, file] : files_) file.due = Time{};
    }
    take_stock();
  });
}

void Disk::end(Turn& turn) {
  File& file = turn.file;
  if (std::exchange(file.error, turn.error) != turn.error && !turn.error.empty())
    log("{}; trying again", turn.error);
  file.found = std::move(turn.found);
  if (turn.error.empty() && !file.found) file.done = turn.number;
  if (file.done == file.asked) file.job = nullptr;
  file.due = now() + (!turn.error.empty() ? kRetry : file.job ? 0s : WatchedFile::kLookEvery);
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
