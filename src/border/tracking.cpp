#include "border/tracking.hpp"

#include <fcntl.h>

#include "border/old_questions.hpp"
#include "linux/io/faults.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

constexpr Duration kRetryInterval = 5s;
constexpr Duration kMeasureInterval = 250ms;
constexpr size_t kShares = 64;  // of a table that is nearly full
// As long as connections wait for a lost exit.
constexpr Duration kAddressIsAwaited = 35s;

// What has never been written reads as zeros.
template <typename T>
T read_at(const Fd& file, off_t place) {
  T value{};
  return pread(file.get(), &value, sizeof value, place) == sizeof value ? value : T{};
}

template <typename T>
void write_at(const Fd& file, off_t place, const T& value) {
  if (pwrite(file.get(), &value, sizeof value, place) < 0) log("cannot note whose connections are tracked");
}

}  // namespace

Tracking::Tracking(EventLoop& loop, Kernel& kernel, const std::string& path)
    : bindings_(kernel.exits.bindings()),
      pool_(kernel.pool),
      file_(check(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "cannot write " + path)),
      saved_(read_at<Header>(file_, 0)),
      holders_(kernel.programs, bindings_, pool_, *this),
      worker_(loop) {
  if (saved_.pool != pool_.at(0)) check(ftruncate(file_.get(), 0), "cannot write " + path);
  // A note that found no room later would give its phone's answers to the address's next holder.
  if (posix_fallocate(file_.get(), 0, sizeof(Header) + pool_.size() * sizeof(Holder)) == ENOSPC)
    fail(ENOSPC, "cannot make room for " + path);
  saved_.pool = pool_.at(0);
  write_at(file_, 0, saved_);
  recall_holders();
}

void Tracking::configure(const Settings& settings) { lease_ = settings.lease; }

void Tracking::set_public_addresses(Time now, const std::set<Prefix>& addresses,
                                    const std::function<bool(Ipv4)>& is_replaced) {
  auto& known = saved_.public_addresses;
  for (const Prefix& each : addresses) {
    auto* free = std::ranges::find(known, Ipv4{});
    if (free == known.end() || std::ranges::count(known, each.ipv4()) != 0) continue;
    *free = each.ipv4();
    write_at(file_, 0, saved_);
  }
  lost_addresses_.clear();
  awaits_address_ = false;
  for (size_t i = 0; i < known.size(); ++i) {
    const bool gone = known[i] != Ipv4{} && !addresses.contains(Prefix::of(known[i], 32));
    uint32_t& until = saved_.awaited_until[i];
    if (gone != (until != 0)) {
      until = gone ? second_of(now + kAddressIsAwaited) : 0;
      write_at(file_, 0, saved_);
    }
    awaits_address_ |= gone;
    // With no other address, the firewall may still give this one out.
    if (gone && (is_replaced(known[i]) || (!addresses.empty() && second_of(now) >= until)))
      lost_addresses_.insert(known[i]);
  }
}

off_t Tracking::place_of(Ipv4 address) const {
  return sizeof(Header) + pool_.index(address) * sizeof(Holder);
}

Holder Tracking::noted(Ipv4 address) const { return read_at<Holder>(file_, place_of(address)); }

void Tracking::note(Ipv4 address, const Holder& holder) { write_at(file_, place_of(address), holder); }

void Tracking::recall_holders() {
  using Page = std::array<Holder, 512>;
  for (uint32_t first = 0; first < pool_.size(); first += std::tuple_size_v<Page>) {
    Page page{};
    if (pread(file_.get(), &page, sizeof page, place_of(pool_.at(first))) <= 0) return;
    for (uint32_t i = 0; i < page.size() && first + i < pool_.size(); ++i) {
      if (page[i].tag != 0) holders_.recall(pool_.at(first + i), page[i]);
    }
  }
}

Time Tracking::poll(Time now, const Router& router) {
  const bool unfinished = holders_.review(now, router, lease_);
  if (std::exchange(saved_.kept_until, second_of(now)) != second_of(now)) write_at(file_, 0, saved_);
  if (!worker_.busy() && bindings_.sweep_is_due()) sweep_bindings();
  if (ready() && now >= next_mending_ && !worker_.busy()) look_through_table();
  if (now >= not_before_ && !worker_.busy()) sweep(now);
  if (now >= next_measure_) {
    next_measure_ = now + kMeasureInterval;
    measure_tables(now);
  }
  return unfinished ? now : kNever;
}

