#pragma once

#include "admin/notices.hpp"

namespace tidemesh::shell {

// The MAC addresses that are banned across the district, each a notice.
class Bans {
 public:
  // Half of the notices, which leaves room to remember bans that were lifted.
  static constexpr size_t kMost = admin::Notices::kMost / 2;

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
