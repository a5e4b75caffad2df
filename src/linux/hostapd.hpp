#pragma once

#include <deque>
#include <optional>

#include "core/host.hpp"
#include "linux/hostapd_files.hpp"
#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/neighbour_report.hpp"

namespace tidemesh::os {

// One hostapd control socket. It never waits for hostapd, which may be absent, stuck or restarting.
class Hostapd {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_station(const Hostapd& from, Time arrived, Mac phone, StationEvent event) = 0;
    virtual void on_attached() = 0;
    // Every station that it has was reported at some time after `begun`.
    virtual void on_listed(const Hostapd& from, Time begun) = 0;
  };

  // Replies come to `own_path`, through the BPF `filter` if there is one. With `avoid_file` they come to an
  // abstract address, if hostapd can reach one.
  Hostapd(EventLoop& loop, std::string path, std::string own_path, bool avoid_file, const Fd* filter,
          Listener& listener);
  Hostapd(const Hostapd&) = delete;
  ~Hostapd();

  // False if the socket is what a killed hostapd has left behind, or is closed to this daemon.
  static bool listens_at(const std::string& path);

  Time poll(Time now);
  void deauthenticate(Mac phone);
  // Withdraws a deauthentication that hostapd has had no room for yet.
  void spare(Mac phone);
  Time read_until() const { return socket_ ? socket_->read_until() : kNever; }
  void list_soon() { next_listing_ = {}; }
  // With a fault, its stations are thrown off. What is known stands until hostapd reads its file again.
  void judge(Isolation isolation);
  bool awaits_judging() const { return attached_ && !judged_; }
  void report_neighbours(const std::vector<roaming::Radio>& radios) { report_.want(radios); }

  const NeighbourReport& report() const { return report_; }
  const std::string& path() const { return path_; }
  bool attached() const { return attached_; }
  // For the operator. Empty while all is well, and while the first answer is awaited.
  std::string problem() const;
  // It is known to serve no phone.
  bool dead() const { return attached_ ? disabled_ || !refusal_.empty() : !problem_.empty(); }

 private:
  void open();
  void close();
  void send(std::string command);
  void flush();
  Time keep_in_touch(Time now);
  void complain(std::string problem);
  void on_message(Time arrived, std::string_view text);
  void on_present(Time arrived, Mac station, StationEvent event);
  void on_status(std::string_view text);
  void on_marks(std::string_view denied);
  void on_listing(Time arrived, std::string_view text);
  void on_event(Time arrived, std::string_view text);

  EventLoop& loop_;
  const std::string path_;
  const std::string own_path_;
  const bool avoid_file_;
  const Fd* const filter_;
  Listener& listener_;
  std::optional<DatagramSocket> socket_;
  std::deque<std::string> unsent_;
  NeighbourReport report_;
  std::string problem_;
  std::string refusal_;
  bool judged_ = false;
  bool keeps_marks_ = false;
  bool marked_as_open_ = false;
  bool disabled_ = false;
  bool has_file_ = false;
  bool attached_ = false;
  bool broken_ = false;
  bool listing_wanted_ = false;
  int unanswered_ = 0;
  int listed_ = 0;
  Time due_;
  Time listing_begun_;
  Time next_listing_;
};

}  // namespace tidemesh::os
