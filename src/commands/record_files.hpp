#pragma once

#include <list>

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
  struct Expiring {
    Expiring(std::string at, records::RecordSet& records, Bytes bytes, records::Form form)
        : path(std::move(at)), file(records, bytes, form) {}

    const std::string path;
    records::ExpiringFile file;
    os::Disk::Receipt write;  // the one under way
    uint64_t writes_begun = 0;
    uint64_t writes_done = 0;
  };

  // Gives their revision.
  uint64_t load_lasting(Bytes file);
  void poll_lasting();
  void take_found_expiring();
  void write(Expiring& expiring);

  os::Disk& disk_;
  const std::string lasting_path_;
  records::RecordSet& records_;
  uint64_t lasting_revision_;
  os::Disk::Receipt lasting_saved_ = [] { return true; };
  std::list<Expiring> expiring_;  // one for each form
};

}  // namespace tidemesh::shell
