#include "world/file_server.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

// Its position in Plan::downloads, or kNone.
uint32_t download_of(const Plan& plan, const Packet& packet) {
  Reader ports(packet.payload);
  ports.u16();
  return download_at(plan, ports.u16());
}

}  // namespace

void FileServer::on_wire(const Packet& packet, Bytes frame) {
  const Plan& plan = site_.shard().plan();
  const uint32_t download = download_of(plan, packet);
  if (download == kNone) return;
  const Step& step = plan.scenario.steps[plan.downloads[download]];
  site_.post(plan.keeper(step.phone, step.t), site_.shard().now() + kDelay,
             letters::ToServer{site_.index(), {frame.begin(), frame.end()}});
}

void FileServer::on(const letters::ToServer& letter) {
  const auto packet = parse_packet(letter.frame);
  const uint32_t download = packet ? download_of(site_.shard().plan(), *packet) : kNone;
  if (!packet || download == kNone) return;
  Connection& connection = connections_[download];
  if (Socket* real = site_.shard().engine().socket(download, Socket::End::host)) {
    real->give(*packet);
  } else {
    const auto segment = tcp::decode(packet->payload);
    if (!segment) return;
    if (segment->syn && segment->source_port > connection.port) connection = {.port = segment->source_port};
    if (segment->source_port != connection.port) return;
    if (!segment->syn) connection.sender.on_ack(site_.shard().now(), *segment);
  }
  connection.uplink = letter.uplink;
  connection.header = {.from = kInternetMac,
                       .v6 = packet->v6,
                       .source = kInternetIpv4,
                       .destination = packet->source,
                       .source6 = kInternetIpv6,
                       .destination6 = packet->source6,
                       .traffic_class = site_.shard().plan().options.ecn ? kEcnCapable : uint8_t{0}};
  serve(download);
}

void FileServer::on(const letters::ServerWake& wake) {
  Connection& connection = connections_.at(wake.download);
  if (connection.armed > site_.shard().now()) return;
  connection.armed = kNever;
  serve(wake.download);
}

void FileServer::serve(uint32_t download) {
  Shard& shard = site_.shard();
  const Step& step = shard.plan().scenario.steps[shard.plan().downloads[download]];
  if (shard.elapsed() >= step.t + step.length) return;
  Connection& connection = connections_.at(download);
  connection.uplink = uplink_for(step.phone, connection.uplink);
  connection.header.to = wire_mac(connection.uplink);
  Socket* real = shard.engine().socket(download, Socket::End::host);
  for (const Buffer& segment : real != nullptr ? real->take() : modelled_segments(download)) {
    site_.post(connection.uplink, shard.now() + kDelay,
               letters::Frame{Port::wire, kNone, tcp_frame(connection.header, segment)});
  }
  const Time due = real != nullptr ? shard.now() + Socket::kLook : connection.sender.next_due();
  if (due >= connection.armed) return;
  connection.armed = std::max(due, shard.now());
  site_.post(connection.armed, letters::ServerWake{download});
}

std::vector<Buffer> FileServer::modelled_segments(uint32_t download) {
  Connection& connection = connections_.at(download);
  std::vector<Buffer> segments;
  for (tcp::Segment& segment : connection.sender.poll(site_.shard().now())) {
    segment.source_port = kFirstDownloadPort + download;
    segment.destination_port = connection.port;
    segments.push_back(tcp::encode(segment, tcp::segment_bytes(connection.header.v6)));
  }
  return segments;
}

// An uplink whose daemon is paused or dead is kept, since its kernel still forwards.
RouterIndex FileServer::uplink_for(PhoneIndex phone, RouterIndex last) const {
  Shard& shard = site_.shard();
  const Truth& truth = shard.truth();
  const RouterIndex router = shard.plan().keeper(phone, shard.elapsed());
  const bool gone =
      truth.state(last) == RouterState::off || (truth.running(last) && !truth.together(last, router));
  const RouterIndex nearest = gone ? truth.nearest_uplink(router) : kNone;
  return nearest == kNone ? last : nearest;
}

}  // namespace tidemesh::lab
