#include "leasing/loans.hpp"

#include <utility>

#include "core/topic.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kMaxAddresses = 1024;
constexpr size_t kLowStock = 4;
constexpr Duration kBusy = 1s;
// An answer that is later than this is not used, so the borrower always lets go before the lender does.
constexpr Duration kAnswerWait = 300ms;
constexpr Duration kBorrowedFor = 4s;
constexpr Duration kLentFor = 8s;

}  // namespace

bool Loans::wanted() {
  std::erase_if(borrowed_, [&](const auto& entry) { return entry.second.until <= context_.now; });
  const size_t stock =
      std::ranges::count_if(borrowed_, [](const auto& entry) { return !entry.second.taken; });
  const bool busy = std::exchange(last_need_, context_.now) > context_.now - kBusy;
  return busy && stock <= kLowStock && asked_ < context_.now - kAnswerWait;
}

void Loans::ask(Anchor lender) {
  asked_ = context_.now;
  mesh_.send_routed(lender, message(Topic::borrow).bytes());
}

std::optional<Ipv4> Loans::take() {
  for (auto& [address, loan] : borrowed_) {
    if (loan.until <= context_.now || std::exchange(loan.taken, true)) continue;
    context_.count("loaned_addresses_used");
    return address;
  }
  return std::nullopt;
}

bool Loans::borrowed(Ipv4 address) const {
  const auto loan = borrowed_.find(address);
  return loan != borrowed_.end() && loan->second.until > context_.now;
}

void Loans::on_lent(Reader& in) {
  if (asked_ < context_.now - kAnswerWait) return;
  while (in.size() >= 4 && borrowed_.size() < kMaxAddresses)
    borrowed_.try_emplace(Ipv4{in.u32()}, Borrowed{context_.now + kBorrowedFor});
}

void Loans::lend(RouterId borrower, std::span<const Ipv4> addresses) {
  std::erase_if(lent_, [&](const auto& entry) { return entry.second.until <= context_.now; });
  const auto anchor = mesh_.find(borrower);
  if (!anchor || addresses.empty() || lent_.size() + addresses.size() > kMaxAddresses) return;
  Writer out = message(Topic::lent);
  for (const Ipv4 address : addresses) {
    lent_[address] = {context_.now + kLentFor, borrower};
    out.u32(address.value);
  }
  mesh_.send_routed(*anchor, out.bytes());
}

std::optional<RouterId> Loans::borrower(Ipv4 address) const {
  const auto loan = lent_.find(address);
  return loan != lent_.end() && loan->second.until > context_.now ? std::optional(loan->second.borrower)
                                                                  : std::nullopt;
}

}  // namespace tidemesh::leasing
