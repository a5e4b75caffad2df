#include "leasing/witness.hpp"

#include <gtest/gtest.h>

#include "unit/table/node.hpp"

namespace tidemesh::leasing {
namespace {

struct Witnesses : testing::Test {
  test::RecordingHost host;
  Context context{test::default_settings(), host, {1}, 1, Time{}};
  test::TableNode node{context, {}};
  table::Formation formation{context, node.flood, node.mesh};
  table::Readiness readiness{context, node.flood, node.catch_up, formation};
  table::Audit audit{context, node.table, node.flood, readiness, node.mesh};
  Store store{context, node.table.clock(), {}};
  Witness witness{context, audit, store, node.mesh};
};

TEST_F(Witnesses, EverySearchIsAnsweredThoughTooManyAreOpen) {
  size_t answers = 0;
  for (int search = 0; search < 3000; ++search)
    witness.find({}, [&](Witness::Saved /*saved*/) { ++answers; });
  context.timers.run(context.now += 1s);
  EXPECT_EQ(answers, 3000U);
}

TEST_F(Witnesses, AStandInThatHasRestartedIsNotItsOwnWitness) {
  const RouterId before = RouterId::first_of(7);
  const RouterId after{before.value + 1};
  for (const RouterId id : {before, after}) ASSERT_TRUE(node.mesh.intern(id));
  std::optional<Witness::Saved> outcome;
  witness.save_anywhere({}, kNever, [&](Witness::Saved /*first*/) {
    witness.find({}, [&](Witness::Saved saved) { outcome = saved; });
  });
  for (const RouterId id : {before, after}) witness.on_message(id, Kept{Keep::kFlags + 1});
  context.timers.run(context.now += 3s);
  EXPECT_EQ(outcome, Witness::Saved::on_one_disk);
}

}  // namespace
}  // namespace tidemesh::leasing
