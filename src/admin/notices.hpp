#pragma once

#include <set>

#include "admin/channels.hpp"

namespace tidemesh::admin {

// What the operator has decided for the whole district: a few small records that every router keeps. Of two
// records with one key, the later wins. A district with none sends nothing.
class Notices {
 public:
  // Past this, the oldest withdrawn record is forgotten, or else the oldest.
  static constexpr size_t kMost = 2048;
  static constexpr size_t kLongestKey = 16;
  static constexpr size_t kLongestValue = 64;

  struct Record {
    std::string key;
    uint32_t stamp = 0;  // a logical clock
    std::string value;   // empty once withdrawn
    auto fields() { return std::tie(key, stamp, value); }
  };
  struct Digest {
    static constexpr Topic kTopic = Topic::notice_digest;
    uint32_t sum = 0;
    bool answer = false;
    auto fields() { return std::tie(sum, answer); }
  };
  struct Records {
    static constexpr Topic kTopic = Topic::notices;
    std::vector<Record> records;
    auto fields() { return std::tie(records); }
  };
  using Message = std::variant<Digest, Records>;

  Notices(Channels& channels, std::function<void()> on_change)
      : channels_(channels), on_change_(std::move(on_change)) {}

  void post(const std::string& key, std::string value);
  // Those not withdrawn, in order of key.
  std::vector<Record> starting_with(std::string_view start) const;
  // Rises with every change.
  uint64_t revision() const { return revision_; }

  // For a disk. What is damaged is passed over, since the neighbours have it too.
  Buffer save() const;
  void load(Bytes saved);

  void on_neighbour_up(NeighbourId neighbour);
  void on_neighbour_down(NeighbourId neighbour) { owed_.erase(neighbour); }
  void on_idle(NeighbourId neighbour);
  void on_message(NeighbourId from, const Digest& digest);
  void on_message(NeighbourId from, const Records& news);

 private:
  void merge(const std::vector<Record>& records, std::optional<NeighbourId> from);
  uint32_t sum() const;

  Channels& channels_;
  const std::function<void()> on_change_;
  std::map<std::string, Record, std::less<>> records_;
  std::map<NeighbourId, std::set<std::string>> owed_;  // keys
  uint32_t clock_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace tidemesh::admin
