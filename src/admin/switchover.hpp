#pragma once

#include "admin/notices.hpp"

namespace tidemesh::admin {

// Carries the order for all routers to switch to a change that has been staged, and says when this one's turn
// has come.
class Switchover {
 public:
  // Time for the order to cross the district before any router stops passing it on.
  static constexpr Duration kDelay = 2s;

  // `staged` gives the label of the change that this router is ready for, or nothing.
  Switchover(Context& context, Notices& notices, std::function<std::string()> staged)
      : context_(context), notices_(notices), staged_(std::move(staged)) {}

  void order(const std::string& label);
  void on_notices();
  void poll() {
    if (context_.switch_heard != heard_) review();
  }
  // What is staged may have changed.
  void review();
  bool due() const { return due_; }

 private:
  Context& context_;
  Notices& notices_;
  const std::function<std::string()> staged_;
  Notices::Record order_;
  uint32_t heard_ = 0;
  Timer timer_;
  bool due_ = false;
};

}  // namespace tidemesh::admin
