#include "leasing/witness.hpp"

#include "mesh/messages.hpp"
#include "ownership/granter.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kMaxSearches = 2048;
constexpr size_t kCandidates = 8;
// A link that already works, but has not been noticed, comes up within this time. The flood crosses one
// sooner.
constexpr Duration kLinkWait = 900ms;
// A phone that reconnects gives its lease up after 5 s.
constexpr Duration kSlowDisk = 1s;
// From the start of a save. A renewal that one disk and two routers have waits no longer for a second disk.
constexpr Duration kSecondDisk = 2 * kSlowDisk;
constexpr Duration kLongestWait = 4s;
// A lease with less left has time for only a few of the usual tries, and an overfull link loses most.
constexpr Duration kNearItsEnd = 15s;
constexpr Duration kUrgentGap = 250ms;

}  // namespace

void Witness::on_neighbour_up(babel::NeighbourId neighbour, RouterId id) {
  neighbours_[neighbour] = id;
  for (auto& [number, search] : searches_) {
    search.tries = 0;
    context_.after(search.retry, kLinkWait / 8, [this, which = number] { ask(which); });
  }
}

uint32_t Witness::open(const Claim& record, Done done) {
  // There are more searches than exchanges, so the oldest has most likely been abandoned.
  if (searches_.size() == kMaxSearches) finish(searches_.begin()->first, Saved::no);
  const uint32_t number = next_search_ += Keep::kFlags + 1;
  Search& search = searches_[number];
  search.record = record;
  search.done = std::move(done);
  search.began = context_.now;
  return number;
}

void Witness::find(const Claim& record, Done done) {
  const auto begun = std::exchange(half_done_, std::nullopt);
  if (!begun) return ask(open(record, std::move(done)));
  Search& search = searches_.at(*begun);
  search.done = std::move(done);
  search.tries = 0;
  // Only a search that has a stand-in can end at once, and the caller is not to be called back.
  if (search.stand_in) return context_.after(search.retry, 0s, [=, this] { ask(*begun); });
  search.began = context_.now;
  ask(*begun);
}

void Witness::save_anywhere(const Claim& record, Time lapses, Done done) {
  const uint32_t number = open(record, std::move(done));
  Search& search = searches_.at(number);
  search.first = Search::First::saving;
  // The phone has half of a lease at most, whatever the table says of renewals that it never heard of.
  search.lapses = std::min(lapses, context_.now + Duration(record.length) / 2);
  context_.after(search.retry, kSlowDisk, [=, this] { ask(number); });
  store_.save(record, [=, this](bool saved) {
    const auto found = searches_.find(number);
    if (found == searches_.end()) return;
    if (found->second.first == Search::First::saved) return saved ? finish(number, Saved::yes) : void();
    found->second.first = Search::First::failed;
    saved ? on_first_copy(number) : ask(number);
  });
}

bool Witness::saving(Ipv4 address) const {
  return std::ranges::any_of(searches_, [&](const auto& entry) {
    return entry.second.first != Search::First::saved && entry.second.record.address == address;
  });
}

// The search stays open, since a router that has been asked already may be about to answer.
void Witness::on_first_copy(uint32_t number) {
  Search& search = searches_.at(number);
  search.first = Search::First::saved;
  half_done_ = number;
  std::exchange(search.done, nullptr)(Saved::yes);
  if (std::exchange(half_done_, std::nullopt)) searches_.erase(number);
}

// This router's own disk has the last word.
void Witness::give_up(uint32_t number) {
  if (searches_.at(number).first != Search::First::saving) finish(number, Saved::no);
}

// The backoff of tries into a dead link must not hold up a router that is now alone, or soon has a link
// again.
void Witness::start_again() {
  for (auto& [number, search] : searches_) {
    search.tries = 0;
    context_.after(search.retry, 0s, [this, which = number] { ask(which); });
  }
}

std::vector<Anchor> Witness::adjacent() const {
  std::vector<Anchor> found;
  for (const auto& [neighbour, id] : neighbours_) {
    const auto anchor = mesh_.find(id);
    if (anchor && mesh_.next_hop(*anchor)) found.push_back(*anchor);
  }
  return found;
}

// Routers further off are for when the neighbours' disks fail, not for one lost packet. A neighbour whose
// route was repaired need not rank among the nearest.
std::vector<Anchor> Witness::candidates(size_t tries) const {
  std::vector<Anchor> found = mesh_.nearest(kCandidates);
  const std::vector<Anchor> next_door = adjacent();
  if (tries < 2 * next_door.size())
    std::erase_if(found, [&](Anchor anchor) { return std::ranges::count(next_door, anchor) == 0; });
  for (const Anchor anchor : next_door) {
    if (std::ranges::count(found, anchor) == 0) found.push_back(anchor);
  }
  return found;
}

