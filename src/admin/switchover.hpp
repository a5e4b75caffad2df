#pragma once

#include "admin/rows.hpp"
#include "core/views.hpp"
#include "records/record_set.hpp"

namespace tidemesh::admin {

// Carries the orders for all routers to switch to a change that has been staged, and says when this one's
// turn has come.
class Switchover final : records::RecordSet::Watcher {
 public:
  // Time for the order to cross the district before any router stops passing it on.
  static constexpr Duration kDelay = 2s;
  // A router may be off for several switches, and must then follow the one that it was staged for.
  static constexpr size_t kRemembered = 8;

  // `apart` says the same as the status, which is too slow to ask for every second.
  Switchover(Context& context, records::RecordSet& records, std::function<StatusView()> status,
             std::function<bool()> apart);

  // Does nothing if that order is known.
  void order(const std::string& label);
  // The same, but only for routers that have staged it on those terms.
  void order(const Staged& change);
  // At a start: the last switch that this router made, and the last that it saw completed.
  void recall(const std::string& made, const std::string& completed);
  // The last switch after which this router has been with most of the district.
  const std::string& completed() const { return completed_; }
  // The change that this router is ready for, or nothing.
  void set_staged(const Staged& change);
  const Staged& staged() const { return staged_; }
  void poll();
  bool due() const { return due_; }
  // The switch has failed. It is due again when the lasting records or what is staged change.
  void postpone() { due_ = false; }

 private:
  void on_record(const records::Record& record) override;
  bool has_terms(const std::string& label) const;
  uint32_t order_to_repeat() const;
  void review();
  bool ordered();
  // Those of the latest switch, if the staged one was ordered with terms and does not fit these.
  std::optional<records::Record> unlike_terms() const;
  // A later switch than the staged one has other terms.
  bool undone() const;

  Context& context_;
  records::RecordSet& records_;
  const std::function<StatusView()> status_;
  const std::function<bool()> apart_;
  std::string made_;
  std::string completed_;
  Time look_at_;  // for the completion
  Staged staged_;
  std::vector<records::Record> orders_;  // the latest first
  Timer timer_;
  bool due_ = false;
  bool overheard_ = false;  // the order came in a Hello while this router was apart from the district
};

}  // namespace tidemesh::admin
