#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <deque>
#include <fstream>
#include <map>
#include <numeric>

#include "core/settings.hpp"
#include "scenario/fields.hpp"
#include "scenario/truth.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using nlohmann::json;

constexpr double kMaxSeconds = 1e7;

template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw BadInput(fmt::format(format, std::forward<Args>(args)...));
}

Prefix usable(const Prefix& pool, std::string_view key) {
  if (const auto reserved = reserved_overlap(pool))
    refuse("\"{}\" overlaps {}, which is reserved", key, to_string(*reserved));
  const Prefix host = pool.v4 ? Prefix::of(kInternetIpv4, 32) : Prefix::of(kInternetIpv6, 128);
  if (pool.contains(host)) refuse("\"{}\" contains {}, the lab's internet host", key, to_string(host));
  return pool;
}

std::optional<Prefix> read_pool(Fields& fields) {
  if (!fields.has("pool")) return std::nullopt;
  const auto pool = parse_prefix(fields.text("pool"));
  if (!pool || !pool->v4 || pool->length > 28) {
    refuse("\"pool\" must be an IPv4 prefix, /28 or wider, such as 100.64.0.0/14, not {:.60}",
           fields.need("pool").dump());
  }
  return usable(*pool, "pool");
}

LinkChange read_qualities(Fields& fields) {
  LinkChange change;
  if (const json* loss = fields.find("loss")) {
    if (!loss->is_array() || loss->size() != 2)
      refuse("\"loss\" must be a list of two, one for each direction");
    change.loss = {as_number((*loss)[0], "loss", 0, 1), as_number((*loss)[1], "loss", 0, 1)};
  }
  if (const auto kbps = fields.number("kbps", 1, 1e8)) change.kbps = std::lround(*kbps);
  change.delay = fields.milliseconds("delay_ms");
  change.jitter = fields.milliseconds("jitter_ms");
  return change;
}

class Reader {
 public:
  Scenario read(std::istream& in, const std::string& source) {
    try {
      std::string text;
      for (size_t number = 1; std::getline(in, text); ++number) {
        line_ = number;
        if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
        if (text.find_first_not_of(" \t\r") != std::string::npos) take(Fields(text));
      }
      if (in.bad()) refuse("cannot be read: {}", std::strerror(errno));
      finish();
    } catch (const BadInput& error) {
      refuse("{}: line {}: {}", source, line_, error.what());
    }
    return std::move(scenario_);
  }

 private:
  struct PhoneState {
    size_t first_line = 0;
    bool exists = false;  // declared, or it has joined
    bool present = false;
  };

  void take(Fields fields) {
    if (scenario_.length == 0s) {
      read_header(fields);
    } else if (fields.has("do") || fields.has("t")) {
      read_postponed();
      read_step(fields);
    } else if (fields.has("expect")) {
      read_expectation(fields);
    } else if (!fields.has("router") && !fields.has("link") && !fields.has("phone")) {
      refuse("expected a declaration (\"router\", \"link\" or \"phone\") or an event (\"t\" and \"do\")");
    } else if (last_t_) {
      refuse("declarations must come before the first event");
    } else if (fields.has("router")) {
      read_router(fields);
    } else {
      postponed_.emplace_back(line_, std::move(fields));
      return;
    }
    fields.refuse_unknown();
  }

  // Links and phones may name routers that are declared after them.
  void read_postponed() {
    const size_t now = line_;
    for (auto& [line, fields] : postponed_) {
      line_ = line;
      fields.has("link") ? read_link(fields) : read_resident(fields);
      fields.refuse_unknown();
    }
    postponed_.clear();
    line_ = now;
  }

  void finish() {
    if (scenario_.length == 0s) refuse("the file is empty; it must begin with a header");
    read_postponed();
    finish_restarts(Duration::max());
    if (scenario_.routers.empty()) refuse("no router is declared");
    for (PhoneIndex phone = 0; phone < phones_.size(); ++phone) {
      line_ = phones_[phone].first_line;
      if (!phones_[phone].exists)
        refuse("phone {} is not declared and never joins", scenario_.phones[phone].id);
    }
  }

