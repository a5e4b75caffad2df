#pragma once

#include "exits/mirror.hpp"

namespace tidemesh::exits {

std::vector<ToldFlow> let_out_for(Forwarding& forwarding, Ipv4 address);
Tracked tracked_for(Forwarding& forwarding, const AskTracking& question);

// A border's side: tells other routers what it has let out, and frees the sets whose flows have all lapsed.
class Ledger {
 public:
  using Message = std::variant<AskBorder, AskTracking, Calls, CallsHeard>;

  struct Carried {
    size_t phones = 0;
    size_t flows = 0;
  };

  Ledger(Context& context, mesh::Mesh& mesh, const mesh::Borders& borders, Mirror::IsCutOff is_cut_off = {});

  bool knows_of(Ipv4 address) const;
  // For as many of the first addresses as fit one message.
  LetOut answer_for(uint32_t round, std::span<const Ipv4> addresses) const;

  void on_message(RouterId from, const AskBorder& question);
  void on_message(RouterId from, const AskTracking& question);
  void on_message(RouterId from, const Calls& told) { mirror_.on_message(from, told); }
  void on_message(RouterId from, const CallsHeard& receipt) { mirror_.on_message(from, receipt); }
  // As of the last sweep.
  Carried carried() const { return carried_; }

 private:
  void sweep();

  Context& context_;
  mesh::Mesh& mesh_;
  Mirror mirror_;
  std::vector<Ipv4> unswept_;
  Carried counted_;
  Carried carried_;
  Timer sweeping_;
};

}  // namespace tidemesh::exits
