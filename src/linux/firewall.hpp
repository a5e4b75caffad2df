#pragma once

#include "linux/io/worker.hpp"
#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// Keeps a border's nftables table as it is wanted. The kernel gives notice of every change to it, and the
// table is loaded again after any but our own.
class Firewall {
 public:
  explicit Firewall(EventLoop& loop);

  void want(std::string chains);
  // The first load is waited for, so that a border that restarts has its uplink before it takes over.
  Time poll(Time now);

  // Whether the last load succeeded, and otherwise why not.
  bool loaded() const { return tried_ && fault_.empty(); }
  const std::string& fault() const { return fault_; }

 private:
  void read_notices();
  void on_load(const std::string& error);

  Netlink notices_;
  std::string chains_;
  bool outdated_ = false;
  bool tried_ = false;
  bool touched_ = false;  // by the transaction whose notices are being read
  unsigned changes_ = 0;  // transactions that have touched the table, less our own
  Time not_before_;
  Time quiet_until_;
  std::string fault_;
  Worker worker_;
};

}  // namespace tidemesh::os
