#include "mesh/session.hpp"

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

// Under half a percent of a lossy 2 Mbit/s link.
constexpr Duration kSlowPageGap = 1750ms;
// Long enough for most news of a route to have come by another way.
constexpr Duration kSecondLook = 400ms;
// Batches this old are mostly outdated, and a new session fetches only what is true by now.
constexpr Duration kHopelessLag = 8s;
// After an outage, a new session is cheaper than more batches than this.
constexpr size_t kMostMissed = 64;
// A page may have to wait for its turn.
constexpr Duration kPageWait = 30ms;

}  // namespace

Session::Session(const Shared& shared, NeighbourId neighbour, RouterId id, bool hurried)
    : shared_(shared),
      neighbour_(neighbour),
      id_(id),
      fetch_at_(shared.context.now),
      followed_at_(shared.context.now),
      hurried_(hurried) {}

std::optional<Anchor> Session::translate(uint32_t theirs) const {
  if (theirs >= dictionary_.size() || dictionary_[theirs] == kMaxAnchors) return std::nullopt;
  return dictionary_[theirs];
}

std::optional<Anchor> Session::name_of(Anchor ours) const {
  const auto found = std::ranges::find(dictionary_, ours);
  return found == dictionary_.end() ? std::nullopt : std::optional<Anchor>(found - dictionary_.begin());
}

void Session::expect(Sequence end) {
  if (!inbox_) return;
  broken_ |= !inbox_->expect(end) || lag() > kHopelessLag;
  if (state_ != State::resumed) return;
  state_ = State::mending;
  broken_ |= inbox_->backlog() > kMostMissed;
}

void Session::pause() { state_ = State::paused; }

void Session::resume() {
  state_ = inbox_ ? State::resumed : State::mending;
  if (inbox_) inbox_->restart();
  unanswered_ = 0;
}

bool Session::take_mended() {
  if (state_ != State::mending || (inbox_ && inbox_->backlog() > 0)) return false;
  state_ = State::live;
  return true;
}

bool Session::joining() const { return state_ != State::paused && (state_ != State::live || !synced()); }

void Session::on_message(const Batch& batch) {
  if (!inbox_) return;
  if (state_ == State::live && !page_ && !overtaken_ && inbox_->pass(batch.number)) return apply_batch(batch);
  expect(batch.number + 1);
  inbox_->put(batch);
  deliver();
}

void Session::on_message(const Page& page) {
  if (page.next < page.first) return shared_.context.count("mesh.malformed");
  if (page.first != cursor_ || synced() || page_) return;
  if (!inbox_) inbox_.emplace(shared_.context, shared_.links, neighbour_, page.stamp);
  unanswered_ = 0;
  overtaken_ = follows(inbox_->next(), page.stamp);
  if (overtaken_) {
    fetch_at_ = shared_.context.now;
    return;
  }
  page_ = {page.stamp, page.next, page.reach_sum, Buffer(page.entries.begin(), page.entries.end())};
  fetch_at_ = kNever;
  expect(page.stamp);
  deliver();
}

void Session::deliver() {
  while (inbox_ && !broken_ && !overtaken_) {
    if (page_ && page_->stamp == inbox_->next()) {
      const KeptPage page = std::move(*page_);
      page_.reset();
      apply_page(page);
    } else if (const auto batch = inbox_->take()) {
      apply_batch(batch->at(shared_.context.now));
    } else {
      return;
    }
  }
}

void Session::apply_page(const KeptPage& page) {
  if (!apply_entries(page.entries)) return;
  cursor_ = page.next;
  if (synced()) {
    early_pleas_.clear();
    return shared_.listener.on_session_synced(neighbour_);
  }
  // A neighbour that goes on reaching other routers than this one does may be the only way to them.
  const uint32_t difference = page.reach_sum - shared_.routes.reach_sum();
  hurried_ |= std::exchange(reach_difference_, difference) == difference && difference != 0;
  const Duration gap = difference != 0 ? kSecondLook : kSlowPageGap;
  fetch_at_ = shared_.context.now + (hurried_ || out_of_turn() > 0 ? 0s : gap);
}

void Session::apply_batch(const Batch& batch) {
  span_ = batch.span;
  if (!apply_entries(batch.entries, batch.age)) return;
  if (batch.stopping) shared_.routes.on_draining(neighbour_);
  Reader news(batch.news);
  if (!news.empty()) shared_.listener.read_batch(neighbour_, news, batch.age);
  if (!news.ok()) on_malformed();
}

// What follows may build on what could not be read.
void Session::on_malformed() {
  shared_.context.count("mesh.malformed");
  broken_ = true;
}

bool Session::apply_entries(Bytes bytes, Duration age) {
  EntryReader entries(bytes);
  while (const Entry* entry = entries.next()) {
    // A mended link brings the hails of its own failure, and half a district would answer.
    if (entry->kind != Kind::hail || age < kPleaLifetime) apply(*entry);
  }
  if (!entries.ok()) on_malformed();
  return entries.ok();
}

