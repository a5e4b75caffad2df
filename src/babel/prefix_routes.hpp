#pragma once

#include <queue>

#include "babel/advertiser.hpp"
#include "babel/restart_watch.hpp"

namespace tidemesh::babel {

// Babel's routing to prefixes (RFC 8966 §3.5 to §3.8): selection, the source table and seqno requests.
class PrefixRoutes {
 public:
  PrefixRoutes(Context& context, Neighbours& neighbours, const RestartWatch& restarts,
               Speaker::Listener& listener);

  void on_opened(const Neighbour& neighbour);
  void on_closed(const Neighbour& neighbour);
  void on_changed(const Neighbour& neighbour);
  void on_gone(NeighbourId neighbour);
  void restore(const Preserved& preserved);
  void set_toll(NeighbourId neighbour, uint16_t toll);
  void on_tlvs(const Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast);

  void announce(const Prefix& prefix, bool last_resort);
  void retract(const Prefix& prefix);
  void select_defaults();
  void drain();
  void vacate();
  bool reaches(const Prefix& prefix) const;
  bool hears_last_resort(const Prefix& prefix) const;

  void poll();
  Time flush();
  std::vector<RouteView> views() const;
  RouteView view_of(const Prefix& prefix) const;

 private:
  Advertiser& advertiser_of(NeighbourId neighbour);
  using Index = RouteTable::Index;

  void on_update(const Neighbour& neighbour, const Update& update);
  void on_route_request(Advertiser& advertiser, const RouteRequest& request);
  void on_seqno_request(NeighbourId from, const SeqnoRequest& request);
  void forward(Index index, NeighbourId from, SeqnoRequest request);
  void ask(const Route& route, SeqnoRequest request);
  void drop_routes_from(NeighbourId neighbour);
  std::optional<Index> find_or_add(const Prefix& prefix);

  void select(Index index);
  void select_all();
  const Route* choose(Destination& destination) const;
  const Route* outstaying(Destination& destination, const Route& better) const;
  bool still_there(const Destination& destination, const Route& route) const;
  uint32_t metric_of(const Destination& destination, const Route& route) const;
  void install(Destination& destination, const Route* route);
  bool leaves_trail(const Destination& destination) const;
  void end_trail(Index index);
  void inherit_trail(bool v4);
  void preserve_way(const Destination& destination);
  void advertise(Index index, RouterId origin, Distance distance, bool next_hop_changed);
  void originate(Index index, uint16_t raise);
  void settle(Index index);

  const Route* unfeasible_but_wanted(Destination& destination) const;
  void plan_request(Index index);
  void send_request(Index index);
  void sweep();
  Uptime uptime() const { return (context_.now - context_.started) / 1s; }

  Context& context_;
  Neighbours& neighbours_;
  const RestartWatch& restarts_;
  Speaker::Listener& listener_;
  RouteTable table_;
  std::map<NeighbourId, Advertiser> advertisers_;
  Time advertise_at_ = kNever;  // none of them is due before
  std::array<uint16_t, kMaxNeighbours> batch_numbers_{};
  std::array<uint16_t, kMaxNeighbours> tolls_{};
  // Each destination is here once at most.
  std::priority_queue<std::pair<Time, Index>, std::vector<std::pair<Time, Index>>, std::greater<>> requests_;
  std::array<Time, 2> trail_ends_{};                         // of the default routes: IPv6, then IPv4
  std::array<std::pair<NeighbourId, Distance>, 2> asked_{};  // the last default routes that were wanted
  std::set<Prefix> put_off_;  // each destination once at most, whose better route has to wait
  Time put_off_due_ = kNever;
  std::array<LinkNumber, 2> last_ways_{};  // the last daemon's default routes
  Time sweep_due_;
  // False until the neighbours have had time to drop their routes through an earlier incarnation.
  bool selecting_ = false;
  bool draining_ = false;
};

}  // namespace tidemesh::babel
