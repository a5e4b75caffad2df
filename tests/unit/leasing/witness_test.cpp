#include "leasing/witness.hpp"

#include <gtest/gtest.h>

#include "unit/table/node.hpp"

namespace tidemesh::leasing {
namespace {

TEST(Witness, EverySearchIsAnsweredThoughTooManyAreOpen) {
  test::RecordingHost host;
  Context context(test::default_settings(), host, {1}, 1, Time{});
  test::TableNode node(context, {});
  const table::Formation formation(context, node.flood, node.mesh);
  const table::Readiness readiness(context, node.flood, node.catch_up, formation);
  table::Audit audit(context, node.table, node.flood, readiness, node.mesh);
  Store store(context, node.table.clock(), {});
  Witness witness(context, audit, store, node.mesh);
  size_t answers = 0;
  for (int search = 0; search < 3000; ++search)
    witness.find({}, [&](Witness::Saved /*saved*/) { ++answers; });
  context.timers.run(context.now += 1s);
  EXPECT_EQ(answers, 3000U);
}

}  // namespace
}  // namespace tidemesh::leasing
