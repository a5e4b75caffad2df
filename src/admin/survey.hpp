#pragma once

#include <boost/container/flat_map.hpp>
#include <set>

#include "admin/acquaintances.hpp"
#include "admin/inquiries.hpp"

namespace tidemesh::admin {

// The whole fragment, as it was when it was last asked.
struct DistrictView {
  Time asked = Time::min();
  Time finished = Time::min();
  bool links = false;         // whether the rows have links and positions
  std::vector<Row> rows;      // a router that is down has one from each neighbour that remembers it
  std::set<uint32_t> routed;  // with a route from here, whether or not they answered
  std::set<RouterId> runs;    // the same, by their whole ids
  bool borrowed = false;      // from another router's survey, so a row may be a little older than `asked`
};

// Asks every router about itself, when the operator wants to know.
class Survey {
 public:
  // A view is used again until its bytes come to this share of a link's time since it was asked for.
  static constexpr double kLinkShare = 0.01;

  Survey(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh, Channels& channels,
         const Acquaintances& acquaintances, std::function<Health()> health);

  // Starts a survey if one is needed. False until view() has the answer to a request made at `since`.
  bool refresh(Time since, bool links);
  // The same, but only a survey that began after the request will do.
  bool repeat(Time since);
  const DistrictView& view() const { return view_; }
  // When this router lost its route to each of these. One may have come back with a new id.
  const boost::container::flat_map<uint32_t, Time>& lost() const { return lost_; }
  // Those with a route. A router that is restarting may have two runs.
  std::set<uint32_t> routed() const;
  std::set<RouterId> runs() const;

  void on_interface(InterfaceId interface, const Ipv6& address) { addresses_[interface] = address; }
  void on_next_hop_changed(Anchor anchor);

  Echo echo;
  Inquiries inquiries;

 private:
  void begin(bool links, bool may_borrow);
  void ask(Duration limit);
  std::vector<Buffer> own_rows(bool links) const;
  std::vector<Link> own_links() const;
  uint32_t tag_of(NeighbourId neighbour) const;
  void on_rows(const Echo::Result& result);

  Context& context_;
  const babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  const Channels& channels_;
  const Acquaintances& acquaintances_;
  const std::function<Health()> health_;
  boost::container::flat_map<uint32_t, Time> lost_;  // at most kMaxAnchors
  boost::container::flat_map<InterfaceId, Ipv6> addresses_;
  DistrictView view_;
  Time stale_at_ = Time::min();
  std::optional<DistrictView> coming_;
  size_t spent_ = 0;  // on the coming view
  bool repeated_ = false;
  bool may_borrow_ = false;
  uint64_t waves_ = 0;  // only the last one counts
};

}  // namespace tidemesh::admin
