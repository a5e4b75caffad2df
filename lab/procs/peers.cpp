#include "procs/peers.hpp"

#include <fmt/format.h>

#include "access/frame.hpp"
#include "world/plan.hpp"

namespace tidemesh::lab::procs {
namespace {

constexpr Duration kStartTime = 500ms;  // by when a daemon has opened its sockets
constexpr int kSocketBytes = 16 << 20;
constexpr uint32_t kRadioSubnet = 0x0a000000;  // 10.0.0.0/8, since BIRD 2.0 has no IPv6 next hops for IPv4

// journal/peers.md has the other settings that were tried.
constexpr const char* kBabeld = R"(
state-file "{folder}/state/babel"
pid-file ""
smoothing-half-life 0
kernel-priority 32
key id mesh type blake2s128 value {key}
interface {radio} type wireless hello-interval {hello} update-interval {update} key mesh {extra}
redistribute ip {pool} eq 32 allow
redistribute ip 0.0.0.0/0 eq 0 allow
redistribute local deny
)";

constexpr const char* kBird = R"(
log stderr {{ error, fatal, bug }};
router id {id};
protocol device {{ }}
protocol kernel {{
  learn;
  scan time 600;
  ipv4 {{
    preference 250;
    import where net.len = 32 || net.len = 0;
    export where source = RTS_BABEL;
  }};
}}
protocol babel {{
  randomize router id;
  ipv4 {{ import all; export all; }};
  interface "{radio}" {{
    type wireless;
    hello interval {hello_ms} ms;
    update interval {update_ms} ms;
    authentication mac;
    password {key} {{ algorithm blake2s128; }};
    {extra}
  }};
}}
)";

class Peer : public Daemon {
 public:
  Peer(const Site& site, const ProcsOptions& options, const Registrar& registrar)
      : site_(site), options_(options), registrar_(registrar), program_(find_program(options.daemon)) {}

  Command prepare(Board& board) override {
    set_up_kernel(board);
    registrar_.restore(board, site_.router);
    ready_at_ = monotonic_now() + kStartTime;

    const bool bird = options_.daemon == "bird";
    const fs::path file = site_.folder / "peer.conf";
    write_file(file,
               fmt::format(fmt::runtime(bird ? kBird : kBabeld), fmt::arg("folder", site_.folder.native()),
                           fmt::arg("key", fmt::format("{:02x}", fmt::join(site_.settings.keys.at(0), ""))),
                           fmt::arg("radio", kRadioName), fmt::arg("extra", options_.extra),
                           fmt::arg("id", to_string(radio_address())),
                           fmt::arg("pool", to_string(site_.settings.pool.ipv4)),
                           fmt::arg("hello", options_.hello_s), fmt::arg("update", options_.update_s),
                           fmt::arg("hello_ms", std::lround(options_.hello_s * 1000)),
                           fmt::arg("update_ms", std::lround(options_.update_s * 1000))));
    if (bird) return {.arguments = {program_, "-f", "-c", file, "-s", site_.folder / "control"}};
    // The file sets the real Hello interval, and -h only makes babeld repeat urgent updates sooner.
    // -A is not in the file because babeld 1.12.1 misreads it there.
    return {.arguments = {program_, "-c", file, "-h", "0.1", "-A", "1"}};
  }

  Wait listen(const Process& process, const Report& report) override {
    if (monotonic_now() < ready_at_) return {.limit = ready_at_ == kNever ? Duration(1s) : kStartTime / 5};
    process.widen_sockets(kSocketBytes);
    report(std::exchange(ready_at_, kNever), {.kind = EventKind::ready});
    return {};
  }

  std::optional<TableDump> dump() override { return std::nullopt; }

 private:
  Ipv4 radio_address() const { return {kRadioSubnet + 1 + site_.router}; }

  void set_up_kernel(Board& board) const {
    Network& network = board.network;
    network.set_sysctl("ipv4/ip_forward", "1");
    for (const char* scope : {"all", kRadioName, kAccessName}) {
      network.set_sysctl(fmt::format("ipv4/conf/{}/send_redirects", scope), "0");
    }
    network.set_sysctl(fmt::format("ipv4/conf/{}/proxy_arp", kAccessName), "1");
    network.set_sysctl(fmt::format("ipv4/conf/{}/proxy_arp_pvlan", kAccessName), "1");
    network.set_sysctl(fmt::format("ipv4/neigh/{}/proxy_delay", kAccessName), "0");

    Prefix own = Prefix::of(radio_address(), 32);
    own.length = 8;
    network.add_address(board.tap(Port::radio).index, own);
    network.add_address(board.tap(Port::access).index, Prefix::of(site_.settings.pool.gateway(), 32));
    network.add_route(site_.settings.pool.ipv4, 0);
    // A TAP takes any burst at once, where a radio's driver would hold it back. Only Babel uses IPv6 here.
    if (options_.shape_kbps != 0) network.shape_ipv6(board.tap(Port::radio).index, options_.shape_kbps);
  }

  const Site& site_;
  const ProcsOptions& options_;
  const Registrar& registrar_;
  fs::path program_;
  Time ready_at_ = kNever;
};

}  // namespace

Registrar::Registrar(const Scenario& scenario, Settings settings)
    : scenario_(scenario), settings_(std::move(settings)), places_(scenario.phones.size()) {
  if (scenario.ipv6) throw BadInput("babeld and bird run only scenarios without ipv6");
  if (scenario.phones.size() + 3 > settings_.pool.size()) {
    throw BadInput("babeld and bird need a pool with an address for every phone");
  }
  for (auto& place : places_) place = kNone;
}

std::optional<Buffer> Registrar::answer(Bytes frame) const {
  using access::DhcpType;
  const auto decoded = access::decode(frame, settings_.pool);
  const auto* sound = std::get_if<access::Frame>(&decoded);
  const auto* asked = sound != nullptr ? std::get_if<access::DhcpMessage>(&sound->message) : nullptr;
  if (asked == nullptr || (asked->type != DhcpType::discover && asked->type != DhcpType::request)) return {};
  return access::dhcp_frame(settings_, *asked,
                            {.type = asked->type == DhcpType::discover ? DhcpType::offer : DhcpType::ack,
                             .yiaddr = address_of(number_of(sound->phone)),
                             .lease = settings_.lease});
}

void Registrar::update(Board& board, RouterIndex router, PhoneIndex phone) const {
  const Prefix host = Prefix::of(address_of(phone), 32);
  const int access = board.tap(Port::access).index;
  if (places_[phone] != router) return board.network.delete_route(host, access);
  board.network.add_neighbour(access, host, phone_mac(scenario_, phone));
  board.network.add_route(host, access);
}

void Registrar::restore(Board& board, RouterIndex router) const {
  for (PhoneIndex phone = 0; phone < places_.size(); ++phone) {
    if (places_[phone] == router) update(board, router, phone);
  }
}

std::vector<const Step*> moves_from(const Plan& plan, RouterIndex router) {
  std::vector<const Step*> moves;
  for (PhoneIndex phone = 0; phone < plan.scripts.size(); ++phone) {
    RouterIndex at = plan.scenario.phones[phone].at;
    for (const uint32_t index : plan.scripts[phone].moves) {
      const Step& step = plan.scenario.steps[index];
      if (step.verb != Verb::leave && std::exchange(at, step.to) == router) moves.push_back(&step);
    }
  }
  return moves;
}

std::unique_ptr<Daemon> make_peer(const Site& site, const ProcsOptions& options, const Registrar& registrar) {
  return std::make_unique<Peer>(site, options, registrar);
}

}  // namespace tidemesh::lab::procs
