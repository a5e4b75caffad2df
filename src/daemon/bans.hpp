#pragma once

#include "admin/notices.hpp"

namespace tidemesh::shell {

// Checks the operator's bans and unbans, and has the district's bans enforced.
class Bans {
 public:
  // `enforce` hears of each change.
  explicit Bans(std::function<void(Mac phone, bool banned)> enforce) : enforce_(std::move(enforce)) {}

  // These throw std::invalid_argument, with the reason.
  void ban(admin::Notices& notices, Mac phone, const std::string& note) const;
  void lift(admin::Notices& notices, Mac phone) const;

  void on_notices(const admin::Notices& notices);
  // Each with its note.
  const std::map<Mac, std::string>& all() const { return notes_; }

 private:
  const std::function<void(Mac, bool)> enforce_;
  std::map<Mac, std::string> notes_;
};

}  // namespace tidemesh::shell
