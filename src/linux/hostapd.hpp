#pragma once

#include <deque>
#include <optional>

#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "router/router.hpp"

namespace tidemesh::os {

// One hostapd control socket. It never waits for hostapd, which may be absent, stuck or restarting.
class Hostapd {
 public:
  using Handler = std::function<void(Time arrived, Mac phone, StationEvent event)>;

  // Replies come to `own_path`.
  Hostapd(EventLoop& loop, std::string path, std::string own_path, Handler handler);
  Hostapd(const Hostapd&) = delete;
  ~Hostapd();

  Time poll(Time now);
  void deauthenticate(Mac phone);

  const std::string& path() const { return path_; }
  bool attached() const { return attached_; }

 private:
  void open();
  void close();
  void send(std::string command);
  void flush();
  void on_message(Time arrived, std::string_view text);
  void on_event(Time arrived, std::string_view text);

  EventLoop& loop_;
  const std::string path_;
  const std::string own_path_;
  const Handler handler_;
  std::optional<DatagramSocket> socket_;
  std::deque<std::string> unsent_;
  bool attached_ = false;
  bool broken_ = false;
  bool listing_wanted_ = false;
  int unanswered_ = 0;
  int listed_ = 0;
  Time due_;
  Time next_listing_;
};

}  // namespace tidemesh::os
