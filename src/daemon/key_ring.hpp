#pragma once

#include "linux/io/disk.hpp"
#include "records/members.hpp"

namespace tidemesh::shell {

// This router's own secret, and the district's key that the operator last sealed to it. From then on no key
// in key_file is used, unless it is a later sent one.
class KeyRing {
 public:
  // The old keys keep open links alive for this long, while the neighbours are handed the new one.
  static constexpr Duration kOverlap = 10s;

  // The sent key is also kept in the folder `copies`, for when the state's disk is late or lost. This reads
  // both files, and the rest never waits for them.
  KeyRing(os::Disk& disk, const std::string& state_dir, const std::string& copies,
          const Settings& configured);

  // For each new Router. A secret that another id made is not used, since a copied disk would share it.
  void start(uint32_t hardware);
  // Says whether settings() has changed. It needs no timer, since the daemon wakes for each Hello.
  bool poll(Time now, const records::RecordSet& records);
  // As configured, but with the keys in use.
  Settings settings() const;
  // The keys in use have been replaced, and no copy for this router is still to come.
  bool lacks_sent_key() const { return lacks_sent_key_; }
  // Nothing until the secret is on the disk.
  const std::optional<PublicKey>& public_key() const { return public_key_; }

 private:
  void load(Bytes file);
  void save();
  std::optional<records::DistrictKey> sent_key(const records::RecordSet& records);
  std::string district_line() const;
  bool follow(Time now, const records::RecordSet& records);

  os::Disk& disk_;
  const std::string path_;
  const std::string copy_path_;
  const Settings& configured_;
  uint32_t hardware_ = 0;
  uint32_t owner_ = 0;  // of the secret
  std::optional<SecretKey> secret_;
  std::optional<PublicKey> public_key_;
  std::optional<records::DistrictKey> district_;
  std::vector<Key> outgoing_;  // until the overlap ends
  bool lacks_sent_key_ = false;
  Time overlap_ends_ = kNever;
  std::optional<uint64_t> revision_;  // of the records, when they were last looked at
  std::vector<Key> looked_at_;        // the configured keys, likewise
  Buffer passed_on_;                  // and what a neighbour had sealed
  std::string tried_;                 // the signature of the last sealed key that this secret was tried on
  os::Disk::Receipt saved_ = [] { return true; };
};

}  // namespace tidemesh::shell
