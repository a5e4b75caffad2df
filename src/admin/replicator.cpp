#include "admin/replicator.hpp"

#include <utility>

namespace tidemesh::admin {
namespace {

using records::Name;
using records::Record;
using records::RecordSet;

constexpr size_t kSumsInMessage = 160;
constexpr size_t kRoomForRecords = Channels::kMaxMessage - 29;
// For one message, so that a search for a few slots does not hold up the router.
constexpr size_t kMostScanned = 8192;
constexpr size_t kPartsInOffer = 32;
// Neighbours mostly have the same, so they are pulled from in turn. One that brings nothing new loses
// its turn.
constexpr Duration kTurn = 2s;
// Clocks that differ by less are put right by the next message that is sent anyway.
constexpr Duration kWorthTelling = 2s;
// What only saves time is left out when a channel holds this many bytes, so that nothing else is dropped.
constexpr size_t kMostQueued = 4096;
constexpr size_t kMostWanted = 1024;  // any others come with the catch-up

static_assert(RecordSet::kSlots % kSumsInMessage == 0);

bool differ(const records::Stamp& now, const records::Stamp& other) {
  return now.era != other.era || now.time - other.time > kWorthTelling;
}

// The records of one message.
class Load {
 public:
  bool add(Record record) {
    const size_t before = out_.size();
    record.dated = false;
    pack(out_, preceding_, record);
    if (out_.size() <= kRoomForRecords) return true;
    out_.truncate(before);
    return false;
  }
  Bytes packed() const { return out_.bytes(); }