bool Witness::is_urgent(const Search& search) const {
  return search.first == Search::First::saved && !search.seconded && search.tries > 0 && search.lapses &&
         context_.now < *search.lapses && *search.lapses < context_.now + kNearItsEnd;
}

void Witness::ask(uint32_t number) {
  Search& search = searches_.at(number);
  const Duration waited = context_.now - search.began;
  if (search.seconded && waited >= kSecondDisk) return finish(number, Saved::on_one_disk);
  if (waited >= ownership::Granter::kExchangeLife / 2 && !std::exchange(search.reported, true))
    context_.problem("no_witness", "no nearby router could save a lease, so it was not acknowledged");
  // To begin again sooner would throw away the answers that are on their way.
  if (waited >= ownership::Granter::kExchangeLife) return give_up(number);
  if (neighbours_.empty() && waited >= kLinkWait && !search.seconded)
    return search.first == Search::First::saved ? finish(number, Saved::yes) : give_up(number);
  // One at a time, since each copy costs a page of flash.
  const bool urgent = is_urgent(search) && urgent_letters_.try_spend(context_.now);
  std::vector<Anchor> nearest = candidates(search.seconded ? SIZE_MAX : urgent ? 0 : search.tries);
  std::erase_if(nearest, [&](Anchor anchor) { return mesh_.id_of(anchor).hardware() == search.stand_in; });
  Duration wait = kLinkWait / 8;
  if (!nearest.empty()) {
    const Anchor witness = nearest[search.tries % nearest.size()];
    const uint32_t errand =
        number | (search.first != Search::First::saved ? Keep::kFirstCopy : 0) | (urgent ? Keep::kUrgent : 0);
    send(mesh_.id_of(witness), encode(Keep{errand, search.record, search.record.until - context_.now}),
         urgent);
    // One pause of either router makes the measured round trip seconds long.
    wait = std::min(mesh_.timeout(witness, search.tries++ / nearest.size()), ownership::kLongestRetry) +
           store_.sync_time();
    // Two late answers in a row mean overload, which each further copy would add to.
    wait = std::max(wait, std::min(std::ranges::min(last_answers_) * 5 / 4, kLongestWait));
    search.asked.try_emplace(witness, context_.now);
  }
  if (urgent) wait = std::min(wait, kUrgentGap);
  if (search.seconded) wait = std::min(wait, kSecondDisk - waited);
  context_.after(search.retry, wait, [=, this] { ask(number); });
}

// An urgent letter passes those that wait for the link's budget, among which it would be dropped.
void Witness::send(RouterId to, Bytes letter, bool urgent) {
  const auto link = std::ranges::find(neighbours_, to, [](const auto& entry) { return entry.second; });
  if (!urgent || link == neighbours_.end()) return mesh_.send_routed(to, letter);
  mesh_.send_request(link->first, encode(mesh::Letters{{{.payload = letter}}}));
}

void Witness::finish(uint32_t number, Saved saved) {
  const Done done = std::move(searches_.extract(number).mapped().done);
  if (done) done(saved);
}

void Witness::on_message(RouterId from, const Keep& keep) {
  Claim record = keep.record;
  record.until = context_.now + keep.left;
  if (record.ended() || record.deadline.era > table::kLastEra ||
      !table::well_formed(record, context_.settings.pool))
    return context_.count("malformed_messages");
  // A disk that hangs takes seconds to be given up.
  if (!store_.error().empty()) answer(from, keep.search, record, false);
  store_.save(record, [=, this, errand = keep.search](bool saved) { answer(from, errand, record, saved); });
}

void Witness::answer(RouterId granter, uint32_t errand, const Claim& record, bool saved) {
  if ((errand & Keep::kFirstCopy) != 0) {
    if (!saved) return;
    on_stood_in(record);
  }
  // The granter may die before its flood has left.
  audit_.expect(record, kLinkWait);
  send(granter, encode(Kept{errand & ~Keep::kFlags, saved}), (errand & Keep::kUrgent) != 0);
}

void Witness::on_message(RouterId from, const Kept& kept) {
  const auto found = searches_.find(kept.search);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (!kept.saved) {
    if (search.lapses && search.first == Search::First::saved && !std::exchange(search.seconded, true))
      ask(kept.search);
    return;
  }
  if (const auto anchor = mesh_.find(from); anchor && search.asked.contains(*anchor))
    last_answers_ = {last_answers_.back(), context_.now - search.asked.at(*anchor)};
  if (search.first != Search::First::saved) {
    search.stand_in = from.hardware();
    search.seconded = true;
    on_first_copy(kept.search);
  } else if (search.stand_in != from.hardware()) {
    finish(kept.search, Saved::yes);
  }
}

}  // namespace tidemesh::leasing
