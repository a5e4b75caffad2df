#include "world/downloads.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint16_t kFirstEphemeral = 32768;
constexpr uint32_t kMostDoublings = 6;

}  // namespace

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

bool Downloads::on_packet(const Packet& packet) {
  const auto segment = tcp::decode(packet.payload);
  const auto task = std::ranges::find_if(tasks_, [&](const Task& one) {
    return segment && segment->source_port == kFirstDownloadPort + one.download &&
           segment->destination_port == one.port && now() < one.until;
  });
  if (!segment || task == tasks_.end()) return false;
  task->connect_at = kNever;
  if (const uint32_t segments = task->receiver.on_data(now(), *segment); segments > 0) {
    phone_.site().shard().log().deliveries.push_back(
        {now() - Time{}, phone_.site().index(), plan_.downloads[task->download],
         static_cast<uint32_t>(segments * tcp::segment_bytes(packet.v6))});
  }
  run();
  return true;
}

void Downloads::run() {
  std::erase_if(tasks_, [this](const Task& task) { return task.until <= now(); });
  if (tasks_.empty() || !can_send()) return;
  for (Task& task : tasks_) {
    if (const Ipv4 address = phone_.stack().address(); address != task.address)
      task = {task.download, task.until, address, static_cast<uint16_t>(task.port + 1)};
    if (task.connect_at <= now()) {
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

// In a dual-stack district every second download uses IPv6.
void Downloads::send(const Task& task, tcp::Segment segment) {
  segment.source_port = task.port;
  segment.destination_port = kFirstDownloadPort + task.download;
  phone_.stack().send_tcp(plan_.scenario.ipv6 && task.download % 2 == 1, tcp::encode(segment, 0));
}

}  // namespace tidemesh::lab
