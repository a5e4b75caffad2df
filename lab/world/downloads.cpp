#include "world/downloads.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint16_t kFirstEphemeral = 32768;
constexpr uint32_t kMostDoublings = 6;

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
                    .port = kFirstEphemeral});
}

Socket* Downloads::socket(const Task& task) const {
  return phone_.site().shard().engine().socket(task.download, Socket::End::phone);
}

bool Downloads::on_packet(const Packet& packet) {
  const auto task =
      std::ranges::find(tasks_, download_at(plan_, Reader(packet.payload).u16()), &Task::download);
  if (task == tasks_.end() || now() >= task->until) return false;
  if (const uint32_t bytes = receive(*task, packet); bytes > 0) {
    phone_.site().shard().log().deliveries.push_back(
        {now() - Time{}, phone_.site().index(), plan_.downloads[task->download], bytes});
  }
  run();
  return true;
}

// Returns how many bytes it lets through in order.
uint32_t Downloads::receive(Task& task, const Packet& packet) {
  if (Socket* real = socket(task)) {
    real->give(packet);
    return real->read();
  }
  const auto segment = tcp::decode(packet.payload);
  if (!segment || segment->destination_port != task.port) return 0;
  if (segment->reset) {
    connect_again(task);
    return 0;
  }
  task.connect_at = kNever;
  return task.receiver.on_data(now(), *segment, packet.ecn() == kCongestionMark) *
         tcp::segment_bytes(packet.v6);
}

void Downloads::connect_again(Task& task) const {
  task = {task.download, task.until, phone_.stack().address(), static_cast<uint16_t>(task.port + 1)};
}

void Downloads::run() {
  std::erase_if(tasks_, [this](const Task& task) { return task.until <= now(); });
  if (tasks_.empty() || !can_send()) return;
  for (Task& task : tasks_) {
    if (phone_.stack().address() != task.address) connect_again(task);
    if (Socket* real = socket(task)) {
      for (const Buffer& segment : real->take())
        phone_.stack().send_tcp(plan_.over_ipv6(task.download), segment);
      task.connect_at = now() + Socket::kLook;
    } else if (task.connect_at <= now()) {
      task.connect_at = now() + Seconds(1 << std::min(task.tries++, kMostDoublings));
      send(task, {.syn = true});
    }
    if (task.receiver.ack_due <= now()) send(task, task.receiver.acknowledge(now()));
  }
}

Time Downloads::next_due() const {
  Time due = kNever;
  if (tasks_.empty() || !can_send()) return due;
  for (const Task& task : tasks_) {
    due = std::min({due, task.connect_at, task.receiver.ack_due});
    if (task.address != phone_.stack().address()) due = now();
  }
  return due;
}

void Downloads::send(const Task& task, tcp::Segment segment) {
  segment.source_port = task.port;
  segment.destination_port = kFirstDownloadPort + task.download;
  phone_.stack().send_tcp(plan_.over_ipv6(task.download), tcp::encode(segment, 0));
}

}  // namespace tidemesh::lab
