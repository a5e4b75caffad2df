#include "linux/kernel/kept_ways.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <utility>

namespace tidemesh::os {

// An Anchor for each address follows it.
struct KeptWays::Layout {
  struct Neighbour {
    Preserved::Link link;
    HopAddress address;
  };

  Ipv4 first;
  uint32_t addresses;
  std::array<Neighbour, UINT8_MAX + 1> neighbours;
  std::array<LinkNumber, kMaxAnchors> ways;
  std::array<LinkNumber, 2> default_ways;
};

// The room is taken now, since a mapped page that finds none would kill the daemon.
KeptWays::KeptWays(const Fd& file, size_t offset, const Pool& pool) {
  const size_t size = sizeof(Layout) + pool.size() * sizeof(Anchor);
  const auto at = static_cast<off_t>(offset);
  if (fallocate(file.get(), 0, at, static_cast<off_t>(size)) != 0) return;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), at);
  if (memory == MAP_FAILED) return;
  mapped_ = {static_cast<Layout*>(memory), [size](Layout* start) { munmap(start, size); }};
  mapped_->first = pool.at(0);
  mapped_->addresses = pool.size();
}

std::map<NextHop, HopAddress> KeptWays::read(const Fd& file, size_t offset, Preserved& into) {
  const auto read_at = [&](size_t at, void* to, size_t size) {
    return std::cmp_equal(pread(file.get(), to, size, static_cast<off_t>(at)), size);
  };
  const auto kept = std::make_unique<Layout>();
  const size_t hosts_at = offset + sizeof(Layout);
  struct stat status {};
  if (!read_at(offset, kept.get(), sizeof(Layout)) || fstat(file.get(), &status) != 0 ||
      std::cmp_not_equal(status.st_size, hosts_at + uint64_t{kept->addresses} * sizeof(Anchor)))
    return {};
  std::vector<Anchor> anchors(kept->addresses);
  if (!read_at(hosts_at, anchors.data(), anchors.size() * sizeof(Anchor))) return {};
  into.hosts = {kept->first, std::move(anchors)};
  into.ways.assign(kept->ways.begin(), kept->ways.begin() + into.routers.size());
  into.default_ways = kept->default_ways;
  std::map<NextHop, HopAddress> addresses;
  for (size_t number = 1; number < kept->neighbours.size(); ++number) {
    const auto& [link, address] = kept->neighbours.at(number);
    if (link.neighbour == RouterId{}) continue;
    into.links[number] = link;
    addresses[link.at] = address;
  }
  return addresses;
}

void KeptWays::set_link(LinkNumber number, const Preserved::Link& link, const HopAddress& address) {
  if (mapped_) mapped_->neighbours.at(number) = {link, address};
}

void KeptWays::set_way(Anchor anchor, LinkNumber link) {
  if (mapped_) mapped_->ways.at(anchor) = link;
}

void KeptWays::set_default_way(bool v4, LinkNumber link) {
  if (mapped_) mapped_->default_ways.at(v4 ? 1 : 0) = link;
}

void KeptWays::set_host(uint32_t index, Anchor anchor) {
  if (mapped_) reinterpret_cast<Anchor*>(mapped_.get() + 1)[index] = anchor;
}

}  // namespace tidemesh::os
