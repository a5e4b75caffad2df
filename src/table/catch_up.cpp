#include "table/catch_up.hpp"

#include <utility>

#include "base/chore.hpp"

namespace tidemesh::table {
namespace {

// Three requests of about 5 kB keep a link busy, and a new gap waits behind them for 150 ms at most.
constexpr size_t kWindow = 3;
constexpr size_t kRequestBytes = 5000;
constexpr size_t kMaxRequestLogs = 52;
static_assert(4 + kMaxRequestLogs * Pull::Item::kMaxSize <= mesh::kMaxPayload);
// The asker can only guess at sizes. It asks again for the rest, unless it has found a greater need.
constexpr size_t kMaxAnswerMessages = 6;
constexpr size_t kMaxWaitingAnswers = 64;
constexpr Duration kComparisonInterval = 2s;

// While live news fills a link, the answers come only now and then.
constexpr Duration kServingGap = 170ms;

constexpr size_t kMaxRunRecords = 400;
constexpr size_t kMaxGathered = kMaxAnswerMessages * kMaxRunRecords;

// The latest answers count for most, in the guess at how much of a gap still stands.
constexpr double kFading = 0.9;

}  // namespace

CatchUp::CatchUp(Context& context, Table& table, Flood& flood, mesh::Mesh& mesh)
    : context_(context), table_(table), flood_(flood), mesh_(mesh) {}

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
  std::erase_if(waiting_, [&](const Waiting& answer) { return answer.neighbour == neighbour; });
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
  const Mark gap = flood_.heard(neighbour, log) - table_.mark(log);
  const auto [records, marks] = answered_[log.lane];
  return 4 + gap * records / marks * (log.lane == kLocations || wants_brief(log) ? 3 : 9);
}

void CatchUp::sum_up(std::vector<Compare::Item>& items) const {
  std::vector<Table::Tail> tails;
  for (Compare::Item& item : items) {
    tails.push_back({item.origin, item.to});
    item.sum = table_.sum_of(item.origin);
  }
  auto item = items.begin();
  for (const Move& move : table_.moves_in(tails)) {
    while (item->origin != move.anchor) ++item;
    item->sum -= Table::checksum(move.address, move.version);
  }
}

Pull::Item CatchUp::item_for(NeighbourId neighbour, LogId log) const {
  return {mesh_.theirs(neighbour, log.origin).value_or(kMaxAnchors), log.lane, wants_brief(log),
          table_.mark(log)};
}

void CatchUp::compare(NeighbourId neighbour, Anchor origin) {
  const LogId log{origin, kLocations};
  if (flood_.heard(neighbour, log) >= table_.mark(log)) to_compare_[neighbour].insert(origin);
}

bool CatchUp::is_absent(Anchor origin) const {
  return origin != kSelf && !flood_.next_hop(origin) && table_.mark({origin, kLocations}) > 0;
}

// A merge that breaks off leaves marks that cover skipped locations, whose successors never came. No later
// pull asks for those, and their router cannot repeat them while it is away.
void CatchUp::compare_absent() {
  const auto& neighbours = flood_.neighbours();
  if (behind_ > 0 || neighbours.empty()) return;
  std::vector<Anchor> absent;
  for (const RouterId id : mesh_.known()) {
    const Anchor origin = mesh_.find(id).value();
    if (is_absent(origin)) absent.push_back(origin);
  }
  const size_t first = ++comparisons_ / neighbours.size() * kMaxRequestLogs;
  for (size_t count = 0; count < std::min(absent.size(), kMaxRequestLogs); ++count)
    compare(neighbours[comparisons_ % neighbours.size()], absent[(first + count) % absent.size()]);
}

Time CatchUp::poll_comparing() {
  if (take_chore(context_.now, next_comparison_, kComparisonInterval)) compare_absent();
  Time next = next_comparison_;
  for (auto& [neighbour, origins] : to_compare_) {
    while (!origins.empty() && mesh_.bulk_ready_at(neighbour) <= context_.now) {
      Compare compare;
      while (compare.items.size() < kMaxRequestLogs && !origins.empty()) {
        const Anchor origin = origins.extract(origins.begin()).value();
        compare.items.push_back({origin, table_.mark({origin, kLocations})});
      }
      sum_up(compare.items);
      for (Compare::Item& item : compare.items)
        item.origin = mesh_.theirs(neighbour, item.origin).value_or(kMaxAnchors);
      mesh_.send_bulk(neighbour, encode(compare));
    }
    if (!origins.empty()) next = std::min(next, mesh_.bulk_ready_at(neighbour));
  }
  std::erase_if(to_compare_, [](const auto& entry) { return entry.second.empty(); });
  return next;
}

