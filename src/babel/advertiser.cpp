#include "babel/advertiser.hpp"

#include <utility>

namespace tidemesh::babel {
namespace {

constexpr double kLinkShare = 0.3;
constexpr double kPacketsPerSecond = 40;
constexpr double kPacketBurst = 12;
constexpr size_t kBatchSize = kMaxMessage;
// With the most MACs, this still fits kSafePacket.
constexpr size_t kStockBatchSize = 1024;
constexpr size_t kFrameOverhead = 100;
constexpr size_t kLongestEntry = 12 + 28;  // a Router-Id and an IPv6 Update
constexpr size_t kMaxInFlight = 16;
constexpr size_t kMaxOneOffs = 4096;
constexpr size_t kMaxAckBytes = 128;

// Lets an acknowledgment share a packet with the updates that the batch causes.
constexpr Duration kAckDelay = 10ms;
constexpr Centiseconds kStockAckDeadline{10};
constexpr int kMaxBackoff = 5;

// A stock neighbour's refresh slows down as the table grows, so that it costs at most about 6 kB/s.
Centiseconds refresh_interval(size_t prefixes) {
  return Centiseconds(std::clamp<size_t>(prefixes / 2, 1600, 60000));
}

}  // namespace

Advertiser::Advertiser(Context& context, RouteTable& table, const Neighbour& neighbour, uint16_t& batches,
                       Settled settled)
    : context_(context),
      table_(table),
      neighbour_(neighbour),
      batches_(batches),
      settled_(std::move(settled)),
      bytes_(context.settings.link_kbps * kLinkShare * 1000 / 8, 2 * kBatchSize),
      packets_(kPacketsPerSecond, kPacketBurst),
      resetting_(!neighbour.tidemesh) {}

// Split horizon: the next hop has no use for our route, and would be the first to loop through it.
bool Advertiser::wants_route(const Destination& destination) const {
  const bool next_hop =
      destination.installed == Destination::Installed::route && destination.next_hop == neighbour_.id;
  return !destination.advertised.retraction() && !next_hop;
}

void Advertiser::set_marks(Index index, Marks fresh) {
  if (index >= marks_.size()) marks_.resize(index + 1);
  const Marks old = std::exchange(marks_[index], fresh);
  Destination& destination = table_[index];
  destination.unsettled += (fresh.told || fresh.dirty ? 1 : 0) - (old.told || old.dirty ? 1 : 0);
  destination.queued += (fresh.urgent || fresh.bulk ? 1 : 0) - (old.urgent || old.bulk ? 1 : 0);
}

void Advertiser::offer(Index index, bool urgent) {
  const Destination& destination = table_[index];
  if (wants_route(destination) || marks(index).told) enqueue(index, urgent);
}

void Advertiser::answer(Index index) {
  Marks fresh = marks(index);
  fresh.told = true;
  set_marks(index, fresh);
  enqueue(index, true);
}

void Advertiser::offer_all() {
  table_.for_each([&](Index index) { offer(index, table_[index].prefix.length == 0); });
  if (neighbour_.tidemesh) return;
  interval_ = refresh_interval(table_.size());
  refresh_due_ = context_.now + interval_;
}

void Advertiser::enqueue(Index index, bool urgent) {
  const Marks old = marks(index);
  // A default route carries everyone's traffic, so it waits for no host route.
  if (urgent && !old.urgent)
    urgent_.insert(table_[index].prefix.length == 0 ? urgent_.begin() : urgent_.end(), index);
  if (!urgent && !old.bulk) bulk_.push_back(index);
  set_marks(index,
            {.told = old.told, .dirty = true, .urgent = old.urgent || urgent, .bulk = old.bulk || !urgent});
}

void Advertiser::request(const SeqnoRequest& request) {
  if (one_offs_.size() == kMaxOneOffs) one_offs_.pop_back();
  one_offs_.insert(request.prefix.length == 0 ? one_offs_.begin() : one_offs_.end(), request);
}

void Advertiser::retract_unknown(const Prefix& prefix) {
  if (one_offs_.size() < kMaxOneOffs) one_offs_.emplace_back(Update{.prefix = prefix, .interval = interval_});
}

void Advertiser::abandon() {
  for (const Batch& batch : in_flight_) {
    for (const Index index : batch.destinations) --table_[index].in_flight;
  }
  table_.for_each([&](Index index) { set_marks(index, {}); });
}

bool Advertiser::admit(const AckRequest& request) {
  if (neighbour_.tidemesh && last_admitted_ && !newer(request.opaque, *last_admitted_)) return false;
  last_admitted_ = request.opaque;
  if (acks_.size() < kMaxAckBytes) write(acks_, Ack{request.opaque});
  acks_due_ = std::min(acks_due_, context_.now + std::min<Duration>(kAckDelay, request.interval / 2));
  return true;
}

void Advertiser::on_ack(const Ack& ack) {
  const auto batch = std::ranges::find(in_flight_, ack.opaque, &Batch::number);
  if (batch == in_flight_.end()) return;
  const std::vector<Index> destinations = std::move(batch->destinations);
  in_flight_.erase(batch);
  backoff_ = 0;
  resetting_ = false;
  for (const Index index : destinations) {
    --table_[index].in_flight;
    settled_(index);
  }
}

Duration Advertiser::timeout() const {
  const Duration wait = neighbour_.tidemesh ? kAckDelay : Duration(kStockAckDeadline);
  const Duration sending(kBatchSize * 8000 / std::max<uint32_t>(context_.settings.link_kbps, 1));
  const Duration base = neighbour_.link.round_trip().timeout() + wait + sending;
  // The first retry is not slowed: it may be what ends a loop.
  return RoundTrip::backed_off(base, std::max(backoff_ - 1, 0));
}

void Advertiser::requeue_lost() {
  const Time sent_by = context_.now - timeout();
  if (in_flight_.empty() || in_flight_.front().sent > sent_by) return;
  backoff_ = std::min(backoff_ + 1, kMaxBackoff);
  for (; !in_flight_.empty() && in_flight_.front().sent <= sent_by; in_flight_.pop_front()) {
    context_.count("babel_batches_lost");
    for (const Index index : in_flight_.front().destinations) {
      --table_[index].in_flight;
      answer(index);
    }
  }
}

Time Advertiser::send_at() const {
  if (!resetting_ && urgent_.empty() && bulk_.empty() && one_offs_.empty()) return kNever;
  if (in_flight_.size() >= (resetting_ ? 1 : kMaxInFlight)) return kNever;
  // Bulk leaves some packets in hand, so that urgent news finds one.
  const double packets = urgent_.empty() && one_offs_.empty() ? kPacketBurst / 2 : 1;
  return std::max({bytes_.ready_at(context_.now, 1), packets_.ready_at(context_.now, packets),
                   neighbour_.interface->airtime.ready_at(context_.now, Use::repairs)});
}

Time Advertiser::due() const {
  if (!neighbour_.up()) return kNever;
  const Time retry = in_flight_.empty() ? kNever : in_flight_.front().sent + timeout();
  return std::min({send_at(), retry, acks_due_, refresh_due_});
}

std::optional<Buffer> Advertiser::take() {
  const Time now = context_.now;
  requeue_lost();
  if (now >= refresh_due_) offer_all();

  Writer out;
  while (out.empty() && now >= send_at()) write_batch(out);
  if (!out.empty()) {
    bytes_.spend(now, (out.size() + kFrameOverhead) / delivery_of(neighbour_.link.txcost()));
    packets_.spend(now, 1);
    neighbour_.interface->airtime.spend(now, Use::repairs, out.size() / 2, 2);  // with its acknowledgment
  } else if (now < acks_due_) {
    return std::nullopt;
  }
  out.put(acks_.bytes());
  acks_.clear();
  acks_due_ = kNever;
  return out.take();
}

void Advertiser::write_batch(Writer& out) {
  Batch batch{.number = static_cast<uint16_t>(batches_ + 1), .sent = context_.now};
  const size_t longest = neighbour_.tidemesh ? longest_message(context_.settings) : kStockBatchSize;
  const size_t room = longest - kMaxAckBytes - kLongestEntry;
  Writer updates;
  if (resetting_) {
    write(updates, Update{.interval = kNoRefresh});
    write(updates, RouteRequest{});
  } else {
    for (; !one_offs_.empty() && out.size() < room / 2; one_offs_.pop_front()) {
      std::visit([&](const auto& tlv) { write(out, tlv); }, one_offs_.front());
    }
    write_updates(updates, room - out.size(), batch);
  }
  if (updates.empty()) return;
  write(out, AckRequest{++batches_, kStockAckDeadline});
  out.put(updates.bytes());
  context_.count("babel_updates_sent", batch.destinations.size());
  in_flight_.push_back(std::move(batch));
}

void Advertiser::write_updates(Writer& out, size_t room, Batch& batch) {
  std::optional<RouterId> origin;
  while (out.size() < room && !(urgent_.empty() && bulk_.empty())) {
    const bool urgent = !urgent_.empty();
    std::deque<Index>& queue = urgent ? urgent_ : bulk_;
    const Index index = queue.front();
    queue.pop_front();
    Destination& destination = table_[index];
    const bool finite = wants_route(destination);
    const Marks old = marks(index);
    const bool owed = old.dirty && (finite || old.told);
    set_marks(
        index,
        {.told = owed ? finite : old.told, .urgent = old.urgent && !urgent, .bulk = old.bulk && urgent});
    if (!owed) {
      settled_(index);
      continue;
    }
    if (finite && origin != destination.origin) write_router_id(out, origin.emplace(destination.origin));
    write(out, Update{.prefix = destination.prefix,
                      .distance = finite ? destination.advertised : Distance{},
                      .interval = interval_});
    ++destination.in_flight;
    batch.destinations.push_back(index);
  }
}

}  // namespace tidemesh::babel