 private:
  Writer out_;
  records::Preceding preceding_;
};

}  // namespace

// The wire would round it up, and two routers would then drive each other's clocks on.
Duration Replicator::clock() const { return std::chrono::floor<std::chrono::milliseconds>(records_.clock()); }

void Replicator::on_neighbour_up(NeighbourId neighbour) {
  peers_.erase(neighbour);
  peers_[neighbour].owed_clock = !records_.order_clock().other_eras().empty();
  busy_ = true;
  if (records_.sum() != 0 || records_.epoch() || signer_) send_digest(neighbour, true);
}

void Replicator::send_owed_clocks(NeighbourId to) {
  if (std::exchange(peers_.at(to).owed_clock, false))
    channels_.send(
        to, encode(Records{
                .clock = clock(), .stamp = records_.stamp(), .eras = records_.order_clock().other_eras()}));
}

void Replicator::send(NeighbourId to, Buffer message) {
  send_owed_clocks(to);
  channels_.send(to, std::move(message));
}

void Replicator::send_digest(NeighbourId to, bool wants_yours) {
  send(to, encode(Digest{clock(), records_.sum(), wants_yours, records_.stamp()}));
}

void Replicator::send_records(NeighbourId to, Bytes packed, Records::Cause cause, std::optional<Rush> way) {
  send(to, encode(Records{clock(), packed, cause, way, records_.stamp()}));
}

void Replicator::compare_again(NeighbourId neighbour) {
  peers_.at(neighbour).pulled_sum.reset();
  send_digest(neighbour, true);
}

// Only one end may have seen the link come up. That end has forgotten any pull that it was answering.
void Replicator::on_message(NeighbourId from, const Digest& digest) {
  hear_clocks(from, digest.clock, digest.stamp);
  Peer& peer = peers_.at(from);
  if (digest.wants_yours) peer.pull_heard.reset();
  peer.gave_digest = true;
  peer.unlike_sum.reset();
  peer.owed_clock |= clock() - digest.clock > kWorthTelling || differ(records_.stamp(), digest.stamp);
  if (digest.wants_yours) send_digest(from, false);
  if (digest.sum == records_.sum()) return;
  const bool under_way = peer.pull_heard && digest.sum == peer.pulled_sum;
  if (digest.sum != 0 && !under_way) peer.unlike_sum = digest.sum;
}

void Replicator::on_message(NeighbourId from, const Pull& pull) {
  if (pull.first_slot + pull.sums.size() > RecordSet::kSlots) return context_.count("malformed_messages");
  hear_clocks(from, pull.clock, pull.stamp);
  Peer& peer = peers_.at(from);
  size_t slot = pull.first_slot;
  for (const uint32_t sum : pull.sums) {
    // What comes later is owed anyway. Otherwise a router that is catching up would send back all that it
    // gets.
    peer.pulled_slots[slot] = sum != records_.sum(slot) && records_.sum(slot) != 0;
    ++slot;
  }
  peer.pulled_from = slot == RecordSet::kSlots ? std::optional(Name{}) : std::nullopt;
  peer.parts.clear();
  peer.open_offer.reset();
}

// It goes by the records of this moment, since much may have come from elsewhere since the pull began.
void Replicator::on_message(NeighbourId from, const Offer& offer) {
  if (offer.slots.size() != RecordSet::kSlots / 8 || offer.parts.size() > kPartsInOffer)
    return context_.count("malformed_messages");
  std::array<uint32_t, kPartsInOffer> sums{};
  std::array<Writer, kPartsInOffer> held;
  size_t part = 0;
  size_t scanned = 0;
  records_.scan(offer.first.name(), [&](const Record& record) {
    while (part < offer.parts.size() && offer.parts[part].last.name() < record.name) ++part;
    if (part == offer.parts.size()) return false;
    const size_t slot = RecordSet::slot_of(record);
    if ((static_cast<uint8_t>(offer.slots[slot / 8]) >> slot % 8 & 1) != 0) {
      const uint32_t sum = RecordSet::sum_of(record);
      sums.at(part) += sum;
      if (held.at(part).size() + sizeof sum <= kRoomForRecords) held.at(part).u32(sum);
    }
    return ++scanned < 2 * kMostScanned;
  });
  std::vector<Buffer>& choices = peers_.at(from).owed_choices;
  choices.clear();
  for (uint32_t each = 0; each < offer.parts.size(); ++each) {
    if (sums.at(each) != offer.parts[each].sum)
      choices.push_back(encode(Choice{offer.number, each, held.at(each).bytes()}));
  }
  choices.push_back(encode(Choice{offer.number, kPartsInOffer}));
  busy_ = true;
}

void Replicator::on_message(NeighbourId from, const Choice& choice) {
  Peer& peer = peers_.at(from);
  if (peer.open_offer != choice.number) return;
  if (choice.part < peer.parts.size()) {
    std::vector<uint32_t>& held = peer.parts[choice.part].held.emplace();
    for (Reader in(choice.held); in.size() >= sizeof(uint32_t);) held.push_back(in.u32());
    return;
  }
  peer.open_offer.reset();
  std::erase_if(peer.parts, [](const Stretch& part) { return !part.held; });
  if (peer.parts.empty() && !peer.pulled_from) send_records(from, {}, Records::Cause::last_pulled);
  busy_ = true;
}

void Replicator::on_message(NeighbourId from, const Records& message) {
  hear_clocks(from, message.clock, message.stamp, message.eras);
  Peer& peer = peers_.at(from);
  source_ = &peer;
  source_was_pulled_ = message.cause != Records::Cause::news;
  const uint64_t refusals = records_.refusals();
  const size_t learnt = peer.learnt;
  records::Unpacker all(message.packed);
  while ((heard_ = all.next()) != nullptr) records_.hear(*heard_);
  if (!all.ok()) context_.count("malformed_messages");
  source_ = nullptr;
  if (records_.refusals() != refusals && peer.ask_again.due() == kNever)
    context_.after(peer.ask_again, kAskAgainAfter, [this, from] { compare_again(from); });
  if (message.cause == Records::Cause::pulled && peer.pull_heard && peer.learnt != learnt)
    peer.pull_heard = context_.now;
  if (message.cause == Records::Cause::last_pulled) peer.pull_heard.reset();
  records::Unpacker in(message.packed);
  const Record* record = in.next();
  // A pull is answered in order of name, so admissions come last.
  has_pulled_orders_ |= message.cause == Records::Cause::last_pulled ||
                        (source_was_pulled_ && record != nullptr && record->is_admission_order());
  if (record != nullptr && message.rush && message.rush->hops_left > 0)
    rush(record->name, {message.rush->to, static_cast<uint8_t>(message.rush->hops_left - 1)});
}

void Replicator::on_message(NeighbourId from, const Wanted& wanted) {
  Peer& peer = peers_.at(from);
  owe(peer, wanted.place.name());
  peer.owed_now = true;
}

// A jump is news in itself: it may end records at routers that have nothing else to learn.
void Replicator::hear_clocks(NeighbourId from, Duration reading, const records::Stamp& stamp,
                             std::span<const records::OtherEra> eras) {
  const Duration before = clock();
  const records::OrderClock order_clock = records_.order_clock();
  records_.hear_clock(reading, stamp, eras);
  const bool news = clock() - before > kWorthTelling || differ(records_.stamp(), order_clock.now()) ||
                    records_.order_clock().other_eras() != order_clock.other_eras();
  for (auto& [neighbour, peer] : peers_) {
    if (neighbour != from && news) peer.owed_clock = true;
  }
  busy_ = true;
}

// Much that one neighbour had to give, the others most likely have already.
void Replicator::on_record(const Record& record) {
  if (record.is_private()) return;
  const bool in_bulk = source_ != nullptr && source_was_pulled_ && ++source_->learnt > kMostOwed;
  for (auto& [neighbour, peer] : peers_) {
    if (&peer == source_ && record == *heard_) continue;
    peer.owed_digest |= in_bulk;
    peer.owed_now |= !record.expires();
    if (!in_bulk) owe(peer, record.name);
  }
}

void Replicator::owe(Peer& peer, const Name& name) {
  busy_ = true;
  if (peer.owed.size() < kMostOwed) return peer.owed.push_back(name);
  peer.owed_digest = true;
}

void Replicator::rush(const Name& name, Rush way) {
  if (way.to.hardware() == context_.id.hardware()) {
    context_.count("records.rushed_here");
    news_due_ = context_.now;  // whoever waits for it here may be at a neighbour next
    return;
  }
  const std::optional<Anchor> anchor = mesh_.find(way.to);
  const std::optional<NeighbourId> next = anchor ? mesh_.next_hop(*anchor) : std::nullopt;
  const std::optional<Record> record = records_.find(name);
  if (!next || !record || !peers_.contains(*next) || !channels_.has_room(*next, kMostQueued)) return;
  Load load;
  load.add(*record);
  send_records(*next, load.packed(), Records::Cause::news, way);
}

bool Replicator::catching_up() const {
  return busy_ && std::ranges::any_of(peers_, [](const auto& each) { return each.second.may_have_more(); });
}

bool Replicator::awaits_orders() const {
  return signer_ && !has_pulled_orders_ && std::ranges::any_of(peers_, [](const auto& each) {
           return !each.second.gave_digest || each.second.may_have_more();
         });
}

void Replicator::ask_for(const Name& name) {
  if (wanted_.size() < kMostWanted) wanted_.push_back(name);
  for (const auto& [neighbour, peer] : peers_) {
    if (peer.may_have_more()) ask(neighbour, name);
  }
}

void Replicator::ask(NeighbourId neighbour, const Name& name) {
  if (channels_.has_room(neighbour, kMostQueued)) channels_.send(neighbour, encode(Wanted{Place::of(name)}));
}

bool Replicator::pulling() const {
  return std::ranges::any_of(peers_,
                             [&](const auto& each) { return each.second.pull_heard > context_.now - kTurn; });
}

void Replicator::poll() {
  const bool more_givers =
      std::exchange(givers_revision_, records_.givers().revision()) != records_.givers().revision();
  const Settings& settings = context_.settings;
  if (signer_ != settings.operator_key || unsigned_orders_ != settings.unsigned_orders || more_givers) {
    signer_ = settings.operator_key;
    unsigned_orders_ = settings.unsigned_orders;
    for (const auto& [neighbour, peer] : peers_) compare_again(neighbour);
  }
  const auto is_level = [](const auto& each) {
    return each.second.gave_digest && !each.second.may_have_more();
  };
  if (!wanted_.empty() && !peers_.empty() && std::ranges::all_of(peers_, is_level)) wanted_.clear();
  if (!std::exchange(busy_, false)) return;
  const bool news_due = context_.now >= news_due_;
  for (auto& [neighbour, peer] : peers_) {
    if (news_due && !peer.owed.empty()) {
      peer.owed_now = true;
      news_due_ = context_.now + kNewsEvery;
    }
    if (channels_.idle(neighbour)) serve(neighbour, peer);
    busy_ |= peer.busy();
  }
}

void Replicator::serve(NeighbourId neighbour, Peer& peer) {
  for (Buffer& choice : std::exchange(peer.owed_choices, {})) send(neighbour, std::move(choice));
  if (peer.owed_now || peer.owed_clock) send_owed(neighbour, peer);
  if (peer.unlike_sum == records_.sum()) peer.unlike_sum.reset();
  if (peer.unlike_sum && !peer.pull_heard && !pulling()) pull(neighbour, peer);
  if (peer.owed_digest && !pulling()) {
    peer.owed_digest = false;
    send_digest(neighbour, false);
  }
  if (peer.open_offer) return;
  if (!peer.parts.empty()) return send_parts(neighbour, peer);
  if (const std::optional<Name> from = std::exchange(peer.pulled_from, std::nullopt))
    offer(neighbour, peer, *from);
}

void Replicator::pull(NeighbourId neighbour, Peer& peer) {
  context_.count("records.pulls");
  // A question is lost with its link, or may have found none.
  std::erase_if(wanted_, [&](const Name& name) { return records_.find(name).has_value(); });
  for (const Name& name : wanted_) ask(neighbour, name);
  peer.pulled_sum = std::exchange(peer.unlike_sum, std::nullopt);
  peer.pull_heard = context_.now;
  peer.learnt = 0;
  for (size_t first = 0; first < RecordSet::kSlots; first += kSumsInMessage) {
    Pull message{.clock = clock(), .first_slot = static_cast<uint16_t>(first), .stamp = records_.stamp()};
    for (size_t slot = first; slot < first + kSumsInMessage; ++slot)
      message.sums.push_back(records_.sum(slot));
    send(neighbour, encode(message));
  }
}

void Replicator::send_owed(NeighbourId neighbour, Peer& peer) {
  std::vector<Name> owed = std::exchange(peer.owed, {});
  std::ranges::sort(owed);
  Load load;
  auto next = owed.begin();
  while (next != owed.end()) {
    const std::optional<Record> record = records_.find(*next);
    if (record && !load.add(*record)) break;
    next = std::upper_bound(next, owed.end(), record ? record->name : *next);
  }
  peer.owed.assign(next, owed.end());
  peer.owed_now = !peer.owed.empty();
  send_owed_clocks(neighbour);
  if (!load.packed().empty()) send_records(neighbour, load.packed(), Records::Cause::news);
}

// Each part fills a message. A single one is sent at once.
void Replicator::offer(NeighbourId neighbour, Peer& peer, const Name& from) {
  Offer message{
      .number = ++offers_, .slots = std::string(RecordSet::kSlots / 8, '\0'), .first = Place::of(from)};
  Load load;
  size_t scanned = 0;
  records_.scan(from, [&](const Record& record) {
    const bool asked_for = peer.asked_for(record);
    const bool begins_part = asked_for && (peer.parts.empty() || !load.add(record));
    if (++scanned > kMostScanned || (begins_part && peer.parts.size() == kPartsInOffer))
      peer.pulled_from = record.name;
    if (peer.pulled_from || !asked_for) return !peer.pulled_from && peer.pulled_slots.any();
    if (begins_part) {
      (load = {}).add(record);
      peer.parts.push_back({record.name});
      message.parts.emplace_back();
    }
    peer.parts.back().last = record.name;
    message.parts.back() = {Place::of(record.name), message.parts.back().sum + RecordSet::sum_of(record)};
    return true;
  });
  if (peer.parts.size() <= 1) return send_parts(neighbour, peer);
  for (size_t slot = 0; slot < RecordSet::kSlots; ++slot)
    message.slots[slot / 8] =
        static_cast<char>(message.slots[slot / 8] | (peer.pulled_slots[slot] ? 1 : 0) << slot % 8);
  peer.open_offer = message.number;
  send(neighbour, encode(message));
}

// A part may have grown since the offer.
void Replicator::send_parts(NeighbourId neighbour, Peer& peer) {
  Load load;
  for (bool whole = true; whole && !peer.parts.empty();) {
    Stretch& part = peer.parts.front();
    const auto is_wanted = [&](const Record& record) {
      return record.name <= part.last && peer.asked_for(record) &&
             (!part.held || part.held->empty() ||
              std::ranges::count(*part.held, RecordSet::sum_of(record)) == 0);
    };
    records_.scan(Name(part.first), [&](const Record& record) {
      part.first = record.name;
      whole = !is_wanted(record) || load.add(record);
      return whole && record.name < part.last;
    });
    if (whole) peer.parts.erase(peer.parts.begin());
  }
  using enum Records::Cause;
  send_records(neighbour, load.packed(), peer.pulled_from || !peer.parts.empty() ? pulled : last_pulled);
}

}  // namespace tidemesh::admin
