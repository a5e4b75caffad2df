#pragma once

#include "core/saved_border.hpp"
#include "mesh/standings.hpp"

namespace tidemesh::mesh {

inline constexpr size_t kMaxBorders = 256;

// The district's borders as this router sees them, and its choice among them.
class Borders {
 public:
  struct Entry {
    ExitId exit = 0;
    Upstreams upstream;  // as last heard
    uint8_t preference = 0;
    std::optional<Anchor> anchor;  // while it is in reach; kSelf if it is this router
    bool translates = false;
    std::vector<Prefix> networks;
    std::chrono::hours lost_for{};
    RouterId run{};
    Time lost = kNever;
    auto rank(bool v4) const { return std::tuple(upstream.of(v4), !upstream.silent(v4), preference); }
    bool operator==(const Entry&) const = default;
  };

  Borders(Context& context, const babel::Speaker& speaker, Mesh& mesh, Standings& standings)
      : context_(context), speaker_(speaker), mesh_(mesh), standings_(standings) {}

  // Where a new connection should leave: by state, then preference, then distance. With none, packets follow
  // the default route, which may be a stock Babel router's.
  std::optional<ExitId> best(bool v4) const { return best_.at(v4 ? 1 : 0); }
  // False while the exit is lost to its connections: it is out of reach, or down, or silent while another
  // works. A mere doubt loses nothing, and neither does the silence of the last way out.
  bool serves(ExitId exit, bool v4) const;
  // It is still in reach, but a router that has lost the way to it has had no answer to a hail.
  bool sought(const Entry& entry) const { return entry.anchor && mesh_.sought(*entry.anchor); }
  uint32_t hail_revision() const { return mesh_.hail_revision(); }
  // In order of id, with those that have been out of reach for under ten minutes.
  const std::vector<Entry>& all() const { return entries_; }
  const Entry* find(ExitId exit) const;
  // All that are out of reach, and that any router here has reached in the last day. One that the operator
  // has struck off is not among them, nor one that has come back as an ordinary router.
  const std::vector<ExitId>& absent() const { return absent_; }
  // Those and the rest, for the disk.
  const std::map<ExitId, SavedBorder>& remembered() const { return remembered_; }
  // Called from poll() when any answer above has changed.
  void watch(std::function<void()> on_change) { watchers_.push_back(std::move(on_change)); }

  // For IPv4. A trail is none.
  bool has_default_route() const { return speaker_.default_route(true).metric != babel::kInfinity; }

  // Needs no wake-up of its own.
  void poll();

 private:
  std::vector<Entry> list(Duration lost_for_at_most) const;
  void inherit_silence(Entry& entry) const;
  bool runs_without_uplink(ExitId exit) const;
  std::optional<ExitId> choose(bool v4) const;
  void correct_distances(bool v4);

  Context& context_;
  const babel::Speaker& speaker_;
  Mesh& mesh_;
  Standings& standings_;
  std::vector<Entry> entries_;
  std::vector<ExitId> absent_;
  std::map<ExitId, SavedBorder> remembered_;
  std::array<std::optional<ExitId>, 2> best_;  // IPv6, then IPv4
  std::vector<std::function<void()>> watchers_;
  Time review_at_;
};

}  // namespace tidemesh::mesh
