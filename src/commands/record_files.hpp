#pragma once

#include "linux/io/disk.hpp"
#include "records/expiring_file.hpp"

namespace tidemesh::shell {

// Keeps a router's records in its files, and merges what those hold.
class RecordFiles {
 public:
  RecordFiles(os::Disk& disk, const std::string& state_dir, records::RecordSet& records);

  void poll();
  // Before a stop. It waits for the disk.
  void save_all();
  // These say when the records, as they are now, are synced.
  os::Disk::Receipt save_lasting();
  os::Disk::Receipt save_expiring();
  os::Disk& disk() const { return disk_; }

 private:
  // Gives their revision.
  uint64_t load_lasting(Bytes file);
  void poll_lasting();
  void take_older(Bytes file);
  void poll_expiring();

  os::Disk& disk_;
  const std::string lasting_path_;
  const std::string expiring_path_;
  const std::string older_path_;
  records::RecordSet& records_;
  uint64_t lasting_revision_;
  os::Disk::Receipt lasting_saved_ = [] { return true; };
  std::unique_ptr<records::ExpiringFile> expiring_;
  os::Disk::Receipt write_;  // the one under way
  uint64_t writes_begun_ = 0;
  uint64_t writes_done_ = 0;
  os::Disk::Receipt older_copied_;  // while the older file is yet to be emptied
};

}  // namespace tidemesh::shell
