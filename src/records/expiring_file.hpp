#pragma once

#include "base/token_bucket.hpp"
#include "records/record_set.hpp"

namespace tidemesh::records {

// Decides what is written to a file of the expiring records, and when. They are many and change all day,
// so changes are appended, and writes are rationed to spare the flash.
class ExpiringFile final : RecordSet::Watcher {
 public:
  static constexpr size_t kLargest = 96 << 20;  // as much as a daemon reads

  struct Write {
    Buffer bytes;
    bool replaces = false;  // or else they are appended
  };

  // Merges what the file holds.
  ExpiringFile(RecordSet& records, Bytes file);
  // If there are two files, both clocks must be heard before any record, or one's lead would be taken for a
  // power cut. Gives the era that is resumed.
  static uint32_t load_clocks(RecordSet& records, Bytes file);

  // Merges a file that has taken its place, or a backup's.
  void on_found(Bytes file);
  // The next write is not to wait, as before a stop or a confirmation.
  void hurry() { hurried_ = true; }
  // The last one must have succeeded, or have been ended by on_found().
  std::optional<Write> next_write();
  bool has_unwritten() const { return replace_ || !fresh_.empty() || !unwritten_.empty(); }
  // A file with everything.
  Buffer whole() const;

 private:
  void on_record(const Record& record) override;
  void on_dropped(const Name& name) override;
  void on_relied_on(const Name& name) override;
  void load(Bytes file, bool found);
  bool may_write() const;
  size_t needed_bytes() const;
  void pack_fresh();

  RecordSet& records_;
  const Context& context_;
  TokenBucket ration_;
  Time written_;               // when the clock last was
  std::vector<Record> fresh_;  // gathered, since they pack better in order
  Writer unwritten_;
  std::vector<uint32_t> unsaved_;             // hashes of the subjects in those two
  size_t size_;                               // of the file
  size_t record_bytes_ = 0;                   // on average, when it was last replaced
  uint32_t saved_era_ = Stamp::kInterrupted;  // that a daemon would resume, in this boot
  std::vector<OtherEra> saved_others_;
  bool has_records_ = false;
  bool loading_ = false;
  bool replace_ = false;
  bool hurried_ = false;
};

}  // namespace tidemesh::records