  void read_header(Fields& fields) {
    if (!fields.has("scenario")) refuse(R"(expected the header, such as {{"scenario": "x", "seconds": 60}})");
    scenario_.name = fields.text("scenario");
    scenario_.length = from_seconds(as_number(fields.need("seconds"), "seconds", 0.001, kMaxSeconds));
    scenario_.seed = fields.whole("seed", 0, UINT64_MAX).value_or(scenario_.seed);
    scenario_.pool = read_pool(fields).value_or(scenario_.pool);
    scenario_.lease =
        Seconds(fields.whole("lease_s", 10, kLongestLease.count()).value_or(scenario_.lease.count()));
    scenario_.link_kbps = fields.whole("link_kbps", 64, 100'000'000).value_or(scenario_.link_kbps);
    scenario_.channel_kbps = fields.whole("channel_kbps", 1, 100'000'000);
    scenario_.nat = fields.flag("nat", false);
    scenario_.long_probes = fields.flag("long_probes", false);
    scenario_.layer2_updates = fields.flag("layer2_updates", false);
    if (!fields.has("ipv6")) return;
    const auto ipv6 = parse_prefix(fields.text("ipv6"));
    const int longest = 64 - std::countr_zero(Pool{scenario_.pool}.size());
    if (!ipv6 || ipv6->v4 || ipv6->length > longest) {
      refuse("\"ipv6\" must be an IPv6 prefix, /{} or wider, to give each address of the pool a /64",
             longest);
    }
    scenario_.ipv6 = usable(*ipv6, "ipv6");
  }

  void read_expectation(Fields& fields) {
    const Expectation expectation{fields.text("expect"), fields.number("at_least", 0, 1e18),
                                  fields.number("at_most", 0, 1e18)};
    if (!expectation.at_least && !expectation.at_most) refuse("\"at_least\" or \"at_most\" is missing");
    scenario_.expectations.push_back(expectation);
  }

  void read_router(Fields& fields) {
    const RouterSpec spec{.id = as_whole(fields.need("router"), "router"),
                          .x = fields.number("x", -1e9, 1e9).value_or(0),
                          .y = fields.number("y", -1e9, 1e9).value_or(0),
                          .uplink = fields.flag("uplink", false),
                          .up = fields.flag("up", true),
                          .pool = read_pool(fields),
                          .key = static_cast<uint32_t>(fields.whole("key", 0, UINT32_MAX).value_or(0)),
                          .provider_kbps = fields.whole("provider_kbps", 1, 100'000'000)};
    if (spec.provider_kbps && !spec.uplink) refuse(R"("provider_kbps" needs "uplink": true)");
    if (!router_ids_.emplace(spec.id, states_.size()).second) refuse("router {} is declared twice", spec.id);
    scenario_.routers.push_back(spec);
    states_.push_back(spec.up ? RouterState::running : RouterState::off);
  }

  void read_link(Fields& fields) {
    LinkSpec spec{.ends = ends(fields.need("link"), "link")};
    if (spec.ends[0] == spec.ends[1]) refuse("a link must join two different routers");
    if (!link_ids_.emplace(std::minmax(spec.ends[0], spec.ends[1]), scenario_.links.size()).second) {
      refuse("link {} is declared twice", fields.need("link").dump());
    }
    read_qualities(fields).apply(spec);
    spec.retries = fields.whole("retries", 0, 100).value_or(spec.retries);
    spec.up = fields.flag("up", true);
    scenario_.links.push_back(spec);
  }

  void read_resident(Fields& fields) {
    const PhoneIndex index = phone(fields.need("phone"), "phone");
    PhoneSpec& spec = scenario_.phones[index];
    if (phones_[index].exists) refuse("phone {} is declared twice", spec.id);
    spec.at = router(fields.need("at"), "at");
    if (fields.has("make")) spec.make = static_cast<Make>(fields.word("make", kMakeWords));
    spec.departed = fields.flag("departed", false);
    phones_[index].exists = true;
    phones_[index].present = !spec.departed;
  }

  void read_step(Fields& fields) {
    Step step{.t = from_seconds(as_number(fields.need("t"), "t", 0, to_seconds(scenario_.length))),
              .verb = static_cast<Verb>(fields.word("do", kVerbWords))};
    if (last_t_ && step.t < *last_t_) {
      refuse("events must be in order of time, and t={} follows t={}", to_seconds(step.t),
             to_seconds(*last_t_));
    }
    last_t_ = step.t;
    finish_restarts(step.t);
    if (lasts(step.verb)) {
      step.length = from_seconds(as_number(fields.need("seconds"), "seconds", 0, kMaxSeconds));
    }
    if (step.verb < Verb::cut) {
      read_phone_step(fields, step);
    } else if (step.verb < Verb::kill) {
      read_link_step(fields, step);
    } else if (step.verb == Verb::restart) {
      read_restart(fields, step);
    } else {
      read_router_step(fields, step);
    }
    if (step.phone != kNone || !step.links.empty() || !step.routers.empty()) {
      scenario_.steps.push_back(std::move(step));
    }
  }

