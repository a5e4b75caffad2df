#include "span/courier.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <random>

#include "procs/ticker.hpp"
#include "span/letters.hpp"

namespace tidemesh::lab::span {
namespace {

using procs::monotonic_now;

constexpr std::array<uint8_t, 4> kMagic{'t', 'm', 'l', 'b'};
constexpr Duration kTick = 200us;
// Every machine hears it from every other, and there may be over a hundred.
constexpr Duration kHeartbeat = 100ms;
constexpr Duration kReceiptDelay = 4ms;
constexpr Duration kSlewInterval = 20ms;
constexpr Duration kSlew = 10us;  // in each of those
constexpr Duration kNotice = 1s;  // for the others to measure their clocks, and to hear of the start
constexpr int kSocketBytes = 16 << 20;
constexpr int kReadsPerTick = 256;

}  // namespace

// The header follows kMagic and the Terms, which every build can read. A parcel may follow it.
struct Courier::Header {
  uint64_t incarnation = 0;
  Time sent;
  Time echo = kNever;  // `sent` of the receiver's latest datagram, plus the time for which that was held
  Time epoch = kNever;
  bool acquainted = false;  // it has heard from every machine
  bool finished = false;
  uint64_t written = 0;
  bool asking = false;  // for a receipt
  Time heard;           // `sent` of the receiver's latest datagram
  Lane::Receipt receipt;
};

Courier::Courier(const Roster& roster, std::vector<uint32_t> machine_of, Terms terms)
    : roster_(roster),
      machine_of_(std::move(machine_of)),
      conductor_(stretch_of(machine_of_, 0).conductor),
      terms_(terms),
      incarnation_(std::random_device()()),
      socket_(roster.bind(SOCK_DGRAM | SOCK_NONBLOCK)),
      peers_(roster.size()) {
  for (const int buffer : {SO_RCVBUFFORCE, SO_SNDBUFFORCE})
    setsockopt(socket_.get(), SOL_SOCKET, buffer, &kSocketBytes, sizeof kSocketBytes);
}

Stretch Courier::stretch() {
  Stretch stretch = stretch_of(machine_of_, roster_.own());
  stretch.send = [this](const Letter& letter) { send(letter); };
  return stretch;
}

void Courier::meet(World& world, Duration patience, Listener listener) {
  world_ = &world;
  const Time limit = monotonic_now() + patience;
  for (; monotonic_now() < epoch_.load(); procs::sleep_until(monotonic_now() + kTick)) {
    turn();
    const auto waiting = others([](const Peer& peer) { return !peer.acquainted; });
    if (roster_.own() == 0 && waiting.empty() && first_epoch_ == kNever)
      epoch_ = first_epoch_ = monotonic_now() + kNotice;
    if (monotonic_now() < limit || epoch_.load() != kNever) continue;
    const auto silent = others([](const Peer& peer) { return !peer.incarnation; });
    const uint32_t missing = !silent.empty() ? silent[0] : !waiting.empty() ? waiting[0] : 0;
    throw BadInput(fmt::format("{} has not {} in {} s", roster_.describe(missing),
                               silent.empty() ? "heard from every machine" : "answered", patience / 1s));
  }
  thread_ = std::jthread([this, listener = std::move(listener)](const std::stop_token& stop) {
    try {
      watch(stop, listener);
    } catch (...) {
      listener.failed(std::current_exception());
    }
  });
}

void Courier::watch(const std::stop_token& stop, const Listener& listener) {
  bool over = false;
  procs::Ticker("courier", kTick).run([&](Duration /*late*/) {
    if (stop.stop_requested()) return false;
    turn();
    if (over) return true;
    over = finished_ && others([](const Peer& peer) { return !peer.finished; }).empty();
    if (over) listener.all_finished();
    const Time long_ago = monotonic_now() - kSilence;
    const auto lost = others([&](const Peer& peer) { return peer.heard < long_ago; });
    if (!lost.empty())
      throw procs::Void(fmt::format("{} has been silent for {} s", roster_.describe(lost[0]), kSilence / 1s));
    return true;
  });
}

Span Courier::measured() const {
  const std::lock_guard lock(mutex_);
  Span span{.machines = roster_.size(),
            .clock_error = clock_error_,
            .letters = lateness_.frames(),
            .late_p99 = lateness_.p99(),
            .late_max = lateness_.max()};
  for (const Peer& peer : peers_) {
    span.resent += peer.lane.resent();
    if (peer.trips > 0) span.round_trip = std::max(span.round_trip, peer.round_trips / peer.trips);
  }
  return span;
}

std::vector<uint32_t> Courier::others(const std::function<bool(const Peer&)>& test) const {
  std::vector<uint32_t> found;
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (machine != roster_.own() && test(peers_[machine])) found.push_back(machine);
  }
  return found;
}

