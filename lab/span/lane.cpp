#include "span/lane.hpp"

#include <utility>

#include "span/packing.hpp"

namespace tidemesh::lab::span {
namespace {

constexpr uint8_t kMostDoublings = 5;

}  // namespace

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
  const auto launch = [&](size_t place) {
    waiting_[place].sent = now;
    parcels.push_back({acknowledged_ + place, waiting_[place].bytes});
  };
  for (size_t place = 0; any_lost_ && place < launched_; ++place) {
    Waiting& parcel = waiting_[place];
    if (!std::exchange(parcel.lost, false)) continue;
    if (parcel.repeats < kMostDoublings) ++parcel.repeats;
    ++resent_;
    launch(place);
  }
  any_lost_ = false;
  for (; launched_ < std::min(waiting_.size(), kWindow); ++launched_) {
    if (launched_ + 1 == waiting_.size() && now < waiting_.back().leave_by) break;
    launch(launched_);
  }
  return parcels;
}

void Lane::on_receipt(const Receipt& receipt, Time heard) {
  require(receipt.received <= acknowledged_ + launched_, "a receipt for what was never sent");
  if (receipt.received < acknowledged_) return;
  for (; acknowledged_ < receipt.received; ++acknowledged_, --launched_) waiting_.pop_front();
  for (size_t place = 0; place < launched_; ++place) {
    Waiting& parcel = waiting_[place];
    if (place / 8 < receipt.early.size() && (receipt.early[place / 8] >> place % 8 & 1) != 0)
      parcel.arrived = true;
    parcel.lost =
        !parcel.arrived && (parcel.lost || heard >= parcel.sent + kDisorder * (1 << parcel.repeats));
    any_lost_ |= parcel.lost;
  }
}

Lane::Receipt Lane::receipt() const {
  Receipt receipt{.received = received_};
  for (const auto& [number, bytes] : early_) {
    const size_t place = number - received_;
    receipt.early.resize(place / 8 + 1);
    receipt.early.back() |= 1 << place % 8;
  }
  return receipt;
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
