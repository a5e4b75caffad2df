#include "world/downloads.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint16_t kFirstEphemeral = 32768;
// Linux repeats a SYN each second at first. After that a program would soon give up and try again.
constexpr uint32_t kQuickTries = 5;
constexpr Duration kQuickRetry = 1s;
constexpr Duration kSlowRetry = 2s;
constexpr Duration kLongestClose = 3s;

}  // namespace

uint32_t download_at(const Plan& plan, uint16_t port) {
  const uint32_t download = port - kFirstDownloadPort;
  return download < plan.downloads.size() ? download : kNone;
}

Time Downloads::now() const { return phone_.site().shard().now(); }

bool Downloads::can_send() const {
  return phone_.associated() && !phone_.asleep() && phone_.stack().dhcp().configured();
}

void Downloads::start(uint32_t step) {
  const Step& download = plan_.scenario.steps[step];
  tasks_.push_back({.download = static_cast<uint32_t>(std::ranges::lower_bound(plan_.downloads, step) -
                                                      plan_.downloads.begin()),
                    .until = phone_.site().shard().when(download.t + download.length),
                    .connection = {kFirstEphemeral}});
}

Socket* Downloads::socket(const Task& task) const {
  return phone_.site().shard().engine().socket(task.download, Socket::End::phone);
}

bool Downloads::on_packet(const Packet& packet) {
  auto segment = tcp::decode(packet.payload);
  if (!segment) return false;
  const auto task = std::ranges::find(tasks_, download_at(plan_, segment->source_port), &Task::download);
  if (task == tasks_.end() || segment->destination_port != task->connection.port) return false;
  if (segment->syn && task->state < State::open) task->host_base = segment->seq - tcp::kBeforeFirst;
  if (segment->syn && segment->seq - task->host_base != tcp::kBeforeFirst) return false;
  segment = tcp::in_segments(tcp::shifted(*segment, -task->host_base, 0), packet.v6, task->receiver.next,
                             task->sender ? task->sender->next() : 0);
  if (now() >= task->until) {
    if (segment->fin) send(*task, {.seq = segment->ack, .ack = segment->seq, .fins = 2});
    if (segment->fin || segment->reset) tasks_.erase(task);
    return false;
  }
  // A router's prod is a keep-alive. As under Linux, it opens no connection, and is no news of an open one.
  const bool bare = !segment->syn && !segment->reset && !segment->fin && !segment->has_data;
  if (bare && socket(*task) == nullptr) {
    if (task->state < State::open) return false;
    if (segment->seq == task->receiver.next - 1) {
      task->receiver.ack_due = now();
      run();
      return false;
    }
  }
  const std::optional<uint32_t> bytes = receive(*task, packet, *segment);
  if (!bytes) {
    if (task->state == State::open) note(*task, ConnectionEvent::Kind::ended);
    connect_again(*task, task->state == State::open ? now() : task->remind_at);
  } else if (!segment->reset) {
    task->state = State::open;
    task->connection.heard = now();
    task->remind_at = now() + (segment->syn ? kQuickRetry : Socket::kKeepalive);
  }
  if (bytes && *bytes > 0) {
    phone_.site().shard().log().deliveries.push_back(
        {now() - Time{}, phone_.site().index(), plan_.downloads[task->download], *bytes});
  }
  run();
  return !segment->reset;
}

// Returns how many bytes it lets through in order, or nothing if it resets the connection.
std::optional<uint32_t> Downloads::receive(Task& task, const Packet& packet, const tcp::Segment& segment) {
  if (Socket* real = socket(task)) {
    real->give(packet);
    return real->read();
  }
  // RFC 5961: only the very next number will do.
  if (segment.reset && segment.seq == task.receiver.next) return std::nullopt;
  if (segment.syn) task.receiver.ack_due = now();
  if (segment.syn && !task.sender && plan_.is_upload(task.download)) task.sender.emplace();
  if (task.sender && !segment.syn && !segment.reset) task.sender->on_ack(now(), segment);
  if (!segment.has_data) return 0;
  return task.receiver.on_data(now(), segment, packet.ecn() == kCongestionMark) *
         tcp::segment_bytes(packet.v6);
}

