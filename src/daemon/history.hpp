#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "core/settings.hpp"
#include "daemon/wall_time.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {

// Records which phone held each address, and when. Each file is named by its first moment, and begins with
// every holder at that moment, so that one file answers a question and old ones can simply be removed.
class History {
 public:
  // The holders among `count` addresses from `first`.
  using Holders = std::function<std::vector<std::pair<Ipv4, Mac>>(Ipv4 first, uint32_t count)>;

  History(std::string folder, std::chrono::days retention, const Pool& pool, Holders holders);

  // Its holder may have changed.
  void touch(Ipv4 address) { touched_.insert(address); }
  // Recording begins with the first call, which should wait until the router has caught up.
  void poll(WallTime now);
  // Notes that all was recorded up to now.
  void flush(WallTime now);
  const std::string& error() const { return error_; }

  // Reads one file, a part at a time.
  class Search {
   public:
    // False once the fields below are final.
    bool step();

    bool recorded = false;  // this router was recording at that time
    std::optional<Mac> phone;
    WallTime from;  // this may be the start of the file, so the phone may have had the address before
    std::optional<WallTime> until;

   private:
    friend class History;
    // False when no later line matters.
    bool read_line(std::string_view line);

    os::Fd file_;
    std::string unread_;
    std::string address_;
    WallTime wanted_;
  };
  Search search(Ipv4 address, WallTime time, WallTime now);

 private:
  void begin_file(WallTime now);
  void update(Ipv4 first, uint32_t count, WallTime now);
  void write(WallTime now);
  std::map<WallTime, std::string> files() const;

  const std::string folder_;
  const std::chrono::days retention_;
  const Pool pool_;
  const Holders holders_;
  boost::unordered_flat_map<uint32_t, Mac> known_;  // as the file has them
  std::set<Ipv4> touched_;
  os::Fd file_;
  std::string unwritten_;
  std::optional<uint32_t> listed_;  // how much of the pool, until the file's opening list is whole
  WallTime begun_;
  WallTime written_;
  WallTime polled_;
  std::string error_;
};

}  // namespace tidemesh::shell
