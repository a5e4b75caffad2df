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
constexpr Duration kReviewInterval = 150ms;
// Of the batches that one shows to have been missed.
constexpr Sequence kMostCounted = 8;
// Far too short for the numbers of a neighbour's batches to come round again.
constexpr Duration kLongestPause = 60s;
// A router this new wants the best routes soon, and its links are expected to be busy.
constexpr Duration kStarting = 10s;
// Handovers need the shortest paths to this many of the nearest routers.
constexpr size_t kFetchedFirst = 16;
// Repairs on a link that is only lossy take a fraction of this.
constexpr Duration kMostLag = 700ms;
constexpr Duration kLagRemembered = 30s;
// For all the routes of a router that has just taken over to arrive.
constexpr Duration kRoutesTold = 1s;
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
        pacer(context, speaker, links),
        courier(context, links, anchors, routes, pacer, listener),
        paths(context, speaker, links, routes),
        speaker_(speaker) {
    speaker_.expect_routine_until(context.started + kStarting);
  }

  void open(NeighbourId neighbour, RouterId id);
  void close(NeighbourId neighbour);
  void review(NeighbourId neighbour, Session& session);
  Time poll();

  using Message = std::variant<Batch, StreamEnd, Request, Gone, Fetch, Page, Letters, Echo, Echoed>;
  void on_message(NeighbourId from, const auto& of_stream) { sessions.at(from).on_message(of_stream); }
  void on_message(NeighbourId from, const Batch& batch);
  void on_message(NeighbourId from, const Request& request) { outbox.on_request(from, request); }
  void on_message(NeighbourId from, const Fetch& fetch);
  void on_message(NeighbourId from, const Letters& letters) { courier.on_letters(from, letters); }
  void on_message(NeighbourId from, const Echo& echo) { pacer.on_echo(from, echo); }
  void on_message(NeighbourId from, const Echoed& echoed) { pacer.on_echoed(from, echoed); }

  Context& context;
  Listener& listener;
  Links links;
  Anchors anchors;
  Publisher publisher;
  Routes routes;
  Outbox outbox;
  Batcher batcher;
  Pacer pacer;
  Courier courier;
  PathTimer paths;
  std::map<NeighbourId, Session> sessions;
  std::map<NeighbourId, Time> lagging_until;     // outlives a session that breaks
  std::map<NeighbourId, Time> restarting_until;  // never, until the neighbour has taken over
  std::map<LinkNumber, Preserved::Link> unmet;   // the last daemon's links

  std::map<NeighbourId, Fetch> fetches;  // until the link has room for the page

 private:
  bool starting() const { return context.now < context.started + kStarting; }
  bool newcomer(RouterId id) const;
  Time fit_at(RouterId id) const;
  bool send_page(NeighbourId neighbour, const Fetch& fetch);
  Time serve_fetches();
  Time poll_sessions();
  Time follow_restarts();
  void sweep();
  void measure_district();
  void review_links();

  babel::Speaker& speaker_;
  ByNeighbour<std::pair<Rarity, Sequence>>
      rarities_;  // with the next new batch; one for each session, at most
  Time reviewed_at_ = Time::min();
  NeighbourId first_polled_ = 0;
  uint32_t farthest_ = 0;
  Time sweep_at_ = context.now + kSweepInterval;
};

bool Mesh::Parts::newcomer(RouterId id) const {
  const auto anchor = anchors.find(id);
  return !anchor || !routes.settled(*anchor);
}

Time Mesh::Parts::fit_at(RouterId id) const {
  return context.now + (newcomer(id) && !starting() ? kStarting : 0s);
}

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
  rarities_.erase(neighbour);
  restarting_until.erase(neighbour);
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

void Mesh::Parts::on_message(NeighbourId from, const Batch& batch) {
  auto& [rarity, next] = rarities_.try_emplace(from, Rarity(), batch.number).first->second;
  if (!follows(next, batch.number)) {
    for (Sequence count = std::min(batch.number + 1 - next, kMostCounted); count > 0; --count)
      rarity.on_batch(context.now);
    next = batch.number + 1;
    speaker_.expect_routine_until(rarity.in_doubt_until(context.now));
  }
  Session& session = sessions.at(from);
  if (batch.span != session.span()) reviewed_at_ = Time::min();
  session.on_message(batch);
}

void Mesh::Parts::on_message(NeighbourId from, const Fetch& fetch) {
  if (fetch.anchors.size() + fetch.routers.size() > Fetch::kMaxNamed) return context.count("mesh.malformed");
  fetches[from] = fetch;
}