bool Courier::measuring(Time time) const {
  return time >= origin_.load() && time - origin_.load() <= world_->plan().end();
}

bool Courier::can_wait(const Letter& letter) const {
  if (!std::holds_alternative<letters::Address>(letter.body))
    return std::holds_alternative<letters::Progress>(letter.body);
  return origin_.load() == kNever || world_->plan().notice_to_all(kWaitForCompany) > kWaitForCompany;
}

void Courier::send(const Letter& letter) {
  if (const auto* begin = std::get_if<letters::Begin>(&letter.body)) origin_ = begin->origin;
  Packer out;
  pack_letter(out, letter);
  const Time leave_by = can_wait(letter) ? monotonic_now() + kWaitForCompany : Time{};
  const std::lock_guard lock(mutex_);
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (letter.to == kNone ? machine == roster_.own() : machine != machine_of_[letter.to]) continue;
    if (!peers_[machine].lane.write(out.bytes(), leave_by))
      throw procs::Void(fmt::format("{} has stopped taking frames", roster_.describe(machine)));
  }
}

void Courier::turn() {
  read_datagrams();
  const Time now = monotonic_now();
  for (uint32_t machine = 0; machine < peers_.size(); ++machine) {
    if (machine == roster_.own()) continue;
    Peer& peer = peers_[machine];
    std::unique_lock lock(mutex_);
    const std::vector<Lane::Parcel> parcels = peer.lane.due(now);
    const Time unanswered = peer.lane.unanswered_since();
    lock.unlock();
    for (const Lane::Parcel& parcel : parcels) tell(machine, &parcel);
    Duration pause = peer.owed ? kReceiptDelay : kHeartbeat;
    // It asks for a receipt, and ever more seldom.
    if (unanswered != kNever) pause = std::min(pause, std::max(2 * kReceiptDelay, (now - unanswered) / 2));
    if (now - peer.told >= pause) tell(machine, nullptr);
  }
  keep_time(now);
}

void Courier::tell(uint32_t machine, const Lane::Parcel* parcel) {
  Peer& peer = peers_[machine];
  const Time now = peer.told = monotonic_now();
  peer.owed = false;
  Header header{.incarnation = incarnation_,
                .sent = now,
                .echo = peer.incarnation ? peer.heard_sent + (now - peer.heard) : kNever,
                .epoch = first_epoch_,
                .acquainted = others([](const Peer& other) { return !other.incarnation; }).empty(),
                .finished = finished_};
  {
    const std::lock_guard lock(mutex_);
    header.written = peer.lane.written();
    header.asking = peer.lane.unanswered_since() != kNever;
    header.heard = peer.heard_sent;
    header.receipt = peer.lane.receipt();
  }
  Packer out;
  out(kMagic, terms_, header);
  if (parcel != nullptr) out(*parcel);
  // One that cannot be sent is as good as lost, and is repeated.
  sendto(socket_.get(), out.bytes().data(), out.bytes().size(), 0, roster_.address(machine),
         sizeof(sockaddr_in));
}

