#include "world/file_server.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

// Its position in Plan::downloads, or kNone.
uint32_t download_of(const Plan& plan, const Packet& packet) {
  Reader ports(packet.payload);
  ports.u16();
  const uint32_t download = ports.u16() - kFirstDownloadPort;
  return download < plan.downloads.size() ? download : kNone;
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
  const auto segment = packet ? tcp::decode(packet->payload) : std::nullopt;
  if (!packet || !segment) return;
  const uint32_t download = download_of(site_.shard().plan(), *packet);
  if (download == kNone) return;
  Connection& connection = connections_[download];
  if (segment->syn && segment->source_port > connection.port) {
    connection = {.header = {.from = kInternetMac,
                             .v6 = packet->v6,
                             .source = kInternetIpv4,
                             .destination = packet->source,
                             .source6 = kInternetIpv6,
                             .destination6 = packet->source6},
                  .port = segment->source_port};
  }
  if (segment->source_port != connection.port) return;
  connection.uplink = letter.uplink;
  if (!segment->syn) connection.sender.on_ack(site_.shard().now(), *segment);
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
  for (tcp::Segment& segment : connection.sender.poll(shard.now())) {
    segment.source_port = kFirstDownloadPort + download;
    segment.destination_port = connection.port;
    Buffer frame =
        tcp_frame(connection.header, tcp::encode(segment, tcp::segment_bytes(connection.header.v6)));
    site_.post(connection.uplink, shard.now() + kDelay, letters::Frame{Port::wire, kNone, std::move(frame)});
  }
  if (connection.sender.next_due() >= connection.armed) return;
  connection.armed = std::max(connection.sender.next_due(), shard.now());
  site_.post(connection.armed, letters::ServerWake{download});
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