  void read_phone_step(Fields& fields, Step& step) {
    step.phone = phone(fields.need("phone"), "phone");
    if (step.verb == Verb::join) return read_join(fields, step);
    if (step.verb == Verb::flow) return read_flow(fields, step);
    if (transfers(step.verb)) {
      if (++downloads_ > kMostDownloads)
        refuse("a scenario may have {} downloads and uploads at most", kMostDownloads);
      return;
    }
    if (step.verb == Verb::decline) {
      step.count = fields.whole("count", 1, 1'000'000).value_or(1);
      return;
    }
    PhoneState& state = phones_[step.phone];
    if (!state.present) {
      refuse("phone {} {}", scenario_.phones[step.phone].id,
             state.exists ? "has left, and must join first" : "is not declared and has not joined");
    }
    if (step.verb == Verb::sleep) return;
    if (step.verb == Verb::stray) return read_address(fields, step, true);
    step.late = from_seconds(fields.number("late_s", 0, kMaxSeconds).value_or(0));
    step.silent = fields.flag("silent", step.late == 0s);
    if (step.silent && step.late != 0s) refuse("\"late_s\" delays a report, and \"silent\" makes none");
    if (step.verb == Verb::roam) {
      step.to = router(fields.need("to"), "to");
      step.dark = fields.milliseconds("dark_ms").value_or(step.dark);
    } else {
      step.release = fields.flag("release", false);
      state.present = false;
    }
  }

  void read_address(Fields& fields, Step& step, bool needed) {
    if (fields.has("address") && fields.has("address_of"))
      refuse(R"(give "address" or "address_of", not both)");
    if (const json* other = fields.find("address_of")) {
      step.address_of = phone(*other, "address_of");
    } else if (fields.has("address")) {
      step.address = parse_ipv4(fields.text("address")).value_or(Ipv4{});
      if (step.address == Ipv4{}) refuse(R"("address" must be an IPv4 address, such as 100.64.0.9)");
    } else if (needed) {
      refuse(R"("address" or "address_of" is missing)");
    }
  }

  void read_join(Fields& fields, Step& step) {
    step.to = router(fields.need("at"), "at");
    if (fields.has("by")) step.by = static_cast<By>(fields.word("by", kByWords));
    read_address(fields, step, step.by == By::fixed);
    if (fields.has("make")) {
      const auto make = static_cast<Make>(fields.word("make", kMakeWords));
      if (std::exchange(scenario_.phones[step.phone].make, make) != make && phones_[step.phone].exists)
        refuse(R"(phone {} is of another make; give "make" where it first appears)",
               scenario_.phones[step.phone].id);
    }
    if (const json* other = fields.find("mac_of")) {
      PhoneIndex original = phone(*other, "mac_of");
      if (!phones_[original].exists)
        refuse("\"mac_of\" names a phone that is not declared and has not joined");
      if (scenario_.phones[original].mac_of != kNone) original = scenario_.phones[original].mac_of;
      PhoneSpec& spec = scenario_.phones[step.phone];
      if (phones_[step.phone].exists && spec.mac_of != original) {
        refuse("phone {} already has a MAC address; give \"mac_of\" at its first join", spec.id);
      }
      spec.mac_of = original;
    }
    PhoneState& state = phones_[step.phone];
    // A phone that joins while it is present reconnects.
    if (state.present) scenario_.steps.push_back({.t = step.t, .verb = Verb::leave, .phone = step.phone});
    state.exists = state.present = true;
  }

  void read_flow(Fields& fields, Step& step) {
    const json* peer = fields.find("peer");
    if (peer != nullptr && *peer != "internet") {
      if (!peer->is_number()) refuse("\"peer\" must be \"internet\" or a phone's number");
      step.peer = phone(*peer, "peer");
    }
    if (step.peer == step.phone) refuse("a flow needs two different ends");
    step.pps = fields.number("pps", 0.001, 1e5).value_or(step.pps);
    step.bytes = fields.whole("bytes", 0, 1472).value_or(step.bytes);
  }

  void read_link_step(Fields& fields, Step& step) {
    const LinkChange qualities = step.verb == Verb::degrade ? read_qualities(fields) : LinkChange{};
    for (const json& pair : fields.list("links")) {
      const auto [a, b] = ends(pair, "links");
      const auto found = link_ids_.find(std::minmax(a, b));
      if (found == link_ids_.end()) refuse("link {} is not declared", pair.dump());
      LinkChange& change = step.links.emplace_back(qualities);
      change.link = found->second;
      if (change.loss && scenario_.links[change.link].ends[0] != a) std::ranges::reverse(*change.loss);
    }
  }

  void read_restart(Fields& fields, Step& step) {
    step = {.t = step.t, .verb = Verb::kill, .clean = true, .power = false};
    for (const json& name : fields.list("routers")) {
      const RouterIndex index = router(name, "routers");
      const RouterState before = std::exchange(states_[index], state_after(step, states_[index]));
      if (states_[index] != before) step.routers.push_back(index);
    }
    restarts_.push_back(
        {.t = step.t + kRestartGap, .verb = Verb::start, .clean = true, .routers = step.routers});
  }

