#include "admin/switchover.hpp"

#include <zlib.h>

namespace tidemesh::admin {
namespace {

constexpr const char* kKey = "s";

uint32_t hash_of(const std::string& label) {
  const Buffer bytes(label.begin(), label.end());
  return crc32(0, bytes.data(), bytes.size()) | 1;
}

}  // namespace

void Switchover::order(const std::string& label) { notices_.post(kKey, label); }

void Switchover::on_notices() {
  const std::vector<Notices::Record> orders = notices_.starting_with(kKey);
  if (orders.empty() || std::tie(orders[0].stamp, orders[0].value) == std::tie(order_.stamp, order_.value))
    return;
  order_ = orders[0];
  context_.switch_ordered = hash_of(order_.value);
  review();
}

void Switchover::review() {
  heard_ = context_.switch_heard;
  const std::string label = staged_();
  if (label.empty()) {
    due_ = false;
    timer_.cancel();
  } else if (label != order_.value) {
    // The rest of the district has switched, and can no longer pass notices to this part of it.
    if (hash_of(label) == heard_) order(label);
  } else if (timer_.due() == kNever) {
    context_.after(timer_, kDelay, [this] { due_ = staged_() == order_.value; });
  }
}

}  // namespace tidemesh::admin