void CatchUp::on_message(NeighbourId neighbour, const Compare& compare) {
  if (compare.items.size() > kMaxRequestLogs) return context_.count("malformed_messages");
  if (behind_ > 0) return;
  std::vector<Compare::Item> own = compare.items;
  sum_up(own);
  Pull again;
  for (size_t i = 0; i < own.size(); ++i) {
    const auto [origin, to, sum] = own[i];
    if (!is_absent(origin) || (to <= table_.mark({origin, kLocations}) && sum == compare.items[i].sum))
      continue;
    if (const auto theirs = mesh_.theirs(neighbour, origin)) again.items.push_back({*theirs, kLocations});
  }
  if (again.items.empty()) return;
  again.number = next_number_++;
  mesh_.send_bulk(neighbour, encode(again));
}

void CatchUp::drop_satisfied() {
  for (auto& queue : wanted_) {
    behind_ -=
        std::erase_if(queue, [&](LogId log) { return !(is_behind_[log.origin][log.lane] = offered(log)); });
  }
}

Time CatchUp::deadline(NeighbourId neighbour, const Asking& asking) const {
  return context_.now +
         RoundTrip::backed_off(mesh_.direct_timeout(neighbour, 0) + kServingGap, asking.timeouts);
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
  for (const Lane lane : kLanes) {
    std::erase_if(wanted_[lane], [&](LogId log) {
      if (bytes >= kRequestBytes || request.logs.size() == kMaxRequestLogs) return false;
      if (!flood_.offers(neighbour, log)) return false;
      bytes += expected_bytes(neighbour, log);
      request.logs.push_back(log);
      return true;
    });
  }
  if (request.logs.empty()) return false;

  Pull pull{next_number_++};
  for (const LogId log : request.logs) {
    pull.items.push_back(item_for(neighbour, log));
    if (log.lane == kRenewals) brief_failed_.erase(log.origin);
  }
  Asking& asking = asking_[neighbour];
  mesh_.send_request(neighbour, encode(pull), asking.asked++);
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

// A slow router that took all its answers in one turn would keep the next router's request waiting for as
// long, and so would each router after it.
void CatchUp::on_message(NeighbourId neighbour, const Pulled& pulled) {
  if (waiting_.empty() && !std::exchange(took_answer_, true)) return take(neighbour, pulled);
  if (waiting_.size() == kMaxWaitingAnswers) take_oldest();
  waiting_.push_back({neighbour, pulled.number, pulled.last, {pulled.runs.begin(), pulled.runs.end()}});
}

void CatchUp::take_oldest() {
  const Waiting answer = std::move(waiting_.front());
  waiting_.pop_front();
  take(answer.neighbour, {answer.number, answer.last, answer.runs});
}

void CatchUp::take(NeighbourId neighbour, const Pulled& pulled) {
  Reader in(pulled.runs);
  const Codec codec = table_.start_reading(in);
  for (RunReader reader(codec, in); !reader.empty();) {
    const auto origin = mesh_.ours(neighbour, reader.read_name().origin);
    const bool whole = reader.read(run_, &table_.claims());
    if (!reader.ok() || !origin) continue;
    if (!whole && brief_failed_.insert(*origin).second) context_.count("brief_pulls_failed");
    auto& [records, marks] = answered_[run_.lane];
    records = records * kFading + run_.records.size();
    marks = std::max(marks * kFading + (run_.to - run_.from), 1.0);
    context_.count("records_pulled", run_.records.size());
    if (run_.lane == kLocations && is_absent(*origin) && table_.fill_in(*origin, run_)) {
      context_.count("logs_filled_in");
      for (const NeighbourId other : flood_.neighbours()) compare(other, *origin);
    }
    flood_.take_pulled(neighbour, *origin, run_);
  }

  const auto found = asking_.find(neighbour);
  if (found == asking_.end()) return;
  Asking& asking = found->second;
  const auto answered = std::ranges::find(asking.requests, pulled.number, &Request::number);
  if (answered == asking.requests.end()) return;
  // Requests are served in order, so the earlier ones are over too.
  finish(asking, answered - asking.requests.begin() + (pulled.last ? 1 : 0));
  asking.timeouts /= 2;
  asking.deadline = deadline(neighbour, asking);
}

Time CatchUp::poll_asking() {
  for (auto& [neighbour, asking] : asking_) {
    if (asking.requests.empty() || asking.deadline > context_.now) continue;
    if (std::ranges::count(waiting_, neighbour, &Waiting::neighbour) != 0) continue;
    context_.count("pulls_timed_out");
    finish(asking, asking.requests.size());
    ++asking.timeouts;
  }
  if (std::exchange(worth_asking_, false) || ask_again_at_ <= context_.now) {
    ask_again_at_ = kNever;
    drop_satisfied();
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

void CatchUp::on_message(NeighbourId neighbour, const Pull& pull) {
  if (pull.items.size() > kMaxRequestLogs) return context_.count("malformed_messages");
  Order order{.number = pull.number};
  for (const Pull::Item& item : pull.items) {
    const LogId log{item.origin, item.lane};
    if (item.lane < kLanes.size() && std::ranges::count(order.items, log, &Item::log) == 0)
      order.items.push_back({log, item.brief, item.from});
  }
  Serving& serving = serving_[neighbour];
  // A log is asked for twice only if the asker has given up all its earlier requests. To answer both would
  // send the same records twice, over a link that was too slow already.
  const auto repeated = [&](const Item& old) {
    return std::ranges::count(order.items, old.log, &Item::log) > 0;
  };
  std::erase_if(serving.orders, [&](const Order& old) { return std::ranges::any_of(old.items, repeated); });
  if (serving.orders.size() == kWindow) serving.orders.pop_front();
  serving.orders.push_back(std::move(order));
}

// One look through the table serves all the order's logs of locations, as far as one answer goes.
void CatchUp::gather(Order& order) const {
  std::vector<Table::Tail> tails;
  for (const Item& item : order.items) {
    if (item.log.lane == kLocations) tails.push_back({item.log.origin, item.from});
  }
  const std::vector<Move> moves = table_.moves_in(tails, kMaxGathered);
  auto next = moves.begin();
  for (Item& item : order.items) {
    if (item.log.lane != kLocations) continue;
    const auto end =
        std::find_if(next, moves.end(), [&](const Move& move) { return move.anchor != item.log.origin; });
    item.moves.assign(std::exchange(next, end), end);
    item.to = table_.mark(item.log);
    if (next != moves.end() || moves.size() < kMaxGathered) continue;
    item.to = std::min(item.to, moves.back().seq);
    return;
  }
}

void CatchUp::read_first(Order& order) {
  const Item& item = order.items.front();
  if (item.log.lane != kLocations) return table_.read(item.log, item.from, kMaxRunRecords, run_);
  if (item.from >= item.to) {
    if (table_.read_recent(item.log.origin, item.from, kMaxRunRecords, run_)) return;
    gather(order);
  }
  run_.assign(item.from, item.to, item.moves, kMaxRunRecords);
}

void CatchUp::serve(NeighbourId neighbour, Serving& serving) {
  Order& order = serving.orders.front();
  Writer out;
  const Codec codec = table_.start_writing(out);
  RunWriter writer(codec, out, mesh::kMaxPayload - Pulled::kMaxHeader);
  while (!order.items.empty()) {
    Item& item = order.items.front();
    if (item.from >= table_.mark(item.log)) {
      order.items.pop_front();
      continue;
    }
    read_first(order);
    const auto reached =
        writer.write(item.log.origin, run_, {.shared = item.brief ? &table_.claims() : nullptr});
    item.from = reached.value_or(item.from);
    if (reached != run_.to) break;
  }
  writer.finish();
  const bool last = order.items.empty() || ++order.messages == kMaxAnswerMessages;
  mesh_.send_bulk(neighbour, encode(Pulled{order.number, last, out.bytes()}));
  if (last) serving.orders.pop_front();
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
  std::erase_if(serving_, [&](const auto& entry) { return entry.second.orders.empty(); });
  return next;
}

Time CatchUp::poll() {
  const Time next = std::min({poll_comparing(), poll_asking(), poll_serving()});
  const bool took = std::exchange(took_answer_, false);
  if (waiting_.empty()) return next;
  if (!took) take_oldest();
  return context_.now;
}

}  // namespace tidemesh::table
