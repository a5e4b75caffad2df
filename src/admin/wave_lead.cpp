#include "admin/wave_lead.hpp"

namespace tidemesh::admin {

uint8_t wave_of(uint32_t hardware, Serial serial) {
  const BlockDigest drawn = digest_of(Writer().u32(hardware).u64(serial / 1ms).bytes());
  const uint32_t percentile = Reader(drawn).u32() % 100;
  return percentile < 2 ? 1 : percentile < 20 ? 2 : Waves::kLast;
}

uint8_t WaveLead::review(const DistrictView& view, Serial serial, uint8_t open) {
  std::set<uint32_t> passed;
  for (const Row& row : view.rows) {
    if (!row.health || !row.health->update || row.health->update->serial != serial) continue;
    const UpdateState::Step step = row.health->update->step;
    if (step == UpdateState::Step::installed || step == UpdateState::Step::unable)
      passed.insert(row.hardware);
  }
  std::set<uint32_t> routers = view.routed;
  routers.insert(awaited.begin(), awaited.end());
  awaited.clear();
  for (; open < Waves::kLast; ++open) {
    for (const uint32_t router : routers) {
      if (!passed.contains(router) && wave_of(router, serial) <= open && awaited.size() < kMaxAnchors)
        awaited.push_back(router);
    }
    if (!awaited.empty()) break;
  }
  return open;
}

}  // namespace tidemesh::admin
