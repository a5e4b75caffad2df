#include "admin/inquiry.hpp"

namespace tidemesh::admin {
namespace {

constexpr Duration kLongestWait = 500ms;

}  // namespace

std::shared_ptr<const Inquiry::Result> Inquiry::start(Ipv4 address, Whom whom, Good good) {
  if (open_.size() >= kMaxOpen) return std::make_shared<Result>(Result{.finished = true});
  const uint32_t ticket = next_ticket_++;
  Open& open = open_[ticket];
  const std::shared_ptr<Result> result = open.result = std::make_shared<Result>();
  open.address = address;
  open.whom = std::move(whom);
  open.good = std::move(good);
  open.limit = context_.now + kLimit;
  attempt(ticket);
  return result;
}

void Inquiry::attempt(uint32_t ticket) {
  Open& open = open_.at(ticket);
  if (context_.now >= open.limit) return finish(ticket, std::nullopt);
  context_.after(open.timer, open.wait, [this, ticket] { attempt(ticket); });
  open.wait = std::min(2 * open.wait, kLongestWait);
  const std::optional<RouterId> whom = open.whom();
  if (whom == context_.id) return on_message(context_.id, Tell{ticket, facts_(open.address)});
  if (whom) mesh_.send_routed(*whom, encode(Ask{ticket, open.address}));
}

void Inquiry::on_message(RouterId from, const Ask& ask) {
  if (context_.settings.pool.leasable(ask.address))
    mesh_.send_routed(from, encode(Tell{ask.ticket, facts_(ask.address)}));
}

void Inquiry::on_message(RouterId from, const Tell& tell) {
  const auto open = open_.find(tell.ticket);
  if (open != open_.end() && open->second.whom() == from && open->second.good(tell.facts))
    finish(tell.ticket, tell.facts);
}

void Inquiry::finish(uint32_t ticket, std::optional<Facts> facts) {
  *open_.extract(ticket).mapped().result = {true, std::move(facts)};
}

}  // namespace tidemesh::admin
