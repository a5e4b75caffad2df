#include "span/lane.hpp"

#include "span/packing.hpp"

namespace tidemesh::lab::span {

bool Lane::write(Bytes letter, Time leave_by) {
  if (waiting_.empty() || waiting_.back().sent != kNever ||
      waiting_.back().bytes.size() + letter.size() > kParcelBytes) {
    if (waiting_.size() == kMostWaiting) return false;
    waiting_.emplace_back();
  }
  Waiting& last = waiting_.back();
  last.bytes.insert(last.bytes.end(), letter.begin(), letter.end());
  last.leave_by = std::min(last.leave_by, leave_by);
  return true;
}

std::vector<Lane::Parcel> Lane::due(Time now) {
  std::vector<Parcel> parcels;
  for (size_t place = 0; place < std::min(waiting_.size(), kWindow); ++place) {
    Waiting& parcel = waiting_[place];
    if (parcel.sent != kNever) {
      if (now - parcel.sent < kPatience) continue;
      ++resent_;
    } else if (place + 1 == waiting_.size() && now < parcel.leave_by) {
      break;
    }
    parcel.sent = now;
    parcels.push_back({acknowledged_ + place, parcel.bytes});
  }
  return parcels;
}

void Lane::on_acknowledged(uint64_t count) {
  require(count <= written(), "a receipt for what was never sent");
  for (; acknowledged_ < count; ++acknowledged_) waiting_.pop_front();
}

std::vector<Buffer> Lane::on_parcel(Parcel parcel) {
  require(parcel.number < received_ + kWindow, "a parcel from beyond the window");
  if (parcel.number >= received_) early_.emplace(parcel.number, std::move(parcel.bytes));
  std::vector<Buffer> ready;
  for (; early_.contains(received_); ++received_)
    ready.push_back(std::move(early_.extract(received_).mapped()));
  return ready;
}

}  // namespace tidemesh::lab::span
