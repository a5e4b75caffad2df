#include "table/disputes.hpp"

#include "table/slices.hpp"

namespace tidemesh::table {
namespace {

// About half a second of catch-up. A smaller backlog holds no conflict up.
constexpr size_t kLargeBacklogPerKbps = 2;
// In one turn, so that a slow router still answers its neighbours.
constexpr size_t kRecordsAtOnce = 1000;

constexpr size_t kMostOwed = 16384;
constexpr size_t kMostEarly = 2 * kMostOwed;
constexpr Duration kReviewInterval = 1s;
constexpr size_t kWindow = 4;
constexpr unsigned kMostAttempts = 5;
constexpr size_t kRoom = mesh::kMaxPayload - Disputed::kMaxHeader - Codec::kMaxRecordSize;
constexpr Scale kFirstStep(4);

// Takes as many as fill the room.
Buffer write_addresses(boost::dynamic_bitset<>& addresses, size_t room) {
  Writer out;
  BitWriter bits(out);
  Scale step = kFirstStep;
  size_t after = 0;
  for (size_t index = addresses.find_first(); index < addresses.size() && bits.size() < room;
       index = addresses.find_next(index)) {
    bits.number(index - std::exchange(after, index + 1), step);
    addresses.reset(index);
  }
  bits.finish();
  return out.take();
}

}  // namespace

// Marks count superseded records too, and jump past a disk, so they give only the most that may be lacking.
bool Disputes::is_large_merge(NeighbourId neighbour) const {
  const size_t large = kLargeBacklogPerKbps * context_.settings.link_kbps;
  if (table_.claims().size() < large) return false;
  uint64_t ours = 0;
  uint64_t theirs = 0;
  // A router that is only starting has granted nothing.
  bool we_granted = false;
  bool they_granted = false;
  for (const RouterId id : mesh_.known()) {
    for (const Lane lane : {kGrants, kRenewals}) {
      const LogId log{mesh_.find(id).value(), lane};
      const Mark own = table_.mark(log);
      const Mark heard = flood_.heard(neighbour, log);
      const auto [shared, latest] = std::minmax(own, heard);
      (own > heard ? ours : theirs) += latest - shared;
      (own > heard ? we_granted : they_granted) |=
          latest > shared && (lane != kGrants || (word_at(latest) != Word::reading && !is_jump(latest)));
    }
  }
  return we_granted && they_granted && std::max(ours, theirs) >= large;
}

void Disputes::on_session_synced(NeighbourId neighbour) {
  synced_.set(neighbour);
  if (is_large_merge(neighbour)) merge_with(neighbour);
}

void Disputes::on_session_closed(NeighbourId neighbour) {
  synced_.reset(neighbour);
  merges_.erase(neighbour);
  peers_.erase(neighbour);
  for (Early& early : early_) {
    if (early.from == neighbour) early.from.reset();
  }
}

Disputes::Merge& Disputes::merge_with(NeighbourId neighbour) {
  if (!merges_.contains(neighbour)) {
    const Addresses none(context_.settings.pool.size());
    merges_.emplace(neighbour, Merge{context_.now + kReviewInterval, none, none, none});
    context_.count("large_merges");
  }
  return merges_.at(neighbour);
}

// After a power cut each side publishes copies of the other's leases. They lose to any running claim.
void Disputes::read_some_logs(NeighbourId neighbour, Merge& merge) {
  Run run;
  for (size_t count = 0; merge.unread && count < kRecordsAtOnce; count += run.records.size()) {
    LogId& log = *merge.unread;
    table_.read(log, flood_.heard(neighbour, log), SIZE_MAX, run);
    for (const Run::Record& record : run.records) {
      if (!record.claim.live(context_.now)) continue;
      const uint32_t index = context_.settings.pool.index(record.address);
      if ((merge.named[index] && record.claim.running()) ||
          table_.standing(record.claim.phone, record.address).rival) {
        owe(neighbour, record.claim);
      } else if (record.claim.running()) {
        merge.unshared.set(index);
        if (log.lane == kGrants) merge.to_name.set(index);
      }
    }
    if (++log.origin < kMaxAnchors) continue;
    merge.unread = log.lane == kGrants ? std::optional(LogId{kSelf, kRenewals}) : std::nullopt;
  }
}

// The phone's other leases go too, since they may show that it has left this one.
void Disputes::owe(NeighbourId neighbour, const Claim& record) {
  auto& owed = peers_[neighbour].owed;
  for (const Claim& each : table_.claims().of(record.phone)) {
    if (owed.size() < kMostOwed) owed.emplace(each.address, record.phone);
  }
}

void Disputes::on_claim_merged(const Claim& record) {
  for (auto& [neighbour, merge] : merges_) {
    const uint32_t index = context_.settings.pool.index(record.address);
    if (!merge.unshared[index]) continue;
    if (const auto rival = table_.standing(record.phone, record.address).rival) {
      merge.unshared.reset(index);
      owe(neighbour, *rival);
    }
  }
}

void Disputes::on_message(NeighbourId neighbour, const Disputed& disputed) {
  mesh_.send_request(neighbour, encode(DisputedHeard{disputed.number}));
  if (!disputed.addresses.empty()) take_addresses(neighbour, Reader(disputed.addresses));
  if (!disputed.claims.empty()) take_claims(neighbour, Reader(disputed.claims));
}

void Disputes::take_addresses(NeighbourId neighbour, Reader in) {
  Merge& merge = merge_with(neighbour);
  Scale step = kFirstStep;
  uint64_t index = 0;
  for (BitReader bits(in); !bits.empty(); ++index) {
    index += bits.number(step);
    if (!bits.ok() || index >= merge.named.size()) return context_.count("malformed_messages");
    merge.named.set(index);
    if (!merge.unshared.test_set(index, false)) continue;
    for (const Claim& record : table_.claims().at(context_.settings.pool.at(index))) owe(neighbour, record);
  }
}

void Disputes::take_claims(NeighbourId neighbour, Reader in) {
  const Codec codec = table_.start_reading(in);
  while (!in.empty()) {
    const Claim record = codec.read_claim(in);
    if (!in.ok()) return context_.count("malformed_messages");
    if (early_.size() == kMostEarly || !table_.take_early(record)) continue;
    early_.push_back({record, neighbour});
    review_at_ = std::min(review_at_, context_.now + kReviewInterval);
    context_.count("claims_taken_early");
    for (const NeighbourId other : flood_.neighbours()) {
      if (other != neighbour) owe(other, record);
    }
  }
}

// A claim in no log would never reach a router that starts or joins later.
void Disputes::review_early_claims() {
  for (const Early& early : std::exchange(early_, {})) {
    if (!table_.claims().find(early.record.address, kNoLog, 0)) continue;
    const auto copy = [&](const Claim& held) { return copies(held, early.record); };
    if (early.from && mesh_.bulk_ready_at(*early.from) != kNever) {
      early_.push_back(early);
    } else if (std::ranges::any_of(table_.claims().at(early.record.address), copy)) {
      context_.count("claims_republished");
      table_.publish(early.record);
    }
  }
  review_at_ = early_.empty() ? kNever : context_.now + kReviewInterval;
}

void Disputes::on_message(NeighbourId neighbour, const DisputedHeard& heard) {
  if (const auto peer = peers_.find(neighbour); peer != peers_.end())
    std::erase_if(peer->second.under_way, [&](const Sent& sent) { return sent.number == heard.number; });
}

Buffer Disputes::write_claims(Peer& peer) const {
  Writer out;
  const Codec codec = table_.start_writing(out);
  while (!peer.owed.empty() && out.size() < kRoom) {
    const auto [address, phone] = peer.owed.extract(peer.owed.begin()).value();
    if (const auto claim = table_.standing(phone, address).own) codec.write_claim(out, *claim);
  }
  return out.take();
}

// Adds a message to those under way, if there is anything to say.
bool Disputes::prepare(NeighbourId neighbour, Peer& peer) {
  const auto merge = merges_.find(neighbour);
  const bool naming = merge != merges_.end() && !merge->second.unread && !merge->second.to_name.empty();
  if (peer.owed.empty() && !naming) return false;
  const Buffer claims = peer.owed.empty() ? Buffer() : write_claims(peer);
  Buffer addresses;
  if (naming) {
    Addresses& to_name = merge->second.to_name;
    addresses = write_addresses(to_name, kRoom - std::min(kRoom, claims.size()));
    if (to_name.none()) to_name.clear();
  }
  ++last_number_;
  peer.under_way.push_back(
      {last_number_, encode(Disputed{last_number_, addresses, claims}), 0, context_.now});
  return true;
}

Time Disputes::send(NeighbourId neighbour, Peer& peer) {
  for (;;) {
    if (const Time ready = mesh_.bulk_ready_at(neighbour); ready > context_.now) return ready;
    const auto next = std::ranges::min_element(peer.under_way, {}, &Sent::due);
    const Time due = next == peer.under_way.end() ? kNever : next->due;
    if (due > context_.now) {
      if (peer.under_way.size() == kWindow || !prepare(neighbour, peer)) return due;
    } else if (next->attempts == kMostAttempts || due < context_.now - kMargin) {
      // The lifetimes in it have not been running.
      peer.under_way.erase(next);
    } else {
      mesh_.send_bulk(neighbour, next->message);
      next->due = context_.now + mesh_.direct_timeout(neighbour, ++next->attempts);
    }
  }
}

Time Disputes::poll() {
  // What is published needs another turn to leave.
  Time due = std::max(review_at_, context_.now);
  if (review_at_ <= context_.now) review_early_claims();
  for (auto& [neighbour, merge] : merges_) {
    if (merge.review_at <= context_.now && flood_.claims_apart(neighbour) > kSliceRecords)
      merge.review_at = context_.now + kReviewInterval;
  }
  std::erase_if(merges_, [&](const auto& each) { return each.second.review_at <= context_.now; });
  for (auto& [neighbour, merge] : merges_) {
    if (!merge.unread || !synced_[neighbour]) continue;
    read_some_logs(neighbour, merge);
    peers_.try_emplace(neighbour);
    due = context_.now;
  }
  for (auto next = peers_.begin(); next != peers_.end();) {
    const Time again = send(next->first, next->second);
    due = std::min(due, again);
    // A link that is down has no time either, but its session may resume.
    const bool done = again == kNever && mesh_.bulk_ready_at(next->first) != kNever;
    next = done ? peers_.erase(next) : std::next(next);
  }
  return due;
}

}  // namespace tidemesh::table
