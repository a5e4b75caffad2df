#pragma once

#include "unit/mesh/node.hpp"

namespace tidemesh::test {

// Routers that all hear each other, on one channel that drops what it has no room for. Router 0 is an uplink.
class Crowd : public MeshNetwork {
 public:
  enum class Jam : uint8_t { none, multicast, all };

  Crowd(size_t routers, const Settings& settings, double loss, uint64_t seed = 1)
      : MeshNetwork(routers, seed, settings), kbps_(settings.link_kbps) {
    lazy = true;
    for (size_t a = 0; a < routers; ++a) {
      for (size_t b = 0; b < a; ++b) link(a, b, {.loss = loss, .kbps = kbps_});
    }
    (*this)[0].speaker.announce(Prefix{});
    admits = [this](const Packet& packet) { return takes(packet); };
  }

  // Lets time run while some router has news ten times a second, and gives the share of the channel asked
  // for.
  double offered_during(Duration time) {
    offered_ = {};
    for (Duration left = time; left > 0s; left -= 100ms) {
      if (news) (*this)[++turn_ % size()].step();
      run(100ms);
    }
    return 1.0 * offered_ / time;
  }

  bool all_direct() {
    return every_pair([&](size_t from, size_t to) {
      const Path path = follow(from, to);
      return path.end == Path::End::arrives && path.hops <= 1;
    });
  }

  Jam jam = Jam::none;
  bool news = true;

 private:
  bool takes(const Packet& packet) {
    const bool multicast = packet.to == babel::kAllRouters;
    const Duration air = (multicast ? 120us : 180us) + Duration((packet.bytes.size() + 62) * 8000 / kbps_);
    offered_ += air;
    if (free_at_ > now() + 100ms) return false;
    free_at_ = std::max(free_at_, now()) + air;
    return jam == Jam::none || (jam == Jam::multicast && !multicast);
  }

  uint32_t kbps_;
  Time free_at_;
  Duration offered_{};
  size_t turn_ = 0;
};

}  // namespace tidemesh::test
