#pragma once

#include <atomic>

#include <bitset>

#include "core/host.hpp"
#include "linux/bpf/tables.hpp"
#include "linux/kernel/kept_ways.hpp"
#include "linux/kernel/links.hpp"

namespace tidemesh::os {

// Keeps a daemon's Preserved for the next one. The file is never synced: it is of use only while the kernel
// has that daemon's tables. A random mark, which the hub bears too, shows that the kernel still does.
class RestartFile {
 public:
  // With no path, nothing is kept and no restart is graceful.
  RestartFile(std::string path, Netlink& netlink, const Pool& pool);
  static void remove(const std::string& path);

  // What the last daemon left, until take_over().
  const std::optional<Preserved>& found() const { return found_; }
  // The phones of a last daemon whose tables this one cannot use, as after an upgrade. Given once.
  std::map<Ipv4, Mac> take_served() { return std::exchange(served_, {}); }
  // Those of its neighbours. Given once.
  std::map<NextHop, HopAddress> take_addresses() { return std::exchange(addresses_, {}); }
  // Until when the last daemon ran, or the clock's start if it left no file.
  // For the hub's alias. With no path, that has the router's id instead. Any thread may ask.
  std::string mark() const;

  // Notes the lasting part of this run's id, and gives the one that it replaces, if any. The alias has that
  // too for a minute, since this run may end before it has taken over the old id's phones.
  std::optional<uint32_t> take_id(uint32_t hardware);
  void preserve(Anchor anchor, const Preserved::Source& source);
  void preserve_default(bool v4, babel::Distance distance);
  void preserve_pace(uint8_t neighbour, const Preserved::Pace& pace);
  // `place` is in bpf::Tables::phones. No address frees it.
  void preserve_delivery(uint32_t place, Ipv4 address = {}, Mac phone = {});
  void preserve_use(uint32_t place, bool in_use);
  KeptWays& ways() { return ways_; }
  // Replaces the last daemon's file. Until then, a daemon that follows this one needs that file and not this
  // one's.
  void take_over();
  // Notes that this daemon still runs.
  void poll(Time now);

 private:
  // The file holds this, a Delivery for each place, a Preserved::Pace for each neighbour, a
  // Preserved::Source for each anchor, and the KeptWays. What was never written reads as zeros.
  struct Header {
    uint32_t version = 0;
    uint32_t restarts = 0;
    uint64_t mark = 0;
    Time alive;
    std::array<babel::Distance, 2> defaults;
  };

  struct Delivery {
    Ipv4 address;
    Mac phone;
    uint16_t in_use = 0;
  };
  static constexpr size_t kPacesAt = sizeof(Header) + bpf::kPhones * sizeof(Delivery);
  static constexpr size_t kSourcesAt = kPacesAt + bpf::kHops * sizeof(Preserved::Pace);
  static constexpr size_t kWaysAt = 1 << 20;
  static_assert(kSourcesAt + kMaxAnchors * sizeof(Preserved::Source) <= kWaysAt);
  static_assert(kSourcesAt % alignof(Preserved::Source) == 0);
  static constexpr uint32_t kNoId = UINT32_MAX;

  void read_last(const std::string& hub_alias);
  template <typename T>
  void write(const Fd& file, size_t offset, const T& value);

  const std::string path_;
  Header header_;
  Fd file_;
  std::shared_ptr<uint8_t> mapped_;
  std::bitset<kMaxAnchors> written_sources_;  // the others' pages may have no room, and must not be touched
  Fd last_file_;
  KeptWays ways_;
  std::map<NextHop, HopAddress> addresses_;
  std::optional<Preserved> found_;
  std::map<Ipv4, Mac> served_;
  std::atomic<uint32_t> hardware_ = kNoId;  // the last daemon's, until take_id()
  std::atomic<uint32_t> former_ = kNoId;
  Time former_until_ = Time::min();
};

}  // namespace tidemesh::os
