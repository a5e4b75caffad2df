#pragma once

#include "linux/io/disk.hpp"
#include "records/members.hpp"

namespace tidemesh::shell {

// This router's own secret, and the district's key that the operator last sealed to it. That takes the place
// of the keys that key_file then had. Any that are put there later are used beside it, unless another router
// had them then.
class KeyRing {
 public:
  // For the neighbours to get the new key too. It runs from when this router holds all their copies.
  static constexpr Duration kOverlap = 10s;
  // It goes on while records are still being copied, but a thief could keep that up for ever.
  static constexpr Duration kAfterCopying = 3s;
  static constexpr Duration kLongestOverlap = 1min;

  // This reads the file, and the rest never waits for it.
  KeyRing(os::Disk& disk, const std::string& state_dir, const Settings& configured);

  // For each new Router. A secret that another id made is not used, since a copied disk would share it.
  void start(uint32_t hardware);
  // Says whether settings() has changed. It needs no timer, since the daemon wakes for each Hello.
  bool poll(Time now, const records::RecordSet& records, bool copying);
  // As configured, but with the keys in use.
  Settings settings() const;
  // Nothing until the secret is on the disk.
  const std::optional<PublicKey>& public_key() const { return public_key_; }

 private:
  void load(Bytes file);
  void save();
  std::optional<records::DistrictKey> sent_key(const records::RecordSet& records);
  std::vector<Key> added_keys() const;
  void retire(const Key& key);
  bool take(const std::optional<records::DistrictKey>& fresh);
  bool follow(Time now, const records::RecordSet& records);

  os::Disk& disk_;
  const std::string path_;
  const Settings& configured_;
  uint32_t hardware_ = 0;
  uint32_t owner_ = 0;  // of the secret
  std::optional<SecretKey> secret_;
  std::optional<PublicKey> public_key_;
  std::optional<records::DistrictKey> district_;
  std::vector<Key> retired_;
  std::vector<Key> outgoing_;  // still in use, until the overlap ends
  bool members_only_ = true;   // those are good only for enrolled routers
  Time overlap_began_;
  Time overlap_ends_ = kNever;
  std::optional<uint64_t> revision_;  // of the records, when they were last looked at
  std::vector<Key> looked_at_;        // the configured keys, likewise
  Buffer passed_on_;                  // and what a neighbour had sealed
  std::string tried_;                 // the signature of the last sealed key that this secret was tried on
  os::Disk::Receipt saved_ = [] { return true; };
};

}  // namespace tidemesh::shell
