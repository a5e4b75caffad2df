#pragma once

#include "base/token_bucket.hpp"
#include "exits/messages.hpp"
#include "mesh/borders.hpp"

namespace tidemesh::exits {

// Asks borders which flows they have let out for some phones. One round asks about all of them, and rounds
// are paced, so a crowd from a dead router costs little more than one phone.
class Canvass {
 public:
  using Message = std::variant<LetOut>;
  using OnAnswer = std::function<void(Ipv4 address, const std::vector<ToldFlow>& flows)>;

  // A question to every border crosses the whole district, which a storm cannot afford for each phone.
  enum class Scope : uint8_t { nearest, all };

  Canvass(Context& context, mesh::Mesh& mesh, const mesh::Borders& borders, OnAnswer on_answer)
      : context_(context), mesh_(mesh), borders_(borders), on_answer_(std::move(on_answer)) {}

  // Asks those that have not answered since forget(), and any that come into reach while a flow would wait.
  void open(Ipv4 address, Scope scope);
  void forget(Ipv4 address) { inquiries_.erase(address); }
  // When there is nothing more to wait for: all in its scope have answered, or have had their time. It is
  // never, unless the inquiry has been opened.
  Time done_at(Ipv4 address) const;
  bool all_answered(Ipv4 address) const;  // every border in reach, whatever the scope

  void on_borders_changed() { plan(); }
  void on_message(RouterId from, const LetOut& answer);

 private:
  struct Inquiry {
    uint32_t first_round = 0;
    Time began;
    Time until;
    Scope scope = Scope::nearest;
    std::vector<ExitId> answered;  // at most mesh::kMaxBorders
  };
  struct Asked {
    uint32_t round = 0;
    unsigned unanswered = 0;  // rounds in a row
    Time repeat_at;
  };

  static bool unheard(const mesh::Borders::Entry& border, const Inquiry& inquiry);
  bool owes(const mesh::Borders::Entry& border, const Inquiry& inquiry) const;
  void find_nearest();
  Time due(const mesh::Borders::Entry& border) const;
  void plan();
  void ask_round();

  Context& context_;
  mesh::Mesh& mesh_;
  const mesh::Borders& borders_;
  OnAnswer on_answer_;
  std::map<Ipv4, Inquiry> inquiries_;  // one for each hosted phone at most
  std::map<ExitId, Asked> asked_;      // only borders that are listed
  std::vector<ExitId> nearest_;
  uint32_t round_ = 0;
  TokenBucket rounds_{2, 3};
  Timer next_round_;
};

}  // namespace tidemesh::exits
