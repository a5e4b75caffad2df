#include "commands/record_files.hpp"

#include "linux/io/state_files.hpp"
#include "store/log.hpp"

namespace tidemesh::shell {

RecordFiles::RecordFiles(os::Disk& disk, const std::string& state_dir, records::RecordSet& records)
    : disk_(disk),
      lasting_path_(os::kNoticesFile.in(state_dir)),
      expiring_path_(os::kAdmissionsFile.in(state_dir)),
      older_path_(os::kExpiringFile.in(state_dir)),
      records_(records),
      lasting_revision_(load_lasting(disk.read(lasting_path_, os::kNoticesFile.largest))) {
  // These are read last, since each revocation has all admissions looked through.
  const Buffer file = disk.read(expiring_path_, os::kAdmissionsFile.largest);
  const Buffer older = disk.read(older_path_, os::kExpiringFile.largest);
  for (const Bytes each : {Bytes(file), Bytes(older)}) records::ExpiringFile::load_clocks(records, each);
  expiring_ = std::make_unique<records::ExpiringFile>(records, file);
  if (!store::read(older).entries.empty()) take_older(older);
}

void RecordFiles::poll() {
  poll_lasting();
  poll_expiring();
}

void RecordFiles::save_all() {
  if (write_) disk_.finish();
  expiring_->hurry();
}

uint64_t RecordFiles::load_lasting(Bytes file) {
  if (!records::load_notices_file(records_, file))
    os::log("{} is damaged, so the bans must come from the neighbours", lasting_path_);
  return records_.lasting_revision();
}

void RecordFiles::poll_lasting() {
  const std::optional<Buffer> found = disk_.found(lasting_path_);
  if (found) load_lasting(*found);
  if (std::exchange(lasting_revision_, records_.lasting_revision()) != records_.lasting_revision() || found)
    lasting_saved_ = disk_.save(lasting_path_, records::notices_file(records_));
}

os::Disk::Receipt RecordFiles::save_lasting() {
  poll_lasting();
  return lasting_saved_;
}

void RecordFiles::take_older(Bytes file) {
  expiring_->on_found(file);
  older_copied_ = save_expiring();
}

void RecordFiles::poll_expiring() {
  const std::optional<Buffer> found = disk_.found(expiring_path_);
  const std::optional<Buffer> older = disk_.found(older_path_);
  if (older) records::ExpiringFile::load_clocks(records_, *older);
  if (found) {
    write_ = nullptr;
    expiring_->on_found(*found);
  }
  if (older) take_older(*older);
  if (write_) {
    if (!write_()) return;
    write_ = nullptr;
    writes_done_ = writes_begun_;
  }
  if (older_copied_ && older_copied_()) {
    older_copied_ = nullptr;
    Writer no_entries;
    store::write_header(no_entries);
    disk_.save(older_path_, no_entries.take());
  }
  std::optional<records::ExpiringFile::Write> next = expiring_->next_write();
  if (!next) return;
  ++writes_begun_;
  write_ = next->replaces ? disk_.save(expiring_path_, std::move(next->bytes))
                          : disk_.append(expiring_path_, std::move(next->bytes));
}

os::Disk::Receipt RecordFiles::save_expiring() {
  const bool unwritten = expiring_->has_unwritten();
  if (unwritten) expiring_->hurry();
  return [this, awaited = writes_begun_ + (unwritten ? 1 : 0)] {
    return (write_ && write_() ? writes_begun_ : writes_done_) >= awaited;
  };
}

}  // namespace tidemesh::shell
