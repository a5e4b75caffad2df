#pragma once

#include "records/bans.hpp"

namespace tidemesh::shell {

// Checks the operator's bans and unbans, and has the district's bans enforced.
class Bans {
 public:
  // `enforce` hears of each change.
  Bans(records::RecordSet& records, std::function<void(Mac phone, bool banned)> enforce)
      : records_(records), enforce_(std::move(enforce)) {
    poll();
  }

  // These throw std::invalid_argument, with the reason.
  void ban(Mac phone, const std::string& note, std::optional<records::Stamp> given);
  void lift(Mac phone, std::optional<records::Stamp> given);

  void poll();
  // Each with its note.
  const std::map<Mac, std::string>& all() const { return notes_; }

 private:
  records::RecordSet& records_;
  const std::function<void(Mac, bool)> enforce_;
  uint64_t revision_ = 0;
  std::map<Mac, std::string> notes_;
};

}  // namespace tidemesh::shell