void Session::apply(const Entry& entry) {
  if (entry.kind == Kind::define) return define(entry);
  if (entry.kind == Kind::retire) return undefine(entry.anchor);
  if (entry.kind == Kind::links) return shared_.routes.on_links(entry.row);
  const bool directed = entry.kind == Kind::wish || entry.kind == Kind::plea;
  if (directed && entry.asked != tag_of(shared_.context.id, entry.kind)) return;
  const auto anchor = translate(entry.anchor);
  if (!anchor) {
    const bool pressing =
        directed || (entry.urgent && (entry.kind != Kind::search || entry.scope >= kNearby));
    if (!pressing || synced() || entry.anchor >= kMaxAnchors) return;
    early_pleas_[entry.anchor][entry.kind] = {entry, shared_.context.now};
    return fetch_out_of_turn();
  }
  Routes& routes = shared_.routes;
  if (entry.kind == Kind::onward) return routes.on_onward(neighbour_, *anchor, entry.onward);
  if (entry.kind == Kind::hail) return routes.on_hail(neighbour_, *anchor, entry);
  if (entry.kind == Kind::answer) return routes.on_answer(neighbour_, *anchor, entry);
  const Distance distance = entry.resolve(routes.heard(neighbour_, *anchor));
  const Pace pace = entry.urgent ? Pace::urgent : Pace::live;
  if (entry.kind != Kind::search && !directed) {
    routes.on_update(neighbour_, *anchor, distance);
  } else if (distance.retraction()) {
    shared_.context.count("mesh.malformed");
  } else if (entry.kind == Kind::search) {
    routes.on_search(neighbour_, *anchor, distance, entry.scope, pace, entry.voluntary);
  } else if (entry.kind == Kind::wish) {
    routes.on_wish(neighbour_, *anchor, distance, pace);
  } else {
    const Anchor guide = entry.guide == 0 ? *anchor : translate(entry.guide).value_or(*anchor);
    routes.on_plea(neighbour_, *anchor, distance, guide, pace, entry.voluntary);
  }
}

void Session::define(const Entry& entry) {
  std::erase(named_, entry.id);
  if (const auto known = translate(entry.anchor); known && shared_.anchors.id_of(*known) == entry.id) return;
  undefine(entry.anchor);
  const auto anchor = shared_.anchors.intern(entry.id);
  if (!anchor) return;
  while (dictionary_.size() <= entry.anchor) grown_to(dictionary_, dictionary_.size()) = kMaxAnchors;
  dictionary_[entry.anchor] = *anchor;
  shared_.anchors.hold(*anchor);
  Reader row(entry.row);
  shared_.listener.read_row(neighbour_, *anchor, row);
  shared_.routes.on_update(neighbour_, *anchor, entry.distance);
  shared_.routes.on_onward(neighbour_, *anchor, entry.onward);
  const auto early = early_pleas_.extract(entry.anchor);
  if (!early) return;
  for (const auto& [kind, kept] : early.mapped()) {
    // Its bound may be relative to a route that has gone since.
    const auto& [plea, heard] = kept;
    if (shared_.context.now < heard + kPleaLifetime &&
        !(plea.relative && plea.resolve(entry.distance).retraction()))
      apply(plea);
  }
}

void Session::undefine(Anchor theirs) {
  const auto anchor = translate(theirs);
  if (!anchor) return;
  shared_.routes.on_update(neighbour_, *anchor, {});
  shared_.anchors.release(*anchor);
  dictionary_[theirs] = kMaxAnchors;
  shared_.listener.on_row_withdrawn(neighbour_, *anchor);
}

void Session::clear() {
  for (size_t theirs = 0; theirs < dictionary_.size(); ++theirs) {
    if (const auto anchor = translate(theirs)) shared_.anchors.release(*anchor);
  }
  dictionary_.clear();
}

void Session::fetch_out_of_turn() {
  hurried_ |= out_of_turn() > Fetch::kMaxNamed;
  if (!page_ && unanswered_ == 0) fetch_at_ = shared_.context.now;
}

void Session::need(Anchor anchor) {
  if (synced() || hurried_) return;
  const RouterId id = shared_.anchors.id_of(anchor);
  if (name_of(anchor) || std::ranges::count(named_, id) > 0) return;
  named_.push_back(id);
  fetch_out_of_turn();
}

Time Session::poll() {
  const Time now = shared_.context.now;
  if (state_ == State::paused) return kNever;
  followed_at_ = now;
  if (fetch_at_ <= now) fetch_at_ = shared_.links.request_ready_at(neighbour_);
  if (fetch_at_ <= now) {
    Fetch fetch{cursor_};
    if (out_of_turn() <= Fetch::kMaxNamed) {
      for (const auto& [theirs, plea] : early_pleas_) fetch.anchors.push_back(theirs);
      fetch.routers = named_;
    }
    shared_.links.on_asking_again(neighbour_, unanswered_);
    shared_.links.request(neighbour_, encode(fetch));
    fetch_at_ = now + RoundTrip::backed_off(shared_.links.timeout(neighbour_, 0) + kPageWait, unanswered_++);
  }
  return inbox_ ? std::min(fetch_at_, inbox_->poll()) : fetch_at_;
}

}  // namespace tidemesh::mesh
