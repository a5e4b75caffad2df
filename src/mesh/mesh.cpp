#include "mesh/mesh.hpp"

#include <cassert>

#include "mesh/batcher.hpp"
#include "mesh/courier.hpp"
#include "mesh/pacer.hpp"
#include "mesh/path_timer.hpp"
#include "mesh/session.hpp"

namespace tidemesh::mesh {
namespace {

constexpr Duration kSweepInterval = 5s;
// Far too short for the numbers of a neighbour's batches to come round again.
constexpr Duration kLongestPause = 60s;
// A router this new wants the best routes soon, and its links are expected to be busy.
constexpr Duration kStarting = 10s;
// Handovers need the shortest paths to this many of the nearest routers.
constexpr size_t kFetchedFirst = 16;
// Repairs on a link that is only lossy take a fraction of this.
constexpr Duration kMostLag = 700ms;
constexpr Duration kLagRemembered = 30s;
// At each hop, so that neighbours cannot keep up each other's belief in a route that has gone.
constexpr int kSpanFading = 2;

}  // namespace

class Mesh::Parts {
 public:
  Parts(Context& shared, babel::Speaker& speaker, Listener& owner)
      : context(shared),
        listener(owner),
        links(context, speaker),
        anchors(context),
        publisher(anchors, listener),
        routes(context, speaker, anchors, publisher, listener),
        outbox(context, links),
        batcher(context, links, outbox, publisher, listener),
        courier(context, links, anchors, routes, listener),
        pacer(context, speaker, links),
        paths(context, speaker, routes) {}

  void open(NeighbourId neighbour, RouterId id);
  void close(NeighbourId neighbour);
  void review(NeighbourId neighbour, Session& session);
  bool dispatch(NeighbourId neighbour, Session& session, Bytes message);
  Time poll();

  Context& context;
  Listener& listener;
  Links links;
  Anchors anchors;
  Publisher publisher;
  Routes routes;
  Outbox outbox;
  Batcher batcher;
  Courier courier;
  Pacer pacer;
  PathTimer paths;
  std::map<NeighbourId, Session> sessions;
  std::map<NeighbourId, Time> lagging_until;  // outlives a session that breaks

  // A neighbour's request for a page, until the link has room for it.
  struct Fetch {
    uint16_t first;
    std::vector<Anchor> out_of_turn;
  };
  std::map<NeighbourId, Fetch> fetches;

 private:
  bool starting() const { return context.now < context.started + kStarting; }
  bool newcomer(RouterId id) const;
  Time fit_at(RouterId id) const;
  bool on_fetch(NeighbourId neighbour, Reader& in);
  void send_page(NeighbourId neighbour, const Fetch& fetch);
  Time serve_fetches();
  void sweep();
  void measure_district();

