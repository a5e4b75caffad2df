#include "span/letters.hpp"

namespace tidemesh::lab {
namespace {

using span::require;

constexpr uint32_t kMostProbes = 1 << 24;  // in one series

// Checks indices against the scenario.
struct Bounds {
  const Scenario& scenario;

  void router(RouterIndex index) const { require(index < scenario.routers.size(), "an unknown router"); }
  void phone(PhoneIndex index) const { require(index < scenario.phones.size(), "an unknown phone"); }
  void routers_or_none(auto... indices) const { ((indices == kNone ? void() : router(indices)), ...); }
  void phones_or_none(auto... indices) const { ((indices == kNone ? void() : phone(indices)), ...); }
  void step_or_none(uint32_t index) const {
    require(index == kNone || index < scenario.steps.size(), "an unknown step");
  }
  void probe(ProbeId id) const {
    phone(id.phone);
    require(id.number < kMostProbes, "an absurd probe");
  }
  void series(const Series& series) const {
    phone(series.phone);
    phones_or_none(series.peer);
    step_or_none(series.step);
    require(series.probes.empty(), "a series that has its probes already");
    if (series.kind != Series::Kind::handover && series.kind != Series::Kind::flow) return;
    const Verb verb = series.kind == Series::Kind::flow ? Verb::flow : Verb::roam;
    require(series.step != kNone && scenario.steps[series.step].verb == verb, "a series without its step");
  }
};

}  // namespace

// All that a phone takes with it. Each binding names every member, so a new one cannot be forgotten.
struct Luggage {
  static void carry(auto& pack, auto& phone) {
    auto& [plan, index, mac, random, stack, prober, downloads, site, steps_done, arriving_by, bound_for,
           present, associated, reconnect, by, greet, reached, served, last_address, associate_at, depart_at,
           awake_at, armed] = phone;
    pack(random, steps_done, arriving_by, present, reconnect, by, greet, reached, served, last_address,
         associate_at, depart_at, awake_at);
    carry_stack(pack, stack);
    carry_prober(pack, prober);
    pack(downloads.tasks_);
  }

  static void carry_stack(auto& pack, auto& stack) {
    auto& [listener, mac, dual_stack, habits, dhcp, neighbours, check, address6, expiry6, former6,
           former_expiry6, router6, solicit_at, solicitations] = stack;
    pack(neighbours, check, address6, expiry6, former6, former_expiry6, router6, solicit_at, solicitations);
    carry_client(pack, dhcp);
  }

  static void carry_client(auto& pack, auto& client) {
    auto& [listener, mac, habits, state, assumed, xid, tries, declines, offered, offered_by, send_at, asked,
           sent, give_up_at, checking_until, lease] = client;
    pack(state, assumed, xid, tries, declines, offered, offered_by, send_at, asked, sent, give_up_at,
         checking_until, lease);
  }

  static void carry_prober(auto& pack, auto& prober) {
    auto& [plan, phone, tasks, series, handovers_begun, step, previous, uplink, stay_at, newest, connections,
           wants_connection] = prober;
    pack(tasks, series, handovers_begun, step, previous, uplink, stay_at, newest, connections,
         wants_connection);
  }

