#include "daemon/key_ring.hpp"

#include <charconv>

#include "babel/auth.hpp"
#include "base/hpke.hpp"
#include "daemon/operator_key.hpp"
#include "linux/io/state_files.hpp"
#include "linux/io/text.hpp"
#include "records/signing.hpp"
#include "upgrade/slots.hpp"

namespace tidemesh::shell {

KeyRing::KeyRing(os::Disk& disk, const std::string& state_dir, const std::string& copies,
                 const Settings& configured)
    : disk_(disk),
      path_(os::kKeysFile.in(state_dir)),
      copy_path_(os::kKeysFile.in(copies)),
      configured_(configured) {
  const std::string copy = os::read_text_if_there(copy_path_);
  load(os::bytes_of(copy));
  load(disk.read(path_, os::kKeysFile.largest));
  if (copy != district_line()) save_copy(disk_, copy_path_, district_line());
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
    } else if (words[0] == "district" && (!district_ || number >= district_->version)) {
      district_ = {number, *key};
      outgoing_.clear();
    }
  }
}

std::string KeyRing::district_line() const {
  return district_ ? fmt::format("district {} {:x}\n", to_hex(district_->key), district_->version) : "";
}

void KeyRing::save() {
  std::string text = district_line();
  if (!text.empty()) save_copy(disk_, copy_path_, text);
  if (secret_) text += fmt::format("secret {} {:06x}\n", to_hex(secret_->bytes), owner_);
  if (!text.empty()) saved_ = disk_.save(path_, Buffer(text.begin(), text.end()));
  revision_.reset();
}

bool KeyRing::poll(Time now, const records::RecordSet& records) {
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
  if (now < overlap_ends_) return found.has_value();
  overlap_ends_ = kNever;
  outgoing_.clear();
  os::log("the district's old key is no longer accepted");
  return true;
}

// Says whether the keys have changed.
bool KeyRing::follow(Time now, const records::RecordSet& records) {
  const auto is_latest = [&] { return district_ && is_latest_key(records, district_->key); };
  const std::optional<records::DistrictKey> sent = is_latest() ? std::nullopt : sent_key(records);
  const bool changed =
      sent && (!district_ || (sent->version >= district_->version && sent->key != district_->key));
  if (changed) {
    const bool by_hand = std::ranges::count(configured_.keys, sent->key) != 0;
    outgoing_ = by_hand ? std::vector<Key>() : settings().keys;
    std::erase(outgoing_, sent->key);
    outgoing_.resize(std::min(outgoing_.size(), babel::kMaxSigningKeys - 1));
    if (!outgoing_.empty()) overlap_ends_ = now + kOverlap;
    district_ = sent;
    save();
    os::log("the operator has sent a new key for the district");
  }
  const std::optional<records::Record> change =
      is_latest() ? std::nullopt : records.find(records::kKeyChange);
  lacks_sent_key_ = change && (!district_ || change->version >= district_->version) &&
                    !configured_.keys.empty() && configured_.operator_key && holds_all_copies(records) &&
                    signed_by(*configured_.operator_key, *change);
  return changed;
}

// It is sealed to this router by the operator or by a neighbour, or has been put in key_file.
std::optional<records::DistrictKey> KeyRing::sent_key(const records::RecordSet& records) {
  if (!secret_ || !configured_.operator_key) return std::nullopt;
  const std::optional<records::Record> sealed = find_sealed_key(records, hardware_);
  // The records may be from before this router had the operator's key.
  if (sealed && std::exchange(tried_, sealed->signature) != sealed->signature &&
      signed_by(*configured_.operator_key, *sealed)) {
    if (const std::optional<records::DistrictKey> key = unseal_key(*sealed, *secret_)) return key;
  }
  std::vector<Key> offered = configured_.keys;
  if (const std::optional<records::Record> passed_on = records::unpack_alone(passed_on_)) {
    if (const std::optional<records::DistrictKey> key = unseal_key(*passed_on, *secret_))
      offered.push_back(key->key);
  }
  return latest_key_among(records, offered);
}

Settings KeyRing::settings() const {
  Settings settings = configured_;
  if (!district_ || settings.keys.empty()) return settings;
  settings.keys = outgoing_;
  settings.keys.insert(settings.keys.begin(), district_->key);
  settings.outgoing_keys = outgoing_.size();
  return settings;
}

}  // namespace tidemesh::shell
