#include "linux/kernel/undo.hpp"

#include <fcntl.h>

#include "linux/io/text.hpp"
#include "linux/kernel/programs.hpp"
#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {
namespace {

std::string sysctl_path(const std::string& name) { return "/proc/sys/net/" + name; }

void write_sysctl(const std::string& name, const std::string& value) {
  const std::string doing = "cannot set " + sysctl_path(name);
  write_all(Fd(check(open(sysctl_path(name).c_str(), O_WRONLY | O_CLOEXEC), doing)), bytes_of(value), doing);
}

}  // namespace

std::string read_sysctl(const std::string& name) { return std::string(trim(read_text(sysctl_path(name)))); }

Undo::Undo(std::string path, Netlink& netlink) : path_(std::move(path)), netlink_(netlink) {
  if (access(path_.c_str(), F_OK) != 0) return;
  const std::string text = read_text(path_);
  for (const std::string_view line : split(text, '\n')) {
    const std::vector<std::string_view> words = split(line, ' ');
    if (words.size() == 3)
      entries_.push_back({std::string(words[0]), std::string(words[1]), std::string(words[2])});
  }
}

void Undo::note(const Entry& entry) {
  const bool known = std::ranges::any_of(entries_, [&](const Entry& old) {
    return old.kind == entry.kind && old.subject == entry.subject &&
           (entry.kind != "address" || old.value == entry.value);
  });
  if (known) return;
  entries_.push_back(entry);
  try {
    const std::string doing = "cannot write " + path_;
    const Fd file(check(open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), doing));
    write_all(file, bytes_of(fmt::format("{} {} {}\n", entry.kind, entry.subject, entry.value)), doing);
  } catch (const std::system_error& error) {
    log("{}; --clean will miss {}", error.what(), entry.subject);
  }
}

void Undo::set_sysctl(const std::string& name, const std::string& value) {
  const std::string old = read_sysctl(name);
  if (old == value) return;
  note({"sysctl", name, old});
  write_sysctl(name, value);
}

void Undo::set_mac(const Link& link, const Mac& mac) {
  if (link.mac == mac) return;
  note({"mac", link.name, to_string(link.mac.value())});
  netlink_.require(change_link(link.index).bytes(IFLA_ADDRESS, mac.bytes), "cannot set the MAC address");
}

void Undo::add_mac(const Link& link, const Mac& mac) {
  if (link.mac == mac) return;
  note({"second_mac", link.name, to_string(mac)});
  netlink_.require(os::add_mac(link.index, mac), "cannot add the MAC address " + to_string(mac));
}

void Undo::isolate(const Link& port) {
  if (port.isolated) return;
  note({"isolated", port.name, "0"});
  netlink_.require(isolate_port(port.index, true), "cannot isolate the port " + port.name);
}

void Undo::add_address(const Link& link, const LinkAddress& address) {
  note({"address", link.name, to_string(address.address)});
  netlink_.require(os::add_address(address), "cannot add the address " + to_string(address.address));
}

void Undo::note_programs(const Link& link) { note({"programs", link.name, "0"}); }

void Undo::restore(const Entry& entry, const Link& link) {
  if (entry.kind == "programs") {
    Programs::detach(link.index);
    Shaper::remove(netlink_, link.index);
  }
  if (entry.kind == "isolated") netlink_.queue(isolate_port(link.index, false));
  if (const auto mac = parse_mac(entry.value); mac && entry.kind == "mac") {
    netlink_.queue(change_link(link.index).bytes(IFLA_ADDRESS, mac->bytes));
  }
  if (const auto mac = parse_mac(entry.value); mac && entry.kind == "second_mac") {
    netlink_.queue(remove_mac(link.index, *mac));
  }
  if (entry.kind != "address") return;
  for (const LinkAddress& address : read_addresses(netlink_)) {
    if (address.link == link.index && address.address == parse_prefix(entry.value)) {
      netlink_.queue(remove_address(address));
    }
  }
}

void Undo::restore() {
  const std::vector<Link> links = read_links(netlink_);
  for (; !entries_.empty(); entries_.pop_back()) {
    const Entry& entry = entries_.back();
    if (entry.kind == "sysctl") {
      if (access(sysctl_path(entry.subject).c_str(), F_OK) == 0) write_sysctl(entry.subject, entry.value);
    } else if (const auto link = std::ranges::find(links, entry.subject, &Link::name); link != links.end()) {
      restore(entry, *link);
    }
    netlink_.flush();
  }
  unlink(path_.c_str());
}

}  // namespace tidemesh::os
