#include "table/catch_up.hpp"

#include <utility>

#include "core/topic.hpp"

namespace tidemesh::table {
namespace {

// Three requests of about 5 kB keep a link busy, and a new gap waits behind them for 150 ms at most.
constexpr size_t kWindow = 3;
constexpr size_t kRequestBytes = 5000;
constexpr size_t kMaxRequestLogs = 60;
constexpr size_t kMaxItemBytes = 18;
static_assert(2 + kMaxRequestLogs * kMaxItemBytes <= mesh::kMaxPayload);
// The asker can only guess at sizes. It asks again for the rest, unless it has found a greater need.
constexpr size_t kMaxAnswerMessages = 6;

// While live news fills a link, the answers come only now and then.
constexpr Duration kServingGap = 170ms;

constexpr size_t kMaxRunRecords = 400;
constexpr uint8_t kBriefPlease = 0x80;
constexpr uint8_t kSumFollows = 0x40;

// The latest answers count for most, in the guess at how much of a gap still stands.
constexpr double kFading = 0.9;

Anchor read_origin(Reader& in) { return std::min<uint32_t>(in.varint(), kMaxAnchors); }

}  // namespace

CatchUp::CatchUp(Context& context, Table& table, Flood& flood, mesh::Mesh& mesh)
    : context_(context), table_(table), flood_(flood), mesh_(mesh), last_pulled_claims_(context.now) {}

void CatchUp::on_behind(LogId log, bool small) {
  worth_asking_ = true;
  if (std::exchange(grown_to(is_behind_, log.origin)[log.lane], true)) return;
  ++behind_;
  if (small) {
    wanted_.front().push_front(log);
  } else {
    wanted_[log.lane].push_back(log);
  }
}

void CatchUp::on_session_closed(NeighbourId neighbour) {
  serving_.erase(neighbour);
  to_compare_.erase(neighbour);
  worth_asking_ = true;
  if (auto node = asking_.extract(neighbour)) finish(node.mapped(), node.mapped().requests.size());
}

bool CatchUp::offered(LogId log) const {
  return std::ranges::any_of(flood_.neighbours(), [&](NeighbourId n) { return flood_.offers(n, log); });
}

// A phone renews at half time, so after a shorter split the claims that were renewed are still here.
bool CatchUp::wants_brief(LogId log) const {
  if (log.lane != kRenewals || brief_failed_.contains(log.origin)) return false;
  const Stamp since = table_.absences().since(log.origin).value_or(0);
  return since != 0 && table_.clock().since(since) < context_.settings.lease / 2;
}

// A request must not name more logs than its answer can hold, or the rest wait while other links are idle.
size_t CatchUp::expected_bytes(NeighbourId neighbour, LogId log) const {
  const Mark gap = flood_.heard(neighbour, log) - flood_.wanted_from(neighbour, log);
  const auto [records, marks] = answered_[log.lane];
  return 4 + gap * records / marks * (log.lane == kLocations || wants_brief(log) ? 3 : 9);
}

uint32_t CatchUp::sum_of_locations(Anchor origin, Mark to) const {
  uint32_t sum = 0;
  for (const Move& move : table_.moves_after(origin, 0)) sum += move.seq <= to ? mix(move.seq) : 0;
  return sum;
}

void CatchUp::write_sum(Writer& out, NeighbourId neighbour, Anchor origin) const {
  const LogId log{origin, kLocations};
  const Mark to = std::min(table_.mark(log), flood_.heard(neighbour, log));
  out.varint(to).u32(sum_of_locations(origin, to));
}

// Gives the mark up to which the logs are the same, if they are.
std::optional<Mark> CatchUp::check_sum(Reader& in, Anchor origin, Writer& agreed) const {
  const Mark to = in.varint();
  if (in.u32() != sum_of_locations(origin, to) || to > table_.mark({origin, kLocations})) return std::nullopt;
  agreed.varint(origin).varint(to);
  return to;
}

void CatchUp::send_agreed(NeighbourId neighbour, const Writer& agreed) {
  if (!agreed.empty()) mesh_.send_bulk(neighbour, message(Topic::agreed).put(agreed.bytes()).bytes());
}

// Host routes are down while they are rechecked, and the neighbour nearly always has the very same ones.
void CatchUp::write_item(Writer& out, NeighbourId neighbour, LogId log) const {
  const Mark from = flood_.wanted_from(neighbour, log);
  const bool recheck = from < table_.mark(log);
  out.varint(mesh_.theirs(neighbour, log.origin).value_or(kMaxAnchors))
      .u8(log.lane | (wants_brief(log) ? kBriefPlease : 0) | (recheck ? kSumFollows : 0))
      .varint(from);
  if (recheck) write_sum(out, neighbour, log.origin);
}

void CatchUp::compare(NeighbourId neighbour, Anchor origin) {
  const LogId log{origin, kLocations};
  if (flood_.heard(neighbour, log) >= table_.mark(log)) to_compare_[neighbour].insert(origin);
}

Time CatchUp::poll_comparing() {
  Time next = kNever;
  for (auto& [neighbour, origins] : to_compare_) {
    while (!origins.empty() && mesh_.bulk_ready_at(neighbour) <= context_.now) {
      Writer out = message(Topic::compare);
      for (size_t logs = 0; logs < kMaxRequestLogs && !origins.empty(); ++logs) {
        const Anchor origin = origins.extract(origins.begin()).value();
        write_sum(out.varint(mesh_.theirs(neighbour, origin).value_or(kMaxAnchors)), neighbour, origin);
      }
      mesh_.send_bulk(neighbour, out.bytes());
    }
    if (!origins.empty()) next = std::min(next, mesh_.bulk_ready_at(neighbour));
  }
  std::erase_if(to_compare_, [](const auto& entry) { return entry.second.empty(); });
  return next;
}

void CatchUp::on_compare(NeighbourId neighbour, Reader& in) {
  Writer agreed;
  for (size_t logs = 0; logs < kMaxRequestLogs && !in.empty(); ++logs) check_sum(in, read_origin(in), agreed);
  if (in.ok()) send_agreed(neighbour, agreed);
}

void CatchUp::on_agreed(NeighbourId neighbour, Reader& in) {
  while (!in.empty()) {
    const auto origin = mesh_.ours(neighbour, in.varint());
    const Mark to = in.varint();
    if (in.ok() && origin) flood_.on_agreed(neighbour, *origin, to);
  }
}

void CatchUp::drop_satisfied() {
  for (auto& queue : wanted_) {
    behind_ -=
        std::erase_if(queue, [&](LogId log) { return !(is_behind_[log.origin][log.lane] = offered(log)); });
  }
}

Time CatchUp::deadline(NeighbourId neighbour, const Asking& asking) const {
  return context_.now + RoundTrip::backed_off(mesh_.direct_timeout(neighbour, 0) + kServingGap, asking.timeouts);
}

bool CatchUp::ask(NeighbourId neighbour) {
  const auto found = asking_.find(neighbour);
  if (found != asking_.end() && found->second.requests.size() >= kWindow) return false;
  if (const Time ready = mesh_.request_ready_at(neighbour); ready > context_.now) {
    ask_again_at_ = std::min(ask_again_at_, ready);
    return false;
  }
  Request request{.number = next_number_};
  size_t bytes = 0;
  // Only the next hop can give locations. A router that starts needs everything, and keeps all its links busy
  // to the end by taking those first.
  for (const Lane lane : starting_ ? std::array{kLocations, kGrants, kRenewals} : kLanes) {
    std::erase_if(wanted_[lane], [&](LogId log) {
      if (bytes >= kRequestBytes || request.logs.size() == kMaxRequestLogs) return false;
      if (!flood_.offers(neighbour, log)) return false;
      bytes += expected_bytes(neighbour, log);
      request.logs.push_back(log);
      return true;
    });
  }
  if (request.logs.empty()) return false;

  Writer out = message(Topic::pull);
  out.u8(next_number_++);
  for (const LogId log : request.logs) {
    write_item(out, neighbour, log);
    if (log.lane == kRenewals) brief_failed_.erase(log.origin);
  }
  mesh_.send_request(neighbour, out.bytes());
  Asking& asking = asking_[neighbour];
  if (asking.requests.empty()) asking.deadline = deadline(neighbour, asking);
  asking.requests.push_back(std::move(request));
  return true;
}

// What a lost packet left missing is asked for again, ahead of the rest.
void CatchUp::finish(Asking& asking, size_t requests) {
  for (; requests > 0; --requests) {
    for (const LogId log : asking.requests.front().logs) wanted_[log.lane].push_front(log);
    asking.requests.pop_front();
  }
  worth_asking_ = true;
}

void CatchUp::on_pulled(NeighbourId neighbour, Reader& in) {
  const uint8_t number = in.u8();
  const bool last = in.u8() != 0;
  const Codec codec = table_.start_reading(in);
  for (RunReader reader(codec, in); !reader.empty();) {
    const auto origin = mesh_.ours(neighbour, reader.read_name().origin);
    const bool whole = reader.read(run_, std::nullopt, &table_.claims());
    if (!reader.ok() || !origin) continue;
    if (!whole && brief_failed_.insert(*origin).second) context_.count("brief_pulls_failed");
    if (run_.lane != kLocations && !run_.records.empty()) last_pulled_claims_ = context_.now;
    auto& [records, marks] = answered_[run_.lane];
    records = records * kFading + run_.records.size();
    marks = std::max(marks * kFading + (run_.to - run_.from), 1.0);
    context_.count("records_pulled", run_.records.size());
    flood_.take_pulled(neighbour, *origin, run_);
  }

  const auto found = asking_.find(neighbour);
  if (found == asking_.end()) return;
  Asking& asking = found->second;
  const auto answered = std::ranges::find(asking.requests, number, &Request::number);
  if (answered == asking.requests.end()) return;
  // Requests are served in order, so the earlier ones are over too.
  finish(asking, answered - asking.requests.begin() + (last ? 1 : 0));
  asking.deadline = deadline(neighbour, asking);
}

Time CatchUp::poll_asking() {
  for (auto& [neighbour, asking] : asking_) {
    if (asking.requests.empty() || asking.deadline > context_.now) continue;
    context_.count("pulls_timed_out");
    finish(asking, asking.requests.size());
    ++asking.timeouts;
  }
  if (std::exchange(worth_asking_, false) || ask_again_at_ <= context_.now) {
    ask_again_at_ = kNever;
    drop_satisfied();
    starting_ = starting_ && (behind_ > 0 || flood_.joining() || context_.now < context_.started + 1s);
    // One request to each in turn, the least busy first, spreads a large catch-up over all the links. One
    // that has not been answering is asked last, or it would be given the same logs again.
    std::vector<NeighbourId> turns = behind_ > 0 ? flood_.neighbours() : std::vector<NeighbourId>();
    std::ranges::stable_sort(turns, {}, [&](NeighbourId neighbour) {
      const auto found = asking_.find(neighbour);
      if (found == asking_.end()) return std::pair(0U, size_t{0});
      return std::pair(found->second.timeouts, found->second.requests.size());
    });
    for (bool asked = true; std::exchange(asked, false);) {
      for (const NeighbourId neighbour : turns) asked |= ask(neighbour);
    }
  }
  std::erase_if(asking_, [](const auto& entry) { return entry.second.requests.empty(); });
  Time next = ask_again_at_;
  for (const auto& [neighbour, asking] : asking_) next = std::min(next, asking.deadline);
  return next;
}

void CatchUp::on_pull(NeighbourId neighbour, Reader& in) {
  Order order{.number = in.u8()};
  Writer agreed;
  while (!in.empty()) {
    const Anchor origin = read_origin(in);
    const uint8_t log = in.u8();
    const auto lane = static_cast<Lane>(log & ~(kBriefPlease | kSumFollows));
    Item item{{origin, lane}, (log & kBriefPlease) != 0, in.varint()};
    if (lane >= kLanes.size() || order.items.size() == kMaxRequestLogs) in.fail();
    if ((log & kSumFollows) != 0) item.from = check_sum(in, origin, agreed).value_or(item.from);
    order.items.push_back(item);
  }
  if (!in.ok()) return;
  send_agreed(neighbour, agreed);
  Serving& serving = serving_[neighbour];
  if (serving.orders.size() == kWindow) serving.orders.pop_front();
  serving.orders.push_back(std::move(order));
}

void CatchUp::serve(NeighbourId neighbour, Serving& serving) {
  Order& order = serving.orders.front();
  Writer out = message(Topic::pulled);
  out.u8(order.number).u8(0);
  const Codec codec = table_.start_writing(out);
  RunWriter writer(codec, out, mesh::kMaxPayload);
  while (!order.items.empty()) {
    Item& item = order.items.front();
    if (item.from >= table_.mark(item.log)) {
      order.items.pop_front();
      continue;
    }
    table_.read(item.log, item.from, kMaxRunRecords, run_);
    const auto reached =
        writer.write(item.log.origin, run_, {.shared = item.brief ? &table_.claims() : nullptr});
    item.from = reached.value_or(item.from);
    if (reached != run_.to) break;
  }
  writer.finish();
  if (order.items.empty() || ++order.messages == kMaxAnswerMessages) {
    out.patch(2, 1, 1);
    serving.orders.pop_front();
  }
  mesh_.send_bulk(neighbour, out.bytes());
}

Time CatchUp::poll_serving() {
  Time next = kNever;
  for (auto& [neighbour, serving] : serving_) {
    while (!serving.orders.empty()) {
      const Time due = mesh_.bulk_ready_at(neighbour);
      if (due > context_.now) {
        next = std::min(next, due);
        break;
      }
      serve(neighbour, serving);
    }
  }
  std::erase_if(serving_, [&](const auto& entry) {
    return entry.second.orders.empty();
  });
  return next;
}

Time CatchUp::poll() { return std::min({poll_comparing(), poll_asking(), poll_serving()}); }

}  // namespace tidemesh::table
