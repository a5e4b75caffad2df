#include "commands/record_files.hpp"

#include "linux/io/state_files.hpp"

namespace tidemesh::shell {

RecordFiles::RecordFiles(os::Disk& disk, const std::string& state_dir, records::RecordSet& records)
    : disk_(disk),
      lasting_path_(os::kNoticesFile.in(state_dir)),
      records_(records),
      lasting_revision_(load_lasting(disk.read(lasting_path_, os::kNoticesFile.largest))) {
  // These are read last, since each revocation has all admissions looked through.
  const Buffer full = disk.read(os::kAdmissionsFile.in(state_dir), os::kAdmissionsFile.largest);
  const Buffer plain = disk.read(os::kExpiringFile.in(state_dir), os::kExpiringFile.largest);
  for (const Bytes file : {Bytes(full), Bytes(plain)}) records::ExpiringFile::load_clocks(records, file);
  expiring_.emplace_back(os::kAdmissionsFile.in(state_dir), records, full, records::Form::full);
  expiring_.emplace_back(os::kExpiringFile.in(state_dir), records, plain, records::Form::plain);
}

void RecordFiles::poll() {
  poll_lasting();
  take_found_expiring();
  for (Expiring& each : expiring_) write(each);
}

void RecordFiles::save_all() {
  for (Expiring& each : expiring_) {
    if (each.write) disk_.finish();
    each.file.hurry();
  }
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

void RecordFiles::take_found_expiring() {
  std::vector<std::pair<Expiring*, Buffer>> all;
  for (Expiring& each : expiring_) {
    if (std::optional<Buffer> found = disk_.found(each.path)) all.emplace_back(&each, *std::move(found));
  }
  for (const auto& [expiring, found] : all) records::ExpiringFile::load_clocks(records_, found);
  for (const auto& [expiring, found] : all) {
    expiring->write = nullptr;
    expiring->file.on_found(found);
  }
}

void RecordFiles::write(Expiring& expiring) {
  if (expiring.write) {
    if (!expiring.write()) return;
    expiring.write = nullptr;
    expiring.writes_done = expiring.writes_begun;
  }
  std::optional<records::ExpiringFile::Write> next = expiring.file.next_write();
  if (!next) return;
  ++expiring.writes_begun;
  expiring.write = next->replaces ? disk_.save(expiring.path, std::move(next->bytes))
                                  : disk_.append(expiring.path, std::move(next->bytes));
}

os::Disk::Receipt RecordFiles::save_expiring() {
  std::vector<std::pair<const Expiring*, uint64_t>> awaited;
  for (Expiring& each : expiring_) {
    const bool unwritten = each.file.has_unwritten();
    if (unwritten) each.file.hurry();
    awaited.emplace_back(&each, each.writes_begun + (unwritten ? 1 : 0));
  }
  return [awaited] {
    return std::ranges::all_of(awaited,
                               [](const auto& each) { return each.first->writes_done >= each.second; });
  };
}

}  // namespace tidemesh::shell
