#include "admin/admin.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

const SecretKey kOperator{{1}};

class SignedStreet : public Street {
 public:
  SignedStreet() : Street(2) {
    configure = [](Settings& settings) { settings.operator_key = public_key_of(kOperator); };
    cut_power();
    run(8s);
  }
  records::RecordSet& records_at(size_t index) { return posts[index].router->admin(now()).records; }
};

TEST_F(SignedStreet, ANewRouterServesNoPhoneUntilItHasTheOperatorsOrders) {
  Phone& visitor = join(1, Ipv4{kGateway.value + 1}, 0);
  posts[1].router.reset();
  constexpr uint32_t kOrders = 1200;
  for (uint32_t router = 1; router <= kOrders; ++router)
    records_at(0).merge(signed_with(kOperator, records::member_record(router, {.revoked = true}, 1)));
  delay = 100ms;
  start(1);
  roam(visitor, 1);
  ASSERT_TRUE(run_until(1min, [&] { return hosts(1, visitor) || posts[1].router->status().ready; }));
  EXPECT_EQ(records_at(1).count(records::RecordSet::members), kOrders);
  EXPECT_TRUE(run_until(5s, [&] { return hosts(1, visitor); }));
}

TEST_F(SignedStreet, ARouterThatIsAloneAwaitsNoOrders) {
  cut(0);
  start(1);
  EXPECT_TRUE(run_until(10s, [&] { return posts[1].router->status().ready; }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
