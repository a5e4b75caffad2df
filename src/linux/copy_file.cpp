#include "linux/copy_file.hpp"

#include "linux/io/faults.hpp"
#include "linux/io/room.hpp"

namespace tidemesh::os {

constexpr size_t kMaxCopy = 32 << 20;

CopyFile::CopyFile(EventLoop& loop, std::string folder)
    : folder_(std::move(folder)), path_(folder_ + kTableCopy), file_(path_, kMaxCopy), writer_(loop) {}

void CopyFile::read_again() {
  const auto done = [this, before = std::exchange(state_, State::busy)](const std::string& /*error*/) {
    state_ = before;
    unread_ = std::exchange(found_, std::nullopt).value_or(Buffer());
  };
  writer_.start([this] { found_ = file_.read(); }, done);
}

void CopyFile::open() {
  writer_.finish();
  unread_ = file_.read();
}

void CopyFile::write(Bytes bytes, bool replace) {
  state_ = State::busy;
  const auto done = [this](const std::string& error) {
    state_ = error.empty() && !found_ ? State::sound : State::spoilt;
    unread_ = std::exchange(found_, std::nullopt).value_or(Buffer());
    report_fault("table", error.empty() ? "" : error + "; a power cut in a split could lose leases");
  };
  writer_.start([this, copy = Buffer(bytes.begin(), bytes.end()), replace] { save(copy, replace); }, done);
}

void CopyFile::save(Bytes bytes, bool replace) {
  const auto fits = [&] { return std::ssize(bytes) <= spare_room(folder_); };
  if (!fits()) {
    unlink(path_.c_str());
    file_.read();
    if (!replace || !fits()) fail(ENOSPC, "cannot write " + path_);
  }
  found_ = replace ? file_.replace(bytes) : file_.append(bytes);
}

}  // namespace tidemesh::os
