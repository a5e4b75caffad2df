// Random orders among random faults. After the heal, each phone's last order must hold everywhere.
#include "records/admissions.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::Record;
using records::RecordSet;

constexpr size_t kRouters = 6;
constexpr size_t kPhones = 12;
constexpr Duration kYear = 365 * 24h;

class Storm {
 public:
  // With `true_clocks` every router has a time server. Otherwise each wall clock is wrong by up to 50 years.
  Storm(uint64_t seed, bool true_clocks)
      : random_(seed), net_(town(kRouters, 1, seed)), true_clocks_(true_clocks) {
    give(0, [&] { admit(at(0), visitor(kPhones), 1h); });
    net_.run(10s);
    if (random_.chance(0.5)) change_key();
    heal();
  }

  void run() {
    if (random_.chance(0.5)) change_key();
    for (int step = 0; step < 150; ++step) {
      const size_t router = random_.below(kRouters);
      random_.chance(0.8) ? order(router, visitor(random_.below(kPhones))) : fault(router);
      net_.run(random_.between(200ms, random_.chance(0.1) ? 10s : 400ms));
    }
    heal();
    EXPECT_TRUE(records_agree(net_));
    for (size_t router = 0; router < kRouters; ++router) {
      for (const auto& [phone, last] : bans_)
        ASSERT_EQ(banned_phones(at(router)).contains(phone), last.until == kNever) << to_string(phone);
      for (const auto& [phone, last] : admissions_) {
        const Duration error =
            std::max(admitted_until(at(router), phone), net_.now()) - std::max(last.until, net_.now());
        ASSERT_LE(std::chrono::abs(error) / 1s, 3) << to_string(phone);
      }
    }
  }

  // Any router may restart and then give orders alone, so that nothing can put some of them in order. The
  // stricter must then win, and an order that every other had reached must hold whatever it is.
  void run_with_no_clock_to_trust() {
    anything_goes_ = true;
    for (int step = 0; step < 150; ++step) {
      const size_t router = random_.below(kRouters);
      random_.chance(0.6) ? order(router, visitor(random_.below(kPhones))) : fault(router);
      net_.run(random_.between(3s, 6s));
    }
    heal();
    expect_last_orders(true);
    for (size_t number = 0; number < kPhones; ++number) {
      const size_t router = random_.below(kRouters);
      const Mac phone = visitor(number);
      bans_[phone] = {net_.now(), give(router, [&] { unban(at(router), phone); })};
      admissions_[phone] = {kNever, give(router, [&] { admit(at(router), phone, 24h); })};
    }
    for (const auto& [notices, expiring] : old_disks_) {
      const size_t router = random_.below(kRouters);
      net_.run(10s);
      net_.start(router, Settings(net_.context(router).settings));
      load(router, notices, expiring);
    }
    heal();
    expect_last_orders(false);
  }

 private:
  struct Last {
    Time until;  // of the admission or the ban
    std::vector<Record> records;
    bool ending = false;
  };

  RecordSet& at(size_t router) { return net_[router].admin.records; }
  void expect_last_orders(bool only_strict) {
    EXPECT_TRUE(records_agree(net_));
    for (const auto& [phone, last] : bans_) {
      const bool strict = last.until == kNever;
      if (only_strict && !strict) continue;
      EXPECT_EQ(banned_phones(at(0)).contains(phone), strict) << to_string(phone);
    }
    for (const auto& [phone, last] : admissions_) {
      if (only_strict && !last.ending) continue;
      EXPECT_EQ(admitted_until(at(0), phone) <= net_.now(), last.ending) << to_string(phone);
    }
  }
  void load(size_t router, Bytes notices, Bytes expiring) {
    load_notices_file(at(router), notices);
    const records::ExpiringFile loaded(at(router), expiring);
  }
  void change_key() { ++secret_.emplace(secret_.value_or(SecretKey())).bytes[0]; }
  void reload(size_t router) {
    secrets_.at(router) = secret_;
    if (secret_) net_.context(router).settings.operator_key = public_key_of(*secret_);
  }

