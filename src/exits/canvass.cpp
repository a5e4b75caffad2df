#include "exits/canvass.hpp"

#include <utility>

#include "exits/ledger.hpp"
#include "exits/waits.hpp"

namespace tidemesh::exits {
namespace {

constexpr size_t kAddressesInQuestion = 200;

}  // namespace

void Canvass::open(Ipv4 address) {
  const auto [entry, added] = inquiries_.try_emplace(address, Inquiry{round_ + 1, context_.now});
  Inquiry& inquiry = entry->second;
  const bool lapsed = std::exchange(inquiry.until, context_.now + Waits::kPatience) <= context_.now;
  if (added) context_.count("exits.inquiries");
  if (added || lapsed) plan();
}

bool Canvass::owes(const mesh::Borders::Entry& border, const Inquiry& inquiry) {
  return border.anchor && std::ranges::count(inquiry.answered, border.exit) == 0;
}

Time Canvass::done_at(Ipv4 address) const {
  const auto found = inquiries_.find(address);
  if (found == inquiries_.end()) return kNever;
  return found->second.began + (all_answered(address) ? 0s : kLongestWait);
}

bool Canvass::all_answered(Ipv4 address) const {
  const auto found = inquiries_.find(address);
  return found != inquiries_.end() && std::ranges::none_of(borders_.all(), [&](const auto& border) {
           return owes(border, found->second);
         });
}

Time Canvass::due(const mesh::Borders::Entry& border) const {
  const auto asked = asked_.find(border.exit);
  Time due = kNever;
  for (const auto& [address, inquiry] : inquiries_) {
    if (inquiry.until <= context_.now || !owes(border, inquiry)) continue;
    if (asked == asked_.end()) return context_.now;
    // New phones must not cut short the wait for a border whose links are full.
    if (asked->second.round < inquiry.first_round && asked->second.unanswered == 0) return context_.now;
    due = asked->second.repeat_at;
  }
  return due;
}

void Canvass::plan() {
  Time first = kNever;
  for (const mesh::Borders::Entry& border : borders_.all()) first = std::min(first, due(border));
  if (first == kNever) return next_round_.cancel();
  next_round_.set(context_.timers, std::max(first, rounds_.ready_at(context_.now, 1)),
                  [this] { ask_round(); });
}

void Canvass::ask_round() {
  std::erase_if(asked_, [&](const auto& each) { return borders_.find(each.first) == nullptr; });
  ++round_;
  rounds_.spend(context_.now, 1);
  for (const mesh::Borders::Entry& border : borders_.all()) {
    if (due(border) > context_.now) continue;
    AskBorder question{round_};
    for (const auto& [address, inquiry] : inquiries_) {
      if (inquiry.until > context_.now && owes(border, inquiry) &&
          question.addresses.size() < kAddressesInQuestion)
        question.addresses.push_back(address);
    }
    const Anchor anchor = border.anchor.value();
    if (anchor == kSelf) {
      for (const Ipv4 address : question.addresses)
        on_message(context_.id, {round_, let_out_for(context_.host.forwarding(), {&address, 1})});
      continue;
    }
    Asked& asked = asked_[border.exit];
    asked = {round_, asked.unanswered + 1, context_.now + mesh_.timeout(anchor, asked.unanswered)};
    mesh_.send_routed(anchor, encode(question));
    context_.count("exits.questions");
  }
  plan();
}

void Canvass::on_message(RouterId from, const LetOut& answer) {
  const ExitId exit = from.hardware();
  if (const auto asked = asked_.find(exit); asked != asked_.end()) asked->second.unanswered = 0;
  for (const LetOut::Phone& phone : answer.phones) {
    const auto found = inquiries_.find(phone.address);
    if (found == inquiries_.end() || answer.round < found->second.first_round) continue;
    std::vector<ExitId>& answered = found->second.answered;
    if (std::ranges::count(answered, exit) > 0 || answered.size() == mesh::kMaxBorders) continue;
    answered.push_back(exit);
    on_answer_(exit, phone);
  }
  plan();
}

}  // namespace tidemesh::exits