  static void check(const Phone& phone) {
    const Bounds bounds{phone.plan_.scenario};
    const Plan::Script& script = phone.plan_.scripts[phone.index_];
    const Prober& prober = phone.prober_;
    require(phone.steps_done_ <= script.steps.size() && prober.handovers_begun_ <= script.handovers.size(),
            "a phone that is beyond its script");
    bounds.step_or_none(phone.arriving_by_);
    bounds.step_or_none(prober.step_);
    bounds.routers_or_none(prober.previous_, prober.uplink_, prober.newest_.outside.uplink);
    for (const Prober::Task& task : prober.tasks_) {
      bounds.series(task.series);
      bounds.routers_or_none(task.place, task.connection.outside.uplink);
    }
    for (const Downloads::Task& task : phone.downloads_.tasks_) {
      require(task.download < phone.plan_.downloads.size(), "an unknown download");
      require(!task.sender || task.sender->sound(), "an absurd upload");
    }
    const DhcpClient& client = phone.stack_.dhcp_;
    require(client.lease_ || (!client.configured() && client.state_ != DhcpClient::State::rebooting),
            "a phone without its lease");
    require(!phone.stack_.check_ || phone.stack_.check_->sent < phone.stack_.habits_.gateway_check.size(),
            "a phone that is beyond its check of the gateway");
    for (const Stack::Neighbour& neighbour : phone.stack_.neighbours_)
      require(neighbour.waiting.empty() || neighbour.waiting.size() >= kEthernetHeader, "a short frame");
  }
};

namespace span {
namespace {

template <class Body, class... Bodies>
constexpr bool kAmong = (std::is_same_v<Body, Bodies> || ...);
template <class Body>
constexpr bool kToAll = kAmong<Body, letters::Address, letters::Admit, letters::Begin>;
template <class Body>
constexpr bool kPlain =
    kToAll<Body> || kAmong<Body, letters::Frame, letters::Receipt, letters::ToServer, letters::Progress>;

void check(const Bounds& bounds, const letters::Frame& frame) {
  require(frame.link == kNone || frame.link < bounds.scenario.links.size(), "an unknown link");
  require(frame.bytes.size() >= kEthernetHeader, "a short frame");
  const auto packet = parse_packet(frame.bytes);
  if (const auto datagram = packet ? parse_datagram(*packet) : std::nullopt) bounds.probe(datagram->id);
}

void check(const Bounds& bounds, const letters::Receipt& receipt) {
  bounds.routers_or_none(receipt.from.uplink);
}
void check(const Bounds& bounds, const letters::ToServer& letter) { bounds.router(letter.uplink); }
void check(const Bounds& bounds, const letters::Address& address) { bounds.phone(address.phone); }
void check(const Bounds& /*bounds*/, const letters::Begin& begin) {
  require(begin.origin != kNever, "no time 0");
}
void check(const Bounds& /*bounds*/, letters::Progress /*progress*/) {}
void check(const Bounds& /*bounds*/, letters::Admit /*admit*/) {}

template <size_t kKind = 0>
Letter::Body unpack_body(Unpacker& in, size_t kind, RouterIndex to, const Plan& plan) {
  if constexpr (kKind < std::variant_size_v<Letter::Body>) {
    if (kind != kKind) return unpack_body<kKind + 1>(in, kind, to, plan);
    using Body = std::variant_alternative_t<kKind, Letter::Body>;
    const Bounds bounds{plan.scenario};
    require(kToAll<Body> ? to == kNone : to < plan.scenario.routers.size(), "a misdirected letter");
    if constexpr (kPlain<Body>) {
      Body body = in.next<Body>();
      check(bounds, body);
      return body;
    } else if constexpr (std::is_same_v<Body, letters::Arrival>) {
      const auto index = in.next<PhoneIndex>();
      bounds.phone(index);
      auto phone = std::make_unique<Phone>(plan, index);
      Luggage::carry(in, *phone);
      Luggage::check(*phone);
      return Body{std::move(phone)};
    }
  }
  throw Malformed("a kind of letter that does not travel");
}

void check_table(const Bounds& bounds, const TableDump& table) {
  bounds.router(table.router);
  for (const LeaseView& lease : table.leases) {
    bounds.phone(number_of(lease.phone));
    if (lease.location) bounds.router(router_of(lease.location->router));
  }
  for (const ConflictView& conflict : table.conflicts)
    bounds.phones_or_none(number_of(conflict.winner), number_of(conflict.loser));
}

void check_probes(const Bounds& bounds, const Log& log) {
  for (const Log::Opened& opened : log.opened) bounds.series(opened.series);
  for (const Log::Sent& sent : log.sent) {
    bounds.probe(sent.id);
    bounds.router(sent.from);
    bounds.routers_or_none(sent.exit);
  }
  for (const ProbeId id : log.faded) bounds.probe(id);
  for (const auto* list : {&log.arrived, &log.passed}) {
    for (const Log::Seen& seen : *list) {
      bounds.probe(seen.id);
      bounds.router(seen.router);
      bounds.phones_or_none(seen.stranger);
    }
  }
}

}  // namespace

void pack_letter(Packer& out, const Letter& letter) {
  out(letter.at, letter.stamp, letter.to, letter.body.index());
  const auto pack_body = [&]<class Body>(const Body& body) {
    if constexpr (kPlain<Body>) {
      out(body);
    } else if constexpr (std::is_same_v<Body, letters::Arrival>) {
      out(body.phone->index());
      Luggage::carry(out, *body.phone);
    }
  };
  std::visit(pack_body, letter.body);
}

Letter unpack_letter(Unpacker& in, const Plan& plan) {
  Letter letter;
  in(letter.at, letter.stamp, letter.to);
  require(letter.at != kNever, "a letter that is never due");
  letter.body = unpack_body(in, in.next<size_t>(), letter.to, plan);
  return letter;
}

void check_log(const Log& log, const Plan& plan) {
  const Bounds bounds{plan.scenario};
  for (const Sight& sight : log.sights) {
    bounds.phone(sight.phone);
    bounds.router(sight.router);
    bounds.step_or_none(sight.step);
  }
  for (const TableEvent& event : log.table_events) {
    bounds.router(event.router);
    bounds.routers_or_none(event.at);
    bounds.phones_or_none(event.phone, event.other);
  }
  for (const Notice& notice : log.notices) bounds.router(notice.router);
  for (const ConnectionEvent& event : log.connections) {
    bounds.router(event.router);
    bounds.phone(event.phone);
  }
  for (const Loop& loop : log.loops) bounds.router(loop.router);
  for (const TableDump& table : log.tables) check_table(bounds, table);
  check_probes(bounds, log);
  const size_t seconds = plan.seconds();
  require(log.air.empty(), "a shared channel");
  for (const auto& [link, end, use] : log.used) {
    require(link < plan.scenario.links.size() && end < 2, "an unknown link");
    require(use.control_bytes.size() == seconds && use.phone_bytes.size() == seconds,
            "a run of another length");
  }
}

}  // namespace span
}  // namespace tidemesh::lab
