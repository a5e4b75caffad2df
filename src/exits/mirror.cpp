#include "exits/mirror.hpp"

#include <utility>

#include "exits/flow_lists.hpp"

namespace tidemesh::exits {
namespace {

// Idle times are known only to about a second.
constexpr Duration kUsedAgain = 1100ms;
constexpr Duration kListAgain = 2min;
constexpr Duration kCopyLife = kListAgain + kDatagramLife;
constexpr Duration kTidyEvery = 10s;
// Of each kbit/s of a link, which makes 2%.
constexpr double kBytesPerSecond = 2.5;

template <typename Map>
auto of_address(Map& map, Ipv4 address) {
  return std::pair(map.lower_bound({address, 0, 0}), map.upper_bound({address, UINT32_MAX, UINT32_MAX}));
}

template <typename Map>
bool has_room(const Map& map, size_t most, Ipv4 address) {
  const auto [first, end] = of_address(map, address);
  return map.size() < most && std::cmp_less(std::distance(first, end), Mirror::kMostOfAddress);
}

}  // namespace

Mirror::Mirror(Context& context, mesh::Mesh& mesh, const mesh::Borders& borders, IsCutOff is_cut_off)
    : context_(context),
      mesh_(mesh),
      borders_(borders),
      is_cut_off_(std::move(is_cut_off)),
      bytes_(kBytesPerSecond * context.settings.link_kbps, 2 * mesh::kMaxPayload) {}

bool Mirror::is_needed() const {
  return context_.settings.translates && borders_.remembered().size() > 1 &&
         borders_.find(context_.id.hardware()) != nullptr;
}

void Mirror::look_at(Ipv4 address, std::span<const Flow> flows) {
  if (!is_needed()) return;
  for (const Flow& flow : flows) {
    if (flow.tcp() || !flow.v4() || flow.overflow()) continue;
    const Name name{address, flow.fingerprint, flow.exit.value_or(0)};
    const Time used = context_.now - flow.idle;
    if (const auto found = own_.find(name); found != own_.end()) {
      Own& own = found->second;
      own.used = used;
      if (used >= own.listed + (own.serial == 0 ? kUsedAgain : kListAgain)) list(name, own);
    } else if (has_room(own_, kMostOwn, address)) {
      own_[name] = {used, used};
    } else {
      context_.count("exits.calls_not_copied");
    }
  }
}

void Mirror::list(const Name& name, Own& own) {
  log_.erase(std::exchange(own.serial, ++serial_));
  log_[own.serial] = name;
  own.listed = own.used;
  keep(name, {own.used, context_.id.hardware()});
}

// A socket that was ended goes on by another exit.
void Mirror::keep(const Name& name, Copy copy) {
  if (!copies_.contains(name) && !has_room(copies_, kMostCopies, std::get<Ipv4>(name)))
    return context_.count("exits.calls_not_copied");
  Copy& kept = copies_.try_emplace(name, copy).first->second;
  if (copy.used > kept.used) kept = copy;
}

void Mirror::forget_the_lapsed() {
  tidied_ = context_.now;
  std::erase_if(own_, [&](const auto& each) {
    const bool lapsed = each.second.used < context_.now - kDatagramLife;
    if (lapsed) log_.erase(each.second.serial);
    return lapsed;
  });
  // A call may go on beyond a split for as long as its phone stays there.
  for (auto& [name, copy] : copies_) {
    if (is_cut_off_ && std::ranges::count(borders_.absent(), copy.exit) > 0 &&
        is_cut_off_(std::get<Ipv4>(name)))
      copy.hidden = context_.now;
  }
  std::erase_if(copies_, [&](const auto& each) {
    if (each.second.hidden > context_.now - kDatagramLife) return false;
    // By then it would have lapsed on this side, and a new socket may have its port.
    const mesh::Borders::Entry* border = borders_.find(each.second.exit);
    const bool long_lost = border != nullptr && border->lost < context_.now - kDatagramLife;
    return long_lost || each.second.used < context_.now - kCopyLife;
  });
}

void Mirror::pass_on() {
  if (context_.now >= tidied_ + kTidyEvery) forget_the_lapsed();
  if (!is_needed()) return;
  std::map<RouterId, Peer> peers;
  for (const mesh::Borders::Entry& border : borders_.all()) {
    if (border.exit == context_.id.hardware()) continue;
    Peer& peer = peers[border.run] = peers_[border.run];
    if (!border.anchor) peer.attempts = 0;
  }
  peers_ = std::move(peers);
  tell();
}

// Each border has one message under way at most, and the one that has waited longest comes first.
void Mirror::tell() {
  auto next = peers_.end();
  for (auto each = peers_.begin(); each != peers_.end(); ++each) {
    const std::optional<Anchor> anchor = mesh_.find(each->first);
    if (!anchor || !mesh_.next_hop(*anchor) || !is_owed(each->second)) continue;
    if (next == peers_.end() || each->second.due < next->second.due) next = each;
  }
  if (next == peers_.end()) return telling_.cancel();
  const Time due = std::max(next->second.due, bytes_.ready_at(context_.now, 1));
  if (due <= context_.now) tell(next->first, next->second);
  telling_.set(context_.timers, due, [this] { tell(); });
}

void Mirror::tell(RouterId border, Peer& peer) {
  constexpr size_t kHeadersAndReceipt = 150;
  Calls told;
  for (auto each = log_.upper_bound(peer.heard); each != log_.end() && told.calls.size() < Calls::kMost;
       ++each) {
    const auto& [address, fingerprint, senders] = each->second;
    told.calls.push_back({address, fingerprint, senders, 0, context_.now - own_.at(each->second).used});
    told.serial = each->first;
  }
  const Anchor anchor = mesh_.find(border).value();
  const Buffer message = encode(told);
  mesh_.send_routed(anchor, message);
  bytes_.spend(context_.now, static_cast<double>(message.size() + kHeadersAndReceipt));
  context_.count("exits.calls_copied", told.calls.size());
  peer.due = context_.now + mesh_.timeout(anchor, peer.attempts++);
}

std::vector<Call> Mirror::calls_of(Ipv4 address) const {
  std::vector<Call> calls;
  for (auto [each, end] = of_address(copies_, address); each != end; ++each) {
    const auto& [name, copy] = *each;
    calls.push_back({address, std::get<1>(name), std::get<2>(name), copy.exit, context_.now - copy.used});
  }
  return calls;
}

void Mirror::on_message(RouterId from, const Calls& told) {
  if (!context_.may_be_border(from.hardware())) return;
  for (const Call& call : told.calls)
    keep({call.address, call.fingerprint, call.senders}, {context_.now - call.age, from.hardware()});
  mesh_.send_routed(from, encode(CallsHeard{told.serial}));
}

void Mirror::on_message(RouterId from, const CallsHeard& receipt) {
  const auto found = peers_.find(from);
  if (found == peers_.end() || receipt.serial <= found->second.heard || receipt.serial > serial_) return;
  found->second = {receipt.serial, 0, context_.now};
  tell();
}

}  // namespace tidemesh::exits
