#pragma once

#include <deque>
#include <map>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace tidemesh::lab::span {

// Gets parcels to one other machine and back, once each and in order, over datagrams that may be lost. A loss
// thus becomes lateness, which is measured. TCP would wait 200 ms to repeat one, and that voids a run.
//
// A parcel is repeated only once the other end has heard something that left after it, and still lacks it. So
// a machine that falls behind is sent nothing twice.
class Lane {
 public:
  static constexpr size_t kParcelBytes = 1250;  // unless one letter is larger
  static constexpr size_t kMostWaiting = 200'000;
  static constexpr size_t kWindow = 512;  // parcels on their way
  // By how much one datagram may overtake another. It doubles with each repeat of a parcel.
  static constexpr Duration kDisorder = 4ms;

  struct Parcel {
    uint64_t number = 0;
    Buffer bytes;
  };
  struct Receipt {
    uint64_t received = 0;  // it has every parcel before that one
    Buffer early;           // a bit for that one, and for each that follows
  };

  // The letter waits for company until `leave_by`. Gives false if too many parcels wait already.
  bool write(Bytes letter, Time leave_by = {});
  // Those to send now, for the first time or again.
  std::vector<Parcel> due(Time now);
  // When the oldest parcel that lacks a receipt last left, or kNever. Only a later datagram can show its
  // loss.
  Time unanswered_since() const { return launched_ > 0 ? waiting_.front().sent : kNever; }
  // The other end wrote it on hearing a datagram that left at `heard`.
  void on_receipt(const Receipt& receipt, Time heard);

  // Gives the contents of those that can now be opened.
  std::vector<Buffer> on_parcel(Parcel parcel);
  Receipt receipt() const;

  uint64_t written() const { return acknowledged_ + waiting_.size(); }
  uint64_t received() const { return received_; }
  uint64_t resent() const { return resent_; }

 private:
  struct Waiting {
    Buffer bytes;
    Time leave_by = kNever;
    Time sent = kNever;
    uint8_t repeats = 0;
    bool arrived = false;
    bool lost = false;
  };

  std::deque<Waiting> waiting_;
  size_t launched_ = 0;  // the first so many of them
  bool any_lost_ = false;
  uint64_t acknowledged_ = 0;
  uint64_t resent_ = 0;
  uint64_t received_ = 0;
  std::map<uint64_t, Buffer> early_;  // at most kWindow
};

}  // namespace tidemesh::lab::span
