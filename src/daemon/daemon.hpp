#pragma once

#include "daemon/control.hpp"
#include "daemon/heard_settings.hpp"
#include "daemon/identity.hpp"
#include "daemon/key_ring.hpp"
#include "daemon/seqno_file.hpp"
#include "daemon/supervisor.hpp"
#include "history/wall_time.hpp"
#include "linux/access_points.hpp"
#include "linux/access_socket.hpp"
#include "linux/copy_file.hpp"
#include "linux/garden.hpp"
#include "linux/io/state_files.hpp"
#include "linux/kernel/alerts.hpp"
#include "linux/mesh_socket.hpp"
#include "linux/rate_meter.hpp"
#include "linux/replayer.hpp"
#include "linux/store_file.hpp"

namespace tidemesh::shell {

// Joins one Router to Linux.
class Daemon final : Host, os::Interfaces::Listener {
 public:
  Daemon(const Hold& hold, Config config);

  // False if it ends only to be started again, as after a switch.
  bool run();

 private:
  Forwarding& forwarding() override { return kernel_.forwarding; }
  ExitTables& exit_tables() override { return kernel_.exits; }
  void send_mesh(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency) override;
  void send_wrapped(const NextHop& to, Bytes packet, bool v6) override {
    if (!mesh_.send_wrapped(to, packet, v6)) ++unsent_mesh_;
  }
  void send_access(Bytes frame) override;
  void deauthenticate(Mac phone) override;
  void spare(Mac phone) override { access_points_.spare(phone); }
  Time phones_heard_until() const override {
    return std::min(access_ ? access_->socket().read_until() : kNever, access_points_.read_until());
  }
  // With less, a phone would turn IPv6 off.
  std::optional<uint16_t> phones_mtu() const override {
    return std::max(interfaces_.surroundings().phones_mtu, os::kLeastMtu);
  }
  size_t replay(const Departure& departure, const NextHop& via) override {
    return replayer_.replay(departure, via);
  }
  void expect_replay(Ipv4 address) override { replayer_.expect(address); }
  std::optional<Time> last_heard(Ipv4 address) override { return replayer_.last_heard(address); }
  void save(Bytes bytes, bool replace) override { store_.save(bytes, replace); }
  TableFile* table_file() override { return &table_file_; }
  std::optional<OutsideTime> outside_time() const override { return read_outside_time(); }
  void report(const Event& event) override;
  uint8_t title_to_id() const override { return id_outdated() ? 0 : identity_.title(); }
  void give_up_id() override;
  void keep_uplink_seqno(bool v4, uint16_t seqno) override {
    if (!config_.interfaces.uplink.empty()) seqnos_.keep(v4, seqno);
  }
  uint16_t kept_uplink_seqno(bool v4) const override { return seqnos_.kept(v4); }

  void on_mesh_link(InterfaceId interface, const std::optional<os::MeshLink>& link) override;
  void on_links() override;

  Boot boot(Buffer leases);
  void make_router(Buffer leases);
  void settle_files();
  bool id_outdated() const { return identity_.hardware() != hardware_; }
  void follow_identity(Time now);
  void replace_router();
  void turn(bool chores);
  bool has_chores(Time now);
  Time poll();
  Time poll_router();
  Time poll_clients();
  void on_signal();
  void begin_stop();
  void on_station(Time arrived, Mac phone, StationEvent event);
  void enforce_ban(Mac phone, bool banned);
  void on_uplink(Upstreams states);
  void reload();
  void take_reloaded(Config fresh, std::string error);
  void take_config(Config fresh);
  void apply_config();
  void update_hostapd();
  Json status();

  const Hold& hold_;
  Config config_;
  std::vector<Prefix> former_resolvers_;  // as the guards have them
  os::EventLoop loop_;
  os::Fd signals_;
  // The port, the store and the socket shut out a second daemon, so they come before anything changes the
  // kernel.
  os::DatagramSocket babel_port_;
  os::StoreFile store_;
  os::CopyFile table_file_{loop_, config_.state_dir};
  os::Disk disk_{loop_};
  Identity identity_;
  SeqnoFile seqnos_{disk_, os::kSeqnosFile.in(config_.state_dir)};
  const Slots slots_{config_.state_dir, hold_.installed_settings()};
  KeyRing keys_{disk_, config_.state_dir, slots_.copy(), config_.settings};
  HeardSettings heard_settings_{disk_, slots_.copy()};
  std::optional<Control> control_;

  os::Kernel kernel_;
  os::Interfaces interfaces_;
  os::MeshSocket mesh_;
  os::Alerts alerts_;
  std::optional<os::AccessSocket> access_;
  os::Replayer replayer_{kernel_};
  std::optional<os::Uplink> uplink_;
  os::RateMeter rate_in_;
  os::RateMeter rate_out_;
  os::AccessPoints access_points_;
  std::optional<bool> access_up_;  // as last logged
  uint64_t unsent_mesh_ = 0;
  uint64_t unsent_access_ = 0;
  Supervisor supervisor_;
  Time stop_at_ = kNever;
  Time chores_done_;
  Time chores_due_;
  uint32_t admin_revision_ = 0;  // at the last chores
  bool told_to_stop_ = false;
  os::Worker reloader_{loop_};
  bool reload_wanted_ = false;
  // These and the control socket are made anew when the identity changes, and are never empty otherwise.
  std::optional<Router> router_;
  std::optional<OperatorCommands> commands_;
  std::optional<os::Garden> garden_;
  std::optional<Updater> updater_;
  uint32_t hardware_ = 0;  // of the router
  Time replace_at_ = kNever;
};

// Without its firewall a border resets the connections that it has translated.
enum class NextDaemon : uint8_t { none, takes_the_firewall };

// Undoes what a daemon with this configuration set up.
void clean(const Config& config, NextDaemon next);

}  // namespace tidemesh::shell