void Tracking::note_answer(bool v4) {
  if (std::exchange(saved_.answered.at(v4 ? 1 : 0), 1) == 0) write_at(file_, 0, saved_);
}

void Tracking::note_far_hosts(bool v4, const FarHosts::Saved& hosts) {
  if (std::exchange(saved_.far_hosts.at(v4 ? 1 : 0), hosts) != hosts) write_at(file_, 0, saved_);
}

void Tracking::sweep_bindings() {
  worker_.start([this] { bindings_.sweep(std::bind_front(read_tracked_flows, pool_)); },
                [](const std::string& error) {
                  report_fault(
                      "flows",
                      error.empty()
                          ? ""
                          : "cannot list the open connections (is nf_conntrack_netlink missing?): " + error);
                });
}

// Three times in the life of an entry that the kernel takes for closed.
void Tracking::look_through_table() {
  const auto pause = std::make_shared<Duration>(kRetryInterval);
  const auto mend = [this, pause] {
    const std::string life = "netfilter/nf_conntrack_tcp_timeout_time_wait";
    if (!Sysctls::exists(life)) return;
    *pause = std::max(Seconds(std::stoll(Sysctls().read(life)) / 3), Seconds(1));
    forget_old_questions();
    keep_half_closed(pool_, bindings_);
  };
  worker_.start(mend, [this, pause](const std::string& error) {
    next_mending_ = os::now() + *pause;
    if (!error.empty()) log("cannot look through the tracked connections: {}", error);
  });
}

void Tracking::measure_tables(Time now) {
  const auto is_nearly_full = [](uint64_t count, uint64_t most, bool was) {
    return most != 0 && 10 * count > (was ? 8 : 9) * most;
  };
  try {
    const uint64_t count = std::stoull(sysctls_.read("netfilter/nf_conntrack_count"));
    const uint64_t most = std::stoull(sysctls_.read("netfilter/nf_conntrack_max"));
    share_ = is_nearly_full(count, most, share_.has_value()) ? std::optional(most / kShares) : std::nullopt;
  } catch (const std::system_error&) {
    share_.reset();  // nothing is tracked until the firewall has been loaded
  }
  report_fault("tracking", share_ ? "the kernel's table of connections is nearly full, so new ones take "
                                    "another border or may fail; raise net.netfilter.nf_conntrack_max"
                                  : "");
  const bpf::Occupancy flows = bindings_.occupancy();
  if (std::exchange(failures_, flows.failures) != flows.failures) failing_until_ = now + kRetryInterval;
  lacks_room_ = now < failing_until_ || is_nearly_full(flows.bound, flows.places, lacks_room_);
  report_fault("bindings", lacks_room_ ? "this border has little room for more flows, so new ones take "
                                         "another border or may fail; give it more memory, or add a border"
                                       : "");
}

void Tracking::sweep(Time now) {
  const auto unwanted = std::make_shared<Unwanted>(Unwanted{lost_addresses_, holders_.successions()});
  if (now >= next_culling_) unwanted->share = share_;
  const bool pressing = unwanted->share || !lost_addresses_.empty() || !unwanted->phones.empty();
  const bool routine = holders_.has_unleased() && now >= next_routine_ && bindings_.swept();
  if (!pressing && !routine) return;
  if (routine) unwanted->idle_phones = holders_.abandoned(now);
  const auto forget = [this, unwanted, pressing] {
    std::erase_if(unwanted->idle_phones, [&](Ipv4 address) { return bindings_.idle(address).has_value(); });
    if (pressing || !unwanted->idle_phones.empty()) forget_connections(pool_, bindings_, *unwanted);
  };
  worker_.start(forget, [this, unwanted, routine, began = now](const std::string& error) {
    if (!error.empty()) {
      not_before_ = os::now() + kRetryInterval;
      return log("cannot end the connections of an address that is lost: {}", error);
    }
    // Those that nobody awaits take only a part of a processor.
    const Duration took = std::max<Duration>(os::now() - began, 50ms);
    next_culling_ = began + 5 * took;
    if (routine) next_routine_ = began + 50 * took;
    on_swept(*unwanted);
  });
}

void Tracking::on_swept(const Unwanted& swept) {
  if (!swept.public_addresses.empty()) ++epoch_;
  for (const Ipv4 address : swept.public_addresses) {
    std::ranges::replace(saved_.public_addresses, address, Ipv4{});
    lost_addresses_.erase(address);
  }
  write_at(file_, 0, saved_);
  holders_.on_cleared(swept.idle_phones);
  holders_.on_swept(swept.phones);
}

}  // namespace tidemesh::os
