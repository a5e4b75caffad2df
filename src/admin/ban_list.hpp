#pragma once

#include <map>

#include "core/messages.hpp"

namespace tidemesh::admin {

// The bans that this router has heard of, and which of them were lifted. Routers have no common clock, so
// each ban has a name, and an unban names the bans that its router had seen. Lists that have heard the same
// are equal, in whatever order they heard it.
class BanList {
 public:
  // No more phones are banned at a router that knows of this many. A merge may bring more.
  static constexpr size_t kMostPhones = 1024;
  // Past this, a neighbour's ban is not taken.
  static constexpr size_t kMostBans = 8192;
  // Past this, the span that changed longest ago is forgotten.
  static constexpr size_t kMostSpans = 16384;
  static constexpr size_t kLongestNote = 63;

  // Each run of a daemon has an id of its own, so even an old disk cannot make it use a name twice.
  struct Name {
    RouterId run;
    uint32_t number = 0;
    auto operator<=>(const Name&) const = default;
    auto fields() { return std::tie(run, number); }
  };
  struct Ban {
    Name name;
    Mac phone;
    uint32_t stamp = 0;  // of the note
    std::string note;
    auto fields() { return std::tie(name, phone, stamp, note); }
  };
  // Bans of one run, numbered in a row, that are all lifted. However many there are, they take no more room.
  struct Span {
    Name first;
    uint32_t last = 0;
    uint32_t stamp = 0;
    Name end() const { return {first.run, last}; }
    auto fields() { return std::tie(first, last, stamp); }
  };
  struct News {
    std::vector<Span> lifted;
    std::vector<Ban> bans;
    auto fields() { return std::tie(lifted, bans); }
  };

  // These two change nothing, but give what is to be merged. A phone that is banned gets only a new note.
  News to_ban(RouterId run, Mac phone, const std::string& note);
  News to_lift(Mac phone) const;

  // Gives the names about which something was learnt.
  std::vector<Span> merge(const News& news);
  // Adds what is known about a name.
  void describe(Name name, News& out) const;
  News all() const;
  bool empty() const { return bans_.empty() && lifted_.empty(); }
  bool full() const { return bans_.size() >= kMostBans; }
  // The banned phones, each with its latest note.
  std::map<Mac, std::string> notes() const;

 private:
  const Span* span_with(Name name) const;
  bool take(const Ban& ban);
  std::optional<Span> take(Span span);

  std::map<Name, Ban> bans_;
  std::map<Name, Span> lifted_;  // by their ends; no two touch
  uint32_t given_ = 0;
  uint32_t clock_ = 0;
};

}  // namespace tidemesh::admin
