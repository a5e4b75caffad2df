#include "linux/kernel/undo.hpp"

#include <fcntl.h>

#include <cstdio>

#include "linux/io/nft.hpp"
#include "linux/io/text.hpp"
#include "linux/kernel/filters.hpp"
#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kLongestFile = 1 << 20;

}  // namespace

Undo::Undo(std::string path, Netlink& netlink) : path_(std::move(path)), netlink_(netlink) {
  const std::string text = read_text_if_there(path_, kLongestFile);
  for (const std::string_view line : split(text, '\n')) {
    const std::vector<std::string_view> words = split(line, ' ');
    if (words.size() == 3)
      entries_.push_back({std::string(words[0]), std::string(words[1]), std::string(words[2])});
  }
}

// The file is not synced: a power cut undoes the changes too.
void Undo::save() const {
  std::string text;
  for (const Entry& entry : entries_)
    text += fmt::format("{} {} {}\n", entry.kind, entry.subject, entry.value);
  try {
    const std::string doing = "cannot write " + path_;
    const std::string fresh = path_ + ".new";
    write_all(Fd(check(open(fresh.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), doing)),
              bytes_of(text), doing);
    check(std::rename(fresh.c_str(), path_.c_str()), doing);
  } catch (const std::system_error& error) {
    log("{}; --clean may miss something", error.what());
  }
}

// Notes the old value before the change is made. Gives `differs`.
bool Undo::want(Entry entry, bool differs) {
  const auto known = std::ranges::find_if(entries_, [&](const Entry& old) {
    return old.kind == entry.kind && old.subject == entry.subject &&
           ((entry.kind != "address" && entry.kind != "feature") || old.value == entry.value);
  });
  if (known != entries_.end()) {
    known->wanted = true;
  } else if (differs) {
    entries_.emplace_back(std::move(entry)).wanted = true;
    save();
  }
  return differs;
}

bool Undo::set_sysctl(const std::string& name, const std::string& value) {
  const std::string old = sysctls_.read(name);
  if (!want({"sysctl", name, old}, old != value)) return false;
  sysctls_.write(name, value);
  return true;
}

bool Undo::has_changed(const std::string& name) const {
  return std::ranges::count(entries_, name, &Entry::subject) != 0;
}

void Undo::forget_sysctl(const std::string& name) {
  const auto is_named = [&](const Entry& entry) { return entry.kind == "sysctl" && entry.subject == name; };
  if (std::erase_if(entries_, is_named) != 0) save();
}

void Undo::set_mac(const Link& link, const Mac& mac) {
  if (want({"mac", link.name, to_string(link.mac.value())}, link.mac != mac))
    netlink_.require(change_link(link.index).bytes(IFLA_ADDRESS, mac.bytes), "cannot set the MAC address");
}

void Undo::add_mac(const Link& link, const Mac& mac) {
  if (!want({"second_mac", link.name, to_string(mac)}, link.mac != mac)) return;
  // Only a macvlan minds being given it twice.
  if (const int error = netlink_.attempt(os::add_mac(link.index, mac)); error != 0 && error != EEXIST)
    fail(error, "cannot add the MAC address " + to_string(mac));
}

void Undo::isolate(const Link& port) {
  if (want({"isolated", port.name, "0"}, !port.isolated))
    netlink_.require(isolate_port(port.index, true), "cannot isolate the port " + port.name);
}

void Undo::stop_proxying(const Link& port) {
  if (want({"proxies", port.name, std::to_string(port.proxies)}, port.proxies != 0))
    netlink_.require(set_proxies(port.index, 0), "cannot turn proxy ARP off on " + port.name);
}

void Undo::stop_snooping(const Link& bridge) {
  if (want({"snooping", bridge.name, "1"}, bridge.snoops))
    netlink_.require(set_snooping(bridge.index, false), "cannot turn multicast snooping off");
}

void Undo::stop_searching(const Link& radio) {
  if (!want({"searches", radio.name, "1"}, mesh_points_.searches_needlessly(radio.index))) return;
  if (const int error = mesh_points_.set_searching(radio.index, false))
    fail(error, "cannot set mesh_nolearn");
}

void Undo::turn_off(const Link& link, std::span<const std::string_view> features) {
  const std::vector<std::string> on = features_.which_are_on(link.name, features);
  for (const std::string_view feature : features) {
    if (want({"feature", link.name, std::string(feature)}, std::ranges::count(on, feature) != 0) &&
        !features_.set(link.name, feature, false))
      fail(errno, fmt::format("cannot turn {} off", feature));
  }
}

