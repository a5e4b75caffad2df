#include "linux/hostapd.hpp"

#include <sys/stat.h>

#include <charconv>
#include <cstring>

#include "base/chore.hpp"
#include "base/random.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

constexpr Duration kRetry = 500ms;
constexpr Duration kPing = 1s;
constexpr int kMissedPings = 3;
// Events can be lost, and hostapd silently detaches a listener that it could not reach.
constexpr Duration kRelist = 30s;
constexpr size_t kMaxUnsent = 1024;
constexpr int kMaxStations = 2007;  // 802.11's limit

// hostapd does not say when it reads its file again, but it then forgets which stations it was told to deny.
// So a verdict on that file is kept there, as an address that no station has. It also outlasts this daemon.
// An operator may save that list for the next hostapd, so the address depends on when the socket was made.
std::string mark_for(const std::string& socket, bool isolates) {
  struct stat made {};
  stat(socket.c_str(), &made);
  const uint64_t start = mix(mix(made.st_mtim.tv_sec) + made.st_mtim.tv_nsec);
  return fmt::format("00:00:00:{:02x}:{:02x}:{:x}{}", start % 256, start / 256 % 256, start >> 60,
                     isolates ? 1 : 2);
}

// The suites of IEEE 802.11-2020, table 9-151, and its amendments, that have fast transitions.
bool names_802_11r(std::string_view line) {
  return std::ranges::any_of(std::array{3, 4, 9, 13, 16, 17, 19, 22, 25}, [&](int suite) {
    return line == fmt::format("AKMSuiteSelector=00-0f-ac-{}", suite);
  });
}

// The earliest that the station can have associated, since hostapd rounds its seconds down. It does not begin
// them again for a station that returns by 802.11r.
Time associated(Time arrived, const std::vector<std::string_view>& lines) {
  constexpr std::string_view kKey = "connected_time=";
  if (std::ranges::any_of(lines, names_802_11r)) return Time::min();
  for (const std::string_view line : lines) {
    uint32_t seconds = 0;
    if (line.starts_with(kKey) &&
        std::from_chars(line.data() + kKey.size(), line.data() + line.size(), seconds).ec == std::errc{})
      return arrived - Seconds(seconds) - 1s;
  }
  return Time::min();
}

// Only such a socket can send to an abstract address here.
bool in_this_network_namespace(const std::string& path) {
  return read_text_if_there("/proc/self/net/unix", 1 << 20).find(' ' + path + '\n') != std::string::npos;
}

std::string deauthentication_of(Mac phone) { return "DEAUTHENTICATE " + to_string(phone); }

}  // namespace

Hostapd::Hostapd(EventLoop& loop, std::string path, std::string own_path, bool avoid_file, const Fd* filter,
                 Listener& listener)
    : loop_(loop),
      path_(std::move(path)),
      own_path_(std::move(own_path)),
      avoid_file_(avoid_file),
      filter_(filter),
      listener_(listener) {}

Hostapd::~Hostapd() { close(); }

bool Hostapd::listens_at(const std::string& path) try {
  return connect_to(open_socket(AF_UNIX, SOCK_DGRAM), unix_address(path)) == 0;
} catch (const std::system_error&) {
  return false;
}

void Hostapd::open() try {
  DatagramSocket socket(AF_UNIX, SOCK_DGRAM);
  if (connect_to(socket.fd(), unix_address(path_)) < 0) return complain(std::strerror(errno));
  if (filter_ != nullptr) set_option(socket.fd(), SOL_SOCKET, SO_ATTACH_BPF, filter_->get());
  has_file_ = !avoid_file_ || !in_this_network_namespace(path_);
  if (has_file_) {
    unlink(own_path_.c_str());
    if (bind_to(socket.fd(), unix_address(own_path_)) < 0)
      return complain(fmt::format("cannot make {}: {}", own_path_, std::strerror(errno)));
    // hostapd may run as another user. Being connected, the socket hears no one else.
    chmod(own_path_.c_str(), 0666);
  } else {
    check(bind_to(socket.fd(), sa_family_t{AF_UNIX}), "cannot get an abstract address");
  }
  socket_ = std::move(socket);
  loop_.watch(socket_->fd(), [this] {
    loop_.note_unread(socket_->receive([this](const Datagram& datagram) {
      on_message(datagram.arrived,
                 {reinterpret_cast<const char*>(datagram.bytes.data()), datagram.bytes.size()});
    }));
  });
} catch (const std::system_error& error) {
  socket_.reset();
  complain(error.what());
}

void Hostapd::close() {
  if (!socket_) return;
  send("DETACH");
  loop_.forget(socket_->fd());
  socket_.reset();
  unsent_.clear();
  refusal_.clear();
  report_ = {};
  if (has_file_) unlink(own_path_.c_str());
  attached_ = broken_ = disabled_ = judged_ = keeps_marks_ = marked_as_open_ = false;
  unanswered_ = 0;
}

void Hostapd::send(std::string command) {
  if (socket_ && unsent_.size() < kMaxUnsent) unsent_.push_back(std::move(command));
  flush();
}

// hostapd's socket may hold as few as ten commands, and a merge can throw off more phones than that.
void Hostapd::flush() {
  for (; !unsent_.empty() && !broken_; unsent_.pop_front()) {
    if (::send(socket_->fd().get(), unsent_.front().data(), unsent_.front().size(), 0) >= 0) continue;
    if (errno == EAGAIN) return;
    broken_ = true;
    due_ = {};
  }
}

void Hostapd::complain(std::string problem) {
  if (problem != problem_) log("hostapd at {}: {}", path_, problem);
  problem_ = std::move(problem);
}

std::string Hostapd::problem() const {
  if (!refusal_.empty()) return refusal_ + ", so its stations are thrown off; mend that, and restart hostapd";
  return disabled_ ? "its radio is disabled" : problem_;
}