  std::vector<Record> give(size_t router, const std::function<void()>& order) {
    const Duration error = true_clocks_ ? 0s : random_.between(0s, 100 * kYear) - 50 * kYear;
    at(router).consult_wall_clock(57 * kYear + net_.now().time_since_epoch() + error, true_clocks_);
    std::vector<Record> drafts = at(router).draft(order);
    for (Record& draft : drafts) {
      if (const auto& secret = secrets_.at(router); secret && needs_signature(draft))
        draft = signed_with(*secret, draft);
      at(router).merge(draft);
    }
    return drafts;
  }

  void order(size_t router, Mac phone) {
    // Nothing can date the order of a router that has no true clock, and has met no other since its start.
    if (!true_clocks_ && !anything_goes_ && restarted_.contains(router)) return;
    RecordSet& set = at(router);
    if (random_.chance(0.5)) {
      const bool lift = banned_phones(set).contains(phone) && random_.chance(0.6);
      bans_[phone] = {lift ? net_.now() : kNever,
                      give(router, [&] { lift ? unban(set, phone) : ban(set, phone, ""); })};
    } else {
      const bool end = admitted_until(set, phone) > net_.now() && random_.chance(0.4);
      const Seconds length = end ? 0s : Seconds(10 << random_.below(20));
      admissions_[phone] = {net_.now() + length, give(router, [&] { admit(set, phone, length); }), end};
    }
  }

  void fault(size_t router) {
    const size_t link = random_.below(kRouters - 1);
    switch (random_.below(8)) {
      case 0:
        return restart(router, random_.chance(0.3));
      case 1:
      case 2:
        return reload(router);
      case 3:
      case 4:
        return net_.cut(link, link + 1);
      default:
        return net_.mend(link, link + 1);
    }
  }

  void restart(size_t router, bool wiped) {
    if (!true_clocks_ && !anything_goes_ && router == 0) return;  // so that one clock runs throughout
    const Buffer notices = notices_file(at(router));
    const Buffer expiring = records::ExpiringFile(at(router), {}).whole();
    net_.start(router, Settings(net_.context(router).settings));
    restarted_.insert(router);
    if (wiped) {
      for (auto* orders : {&bans_, &admissions_})
        std::erase_if(*orders, [&](const auto& each) { return !survives(each.second); });
    } else {
      load(router, notices, expiring);
      old_disks_.emplace_back(notices, expiring);
    }
  }

  bool survives(const Last& order) {
    return std::ranges::all_of(order.records, [&](const Record& record) {
      for (size_t router = 0; router < kRouters; ++router) {
        const std::optional<Record> held = at(router).find(record.name);
        if (held && (record.void_from ? held->void_from.has_value() : held->rank() == record.rank()))
          return true;
      }
      return false;
    });
  }

  // With the last reloads, and `enrol` at each router that asks for it.
  void heal() {
    for (size_t router = 0; router < kRouters; ++router) {
      if (router > 0) net_.mend(router - 1, router);
      reload(router);
    }
    net_.run(30s);
    for (size_t router = 0; router < kRouters; ++router) {
      for (const Record& record : at(router).lasting()) {
        if (secret_ && !signed_by(public_key_of(*secret_), record))
          at(router).hear(signed_with(*secret_, record));
      }
      net_.run(5s);
    }
    restarted_.clear();
  }

  Random random_;
  AdminNet net_;
  const bool true_clocks_;
  std::optional<SecretKey> secret_;
  std::array<std::optional<SecretKey>, kRouters> secrets_;
  bool anything_goes_ = false;
  std::set<size_t> restarted_;
  std::vector<std::pair<Buffer, Buffer>> old_disks_;
  std::map<Mac, Last> bans_;
  std::map<Mac, Last> admissions_;
};

class TheLastOrderHolds : public testing::TestWithParam<int> {};

TEST_P(TheLastOrderHolds, ThroughSplitsRestartsWipesWrongClocksAndChangesOfKey) {
  Storm storm(GetParam(), GetParam() % 2 == 0);
  for (int round = 0; round < 2; ++round) storm.run();
}

TEST_P(TheLastOrderHolds, OrTheStricterWhereNothingCanOrderThem) {
  Storm(GetParam(), false).run_with_no_clock_to_trust();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TheLastOrderHolds, testing::Range(1, 13));

}  // namespace
}  // namespace tidemesh::test