void Downloads::connect_again(Task& task, Time when) const {
  const Connection next{static_cast<uint16_t>(task.connection.port + 1),
                        static_cast<uint16_t>(kFirstDownloadPort + task.download),
                        {},
                        when};
  task = {task.download, task.until, phone_.stack().address(), next, State::closed, when};
}

void Downloads::run() {
  std::erase_if(tasks_, [this](const Task& task) {
    const bool closes =
        task.state >= State::open && socket(task) == nullptr && task.address == phone_.stack().address();
    return task.until + (closes ? kLongestClose : 0s) <= now();
  });
  if (tasks_.empty() || !can_send()) return;
  for (Task& task : tasks_) {
    if (phone_.stack().address() != task.address) connect_again(task, now());
    if (task.until <= now() && std::exchange(task.state, State::closing) == State::open)
      task.remind_at = now();
    if (task.remind_at <= now()) remind(task);
    if (Socket* real = socket(task)) {
      for (const Buffer& segment : real->take()) put(task, segment);
      task.look_at = now() + Socket::kLook;
    }
    if (task.receiver.ack_due <= now()) {
      tcp::Segment ack = task.receiver.acknowledge(now());
      // From an answer to a prod, a router learns how far an upload has come.
      if (task.sender) ack.seq = task.sender->next();
      send(task, ack);
    }
    if (!task.sender || task.state != State::open) continue;
    for (const tcp::Segment& segment : task.sender->poll(now()))
      send(task, segment, tcp::segment_bytes(plan_.over_ipv6(task.download)));
  }
}

// A real socket sends these by itself.
void Downloads::remind(Task& task) {
  Socket* real = socket(task);
  if (task.state == State::closing) {
    task.remind_at = now() + kQuickRetry;
    return send(task, {.seq = task.sender ? task.sender->next() : 0, .ack = task.receiver.next, .fin = true});
  }
  if (task.state == State::open) {
    task.remind_at = now() + Socket::kKeepalive;
    note(task, ConnectionEvent::Kind::waited);
    if (real == nullptr) send(task, {.seq = tcp::kBeforeFirst, .ack = task.receiver.next});
    return;
  }
  if (std::exchange(task.state, State::connecting) == State::closed && real != nullptr)
    real->connect_from(task.connection.port);
  task.remind_at = now() + (task.tries++ < kQuickTries ? kQuickRetry : kSlowRetry);
  if (real != nullptr) return;
  note(task, ConnectionEvent::Kind::tried);
  send(task, {.seq = tcp::kBeforeFirst, .acknowledges = false, .syn = true});
}

void Downloads::note(const Task& task, ConnectionEvent::Kind kind) const {
  if (plan_.scenario.nat && !plan_.over_ipv6(task.download))
    task.connection.note(phone_.site().shard().log(), now(), phone_.index(), phone_.site().index(), kind);
}

Time Downloads::next_due() const {
  Time due = kNever;
  if (tasks_.empty() || !can_send()) return due;
  for (const Task& task : tasks_) {
    due = std::min({due, task.remind_at, task.look_at, task.receiver.ack_due});
    if (task.state == State::open) due = std::min(due, task.until);
    if (task.state == State::open && task.sender) due = std::min(due, task.sender->next_due());
    if (task.address != phone_.stack().address()) due = now();
  }
  return due;
}

void Downloads::send(const Task& task, tcp::Segment segment, size_t payload) {
  segment.source_port = task.connection.port;
  segment.destination_port = task.connection.host_port;
  put(task,
      tcp::encode(tcp::shifted(tcp::in_bytes(segment, plan_.over_ipv6(task.download)), 0, task.host_base),
                  payload));
}

// RFC 3168: only data may be marked.
void Downloads::put(const Task& task, Bytes segment) {
  const bool ecn = plan_.options.ecn && tcp::decode(segment).value_or(tcp::Segment{}).has_data;
  phone_.stack().send_tcp(plan_.over_ipv6(task.download), segment, ecn ? kEcnCapable : 0);
}

}  // namespace tidemesh::lab
