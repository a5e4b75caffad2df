#include "world/air.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {

Air::Air(Site& site) : site_(site) {
  const Plan& plan = site.shard().plan();
  nodes_.reserve(plan.scenario.routers.size());
  for (RouterIndex router = 0; router < plan.scenario.routers.size(); ++router)
    nodes_.push_back({Transmitter(site, router), std::vector<uint32_t>(plan.seconds())});
}

void Air::on(letters::Transmission& transmission) {
  now_ = std::max(now_, site_.shard().now());
  site_.shard().set_now(now_);
  Node& node = nodes_[transmission.from];
  if (node.links.outlets_for(transmission.frame).empty()) return;
  drop_overdue(node);
  node.queue.push_back({now_, std::move(transmission.frame)});
  try_to_send(transmission.from);
}

// Whoever has gone longest without sending goes first.
void Air::on(letters::AirFree& free) {
  now_ = std::max(now_, site_.shard().now());
  site_.shard().set_now(now_);
  contenders_.assign(1, free.around);
  for (const Transmitter::Outlet& outlet : nodes_[free.around].links.outlets())
    contenders_.push_back(outlet.to);
  std::erase_if(contenders_, [this](RouterIndex router) {
    return nodes_[router].queue.empty() && nodes_[router].sending.attempts_left == 0;
  });
  std::ranges::sort(contenders_, {},
                    [this](RouterIndex router) { return std::pair(nodes_[router].last_sent, router); });
  for (const RouterIndex router : contenders_) try_to_send(router);
}

void Air::try_to_send(RouterIndex router) {
  const Node& node = nodes_[router];
  if (node.busy_until <= now_ && (node.sending.attempts_left > 0 || take_next(router))) attempt(router);
}

// These are the frames that a queue of that length would have dropped at its tail.
void Air::drop_overdue(Node& node) const {
  for (; !node.queue.empty() && now_ - node.queue.front().since > Channel::kQueue; node.queue.pop_front()) {
    const Buffer& frame = node.queue.front().frame;
    for (Transmitter::Outlet& outlet : node.links.outlets_for(frame)) node.links.settle(outlet, frame, {});
  }
}

// Takes the oldest frame that its link's own rate allows. A multicast frame waits for no link, or one slow
// link would hold up the rest.
bool Air::take_next(RouterIndex router) {
  Node& node = nodes_[router];
  drop_overdue(node);
  Time soonest = kNever;
  for (auto waiting = node.queue.begin(); waiting != node.queue.end(); ++waiting) {
    const auto outlets = node.links.outlets_for(waiting->frame);
    if (!destination_of(waiting->frame).multicast() && outlets.front().channel.free_at() > now_) {
      soonest = std::min(soonest, outlets.front().channel.free_at());
      continue;
    }
    Sending& sending = node.sending;
    sending.frame = std::move(waiting->frame);
    node.queue.erase(waiting);
    sending.fates.clear();
    for (Transmitter::Outlet& outlet : outlets)
      sending.fates.push_back(node.links.launch(outlet, sending.frame));
    sending.attempts_left = std::max(1U, sending.fates.front().attempts);
    return true;
  }
  if (soonest != kNever && std::exchange(node.reminder, soonest) != soonest)
    site_.post(soonest, letters::AirFree{router});
  return false;
}

void Air::attempt(RouterIndex router) {
  const Plan& plan = site_.shard().plan();
  Node& node = nodes_[router];
  const Buffer& frame = node.sending.frame;
  const Time end = now_ + kPreamble + airtime(frame.size(), plan.scenario.channel_kbps.value()) +
                   (destination_of(frame).multicast() ? 0us : kAcknowledgement);
  const bool control = is_control(frame);
  node.last_sent = now_;
  occupy(node, end, control);
  for (const Transmitter::Outlet& outlet : node.links.outlets()) occupy(nodes_[outlet.to], end, control);
  site_.post(end, letters::AirFree{router});
  if (--node.sending.attempts_left > 0) return;

  auto fate = node.sending.fates.begin();
  for (Transmitter::Outlet& outlet : node.links.outlets_for(frame)) {
    if (fate->arrival != kNever) fate->arrival = std::max(fate->arrival, end + fate->flight) - plan.lookahead;
    node.links.settle(outlet, frame, *fate++);
  }
}

// Two neighbours that cannot hear each other may send at once, and that time counts once.
void Air::occupy(Node& node, Time until, bool control) const {
  node.busy_until = std::max(node.busy_until, until);
  if (!control || until <= node.control_until) return;
  const Duration taken = until - std::max(now_, std::exchange(node.control_until, until));
  const Duration t = site_.shard().elapsed();
  if (t >= 0s && t / 1s < std::ssize(node.control_us)) node.control_us[t / 1s] += taken / 1us;
}

void Air::log_use() {
  for (Node& node : nodes_) {
    node.links.log_use();
    site_.shard().log().air.push_back(std::move(node.control_us));
  }
}

}  // namespace tidemesh::lab
