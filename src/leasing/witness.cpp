#include "leasing/witness.hpp"

#include "core/topic.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kMaxSearches = 2048;
constexpr size_t kCandidates = 8;
constexpr Duration kRetry = 50ms;
// Routers further off are for when the neighbours' disks fail, not for one lost packet.
constexpr Duration kNeighboursOnly = 300ms;
constexpr Duration kDeadline = 4s;
// A link that already works, but has not been noticed, comes up within this time.
constexpr Duration kAloneWait = 900ms;
// If the granter's flood has not brought the record by then, the granter has died.
constexpr Duration kFloodWait = 700ms;

}  // namespace

Witness::Witness(Context& context, table::Table& table, table::Audit& audit, Store& store, mesh::Mesh& mesh)
    : context_(context), table_(table), audit_(audit), store_(store), mesh_(mesh) {}

void Witness::find(const Claim& record, Done done) {
  if (searches_.size() == kMaxSearches) return done(false);
  const uint32_t nonce = next_nonce_++;
  Search& search = searches_[nonce];
  search.record = record;
  search.done = std::move(done);
  search.began = context_.now;
  ask(nonce);
}

void Witness::ask(uint32_t nonce) {
  Search& search = searches_.at(nonce);
  const Duration waited = context_.now - search.began;
  if (waited >= kDeadline) {
    context_.problem("no_witness", "no nearby router could save a lease, so it was not acknowledged");
    return finish(nonce, false);
  }
  if (neighbours_ == 0 && waited >= kAloneWait) return finish(nonce, true);
  // One at a time, since each copy costs a page of flash.
  const size_t circle = waited < kNeighboursOnly ? std::min(neighbours_, kCandidates) : kCandidates;
  if (const std::vector<Anchor> nearest = mesh_.nearest(circle); !nearest.empty()) {
    Writer out = message(Topic::keep);
    out.u32(nonce);
    table_.start_writing(out).write_claim(out, search.record);
    mesh_.send_routed(nearest[search.tries++ % nearest.size()], out.bytes());
  }
  context_.after(search.retry, std::max(kRetry, waited / 8), [=, this] { ask(nonce); });
}

void Witness::finish(uint32_t nonce, bool kept) {
  const Done done = std::move(searches_.extract(nonce).mapped().done);
  done(kept);
}

void Witness::on_keep(RouterId from, Reader& in) {
  const uint32_t nonce = in.u32();
  const Claim record = table_.start_reading(in).read_claim(in);
  if (!in.ok()) return;
  store_.save(record, [=, this](bool saved) {
    if (!saved) return;
    // Whether the granter lived to acknowledge it is unknown, so it must evict nobody.
    Claim from_disk = record;
    from_disk.recalled = true;
    audit_.expect(from_disk, kFloodWait);
    if (const auto granter = mesh_.find(from))
      mesh_.send_routed(*granter, message(Topic::kept).u32(nonce).bytes());
  });
}

void Witness::on_kept(Reader& in) {
  const uint32_t nonce = in.u32();
  if (in.ok() && searches_.contains(nonce)) finish(nonce, true);
}

}  // namespace tidemesh::leasing
