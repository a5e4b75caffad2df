#pragma once

#include <map>

#include "access/server.hpp"
#include "core/views.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::roaming {

// Between two routers that take one phone's route from each other: how well it answers the sender.
struct Answering {
  enum class How : uint8_t { not_at_all, at_times, steadily };
  static constexpr Topic kTopic = Topic::answering;
  Ipv4 address;
  Mac phone;
  How how = How::not_at_all;
  auto fields() { return std::tie(address, phone, how); }
};

// Two phones with one MAC address would take the route from each other for ever. So two routers that do so
// both watch their phones. One phone cannot answer nearly all of both routers' probes, however it hovers.
class Clones {
 public:
  using Message = std::variant<Answering>;

  Clones(Context& context, mesh::Mesh& mesh, access::Server& server,
         std::function<bool(Mac phone)> may_be_here)
      : context_(context), mesh_(mesh), server_(server), may_be_here_(std::move(may_be_here)) {}

  // The phone has shown itself here just after that router took its route.
  void suspect(Mac phone, Ipv4 address, Anchor other);
  void on_answer(Mac phone);
  void on_message(RouterId from, const Answering& theirs);
  // A clone of the phone is answering that router, which may therefore keep the route.
  bool answers_at(Mac phone, Anchor other) const;

  std::vector<ConflictView> views() const;

 private:
  static constexpr int kSteadyAnswers = 5;

  struct Peer {
    Time until;
    bool proven = false;
  };
  struct Watch {
    Watch() { answers.fill(Time::min()); }
    Ipv4 address;
    std::array<Time, kSteadyAnswers> answers;  // the latest first
    std::map<RouterId, Peer> peers;            // at most kMaxPeers
    Timer round;
  };
  struct Clone {
    Ipv4 address;
    Time since;
    Time last;
  };

  Peer* watch(Mac phone, Ipv4 address, RouterId other, Duration how_long);
  void run_round(Mac phone);
  Answering::How how(const Watch& watch) const;
  void report(Mac phone, Ipv4 address, RouterId other);

  Context& context_;
  mesh::Mesh& mesh_;
  access::Server& server_;
  std::function<bool(Mac phone)> may_be_here_;
  std::map<Mac, Watch> watches_;  // at most kMaxClones
  std::map<Mac, Clone> clones_;   // likewise
};

}  // namespace tidemesh::roaming
