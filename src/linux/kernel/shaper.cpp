#include "linux/kernel/shaper.hpp"

#include <linux/pkt_sched.h>
#include <net/if.h>

#include "linux/bpf/outlet.hpp"
#include "linux/io/faults.hpp"

namespace tidemesh::os {
namespace {

using bpf::Lane;

// In bytes a second.
constexpr uint32_t kNoRate = 1;
constexpr uint32_t kAnyRate = UINT32_MAX;
constexpr uint32_t kNanosecondsPerTick = 64;

tcmsg root_of(int link) { return {.tcm_ifindex = link, .tcm_handle = bpf::kShaper, .tcm_parent = TC_H_ROOT}; }

// A root that is there already stays: it is an earlier daemon's, or the operator's own.
Request add_root(int link) {
  const tc_htb_glob shaper{.version = TC_HTB_PROTOVER, .rate2quantum = 1};
  return Request(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_EXCL, root_of(link))
      .text(TCA_KIND, "htb")
      .nest(TCA_OPTIONS, [&](Request& options) { options.number(TCA_HTB_INIT, shaper); });
}

Request set_class(int link, uint8_t place, bpf::Fate fate, uint32_t rate, uint16_t flags) {
  const bool parent = fate.lane == Lane{};
  const tcmsg header{.tcm_ifindex = link,
                     .tcm_handle = bpf::class_of(place, fate),
                     .tcm_parent = parent ? bpf::kShaper : bpf::class_of(place)};
  const tc_htb_opt limits{.rate = {.linklayer = TC_LINKLAYER_ETHERNET, .rate = rate},
                          .ceil = {.linklayer = TC_LINKLAYER_ETHERNET, .rate = parent ? rate : kAnyRate},
                          .buffer = bpf::kShaperBurst / kNanosecondsPerTick,
                          .cbuffer = bpf::kShaperBurst / kNanosecondsPerTick,
                          .quantum = bpf::kFullFrame};
  return Request(RTM_NEWTCLASS, flags, header).text(TCA_KIND, "htb").nest(TCA_OPTIONS, [&](Request& options) {
    options.number(TCA_HTB_PARMS, limits);
  });
}

Request set_parent(int link, uint8_t place, uint32_t ns_per_byte, uint16_t flags) {
  return set_class(link, place, {}, 1'000'000'000 / ns_per_byte, flags);
}

}  // namespace

void Shaper::follow(int link, uint8_t place, uint32_t ns_per_byte, uint32_t held) {
  if (ns_per_byte == 0 || netlink_.behind()) return;
  Seen& seen = seen_[place];
  // A class that is much too slow would make a queue that the outlet does not reckon with.
  const bool matters = seen.held != held || seen.ns_per_byte > ns_per_byte + ns_per_byte / 4 ||
                       (inherited_ && seen.link != link);
  if (!matters || (seen.link == link && seen.ns_per_byte == ns_per_byte)) return;
  seen = {link, ns_per_byte, held};
  netlink_.defer([=, this](const Netlink::Attempt& attempt) { set_pace(attempt, link, place, ns_per_byte); });
}

void Shaper::set_pace(const Netlink::Attempt& attempt, int link, uint8_t place, uint32_t ns_per_byte) {
  if (attempt(set_parent(link, place, ns_per_byte, 0)) == 0) return;
  const int error = build(attempt, link, place, ns_per_byte);
  if (error == 0 && refused_.erase(link) != 0 && refused_.empty()) report_fault("queues", "");
  if (error == 0 || error == ENODEV || !refused_.insert(link).second) return;
  std::array<char, IF_NAMESIZE> name{};
  if_indextoname(link, name.data());
  report_fault("queues", fmt::format("cannot queue phones' packets on {} (is sch_htb missing, or "
                                     "another root queue there?): {}",
                                     name.data(), std::generic_category().message(error)));
}

int Shaper::build(const Netlink::Attempt& attempt, int link, uint8_t place, uint32_t ns_per_byte) {
  int error = attempt(add_root(link));
  if (error != 0 && error != EEXIST) return error;
  error = attempt(set_parent(link, place, ns_per_byte, NLM_F_CREATE));
  if (error == 0) error = attempt(set_class(link, place, {Lane::sparse}, kAnyRate, NLM_F_CREATE));
  for (uint8_t queue = 0; queue < bpf::kBulkQueues && error == 0; ++queue)
    error = attempt(set_class(link, place, {.lane = Lane::bulk, .queue = queue}, kNoRate, NLM_F_CREATE));
  return error;
}

// A failure is reported when a class is first needed.
void Shaper::attach(Netlink& netlink, int link) { netlink.attempt(add_root(link)); }

// The kernel refuses if the root has another handle.
void Shaper::remove(Netlink& netlink, int link) { netlink.attempt(Request(RTM_DELQDISC, 0, root_of(link))); }

}  // namespace tidemesh::os