void Undo::keep_down(const Link& link) {
  if (want({"down", link.name, "0"}, link.enabled))
    netlink_.require(enable_link(link.index, false), "cannot take " + link.name + " down");
}

void Undo::add_address(const Link& link, const LinkAddress& address) {
  want({"address", link.name, to_string(address.address)}, true);
  netlink_.require(os::add_address(address), "cannot add the address " + to_string(address.address));
}

void Undo::keep_address(const Link& link, const Prefix& address) {
  want({"address", link.name, to_string(address)}, false);
}

void Undo::note_programs(const Link& link) {
  const bool noted = std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.kind == "programs" && entry.subject == link.name; });
  want({"programs", link.name, noted || Filters::has_queue(netlink_, link.index) ? "0" : "queue"}, true);
}

bool Undo::latch(const Link& link, const Program& program) {
  want({program.name, link.name}, false);
  const std::optional<std::vector<uint32_t>> ids = latches_on(link.index);
  const auto is_its = [&](const Entry& entry) {
    return entry.kind == program.name && entry.subject == link.name;
  };
  const auto noted = std::ranges::find_if(entries_, is_its);
  if (!ids || (noted != entries_.end() && std::ranges::count(*ids, noted->number()) != 0)) return false;
  std::erase_if(entries_, is_its);
  want({program.name, link.name, std::to_string(program.id)}, true);
  attach_latch(link.index, program);
  return true;
}

void Undo::restore(const Entry& entry, const Link* link, const std::vector<LinkAddress>& addresses) {
  if (entry.kind == "sysctl" && Sysctls::exists(entry.subject)) sysctls_.write(entry.subject, entry.value);
  if (entry.kind == "firewall") remove_firewall();
  if (link == nullptr) return;
  if (entry.kind == "programs") {
    Filters::detach(netlink_, link->index);
    if (entry.value == "queue") Filters::remove_queue_if_empty(netlink_, link->index);
    Shaper::remove(netlink_, link->index);
  }
  if (entry.kind.ends_with("_latch")) detach_latch(link->index, entry.number());
  if (entry.kind == "feature") features_.set(link->name, entry.value, true);
  if (entry.kind == "down") netlink_.attempt(enable_link(link->index, true));
  if (entry.kind == "snooping") netlink_.attempt(set_snooping(link->index, true));
  if (entry.kind == "searches") mesh_points_.set_searching(link->index, true);
  if (entry.kind == "proxies") netlink_.attempt(set_proxies(link->index, entry.number()));
  if (entry.kind == "isolated") netlink_.attempt(isolate_port(link->index, false));
  if (const auto mac = parse_mac(entry.value); mac && entry.kind == "mac")
    netlink_.attempt(change_link(link->index).bytes(IFLA_ADDRESS, mac->bytes));
  if (const auto mac = parse_mac(entry.value); mac && entry.kind == "second_mac")
    netlink_.attempt(remove_mac(link->index, *mac));
  if (entry.kind != "address") return;
  for (const LinkAddress& address : addresses) {
    if (address.link == link->index && address.address == parse_prefix(entry.value))
      netlink_.attempt(remove_address(address));
  }
}

std::string Undo::Entry::link() const {
  if (kind != "sysctl") return subject;
  const std::vector<std::string_view> parts = split(subject, '/');
  return std::string(parts.size() == 4 ? parts[2] : "all");
}

void Undo::sweep(const std::vector<Link>& links, const std::vector<LinkAddress>& addresses,
                 const Spares& spares) {
  std::vector<Entry> kept;
  for (size_t left = entries_.size(); left > 0; --left) {
    Entry& entry = entries_[left - 1];
    const Link* link = find_link(links, entry.subject);
    const bool gone = entry.kind == "address" &&
                      (link == nullptr ||
                       !has_address(addresses, link->index, parse_prefix(entry.value).value_or(Prefix{})));
    const bool closes = entry.kind == "down" || entry.kind == "access_latch";
    if (std::exchange(entry.wanted, false) || (spares(entry.link()) && !gone && !closes)) {
      kept.push_back(entry);
    } else {
      restore(entry, link, addresses);
    }
  }
  if (kept.size() == entries_.size()) return;
  entries_.assign(kept.rbegin(), kept.rend());
  save();
}

void Undo::restore() {
  sweep(read_links(netlink_), read_addresses(netlink_), [](const std::string&) { return false; });
  if (entries_.empty()) unlink(path_.c_str());
}

}  // namespace tidemesh::os
