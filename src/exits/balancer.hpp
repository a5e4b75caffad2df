#pragma once

#include "base/token_bucket.hpp"
#include "exits/provider_meter.hpp"
#include "mesh/borders.hpp"
#include "mesh/scout.hpp"

namespace tidemesh::exits {

// While the way to the best border is full, shares this router's phones among the near ones, for their new
// TCP connections (docs/exits.md).
class Balancer {
 public:
  using Message = std::variant<mesh::Scout>;

  Balancer(Context& context, mesh::Mesh& mesh, mesh::Borders& borders);

  void on_message(RouterId from, const mesh::Scout& scout);
  // Needs no wake-up of its own, since the echoes of a busy link wake both its ends.
  void poll();
  // Where that phone's new connections go, if not to the best border. All draw the same, so that many get it
  // no more shares than one.
  std::optional<ExitId> draw(Ipv4 phone, bool v4) const;

  std::function<void()> on_change = [] {};

 private:
  using Lots = std::array<std::optional<ExitId>, 32>;

  struct Way {
    ExitId exit = 0;
    Anchor anchor = kSelf;
    uint32_t metric = 0;
  };
  struct Report {
    double kbps = 0;  // smoothed
    Time heard;
    Time full = Time::min();  // when it last was
  };

  // The best border, and the nearest others of its rank.
  std::vector<Way> ways(bool v4) const;
  bool crowded(const std::vector<Way>& ways) const;
  void send_scouts();
  void take(ExitId exit, mesh::Room room);
  Lots lots(bool v4) const;
  void publish();

  Context& context_;
  mesh::Mesh& mesh_;
  const mesh::Borders& borders_;
  ProviderMeter provider_;
  std::map<ExitId, Report> reports_;  // of listed borders
  TokenBucket rounds_;
  std::array<Lots, 2> published_;  // IPv6, then IPv4
  uint32_t opened_ = 0;
  Time active_until_ = Time::min();
  Time look_at_;
};

}  // namespace tidemesh::exits
