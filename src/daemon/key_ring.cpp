#include "daemon/key_ring.hpp"

#include <charconv>

#include "admin/terms.hpp"
#include "babel/auth.hpp"
#include "base/hpke.hpp"
#include "daemon/operator_key.hpp"
#include "history/wall_time.hpp"
#include "linux/io/state_files.hpp"
#include "linux/io/text.hpp"
#include "records/signing.hpp"

namespace tidemesh::shell {

// With these the file stays within what is read of it.
constexpr size_t kMostRetired = 40;

namespace {

// Its version is the operator's time. A router that has been off or cut off may have a clock far behind that.
Duration age_of(const records::DistrictKey& key, const records::RecordSet& records) {
  const Duration age = wall_now().time_since_epoch() - Seconds(key.version);
  return age > -KeyRing::kOverlap ? age : records.stamp().time - Seconds(key.version);
}

}  // namespace

KeyRing::KeyRing(os::Disk& disk, const std::string& state_dir, const Settings& configured)
    : disk_(disk), path_(os::kKeysFile.in(state_dir)), configured_(configured) {
  load(disk.read(path_, os::kKeysFile.largest));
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
      outgoing_.clear();
      later = true;
    } else if (words[0] == "retired" && later) {
      retired_.push_back(*key);
    } else if (words[0] == "outgoing" && later) {
      outgoing_.push_back(*key);
    }
  }
}

void KeyRing::save() {
  std::string text;
  if (secret_) text += fmt::format("secret {} {:06x}\n", to_hex(secret_->bytes), owner_);
  if (district_) text += fmt::format("district {} {:x}\n", to_hex(district_->key), district_->version);
  for (const Key& key : retired_) text += fmt::format("retired {}\n", to_hex(key));
  if (overlap_ends_ == kNever) {
    for (const Key& key : outgoing_) text += fmt::format("outgoing {}\n", to_hex(key));
  }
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
  if (revision_ != records.lasting_revision() || looked_at_ != configured_.keys ||
      passed_on_ != records.context().passed_on_key) {
    revision_ = records.lasting_revision();
    looked_at_ = configured_.keys;
    passed_on_ = records.context().passed_on_key;
    if (follow(now, records)) return true;
  }
  if (copying && overlap_ends_ != kNever)
    overlap_ends_ = std::clamp(now + kAfterCopying, overlap_ends_, overlap_began_ + kLongestOverlap);
  if (now < overlap_ends_) return found.has_value();
  overlap_ends_ = kNever;
  outgoing_.clear();
  os::log("the district's old key is no longer accepted");
  return true;
}

// Says whether the keys have changed.
bool KeyRing::follow(Time now, const records::RecordSet& records) {
  const std::vector<Key> in_use = settings().keys;
  const std::optional<records::DistrictKey> sent = sent_key(records);
  std::vector<Key> by_hand = configured_.keys;
  if (district_) std::erase(by_hand, district_->key);
  bool changed = false;
  if (sent && take(sent)) {
    changed = true;
    outgoing_ = in_use;
    std::erase(outgoing_, sent->key);
    outgoing_.resize(std::min(outgoing_.size(), babel::kMaxSigningKeys - 1));
    // While the order is on its way, the revoked router may be the only one that can pass it to some members.
    members_only_ = !holds_all_copies(records) || age_of(*sent, records) > kOverlap;
  } else {
    changed = take(latest_key_among(records, by_hand));
  }
  for (const Key& key : added_keys()) {
    if (!records.find(records::exposed_key(admin::fingerprint(key)))) continue;
    os::log("key {:06x} in key_file is not used, since a revoked router may have it",
            admin::fingerprint(key));
    retire(key);
    changed = true;
  }
  const bool overlap_begins = !outgoing_.empty() && overlap_ends_ == kNever && holds_all_copies(records);
  if (overlap_begins) {
    overlap_began_ = now;
    overlap_ends_ = now + kOverlap;
  }
  if (changed || overlap_begins) save();
  return changed;
}

std::optional<records::DistrictKey> KeyRing::sent_key(const records::RecordSet& records) {
  if (!secret_ || !configured_.operator_key || (district_ && is_latest_key(records, district_->key)))
    return std::nullopt;
  const std::optional<records::Record> sealed = find_sealed_key(records, hardware_);
  // The records may be from before this router had the operator's key.
  if (sealed && std::exchange(tried_, sealed->signature) != sealed->signature &&
      signed_by(*configured_.operator_key, *sealed)) {
    if (const std::optional<records::DistrictKey> key = unseal_key(*sealed, *secret_)) return key;
  }
  const std::optional<records::Record> passed_on = records::unpack_alone(passed_on_);
  const std::optional<records::DistrictKey> key = passed_on ? unseal_key(*passed_on, *secret_) : std::nullopt;
  return key ? latest_key_among(records, {key->key}) : std::nullopt;
}

void KeyRing::retire(const Key& key) {
  std::erase(retired_, key);
  retired_.insert(retired_.begin(), key);
  retired_.resize(std::min(retired_.size(), kMostRetired));
}

bool KeyRing::take(const std::optional<records::DistrictKey>& fresh) {
  if (!fresh || (district_ && (fresh->version < district_->version || fresh->key == district_->key)))
    return false;
  for (const Key& key : configured_.keys) retire(key);
  if (district_) retire(district_->key);
  district_ = fresh;
  outgoing_.clear();
  overlap_ends_ = kNever;
  os::log("the operator has sent a new key for the district");
  return true;
}

// Those from key_file that are used beside a sent one.
std::vector<Key> KeyRing::added_keys() const {
  if (!district_) return {};
  std::vector<Key> added = configured_.keys;
  std::erase_if(
      added, [&](const Key& key) { return key == district_->key || std::ranges::count(retired_, key) != 0; });
  return added;
}

Settings KeyRing::settings() const {
  Settings settings = configured_;
  if (!district_ || settings.keys.empty()) return settings;
  settings.keys = {district_->key};
  const auto add = [&](const Key& key) {
    if (std::ranges::count(settings.keys, key) == 0) settings.keys.push_back(key);
  };
  std::ranges::for_each(outgoing_, add);
  if (members_only_) settings.members_only_keys = outgoing_;
  for (const Key& key : added_keys()) {
    add(key);
    settings.members_only_keys.push_back(key);
  }
  return settings;
}

}  // namespace tidemesh::shell
