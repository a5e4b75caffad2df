#include "leasing/spare_entry.hpp"
#include "leasing/store.hpp"
#include "store/log.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

using table::Claim;

// Phones get their leases at one end of the street, and stop at the last router but one.
struct PhonesNextDoor : Street {
  static constexpr size_t kLast = 11;

  PhonesNextDoor() : Street(kLast + 1) {
    join(100, address(100), kLast);
    for (uint16_t number = 1; number <= 30; ++number)
      walkers.push_back(&join(number, address(number * 2000), 0));
    walk_to(kLast - 1);
    run(40s);
    write_a_page();
  }

  void walk_to(size_t router) {
    for (Phone* walker : walkers) roam(*walker, router);
  }
  void write_a_page() {
    ++newcomers;
    join(100 + newcomers, address(100 + newcomers), kLast);
    run(6s);
  }
  std::vector<Claim> saved(const Phone& walker) {
    Context context(settings(false), posts[0], {1}, 1, Time{});
    std::vector<Claim> all = leasing::Store(context, table::Clock(context), posts[kLast].disk).recall();
    std::erase_if(all, [&](const Claim& record) { return record.phone != walker.mac || record.ended(); });
    return all;
  }
  void expect_last_router_alone_to_remember() {
    cut(kLast - 1);
    cut_power();
    run(5s);
    for (const Phone* walker : walkers) EXPECT_EQ(lease(kLast, *walker).state, LeaseView::State::firm);
  }

  std::vector<Phone*> walkers;
  uint16_t newcomers = 0;
};

TEST_F(PhonesNextDoor, ArriveWithoutAWriteAndOutlastASplitWithAPowerCut) {
  const Buffer before = posts[kLast].disk;
  walk_to(kLast);
  run(10s);
  for (const Phone* walker : walkers) ASSERT_TRUE(hosts(kLast, *walker));
  EXPECT_TRUE(posts[kLast].disk == before);
  expect_last_router_alone_to_remember();
}

TEST_F(PhonesNextDoor, HaveARenewalSavedOnArrivalIfTheirCopyIsOlder) {
  for (Phone* walker : walkers) {
    const table::Stamp before = saved(*walker).at(0).renewed;
    ask_for_lease(*walker);
    run(1s);
    roam(*walker, kLast);
    run(500ms);
    EXPECT_GT(saved(*walker).at(0).renewed, before);
  }
}

TEST_F(PhonesNextDoor, LeaveNoCopyOfALeaseThatEndsAndThoseThatCameStaySaved) {
  const std::vector<Phone*> decliners(walkers.begin() + 15, walkers.end());
  walkers.resize(15);
  walk_to(kLast);
  for (const Phone* decliner : decliners) {
    ASSERT_EQ(saved(*decliner).size(), 1U);
    send(*decliner, naming(DhcpType::decline, decliner->mac, decliner->address).frame());
  }
  run(table::kRest - 1s);
  for (const Phone* decliner : decliners) EXPECT_TRUE(saved(*decliner).empty());
  expect_last_router_alone_to_remember();
}

struct SpareCopies : testing::Test {
  Buffer file_of(std::span<const Claim> leases) {
    Writer file;
    store::write_header(file);
    leasing::write_spares(file, leases, clock, context.now, context.now - 1000s);
    return file.take();
  }
  Claim lease(uint16_t number) const {
    return {.until = context.now + 1min * number,
            .address = address(10 + number),
            .generation = number,
            .renewed = number * 50'000'000U,
            .phone = phone(number),
            .state = Claim::State::firm,
            .nonce = static_cast<uint16_t>(number * 80),
            .length = 1h};
  }

  IdleHost host;
  Context context{settings(false), host, {1}, 1, Time{}};
  table::Clock clock{context};
};

TEST_F(SpareCopies, AreRecalledWholeAndNeverShorter) {
  std::vector<Claim> leases;
  for (uint16_t number = 1; number <= 50; ++number) leases.push_back(lease(number));
  const std::vector<Claim> recalled = leasing::Store(context, clock, file_of(leases)).recall();
  ASSERT_EQ(recalled.size(), leases.size());
  for (size_t index = 0; index < leases.size(); ++index) {
    Claim expected = leases[index];
    EXPECT_GE(recalled[index].until, expected.until);
    EXPECT_LE(recalled[index].until, expected.until + 2s);
    expected.deadline = clock.reading_at(std::exchange(expected.until, recalled[index].until));
    EXPECT_EQ(recalled[index], expected);
  }
}

TEST_F(SpareCopies, InAnEntryThatIsCutShortAreNotBelieved) {
  const Buffer whole = file_of(std::array{lease(1), lease(2)});
  const Bytes entry = store::read(whole).entries.at(0);
  Writer file;
  store::write_header(file);
  store::write_entry(file, entry.first(entry.size() - 1));
  EXPECT_TRUE(leasing::Store(context, clock, file.bytes()).recall().empty());
}

}  // namespace
}  // namespace tidemesh::roaming::test