void Hostapd::judge(Isolation isolation) {
  if (!awaits_judging()) return;
  if (marked_as_open_ && isolation.fault.empty())
    isolation.fault = "it last read a file that lacked ap_isolate=1";
  judged_ = isolation.known;
  if (judged_ && keeps_marks_) send("DENY_ACL ADD_MAC " + mark_for(path_, isolation.fault.empty()));
  if (std::exchange(refusal_, isolation.fault) == isolation.fault) return;
  log("hostapd at {}: {}", path_, refusal_.empty() ? "it keeps its stations apart" : problem());
  list_soon();
}

void Hostapd::on_marks(std::string_view denied) {
  const auto has = [&](bool isolates) {
    return denied.find(mark_for(path_, isolates)) != std::string_view::npos;
  };
  keeps_marks_ = true;
  marked_as_open_ = has(false);
  judged_ = marked_as_open_ ? judged_ : has(true);
}

Time Hostapd::poll(Time now) {
  flush();
  for (std::string& command : report_.take_edits()) send(std::move(command));
  return keep_in_touch(now);
}

Time Hostapd::keep_in_touch(Time now) {
  const Time was_due = due_;
  if (!take_chore(now, due_, kPing)) return due_;
  if (broken_ || unanswered_ >= kMissedPings) {
    if (attached_) log("lost hostapd at {}", path_);
    if (!broken_) complain("not answering");
    close();
  }
  if (!socket_) open();
  // A long silence here may have been a pause of our own, in which events overflowed.
  if (now - was_due > kPing) next_listing_ = {};
  if (!attached_) due_ = std::max(was_due, now) + kRetry;
  if (!socket_) return due_;
  ++unanswered_;
  if (attached_ && now < next_listing_) {
    send("PING");
  } else {
    next_listing_ = now + kRelist;
    listing_wanted_ = true;
    // Before ATTACH is answered, a refusal of these cannot be taken for one of a listing.
    for (std::string& command : report_.check()) send(std::move(command));
    send("DENY_ACL SHOW");
    send("ATTACH");
  }
  return due_;
}

void Hostapd::deauthenticate(Mac phone) { send(deauthentication_of(phone)); }

void Hostapd::spare(Mac phone) { std::erase(unsent_, deauthentication_of(phone)); }

void Hostapd::on_message(Time arrived, std::string_view text) {
  unanswered_ = 0;
  if (text.starts_with('<')) return on_event(arrived, text.substr(text.find('>') + 1));
  if (text.starts_with("state=")) on_status(text);
  if (report_.on_answer(interface_of(path_), text)) return;
  // Until ATTACH is answered, a station is from a listing that has been given up.
  if (!listing_wanted_) return on_listing(arrived, text);
  if (text.empty() || text.find(" VLAN_ID=") == to_string(Mac{}).size()) on_marks(text);
  if (trim(text) != "OK") return;
  if (!std::exchange(attached_, true)) {
    log("attached to hostapd at {}", path_);
    problem_.clear();
    listener_.on_attached();
  }
  listing_wanted_ = false;
  listing_begun_ = arrived;
  listed_ = 0;
  send("STA-FIRST");
}

// In its other states it is choosing a channel, or listening for radar.
void Hostapd::on_status(std::string_view text) {
  const std::string_view state = text.substr(0, text.find('\n'));
  const bool disabled = state == "state=DISABLED" || state == "state=UNINITIALIZED" || state == "state=NO_IR";
  if (std::exchange(disabled_, disabled) != disabled && disabled) log("hostapd at {}: {}", path_, problem());
}

void Hostapd::on_present(Time arrived, Mac station, StationEvent event) {
  refusal_.empty() ? listener_.on_station(*this, arrived, station, event) : deauthenticate(station);
}

void Hostapd::on_listing(Time arrived, std::string_view text) {
  if (text.empty()) return listener_.on_listed(*this, listing_begun_);
  const std::vector<std::string_view> lines = split(text, '\n');
  if (lines[0] == "UNKNOWN COMMAND") complain("cannot list its stations; on OpenWrt, replace wpad-basic");
  if (lines[0] == "FAIL") next_listing_ = {};  // the last station listed has just gone
  const std::optional<Mac> station = parse_mac(lines[0]);
  if (!station) return;
  // A station that was thrown off stays listed for some seconds.
  const bool authorized = std::ranges::any_of(lines, [](std::string_view line) {
    return line.starts_with("flags=") && line.find("[AUTHORIZED]") != std::string_view::npos;
  });
  if (authorized) on_present(associated(arrived, lines), *station, StationEvent::listed);
  if (++listed_ < kMaxStations) send("STA-NEXT " + to_string(*station));
}

void Hostapd::on_event(Time arrived, std::string_view text) {
  const std::vector<std::string_view> words = split(trim(text), ' ');
  if (words[0] == "CTRL-EVENT-TERMINATING") broken_ = true;
  // The answer to STATUS then shows the new state or channel.
  if (words[0] == "AP-DISABLED" || words[0] == "AP-ENABLED" || words[0] == "AP-CSA-FINISHED") list_soon();
  const std::optional<Mac> station = words.size() > 1 ? parse_mac(words[1]) : std::nullopt;
  if (!station) return;
  // With protected management frames, the handshake is the only sign of a phone that returns while listed.
  if (words[0] == "AP-STA-CONNECTED" || words[0] == "EAPOL-4WAY-HS-COMPLETED")
    on_present(arrived, *station, StationEvent::connected);
  if (words[0] == "AP-STA-DISCONNECTED")
    listener_.on_station(*this, arrived, *station, StationEvent::disconnected);
}

}  // namespace tidemesh::os
