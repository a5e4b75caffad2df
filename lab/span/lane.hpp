#pragma once

#include <deque>
#include <map>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace tidemesh::lab::span {

// Gets parcels to one other machine and back, once each and in order, over datagrams that may be lost. A loss
// thus becomes lateness, which is measured. TCP would wait 200 ms to repeat one, and that voids a run.
class Lane {
 public:
  static constexpr size_t kParcelBytes = 1250;  // unless one letter is larger
  static constexpr size_t kMostWaiting = 200'000;
  static constexpr size_t kWindow = 512;  // parcels on their way
  static constexpr Duration kPatience = 25ms;

  struct Parcel {
    uint64_t number = 0;
    Buffer bytes;
  };

  // The letter waits for company until `leave_by`. Gives false if too many parcels wait already.
  bool write(Bytes letter, Time leave_by = {});
  // Those to send now, for the first time or again.
  std::vector<Parcel> due(Time now);
  // The other end has every parcel before that one.
  void on_acknowledged(uint64_t count);
  // Gives the contents of those that can now be opened.
  std::vector<Buffer> on_parcel(Parcel parcel);

  uint64_t written() const { return acknowledged_ + waiting_.size(); }
  uint64_t received() const { return received_; }
  uint64_t resent() const { return resent_; }

 private:
  struct Waiting {
    Buffer bytes;
    Time leave_by = kNever;
    Time sent = kNever;
  };

  std::deque<Waiting> waiting_;
  uint64_t acknowledged_ = 0;
  uint64_t resent_ = 0;
  uint64_t received_ = 0;
  std::map<uint64_t, Buffer> early_;  // at most kWindow
};

}  // namespace tidemesh::lab::span
