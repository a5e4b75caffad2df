#include "daemon/key_ring.hpp"

#include <charconv>

#include "babel/auth.hpp"
#include "base/hpke.hpp"
#include "daemon/operator_key.hpp"
#include "linux/io/text.hpp"
#include "records/signing.hpp"

namespace tidemesh::shell {

KeyRing::KeyRing(os::Disk& disk, const std::string& state_dir, const Settings& configured)
    : disk_(disk), path_(state_dir + "/keys"), configured_(configured) {
  load(disk.read(path_, 4096));
}

void KeyRing::start(uint32_t hardware) {
  if (const std::optional<Buffer> found = disk_.found(path_)) {
    load(*found);
    save();
  }
  hardware_ = hardware;
  revision_.reset();
  public_key_.reset();
  if (owner_ != hardware) secret_.reset();
}

// Each line is a word, a key, and perhaps a number in hex.
void KeyRing::load(Bytes file) {
  const std::string text(file.begin(), file.end());
  bool later = false;
  for (const std::string_view line : os::split(text, '\n')) {
    std::vector<std::string_view> words = os::split(os::trim(line), ' ');
    words.resize(3);
    const std::optional<Key> key = parse_key(words[1]);
    if (!key) continue;
    uint32_t number = 0;
    std::from_chars(words[2].data(), words[2].data() + words[2].size(), number, 16);
    if (words[0] == "secret") {
      secret_ = {*key};
      owner_ = number;
      tried_.clear();
      public_key_.reset();
    } else if (words[0] == "district" && (!district_ || number > district_->version)) {
      district_ = {number, *key};
      retired_.clear();
      later = true;
    } else if (words[0] == "retired" && later) {
      retired_.push_back(*key);
    }
  }
}

void KeyRing::save() {
  std::string text;
  if (secret_) text += fmt::format("secret {} {:06x}\n", to_hex(secret_->bytes), owner_);
  if (district_) text += fmt::format("district {} {:x}\n", to_hex(district_->key), district_->version);
  for (const Key& key : retired_) text += fmt::format("retired {}\n", to_hex(key));
  if (!text.empty()) saved_ = disk_.save(path_, Buffer(text.begin(), text.end()));
  revision_.reset();
}

bool KeyRing::poll(Time now, const records::RecordSet& records, bool copying) {
  const std::optional<Buffer> found = disk_.found(path_);
  if (found) {
    load(*found);
    save();
  }
  if (!secret_ && configured_.operator_key) {
    secret_ = random_secret();
    owner_ = hardware_;
    save();
  }
  if (secret_ && !public_key_ && owner_ == hardware_ && saved_()) public_key_ = hpke::recipient_of(*secret_);
  if (std::exchange(revision_, records.lasting_revision()) != records.lasting_revision() &&
      take_new_key(now, records))
    return true;
  if (copying && overlap_ends_ != kNever)
    overlap_ends_ = std::clamp(now + kAfterCopying, overlap_ends_, overlap_began_ + kLongestOverlap);
  if (now < overlap_ends_) return found.has_value();
  overlap_ends_ = kNever;
  outgoing_.clear();
  os::log("the district's old key is no longer accepted");
  return true;
}

bool KeyRing::take_new_key(Time now, const records::RecordSet& records) {
  if (!secret_ || !configured_.operator_key) return false;
  const std::optional<records::Record> sealed = find_sealed_key(records, hardware_);
  if (!sealed || (district_ && sealed->version < district_->version) || sealed->value == tried_) return false;
  tried_ = sealed->value;
  // The records may be from before this router had the operator's key.
  if (!signed_by(*configured_.operator_key, *sealed)) return false;
  const std::optional<records::DistrictKey> fresh = unseal_key(*sealed, *secret_);
  if (!fresh || (district_ && fresh->key == district_->key)) return false;
  outgoing_ = settings().keys;
  outgoing_.resize(std::min(outgoing_.size(), babel::kMaxSigningKeys - 1));
  overlap_began_ = now;
  overlap_ends_ = now + kOverlap;
  district_ = fresh;
  retired_ = configured_.keys;
  save();
  os::log("the operator has sent a new key for the district");
  return true;
}

Settings KeyRing::settings() const {
  Settings settings = configured_;
  if (!district_ || settings.keys.empty()) return settings;
  settings.keys = {district_->key};
  const auto add = [&](const Key& key) {
    if (std::ranges::count(settings.keys, key) == 0) settings.keys.push_back(key);
  };
  std::ranges::for_each(outgoing_, add);
  for (const Key& key : configured_.keys) {
    if (std::ranges::count(retired_, key) == 0) add(key);
  }
  return settings;
}

}  // namespace tidemesh::shell
