#pragma once

#include <set>

#include "admin/ban_list.hpp"
#include "admin/channels.hpp"

namespace tidemesh::admin {

// What every router keeps for the whole district: the bans, and a few small records. Of two records with one
// key, the one with the higher stamp wins. A district with neither sends nothing.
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
    BanList::News bans;
    auto fields() { return std::tie(records, bans); }
  };
  using Message = std::variant<Digest, Records>;

  Notices(Context& context, Channels& channels, std::function<void()> on_change)
      : context_(context), channels_(channels), on_change_(std::move(on_change)) {}

  void post(const std::string& key, std::string value);
  // Those not withdrawn, in order of key.
  std::vector<Record> starting_with(std::string_view start) const;
  void ban(Mac phone, const std::string& note);
  void unban(Mac phone);
  const BanList& bans() const { return bans_; }
  // Rises with every change.
  uint64_t revision() const { return revision_; }

  // For a disk.
  Buffer save() const;
  // False if it is damaged. It is then passed over, and the neighbours fill the gap.
  bool load(Bytes saved);

  void on_neighbour_up(NeighbourId neighbour);
  void on_neighbour_down(NeighbourId neighbour) { owed_.erase(neighbour); }
  void on_idle(NeighbourId neighbour);
  void on_message(NeighbourId from, const Digest& digest);
  void on_message(NeighbourId from, const Records& news);

 private:
  struct Owed {
    std::set<std::string> keys;
    std::set<BanList::Name> names;
  };

  bool take(const Record& record);
  void merge(const Records& news, std::optional<NeighbourId> from);
  uint32_t sum() const;
  Buffer contents() const;

  Context& context_;
  Channels& channels_;
  const std::function<void()> on_change_;
  std::map<std::string, Record, std::less<>> records_;
  BanList bans_;
  std::map<NeighbourId, Owed> owed_;
  uint32_t clock_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace tidemesh::admin
