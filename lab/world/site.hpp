#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "world/access_point.hpp"
#include "world/channel.hpp"
#include "world/file_server.hpp"
#include "world/letter.hpp"
#include "world/phone.hpp"
#include "world/radio.hpp"

namespace tidemesh::lab {

class Shard;

// Where one router stands: its power, its two radios, its wire, and the phones around it.
class Site {
 public:
  Site(Shard& shard, RouterIndex index);

  Shard& shard() const { return shard_; }
  RouterIndex index() const { return index_; }
  bool powered() const { return powered_; }
  Radio& radio() { return radio_; }
  AccessPoint& access_point() { return access_point_; }

  void post(Time at, Letter::Body body) { post(index_, at, std::move(body)); }
  // To another router, `at` must be a lookahead away.
  void post(RouterIndex to, Time at, Letter::Body body);
  template <class Body>
  void broadcast(const Body& body);
  void tell_conductor(letters::Progress progress);

  void transmit(Port port, Bytes frame);
  void report(const Event& event);
  void note(PhoneIndex phone, Sight sight);
  void on_probe_arrived(const Datagram& datagram, PhoneIndex stranger, const Outside& from = {});

  void on(letters::Frame& frame);
  void on(letters::Provided& letter);
  void on(letters::Station& station);
  void on(letters::StationTimeout& timeout) { access_point_.on_timeout(timeout.mac); }
  void on(letters::EngineWake& wake);
  void on(letters::RouterStep& step);
  void on(letters::BounceEnd& end);
  void on(letters::End& end);
  void on(letters::PhoneWake& wake);
  void on(letters::Arrival& arrival);
  void on(letters::Receipt& receipt);
  void on(letters::ToServer& letter) { server_.on(letter); }
  void on(letters::ServerWake& wake) { server_.on(wake); }
  void on(letters::Admit& admit);
  void on(letters::Begin& begin);

 private:
  bool queues_at_provider(bool outward, Bytes frame);
  void to_internet(Bytes frame);
  void receive(const letters::Frame& frame);
  void on_located(Ipv4 address);
  uint64_t stamp() { return uint64_t{index_} << 40 | letters_written_++; }

  Shard& shard_;
  const RouterIndex index_;
  uint64_t letters_written_ = 0;
  bool powered_ = false;
  bool said_ready_ = false;  // in the warm-up, where a router that stalls is ready twice
  uint32_t bounces_ = 0;
  boost::unordered_flat_set<uint32_t> located_;  // in the warm-up
  Time busy_told_;
  std::array<Channel, 2> provider_{Channel(0), Channel(1)};  // inward, and outward
  Radio radio_;
  AccessPoint access_point_;
  FileServer server_;
  boost::container::flat_map<PhoneIndex, std::unique_ptr<Phone>> phones_;
};

}  // namespace tidemesh::lab
