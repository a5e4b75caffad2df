// Input: messages about a bundle or records, for a router that is fetching both, and then the fields of a
// signed manifest.
#include <cassert>

#include "records/admissions.hpp"
#include "support/admin_node.hpp"
#include "support/memory_shelf.hpp"

namespace tidemesh::fuzz {
namespace {

void run(Bytes input) {
  static const std::array bundles{test::random_bundle(2, 1ms)};
  static const PublicKey key = public_key_of(test::kOperator);
  Settings settings = test::default_settings();
  settings.operator_key = key;
  test::AdminNet net(2, 1, settings);
  net.link(0, 1);
  test::MemoryShelf full(net.context(0), bundles);
  test::MemoryShelf empty(net.context(1), bundles);
  net[0].admin.spreader.resume(full, bundles[0].manifest, bundles[0].manifest.size);
  net[1].admin.spreader.resume(empty, {}, 0);
  net.run_until([&] { return net.peek(1).admin.spreader.have() != 0; }, 1min);
  const mesh::Mesh& mesh = net[1].mesh;
  const admin::NeighbourId sender = mesh.next_hop(mesh.find(net.context(0).id).value()).value();

  Reader steps(input);
  while (const uint8_t size = steps.u8()) {
    Reader in(steps.take(size));
    using enum Topic;
    constexpr std::array kTopics{bundle_offer, bundle_want,  bundle_piece,
                                 record_pull,  record_offer, record_choice};
    const Topic topic = kTopics.at(in.u8() % kTopics.size());
    // Enough for two parts. They take long to make, so only an input that can use them gets them.
    for (uint32_t phone = net[1].admin.records.expiring(); topic == record_pull && phone < 100; ++phone)
      admit(net[1].admin.records, Mac::of(uint64_t{phone} << 32), 1h);
    if (!dispatch(net[1].admin.spreader, sender, topic, in))
      dispatch(net[1].admin.replicator, sender, topic, in);
    net.run(20ms);
  }
  assert(empty.wrong_blocks == 0 && net[1].admin.spreader.manifest().serial == 1ms);

  const Bytes fields = steps.rest();
  admin::open_manifest(Writer().put(sign(test::kOperator, "tidemesh bundle", fields)).put(fields).bytes(),
                       key);
}

}  // namespace
}  // namespace tidemesh::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tidemesh::fuzz::run({data, size});
  return 0;
}
