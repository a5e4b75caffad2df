#include "daemon/identity.hpp"

#include <sys/random.h>

#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

constexpr size_t kMaxRecorded = 64;
constexpr uint8_t kLocallyAdministered = 0x02;

// Linux makes up any other anew at each boot, as for a tunnel, so a change in it shows nothing.
bool from_maker(Mac mac) { return mac != Mac{} && (mac.bytes[0] & kLocallyAdministered) == 0; }

Mac random_mac() {
  Mac mac;
  os::check(getrandom(mac.bytes.data(), sizeof mac, 0), "cannot get random bytes");
  return mac;
}

}  // namespace

// The file has the identity, and then a line for each interface: its MAC address and its name. A line
// with no name is about the first mesh interface.
Identity::Identity(const std::string& state_dir, std::vector<std::string> mesh,
                   const std::vector<os::Link>& links, os::Disk& disk)
    : path_(state_dir + "/identity"), mesh_(std::move(mesh)), disk_(disk) {
  look_at(links);
  load(disk_.read(path_, 1 << 20));
  had_file_ ? review() : become(first_or_random());
}

void Identity::poll() {
  const std::optional<Buffer> found = disk_.found(path_);
  if (!found) return;
  load(*found);
  review();
  save();
}

void Identity::load(Bytes file) {
  const std::string text(file.begin(), file.end());
  const std::vector<std::string_view> lines = os::split(text, '\n');
  const std::optional<Mac> kept = parse_mac(os::trim(lines[0]));
  if (!kept) return;
  had_file_ = true;
  mac_ = *kept;
  recorded_.clear();
  for (const std::string_view line : std::span(lines).subspan(1)) {
    const std::vector<std::string_view> words = os::split(os::trim(line), ' ');
    if (const auto mac = parse_mac(words[0]))
      recorded_[words.size() > 1 ? std::string(words[1]) : mesh_.front()] = *mac;
  }
}

void Identity::look_at(const std::vector<os::Link>& links) {
  present_.clear();
  for (const os::Link& link : links) {
    if (link.mac && (from_maker(*link.mac) || std::ranges::count(mesh_, link.name) > 0))
      present_[link.name] = *link.mac;
  }
}

bool Identity::at_home() const {
  return std::ranges::any_of(recorded_, [&](const auto& then) {
    return std::ranges::count(present_, then.second, &Macs::value_type::second) > 0;
  });
}

// An interface that is still to appear may yet show that this is the same machine.
bool Identity::moved() const {
  const auto is_present = [&](const std::string& name) { return present_.contains(name); };
  if (recorded_.empty() || at_home() || !std::ranges::all_of(mesh_, is_present)) return false;
  if (std::ranges::none_of(mesh_, [&](const std::string& name) { return recorded_.contains(name); }))
    return true;
  bool replaced = false;
  for (const auto& [name, mac] : recorded_) {
    if (!from_maker(mac)) continue;
    if (!is_present(name) || !from_maker(present_.at(name))) return false;
    replaced = true;
  }
  return replaced;
}

Mac Identity::first_or_random() const {
  const auto first = present_.find(mesh_.front());
  return first != present_.end() ? first->second : random_mac();
}

void Identity::on_links(const std::vector<os::Link>& links) {
  look_at(links);
  review();
}

void Identity::review() {
  if (moved()) return become(first_or_random());
  // A copy that recorded its own interfaces would pass for the first machine.
  if (!recorded_.empty() && !at_home()) return;
  Macs fresh = recorded_;
  for (const auto& [name, mac] : present_) {
    // A made-up address is noted once, or each boot would cost a write.
    if (recorded_.contains(name) ? from_maker(mac) : fresh.size() < kMaxRecorded) fresh[name] = mac;
  }
  if (std::exchange(recorded_, fresh) != fresh) save();
}

void Identity::give_up() { become(random_mac()); }

void Identity::become(Mac mac) {
  mac_ = mac;
  recorded_ = present_;
  save();
}

void Identity::save() {
  std::string text = to_string(mac_) + "\n";
  for (const auto& [name, mac] : recorded_) text += fmt::format("{} {}\n", to_string(mac), name);
  saved_ = disk_.save(path_, Buffer(text.begin(), text.end()));
}

}  // namespace tidemesh::shell
