#pragma once

#include "border/firewall_copy.hpp"
#include "linux/io/nft.hpp"
#include "linux/io/worker.hpp"
#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// Keeps a border's nftables table as it is wanted. The kernel gives notice of every change to it, and the
// table is loaded again after any but our own. Until then its copy does the work.
class Firewall {
 public:
  explicit Firewall(EventLoop& loop);

  void want(FirewallText chains);
  // The first load is waited for, so that a border that restarts has its uplink before it takes over.
  Time poll(Time now);

  // Whether the last load succeeded. If only its copy failed, that is a fault, but the border works.
  bool loaded() const { return loaded_; }
  const std::string& fault() const { return fault_; }

 private:
  void read_notices();
  void start_load(Time now);
  void on_load(const std::string& error);
  void start_copy();
  void note_outcome(const std::string& error);

  Netlink notices_;
  FirewallText chains_;
  bool outdated_ = false;
  bool tried_ = false;
  bool loaded_ = false;
  bool touched_ = false;  // by the transaction whose notices are being read
  unsigned changes_ = 0;  // transactions that have touched the table, less our own
  Time not_before_;
  Time quiet_until_;
  std::string fault_;
  // These two are the worker's while it is busy.
  FirewallCopy copy_;
  bool copied_ = false;
  Worker worker_;
};

}  // namespace tidemesh::os