  uint32_t farthest_ = 0;
  Time sweep_at_ = context.now + kSweepInterval;
};

bool Mesh::Parts::newcomer(RouterId id) const {
  const auto anchor = anchors.find(id);
  return !anchor || !routes.settled(*anchor);
}

Time Mesh::Parts::fit_at(RouterId id) const { return context.now + (newcomer(id) && !starting() ? kStarting : 0s); }

void Mesh::Parts::open(NeighbourId neighbour, RouterId id) {
  const Session::Shared shared{context, links, anchors, routes, listener};
  Session& session =
      sessions.try_emplace(neighbour, shared, neighbour, id, starting() || newcomer(id)).first->second;
  for (const Anchor near : routes.nearest(kFetchedFirst)) session.need(near);
  routes.add(neighbour, id, fit_at(id));
  context.count("mesh.sessions");
  listener.on_session_opened(neighbour);
}

void Mesh::Parts::close(NeighbourId neighbour) {
  routes.remove(neighbour);
  sessions.at(neighbour).clear();
  sessions.erase(neighbour);
  listener.on_session_closed(neighbour);
}

void Mesh::Parts::review(NeighbourId neighbour, Session& session) {
  const RouterId id = session.id();
  if (session.broken()) {
    context.count("mesh.sessions_broken");
    close(neighbour);
    open(neighbour, id);
  } else if (session.take_mended()) {
    context.count("mesh.sessions_resumed");
    listener.on_session_resumed(neighbour);
    routes.resume(neighbour, fit_at(id));
  }
}

bool Mesh::Parts::dispatch(NeighbourId neighbour, Session& session, Bytes message) {
  Reader in(message);
  const auto type = static_cast<Message>(in.u8());
  if (!in.ok()) return false;
  switch (type) {
    case Message::batch:
    case Message::draining_batch:
      return session.on_batch(message);
    case Message::mark:
      return session.on_mark(message);
    case Message::gone:
      return session.on_gone(message);
    case Message::page:
      return session.on_page(message);
    case Message::request:
      return outbox.on_request(neighbour, in);
    case Message::fetch:
      return on_fetch(neighbour, in);
    case Message::routed:
      return courier.on_bundle(neighbour, in);
    case Message::echo:
      return pacer.on_echo(neighbour, in);
    case Message::echoed:
      return pacer.on_echoed(neighbour, in);
    case Message::direct:
      listener.on_direct(neighbour, in);
      return true;
  }
  return false;
}

bool Mesh::Parts::on_fetch(NeighbourId neighbour, Reader& in) {
  Fetch fetch{.first = in.u16()};
  for (uint8_t numbers = in.u8(); numbers > 0; --numbers) fetch.out_of_turn.push_back(in.u16());
  while (!in.empty()) fetch.out_of_turn.push_back(anchors.find({in.u64()}).value_or(kMaxAnchors));
  if (!in.ok() || fetch.out_of_turn.size() > Session::kMaxNamed) return false;
  if (!batcher.draining()) fetches[neighbour] = std::move(fetch);
  return true;
}

void Mesh::Parts::send_page(NeighbourId neighbour, const Fetch& fetch) {
  constexpr size_t kRoom = babel::kMaxMessage - 13;
  EntryWriter entries;
  for (const Anchor anchor : fetch.out_of_turn) publisher.write_known(entries, anchor);
  uint16_t next = fetch.first;
  while (next < anchors.end() && entries.size() + Entry::kMaxSize <= kRoom) {
    publisher.write_known(entries, next++);
  }
  Writer page = begin(Message::page);
  page.u16(outbox.next()).u16(fetch.first).u16(next < anchors.end() ? next : Session::kNoMore);
  entries.finish(page.u32(routes.reach_sum()));
  links.send_bulk(neighbour, page.bytes());
  context.count("mesh.page_bytes", page.size());
}

Time Mesh::Parts::serve_fetches() {
  Time due = kNever;
  std::erase_if(fetches, [&](const auto& waiting) {
    const auto& [neighbour, fetch] = waiting;
    const Time ready = links.bulk_ready_at(neighbour);
    if (ready > context.now) {
      due = std::min(due, ready);
      return false;
    }
    send_page(neighbour, fetch);
    return true;
  });
  return due;
}

// An idle anchor is first taken out of the neighbours' dictionaries, and forgotten once it is out of all
// of theirs too. Until then one of them may name it.
void Mesh::Parts::sweep() {
  for (auto next = sessions.begin(); next != sessions.end();) {
    const auto& [neighbour, session] = *next++;
    if (context.now - session.paused_since().value_or(context.now) > kLongestPause) close(neighbour);
  }
  for (Anchor anchor = 1; anchor < anchors.end(); ++anchor) {
    if (!anchors.exists(anchor)) continue;
    const bool expired = routes.expire(anchor);
    if (routes.next_hop(anchor) || listener.in_use(anchor)) {
      anchors.touch(anchor);
      publisher.define(anchor);
    } else if (expired && anchors.idle(anchor) >= kForgetAfter) {
      publisher.retire(anchor);
      if (anchors.held(anchor) || !publisher.retired(anchor)) continue;
      listener.on_forgotten(anchor);
      anchors.forget(anchor);
    }
  }
  paths.sweep();
  farthest_ = routes.farthest();
  sweep_at_ = context.now + kSweepInterval;
}

// A router in the middle has routes half as long as the district, but carries news from end to end.
void Mesh::Parts::measure_district() {
  int span = static_cast<int>(farthest_);
  for (const auto& [neighbour, session] : sessions) {
    if (!session.paused_since()) span = std::max(span, session.span() - kSpanFading);
  }
  batcher.set_district(routes.reachable(), span);
  links.set_span(span);
}

Time Mesh::Parts::poll() {
  if (sweep_at_ <= context.now) sweep();
  measure_district();
  Time due = std::min(sweep_at_, routes.poll());
  const std::vector<Anchor> missed = routes.take_missed();
  for (auto& [neighbour, session] : sessions) {
    for (const Anchor anchor : missed) session.need(anchor);
    if (session.paused_since()) continue;
    due = std::min(due, session.poll());
    routes.set_toll(neighbour, pacer.toll(neighbour));
    if (session.lag() > kMostLag) lagging_until[neighbour] = context.now + kLagRemembered;
  }
  for (const auto& [neighbour, until] : lagging_until) routes.set_lagging(neighbour, until > context.now);
  std::erase_if(lagging_until, [&](const auto& entry) { return entry.second <= context.now; });
  if (!fetches.empty()) due = std::min(due, serve_fetches());
  due = std::min(due, batcher.poll());
  due = std::min(due, outbox.poll());
  due = std::min(due, pacer.poll());
  return std::min(due, courier.poll());
}

Mesh::Mesh(Context& context, babel::Speaker& speaker, Listener& listener)
    : parts_(std::make_unique<Parts>(context, speaker, listener)) {}

Mesh::~Mesh() = default;

void Mesh::on_neighbour_up(NeighbourId neighbour, RouterId id) {
  parts_->links.add(neighbour);
  parts_->pacer.add(neighbour);
  parts_->courier.add(neighbour, id);
  const auto paused = parts_->sessions.find(neighbour);
  if (paused != parts_->sessions.end() && paused->second.id() == id) {
    paused->second.resume();
    return parts_->review(neighbour, paused->second);
  }
  if (paused != parts_->sessions.end()) parts_->close(neighbour);
  parts_->open(neighbour, id);
}

void Mesh::on_neighbour_down(NeighbourId neighbour) {
  parts_->links.remove(neighbour);
  parts_->pacer.remove(neighbour);
  parts_->outbox.remove(neighbour);
  parts_->fetches.erase(neighbour);
  parts_->lagging_until.erase(neighbour);
  parts_->sessions.at(neighbour).pause();
  parts_->routes.pause(neighbour);
  parts_->listener.on_session_paused(neighbour);
  parts_->courier.remove(neighbour);
}

void Mesh::on_cost_changed(NeighbourId neighbour) {
  if (parts_->sessions.contains(neighbour)) parts_->routes.on_cost_changed(neighbour);
}

void Mesh::on_message(NeighbourId neighbour, Bytes message, bool /*multicast*/) {
  const auto found = parts_->sessions.find(neighbour);
  if (found == parts_->sessions.end()) return;
  Session& session = found->second;
  if (!parts_->dispatch(neighbour, session, message)) parts_->context.count("mesh.malformed");
  parts_->review(neighbour, session);
}

void Mesh::drain() {
  parts_->routes.drain();
  parts_->batcher.drain();
}

Time Mesh::poll() { return parts_->poll(); }

std::optional<Anchor> Mesh::intern(RouterId id) {
  const auto anchor = parts_->anchors.intern(id);
  if (anchor) parts_->anchors.touch(*anchor);
  return anchor;
}

std::optional<Anchor> Mesh::find(RouterId id) const { return parts_->anchors.find(id); }

RouterId Mesh::id_of(Anchor anchor) const { return parts_->anchors.id_of(anchor); }

std::vector<RouterId> Mesh::known() const {
  std::vector<RouterId> ids;
  for (Anchor anchor = 0; anchor < parts_->anchors.end(); ++anchor) {
    if (parts_->anchors.exists(anchor)) ids.push_back(id_of(anchor));
  }
  return ids;
}

void Mesh::define(Anchor anchor) { parts_->publisher.define(anchor); }

std::optional<Anchor> Mesh::ours(NeighbourId neighbour, uint32_t theirs) const {
  const auto session = parts_->sessions.find(neighbour);
  return session == parts_->sessions.end() ? std::nullopt : session->second.translate(theirs);
}

std::optional<Anchor> Mesh::theirs(NeighbourId neighbour, Anchor ours) const {
  return parts_->sessions.at(neighbour).name_of(ours);
}

std::optional<NeighbourId> Mesh::next_hop(Anchor anchor) const { return parts_->routes.next_hop(anchor); }

bool Mesh::has_trail(Anchor anchor) const { return parts_->routes.has_trail(anchor); }

void Mesh::drop_trail(Anchor anchor) { parts_->routes.drop_trail(anchor); }

size_t Mesh::reachable() const { return parts_->routes.reachable(); }

std::vector<Anchor> Mesh::nearest(size_t count) const { return parts_->routes.nearest(count); }

std::vector<RouteView> Mesh::routes() const { return parts_->routes.views(); }

void Mesh::send_bulk(NeighbourId neighbour, Bytes payload) {
  assert(payload.size() <= kMaxPayload);
  parts_->links.send_bulk(neighbour, begin(Message::direct).put(payload).bytes());
}

void Mesh::send_express(NeighbourId neighbour, Bytes payload) {
  assert(payload.size() <= kMaxPayload);
  parts_->links.send_express(neighbour, begin(Message::direct).put(payload).bytes());
}

void Mesh::send_routed(Anchor to, Bytes payload) {
  assert(payload.size() <= kMaxPayload);
  parts_->courier.send(to, payload);
}

Duration Mesh::timeout(Anchor to, unsigned attempt) const { return parts_->paths.timeout(to, attempt); }

void Mesh::on_round_trip(Anchor to, Duration trip) { parts_->paths.sample(to, trip); }

Duration Mesh::direct_timeout(NeighbourId neighbour, unsigned attempt) const {
  return parts_->links.timeout(neighbour, attempt);
}

bool Mesh::joining() const {
  return parts_->links.meeting() ||
         std::ranges::any_of(parts_->sessions, [](const auto& entry) { return entry.second.joining(); });
}

void Mesh::send_request(NeighbourId neighbour, Bytes payload) {
  assert(payload.size() <= kMaxPayload);
  parts_->links.request(neighbour, begin(Message::direct).put(payload).bytes());
}

Time Mesh::request_ready_at(NeighbourId neighbour) const { return parts_->links.request_ready_at(neighbour); }

RoundTrip Mesh::round_trip(NeighbourId neighbour) const { return parts_->links.round_trip(neighbour); }

Time Mesh::bulk_ready_at(NeighbourId neighbour) const { return parts_->links.bulk_ready_at(neighbour); }

}  // namespace tidemesh::mesh
