#pragma once

#include "mesh/mesh.hpp"
#include "roaming/probes.hpp"

namespace tidemesh::roaming {

// To the router of a location that has the route of a phone which may be at the sender.
struct WhenSeen {
  static constexpr Topic kTopic = Topic::when_seen;
  Mac phone;
  uint32_t number = 0;
  std::optional<Duration> ago;  // the sender's last sighting is at least this old, if it has had one
  auto fields() { return std::tie(phone, number, ago); }
};

struct LastSeen : WhenSeen {
  static constexpr Topic kTopic = Topic::last_seen;
  Dating::Finding finding = Dating::Finding::unsure;
  auto fields() { return std::tie(phone, number, ago, finding); }
};

// Routers tell each other what they have seen of a phone that may be silent.
//
// Versions are too coarse to order close sightings, and one that had to outbid a rival's is too late. So each
// router tells the other how old its own sighting is. Any delay makes that seem more recent than it was, so
// a router whose own is later still is right, and lateness can only leave both unsure.
class Datings {
 public:
  using Message = std::variant<WhenSeen, LastSeen>;

  Datings(Context& context, mesh::Mesh& mesh, Probes& probes, std::map<Mac, Station>& stations,
          std::function<void(Station&)> on_dated)
      : context_(context),
        mesh_(mesh),
        probes_(probes),
        stations_(stations),
        on_dated_(std::move(on_dated)) {}

  // Narrows its times by what its router has answered.
  static void apply(const Station& station, Located& located);
  // Its router has answered that it can tell no more, and neither can its probes.
  static bool is_tie(const Station& station, const Located& located);
  // The location's router must be in reach. Says when it should be called again.
  Time ask(Station& station, const Located& located);

  void on_message(RouterId from, const WhenSeen& question);
  void on_message(RouterId from, const LastSeen& answer);

 private:
  std::optional<Duration> age_of(Time sighting) const;
  Time latest(const WhenSeen& theirs) const;
  bool stays_silent(Station& station);

  Context& context_;
  mesh::Mesh& mesh_;
  Probes& probes_;
  std::map<Mac, Station>& stations_;
  std::function<void(Station&)> on_dated_;
  uint32_t questions_ = 0;
};

}  // namespace tidemesh::roaming
