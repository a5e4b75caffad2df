#pragma once

#include "base/token_bucket.hpp"
#include "exits/messages.hpp"
#include "mesh/borders.hpp"

namespace tidemesh::exits {

// Asks every border which flows it has let out for some phones. That crosses the whole district, so it is the
// last resort. One round asks about all of them, and rounds are paced.
class Canvass {
 public:
  using Message = std::variant<LetOut>;
  using OnAnswer = std::function<void(ExitId border, const LetOut::Phone& phone)>;

  // A new connection must work within two seconds, even if a border is paused or has just died.
  static constexpr Duration kLongestWait = 1s;

  Canvass(Context& context, mesh::Mesh& mesh, const mesh::Borders& borders, OnAnswer on_answer)
      : context_(context), mesh_(mesh), borders_(borders), on_answer_(std::move(on_answer)) {}

  // Asks those that have not answered since forget(), and any that come into reach while a flow would wait.
  void open(Ipv4 address);
  void forget(Ipv4 address) { inquiries_.erase(address); }
  // When there is nothing more to wait for: all in reach have answered, or have had their time. It is
  // never, unless the inquiry has been opened.
  Time done_at(Ipv4 address) const;
  bool all_answered(Ipv4 address) const;

  void on_borders_changed() { plan(); }
  void on_message(RouterId from, const LetOut& answer);

 private:
  struct Inquiry {
    uint32_t first_round = 0;
    Time began;
    Time until;
    std::vector<ExitId> answered;  // at most mesh::kMaxBorders
  };
  struct Asked {
    uint32_t round = 0;
    unsigned unanswered = 0;  // rounds in a row
    Time repeat_at;
  };

  static bool owes(const mesh::Borders::Entry& border, const Inquiry& inquiry);
  Time due(const mesh::Borders::Entry& border) const;
  void plan();
  void ask_round();

  Context& context_;
  mesh::Mesh& mesh_;
  const mesh::Borders& borders_;
  OnAnswer on_answer_;
  std::map<Ipv4, Inquiry> inquiries_;  // one for each hosted phone at most
  std::map<ExitId, Asked> asked_;      // only borders that are listed
  uint32_t round_ = 0;
  TokenBucket rounds_{2, 3};
  Timer next_round_;
};

}  // namespace tidemesh::exits
