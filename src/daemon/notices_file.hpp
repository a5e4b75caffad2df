#pragma once

#include "admin/notices.hpp"

namespace tidemesh::shell {

// Lays the notices out so that release 0.3.0 can read them too, since a district may go back to it. The file
// is a list of that release's records. One more, whose key is so long that it skips it, has all that this
// release keeps.
class NoticesFile {
 public:
  // Past this, the phone that was let back in longest ago is forgotten.
  static constexpr size_t kMostLifted = 512;

  // False if it is damaged.
  bool load(Bytes file, admin::Notices& notices);
  Buffer save(const admin::Notices& notices);

 private:
  void note_lifted(Mac phone, uint32_t stamp);

  std::set<Mac> banned_;  // in the last file
  // With the stamps of their unbans. A router that was off may bring those bans back to 0.3.0 otherwise.
  std::map<Mac, uint32_t> lifted_;
};

}  // namespace tidemesh::shell