bool Mesh::Parts::send_page(NeighbourId neighbour, const Fetch& fetch) {
  EntryWriter entries;
  for (const Anchor anchor : fetch.anchors) publisher.write_known(entries, anchor);
  for (const RouterId id : fetch.routers)
    publisher.write_known(entries, anchors.find(id).value_or(kMaxAnchors));
  Anchor next = fetch.first;
  const size_t room = babel::longest_message(context.settings) - Page::kMaxHeader;
  while (next < anchors.end() && entries.size() + Entry::kMaxSize <= room) {
    publisher.write_known(entries, next++);
  }
  const Buffer page = encode(Page{outbox.next(), fetch.first, next < anchors.end() ? next : Page::kNoMore,
                                  routes.reach_sum(), entries.bytes()});
  context.count("mesh.page_bytes", page.size());
  // A new session has not heard it yet.
  if (batcher.draining()) batcher.drain();
  if (fetch.first == 0) routes.retell_links();
  return links.send_page(neighbour, page);
}

Time Mesh::Parts::serve_fetches() {
  Time due = kNever;
  for (auto next = fetches.begin(); next != fetches.end();) {
    const NeighbourId neighbour = next->first;
    if (const Time ready = links.bulk_ready_at(neighbour); ready > context.now) {
      due = std::min(due, ready);
      ++next;
      continue;
    }
    const Fetch fetch = std::move(fetches.extract(next).mapped());
    if (send_page(neighbour, fetch)) {
      std::erase_if(fetches, [&](const auto& other) { return other.second.first == fetch.first; });
    }
    next = fetches.upper_bound(neighbour);
  }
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
      routes.forget(anchor);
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

// A different one goes first each time, since their requests share a budget.
Time Mesh::Parts::poll_sessions() {
  Time due = kNever;
  auto next = sessions.upper_bound(first_polled_);
  for (size_t polled = 0; polled < sessions.size(); ++polled, ++next) {
    if (next == sessions.end()) next = sessions.begin();
    if (polled == 0) first_polled_ = next->first;
    due = std::min(due, next->second.poll());
  }
  return due;
}

Time Mesh::Parts::follow_restarts() {
  Time due = kNever;
  for (auto next = restarting_until.begin(); next != restarting_until.end();) {
    auto& [neighbour, until] = *next++;
    if (until == kNever && routes.forwards(neighbour)) until = context.now + kRoutesTold;
    if (until > context.now) {
      due = std::min(due, until);
    } else {
      listener.on_neighbour_restarted(restarting_until.extract(neighbour).key());
    }
  }
  return due;
}

void Mesh::Parts::review_links() {
  reviewed_at_ = context.now;
  measure_district();
  for (const auto& [neighbour, session] : sessions) {
    if (session.paused_since()) continue;
    routes.set_toll(neighbour, pacer.toll(neighbour));
    if (session.lag() > kMostLag) lagging_until[neighbour] = context.now + kLagRemembered;
  }
  for (const auto& [neighbour, until] : lagging_until) routes.set_lagging(neighbour, until > context.now);
  std::erase_if(lagging_until, [&](const auto& entry) { return entry.second <= context.now; });
}

Time Mesh::Parts::poll() {
  if (sweep_at_ <= context.now) sweep();
  if (context.now >= reviewed_at_ + kReviewInterval) review_links();
  Time due = std::min({sweep_at_, routes.poll(), follow_restarts()});
  for (const Anchor anchor : routes.take_missed()) {
    for (auto& [neighbour, session] : sessions) session.need(anchor);
  }
  due = std::min(due, poll_sessions());
  if (!fetches.empty()) due = std::min(due, serve_fetches());
  due = std::min(due, outbox.poll());
  // While every link is down, batches would only have to be repaired later.
  if (links.size() > 0 || sessions.empty()) due = std::min(due, batcher.poll());
  due = std::min(due, pacer.poll());
  return std::min(due, courier.poll());
}

Mesh::Mesh(Context& context, babel::Speaker& speaker, Listener& listener)
    : parts_(std::make_unique<Parts>(context, speaker, listener)) {}

Mesh::~Mesh() = default;

void Mesh::on_neighbour_up(NeighbourId neighbour, RouterId id) {
  parts_->links.add(neighbour);
  parts_->pacer.add(neighbour, id);
  parts_->courier.add(neighbour, id);
  const auto paused = parts_->sessions.find(neighbour);
  if (paused != parts_->sessions.end() && paused->second.id() == id) {
    paused->second.resume();
    return parts_->review(neighbour, paused->second);
  }
  const auto unmet = parts_->unmet.extract(number_of(neighbour));
  const RouterId last = paused != parts_->sessions.end() ? paused->second.id()
                        : unmet                          ? unmet.mapped().neighbour
                                                         : id;
  const bool restarted = id != last && id.continues(last);
  if (paused != parts_->sessions.end()) parts_->close(neighbour);
  parts_->open(neighbour, id);
  if (restarted) parts_->restarting_until[neighbour] = kNever;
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

void Mesh::on_neighbour_gone(NeighbourId neighbour) { parts_->routes.drop_trails_to(neighbour); }

void Mesh::on_cost_changed(NeighbourId neighbour) {
  if (!parts_->sessions.contains(neighbour)) return;
  parts_->routes.on_cost_changed(neighbour);
  parts_->routes.on_confirmed(neighbour);
}

void Mesh::on_message(NeighbourId neighbour, Bytes message, bool /*multicast*/) {
  const auto found = parts_->sessions.find(neighbour);
  if (found == parts_->sessions.end()) return;
  Session& session = found->second;
  Reader in(message);
  const auto topic = static_cast<Topic>(in.u8());
  if (!dispatch(*parts_, neighbour, topic, in)) {
    if (!in.ok()) return parts_->context.count("mesh.malformed");
    in = Reader(message);
    parts_->listener.on_direct(neighbour, in);
  }
  parts_->review(neighbour, session);
}

void Mesh::restore(const Preserved& preserved) {
  parts_->pacer.restore(preserved);
  parts_->unmet = preserved.links;
  for (const auto& [number, link] : preserved.links)
    parts_->context.host.forwarding().number_link(number, link.at);
  for (size_t old = 0; old < preserved.routers.size(); ++old) {
    const Preserved::Source& source = preserved.routers[old];
    if (const auto anchor = source.distance.retraction() ? std::nullopt : intern(source.id))
      parts_->routes.restore(*anchor, source, old < preserved.ways.size() ? preserved.ways[old] : 0);
  }
}

std::vector<Anchor> Mesh::on_restarted() { return parts_->routes.on_restarted(); }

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

bool Mesh::defined(Anchor anchor) const { return !parts_->publisher.retired(anchor); }

std::optional<Anchor> Mesh::ours(NeighbourId neighbour, uint32_t theirs) const {
  const auto session = parts_->sessions.find(neighbour);
  return session == parts_->sessions.end() ? std::nullopt : session->second.translate(theirs);
}

std::span<const Anchor> Mesh::dictionary(NeighbourId neighbour) const {
  return parts_->sessions.at(neighbour).dictionary();
}

std::optional<Anchor> Mesh::theirs(NeighbourId neighbour, Anchor ours) const {
  return parts_->sessions.at(neighbour).name_of(ours);
}

std::optional<NeighbourId> Mesh::next_hop(Anchor anchor) const { return parts_->routes.next_hop(anchor); }

uint32_t Mesh::metric(Anchor anchor) const { return parts_->routes.metric(anchor); }
void Mesh::disclose(Anchor anchor, uint32_t rival) { parts_->routes.disclose(anchor, rival); }

bool Mesh::sought(Anchor anchor) const { return parts_->routes.hails().sought(anchor); }

uint32_t Mesh::hail_revision() const { return parts_->routes.hails().revision(); }

void Mesh::hurry_loss(Anchor anchor) { parts_->routes.hurry_loss(anchor); }

size_t Mesh::reachable() const { return parts_->routes.reachable(); }

std::vector<Anchor> Mesh::nearest(size_t count) const { return parts_->routes.nearest(count); }

void Mesh::on_sent(Time left) { parts_->pacer.on_sent(left); }

const LoadMeter& Mesh::meter(NeighbourId neighbour) const { return parts_->pacer.meter(neighbour); }

std::vector<RouteView> Mesh::routes() const { return parts_->routes.views(); }

void Mesh::send_bulk(NeighbourId neighbour, Bytes payload) {
  assert(payload.size() <= kMaxPayload);
  parts_->links.send_bulk(neighbour, payload);
}

bool Mesh::has_slack(NeighbourId neighbour) const { return parts_->links.has_slack(neighbour); }

void Mesh::send_express(NeighbourId neighbour, Bytes payload) {
  assert(payload.size() <= kMaxPayload);
  parts_->links.send_express(neighbour, payload);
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

bool Mesh::synced(NeighbourId neighbour) const { return parts_->sessions.at(neighbour).synced(); }

bool Mesh::restarting(NeighbourId neighbour) const { return parts_->restarting_until.contains(neighbour); }

bool Mesh::meeting() const { return parts_->links.meeting() || parts_->routes.restarts_in_company(); }

bool Mesh::awaits_link() const {
  return std::ranges::any_of(parts_->links.opening(), [&](RouterId id) { return !find(id); });
}

// On a crowded channel, sessions go on opening for a minute. One that is complete speaks for all the routers
// that it reaches, so only a neighbour that cannot be reached yet is worth waiting for.
bool Mesh::joining() const {
  bool informed = false;
  bool waiting = false;
  for (const auto& [neighbour, session] : parts_->sessions) {
    if (session.joining() && !next_hop(find(session.id()).value_or(kMaxAnchors))) return true;
    waiting |= session.joining();
    informed |= !session.joining() && !session.paused_since();
  }
  return waiting && !informed;
}

void Mesh::send_request(NeighbourId neighbour, Bytes payload, unsigned earlier) {
  assert(payload.size() <= kMaxPayload);
  parts_->links.on_asking_again(neighbour, earlier);
  parts_->links.request(neighbour, payload);
}

Time Mesh::request_ready_at(NeighbourId neighbour) const { return parts_->links.request_ready_at(neighbour); }

RoundTrip Mesh::round_trip(NeighbourId neighbour) const { return parts_->links.round_trip(neighbour); }

Time Mesh::bulk_ready_at(NeighbourId neighbour) const { return parts_->links.bulk_ready_at(neighbour); }

}  // namespace tidemesh::mesh
