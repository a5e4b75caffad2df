#pragma once

#include "linux/io/system.hpp"
#include "linux/kernel/maps.hpp"

struct bpf_object;

namespace tidemesh::os {

struct Program {
  const char* name = nullptr;
  Fd fd;
  uint32_t id = 0;  // by which the kernel lists it
};

// The BPF programs and their maps, in the kernel. Once attached, they outlive the daemon.
class Programs : public Maps {
 public:
  Programs(const Pool& pool, bool border);

  const Fd& access_filter() const { return copy_access_.fd; }
  const Fd& alerts() const { return alerts_; }
  const Fd& delivery_filter() const { return copy_delivered_.fd; }
  const Fd& report_filter() const { return copy_report_.fd; }
  // Makes room for more of hostapd's reports, and says whether the filter has dropped any.
  bool renew_report_budget() {
    return std::atomic_ref(tables().unread_reports).exchange(0) > bpf::kUnreadReports;
  }

  // For Filters.
  Program access_in;
  Program port_in;  // of an access bridge
  Program access_latch;
  Program port_latch;
  Program port_out;
  Program mesh_port_in;
  Program mesh_in;
  Program mesh_out;
  Program hub_out;
  Program lan_in;
  Program tunnel_in;
  Program uplink_in;

 private:
  Programs(const Pool& pool, bool border, const bpf_object* object);

  Fd alerts_;
  Fd windows_;  // only so that its memory shows among the daemon's
  Program copy_access_;
  Program copy_delivered_;
  Program copy_report_;
};

}  // namespace tidemesh::os
