#include "border/tracking.hpp"

#include <fcntl.h>

#include "border/old_questions.hpp"
#include "linux/io/faults.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

constexpr Duration kRetryInterval = 5s;
constexpr Duration kMeasureInterval = 250ms;
constexpr int kReviewedAtOnce = 512;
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

uint32_t sender_of(const Holder& holder) {
  return holder.phone != Mac{} ? bpf::sender_tag(static_cast<uint16_t>(holder.phone.number())) : 0;
}

uint32_t tags_of(const Holder& holder) { return sender_of(holder) << 16 | holder.tag; }

}  // namespace

Tracking::Tracking(EventLoop& loop, Kernel& kernel, const std::string& path)
    : programs_(kernel.programs),
      bindings_(kernel.exits.bindings()),
      pool_(kernel.pool),
      file_(check(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "cannot write " + path)),
      saved_(read_at<Header>(file_, 0)),
      worker_(loop) {
  if (saved_.pool != pool_.at(0)) check(ftruncate(file_.get(), 0), "cannot write " + path);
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

void Tracking::set_holder(Ipv4 address, Holder holder) {
  write_at(file_, place_of(address), holder);
  publish(programs_.holdings()[pool_.index(address)].tags, tags_of(holder));
}

// Their leases may have run out while no daemon ran.
void Tracking::recall_holders() {
  using Page = std::array<Holder, 512>;
  for (uint32_t first = 0; first < pool_.size(); first += std::tuple_size_v<Page>) {
    Page page{};
    if (pread(file_.get(), &page, sizeof page, place_of(pool_.at(first))) <= 0) return;
    for (uint32_t i = 0; i < page.size() && first + i < pool_.size(); ++i) {
      if (page[i].tag == 0) continue;
      publish(programs_.holdings()[first + i].tags, tags_of(page[i]));
      in_doubt_.try_emplace(pool_.at(first + i));
    }
  }
}

void Tracking::on_event(const Event& event) {
  ready_ |= event.kind == EventKind::ready;
  if (event.kind >= EventKind::lease && event.kind <= EventKind::conflict && pool_.leasable(event.address))
    in_doubt_[event.address] |= event.kind == EventKind::location;
}

Time Tracking::poll(Time now, const Router& router) {
  const auto may_review = [&] { return ready_ && !in_doubt_.empty(); };
  for (int count = 0; count < kReviewedAtOnce && may_review(); ++count) {
    const auto next = in_doubt_.extract(in_doubt_.begin());
    review(now, router, next.key(), next.mapped());
  }
  publish(programs_.tables().holders_reviewed, second_of(now));
  if (std::exchange(saved_.kept_until, second_of(now)) != second_of(now)) {
    write_at(file_, 0, saved_);
    find_lapses(now);
  }
  if (!worker_.busy() && bindings_.sweep_is_due()) sweep_bindings();
  if (ready_ && now >= next_mending_ && !worker_.busy()) look_through_table();
  if (now >= not_before_ && !worker_.busy()) sweep(now);
  if (now >= next_measure_) {
    next_measure_ = now + kMeasureInterval;
    measure_table();
  }
  return may_review() ? now : kNever;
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

void Tracking::measure_table() try {
  const uint64_t count = std::stoull(sysctls_.read("netfilter/nf_conntrack_count"));
  const uint64_t most = std::stoull(sysctls_.read("netfilter/nf_conntrack_max"));
  nearly_full_ = most != 0 && 10 * count > (nearly_full_ ? 8 : 9) * most;
  share_ = most / kShares;
  report_fault("tracking", nearly_full_
                               ? "the kernel's table of connections is nearly full, so new ones take another "
                                 "border or may fail; raise net.netfilter.nf_conntrack_max"
                               : "");
} catch (const std::system_error&) {
  nearly_full_ = false;  // nothing is tracked until the firewall has been loaded
}

// The table tells of them only when it frees their claims.
void Tracking::find_lapses(Time now) {
  const uint32_t second = second_of(now);
  const std::span<const bpf::Holding> holdings = programs_.holdings();
  for (uint32_t index = 0; index < holdings.size(); ++index) {
    const uint32_t end = holdings[index].sure_until;
    if (end != 0 && end <= second) in_doubt_.try_emplace(pool_.at(index));
  }
}

// A lease that runs out ends nothing, since it may have been renewed beyond a split. Until another holder's
// sweep is over, it is answered only in flows that name it, which the sweep spares by its MAC address.
void Tracking::review(Time now, const Router& router, Ipv4 address, bool seen) {
  const std::vector<LeaseView> leases = router.leases(address, 1);
  const auto held = std::ranges::find(leases, true, &LeaseView::holder);
  const bool leased = held != leases.end();
  if (const auto holder = leased || seen ? router.holder(address) : std::nullopt) {
    const auto last = read_at<Holder>(file_, place_of(address));
    if (changing_hands_.contains(address) || last.differs_from(*holder)) {
      if (holder->phone != Mac{}) changing_hands_.try_emplace(address, *holder);
    } else if (last.phone == Mac{}) {
      set_holder(address, *holder);
    }
  }
  const bool sure = leased && !changing_hands_.contains(address);
  publish(programs_.holdings()[pool_.index(address)].sure_until, sure ? second_of(now + held->remaining) : 0);
  if (leased) {
    unleased_.erase(address);
  } else {
    unleased_[address] = std::max(unleased_[address], seen ? now + lease_ : now);
  }
}

// An address with no lease and no live flow is cleared in passing, so that its next holder awaits no sweep.
void Tracking::sweep(Time now) {
  const auto unwanted = std::make_shared<Unwanted>(Unwanted{lost_addresses_});
  if (nearly_full_ && now >= next_culling_) unwanted->share = share_;
  for (const auto& [address, holder] : changing_hands_) {
    const bool alike = sender_of(holder) == programs_.holdings()[pool_.index(address)].sender();
    unwanted->phones[address] = alike ? std::nullopt : std::optional(sender_of(holder));
  }
  const bool pressing = unwanted->share || !lost_addresses_.empty() || !changing_hands_.empty();
  const bool routine = !unleased_.empty() && now >= next_routine_ && bindings_.swept();
  if (!pressing && !routine) return;
  if (routine) {
    for (const auto& [address, from] : unleased_) {
      if (now >= from) unwanted->idle_phones.insert(unwanted->idle_phones.end(), address);
    }
  }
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
  for (const Ipv4 address : swept.idle_phones) {
    if (!bindings_.idle(address) && unleased_.erase(address) != 0) set_holder(address, {});
  }
  for (const auto& [address, sender] : swept.phones) {
    set_holder(address, changing_hands_.extract(address).mapped());
    in_doubt_.try_emplace(address);
  }
}

}  // namespace tidemesh::os