void Courier::read_datagrams() {
  std::array<uint8_t, 65536> datagram;
  for (int count = 0; count < kReadsPerTick; ++count) {
    sockaddr_in from{};
    socklen_t length = sizeof from;
    const ssize_t size = recvfrom(socket_.get(), datagram.data(), datagram.size(), 0,
                                  reinterpret_cast<sockaddr*>(&from), &length);
    if (size < 0) return;
    const uint32_t machine = roster_.find(from);
    if (machine == kNone || machine == roster_.own()) continue;
    try {
      on_datagram(machine, monotonic_now(), Bytes(datagram).first(size));
    } catch (const Malformed& error) {
      throw procs::Void(fmt::format("{} sent {}", roster_.describe(machine), error.what()));
    }
  }
}

void Courier::on_datagram(uint32_t machine, Time now, Bytes datagram) {
  Unpacker in(datagram);
  require(in.next<std::remove_const_t<decltype(kMagic)>>() == kMagic, "a datagram that is not the lab's");
  check_terms(machine, in.next<Terms>());
  const auto header = in.next<Header>();
  Peer& peer = peers_[machine];
  require(header.sent != kNever, "an absurd time");
  require(peer.incarnation.value_or(header.incarnation) == header.incarnation || first_epoch_ == kNever,
          "a datagram of another run");
  peer.incarnation = header.incarnation;
  peer.heard = now;
  peer.heard_sent = header.sent;
  peer.acquainted |= header.acquainted;
  if (machine == 0 && first_epoch_ == kNever) first_epoch_ = header.epoch;

  const std::lock_guard lock(mutex_);
  if (header.echo <= now) {
    peer.offset.sample(now, header.sent, now - header.echo);
    if (epoch_.load() != kNever && measuring(Time{now - epoch_.load()})) {
      peer.round_trips += now - header.echo;
      ++peer.trips;
    }
  }
  peer.lane.on_receipt(header.receipt, header.heard);
  peer.owed |= header.asking;
  // A parcel that comes before this machine knows the time is sent again.
  if (!in.empty() && epoch_.load() != kNever) {
    for (const Buffer& parcel : peer.lane.on_parcel(in.next<Lane::Parcel>())) open(parcel, now);
  }
  // Not before all that it wrote has come, or a late letter would go uncounted.
  peer.finished |= header.finished && header.written <= peer.lane.received();
}

void Courier::check_terms(uint32_t machine, const Terms& theirs) {
  const char* differs = theirs.build != terms_.build         ? "another build of the lab or the daemon"
                        : theirs.machines != terms_.machines ? "another list of machines"
                        : theirs.scenario != terms_.scenario ? "another scenario or seed"
                        : theirs.options != terms_.options   ? "other options"
                                                             : nullptr;
  if (differs == nullptr) return;
  tell(machine, nullptr);  // so that it stops too
  throw BadInput(fmt::format("{} has {}", roster_.describe(machine), differs));
}

void Courier::open(Bytes parcel, Time now) {
  for (Unpacker in(parcel); !in.empty();) {
    Letter letter = unpack_letter(in, world_->plan());
    require(letter.to == kNone || machine_of_[letter.to] == roster_.own(), "a letter for another stretch");
    require(!std::holds_alternative<letters::Progress>(letter.body) || letter.to == conductor_,
            "a misdirected letter");
    if (const auto* begin = std::get_if<letters::Begin>(&letter.body))
      require(origin_.exchange(begin->origin) == kNever, "a second time 0");
    if (measuring(letter.at)) lateness_.frame(Time{now - epoch_.load()} - letter.at);
    world_->take_in(std::move(letter));
  }
}

void Courier::keep_time(Time now) {
  Offset& offset = peers_[0].offset;
  if (first_epoch_ == kNever || !offset.known() || now - slewed_ < kSlewInterval) return;
  slewed_ = now;
  offset.slew(now < epoch_.load() ? Duration::max() : kSlew);
  epoch_ = first_epoch_ - offset.value();
  const std::lock_guard lock(mutex_);
  if (measuring(Time{now - epoch_.load()})) clock_error_ = std::max(clock_error_, offset.error(now));
}

}  // namespace tidemesh::lab::span
