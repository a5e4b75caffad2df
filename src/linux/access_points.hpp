#pragma once

#include <list>
#include <map>
#include <set>

#include "linux/airwaves.hpp"
#include "linux/hostapd.hpp"
#include "linux/io/disk.hpp"
#include "linux/io/worker.hpp"
#include "linux/kernel/programs.hpp"

namespace tidemesh::os {

// Finds a router's hostapd control sockets, and joins what they say into one list of stations.
class AccessPoints final : Hostapd::Listener {
 public:
  using Handler = std::function<void(Time arrived, Mac phone, StationEvent event)>;
  using Radios = std::vector<roaming::Radio>;

  static constexpr size_t kMaxStations = 8192;

  // Replies come to sockets whose paths begin with `own_prefix`.
  AccessPoints(EventLoop& loop, std::string own_prefix, Handler handler);

  // If `each` is false, one of the paths is enough, and the first is the likeliest: a bridge and its wired
  // ports have no hostapd.
  void look_at(std::vector<std::string> paths, bool each);
  // Refuses a radio whose file does not keep its stations apart. `files` are as for isolation_of().
  void require_isolation(std::vector<std::string> files) { files_ = std::move(files); }
  // Keeps in that file where sockets have been found, so that a radio that is dead at a start is missed too.
  // It waits to read the file.
  void remember_in(Disk& disk, const std::string& path);
  // Stops expecting sockets that are not among the last paths given.
  void forget_others();
  // Without this, hostapd stops when it has said a few hundred things that are not read. Call it before
  // poll().
  void filter_with(Programs& programs) { programs_ = &programs; }
  // The folder of `own_prefix` may stall. Call it before poll().
  void avoid_files() { avoid_files_ = true; }
  // `next` is given this router's radios. Each hostapd reports its answer to phones, and then those radios.
  void find_neighbours_with(std::function<Radios(const Radios& own)> next) { next_radios_ = std::move(next); }
  Time poll(Time now);
  void deauthenticate(Mac phone);
  void spare(Mac phone);
  // As DatagramSocket's, for all the sockets.
  Time read_until() const;
  // Tells the handler of every station again, as listed.
  void list_again();

  const std::list<Hostapd>& sockets() const { return sockets_; }
  const Airwaves& airwaves() const { return airwaves_; }
  // A sentence for each radio that serves no phone. A router that has never had one has none.
  std::vector<std::string> faults(const std::function<bool(const std::string& interface)>& is_down) const;

 private:
  struct Station {
    std::map<const Hostapd*, Time> reported;  // by each socket that lists it
    Time associated = Time::min();
  };

  void on_station(const Hostapd& from, Time arrived, Mac phone, StationEvent event) override;
  void on_listed(const Hostapd& from, Time begun) override;
  void on_attached() override;

  std::vector<std::string> wanted_paths();
  void expect(Bytes file);
  void search();
  void read_files();
  void report_neighbours();
  void read_airwaves();

  EventLoop& loop_;
  const std::string own_prefix_;
  const Handler handler_;
  std::set<std::string> paths_;
  bool each_ = false;
  bool avoid_files_ = false;
  std::set<std::string> expected_;  // at most kMaxExpected
  std::function<void()> save_ = [] {};
  std::function<std::optional<Buffer>()> found_ = [] { return std::nullopt; };
  std::function<Radios(const Radios&)> next_radios_ = [](const Radios&) { return Radios(); };
  Programs* programs_ = nullptr;
  std::string likeliest_;
  std::list<Hostapd> sockets_;
  std::map<Mac, Station> stations_;
  unsigned opened_ = 0;
  Time next_search_;
  std::optional<std::vector<std::string>> files_;
  Time next_reading_;
  unsigned attachments_ = 0;
  Worker reader_;
  Airwaves airwaves_{loop_};
  Time next_airwaves_;
};

}  // namespace tidemesh::os