  void finish_restarts(Duration until) {
    for (; !restarts_.empty() && restarts_.front().t <= until; restarts_.pop_front()) {
      for (const RouterIndex index : restarts_.front().routers) states_[index] = RouterState::running;
      if (!restarts_.front().routers.empty()) scenario_.steps.push_back(restarts_.front());
    }
  }

  // A kill or a start takes over from a restart that is under way.
  bool interrupts_restart(const Step& step, RouterIndex index) {
    size_t found = 0;
    for (Step& start : restarts_) {
      if (step.verb == Verb::kill || step.verb == Verb::start) found += std::erase(start.routers, index);
    }
    return found > 0;
  }

  // A router that is already in the state asked for is left out of the step.
  void read_router_step(Fields& fields, Step& step) {
    const auto [at_start, at_any_time] =
        std::pair(std::span(kDiskWords).first(static_cast<size_t>(Disk::ok)),
                  std::span(kDiskWords).subspan(static_cast<size_t>(Disk::ok)));
    if (step.verb == Verb::kill) step.power = fields.flag("power", true);
    if (step.verb == Verb::pause) step.phones_last = fields.flag("phones_last", false);
    if (step.verb == Verb::start && fields.has("disk"))
      step.disk = static_cast<Disk>(fields.word("disk", at_start));
    if (step.verb == Verb::disk)
      step.disk = static_cast<Disk>(at_start.size() + fields.word("state", at_any_time));
    if (step.verb == Verb::provider) {
      fields.need("up");
      step.up = fields.flag("up", true);
    }
    if (step.verb == Verb::slow) step.factor = as_number(fields.need("factor"), "factor", 1, 1e5);
    if (step.verb == Verb::clock) {
      step.offset = from_seconds(as_number(fields.need("offset_s"), "offset_s", -1e10, 1e10));
    }
    for (const json& name : fields.list("routers")) {
      const RouterIndex index = router(name, "routers");
      const RouterState before = std::exchange(states_[index], state_after(step, states_[index]));
      if (step.verb == Verb::provider && !scenario_.routers[index].uplink)
        refuse("router {} is no uplink, so it has no provider", name.dump());
      if (interrupts_restart(step, index) || states_[index] != before || step.verb >= Verb::clock)
        step.routers.push_back(index);
    }
  }

  RouterIndex router(const json& value, std::string_view key) const {
    const auto found = router_ids_.find(as_whole(value, key));
    if (found == router_ids_.end()) refuse("router {} is not declared", value.dump());
    return found->second;
  }

  std::array<RouterIndex, 2> ends(const json& pair, std::string_view key) const {
    if (!pair.is_array() || pair.size() != 2) refuse("in \"{}\", a link is a list of two routers", key);
    return {router(pair[0], key), router(pair[1], key)};
  }

  PhoneIndex phone(const json& value, std::string_view key) {
    const auto [found, added] = phone_ids_.emplace(as_whole(value, key), phones_.size());
    if (added) {
      scenario_.phones.push_back({.id = found->first});
      phones_.push_back({.first_line = line_});
    }
    return found->second;
  }

  Scenario scenario_;
  size_t line_ = 1;
  uint32_t downloads_ = 0;
  std::optional<Duration> last_t_;
  std::vector<std::pair<size_t, Fields>> postponed_;
  boost::unordered_flat_map<uint64_t, RouterIndex> router_ids_;
  boost::unordered_flat_map<uint64_t, PhoneIndex> phone_ids_;
  std::map<std::pair<RouterIndex, RouterIndex>, LinkIndex> link_ids_;
  std::vector<RouterState> states_;
  std::deque<Step> restarts_;  // their starts, which are still to come
  std::vector<PhoneState> phones_;
};

}  // namespace

void LinkChange::apply(LinkSpec& spec) const {
  spec.loss = loss.value_or(spec.loss);
  spec.kbps = kbps.value_or(spec.kbps);
  spec.delay = delay.value_or(spec.delay);
  spec.jitter = jitter.value_or(spec.jitter);
}

std::vector<RouterIndex> all_routers(const Scenario& scenario) {
  std::vector<RouterIndex> routers(scenario.routers.size());
  std::iota(routers.begin(), routers.end(), 0);
  return routers;
}

Scenario read_scenario(std::istream& in, const std::string& source) { return Reader().read(in, source); }

Scenario read_scenario_file(const std::string& path) {
  std::ifstream in(path);
  if (!in) refuse("{}: {}", path, std::strerror(errno));
  return read_scenario(in, path);
}

}  // namespace tidemesh::lab
