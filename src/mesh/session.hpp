#pragma once

#include "mesh/routes.hpp"
#include "mesh/stream.hpp"

namespace tidemesh::mesh {

// All that is heard from one neighbour: its dictionary and rows, fetched page by page, and its batches.
//
// A page is stamped with the number of the sender's next batch, and takes effect at exactly that place in
// the stream. So no change to a row is missed or applied twice.
class Session {
 public:
  struct Shared {
    Context& context;
    Links& links;
    Anchors& anchors;
    Routes& routes;
    Mesh::Listener& listener;
  };

  // Unless it is `hurried`, the session fetches slowly.
  Session(const Shared& shared, NeighbourId neighbour, RouterId id, bool hurried);

  RouterId id() const { return id_; }
  bool synced() const { return cursor_ == Page::kNoMore; }
  // The session has missed something for good, and must be replaced.
  bool broken() const { return broken_; }
  Duration lag() const { return inbox_ ? inbox_->lag() : Duration{}; }
  // How long the neighbour takes the district to be, as a metric.
  uint16_t span() const { return span_; }
  std::optional<Anchor> translate(uint32_t theirs) const;
  std::span<const Anchor> dictionary() const { return dictionary_; }
  std::optional<Anchor> name_of(Anchor ours) const;

  void on_message(const Batch& batch);
  void on_message(const StreamEnd& end) { expect(end.next); }
  void on_message(const Gone& gone) { broken_ |= inbox_ && inbox_->awaits(gone.number); }
  void on_message(const Page& page);

  // The link has gone down, or come back. All that was heard is kept, and only what was missed is fetched.
  void pause();
  void resume();
  // A stall of this process counts too, though the link is found to be down only after it.
  std::optional<Time> paused_since() const {
    return state_ == State::paused ? std::optional(followed_at_) : std::nullopt;
  }
  // True once, when a session that has resumed has all that it missed.
  bool take_mended();
  // Its link is up, and it has yet to bring all that the neighbour has.
  bool joining() const;

  // Fetches this anchor's row ahead of its turn, in case the neighbour has a route.
  void need(Anchor anchor);
  Time poll();
  // Lets go of the anchors in the dictionary.
  void clear();

 private:
  // A session has resumed until it learns how far the stream has got, and then mends until it is there too.
  enum class State : uint8_t { live, paused, resumed, mending };

  struct KeptPage {
    Sequence stamp;
    uint16_t next;
    uint32_t reach_sum;
    Buffer entries;
  };

  void expect(Sequence end);
  void deliver();
  void apply_page(const KeptPage& page);
  void apply_batch(const Batch& batch);
  void on_malformed();
  bool apply_entries(Bytes bytes, Duration age = {});
  void apply(const Entry& entry);
  void define(const Entry& entry);
  void undefine(Anchor theirs);
  size_t out_of_turn() const { return named_.size() + early_pleas_.size(); }
  void fetch_out_of_turn();

  Shared shared_;
  NeighbourId neighbour_;
  RouterId id_;
  std::vector<Anchor> dictionary_;
  std::optional<Inbox> inbox_;    // from the first page on
  std::optional<KeptPage> page_;  // waiting for the stream to reach it
  uint16_t cursor_ = 0;
  uint16_t span_ = 0;
  std::vector<RouterId> named_;    // until their rows come
  uint32_t reach_difference_ = 0;  // at the last page
  // Searches and the like that came before their anchor's page, by the neighbour's number. None is sent
  // twice.
  std::map<Anchor, std::map<Entry::Kind, std::pair<Entry, Time>>> early_pleas_;
  Time fetch_at_;
  unsigned unanswered_ = 0;
  State state_ = State::live;
  Time followed_at_;
  bool hurried_;
  bool overtaken_ = false;  // a batch overtook the last page, so batches wait for the next one
  bool broken_ = false;
};

}  // namespace tidemesh::mesh
