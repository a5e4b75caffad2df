#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Enough routers for firm leases, whose endings stay for an hour.
struct Releases : Street {
  Releases() : Street(10) {}
};

TEST_F(Releases, APhoneThatReleasesAtEveryVisitIsAlwaysServed) {
  Phone& visitor = stranger(1, {});
  for (int visit = 1; visit <= 80; ++visit) {
    visitor.at = visit % posts.size();
    const auto xid = static_cast<uint32_t>(visit);
    send(visitor, Dhcp{.type = DhcpType::discover, .xid = xid, .options = {{80, {}}}}.frame());
    ASSERT_TRUE(run_until(3s, [&] { return visitor.acks == visit; })) << "visit " << visit;
    for (const LeaseView& view : posts[visitor.at].router->leases(visitor.mac)) {
      if (view.holder) send(visitor, Dhcp{.type = DhcpType::release, .ciaddr = view.address}.frame());
    }
    run(500ms);
  }
}

}  // namespace
}  // namespace tidemesh::roaming::test
