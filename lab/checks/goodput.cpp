#include "checks/goodput.hpp"

#include <numeric>

#include "capacity/optimum.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kStarvation = 10s;
// The optimum is worked out for each second, or for this many slices of a longer run.
constexpr int kMostSlices = 100;

struct Period {
  Duration from;
  Duration to;
};

// One phone's transfers in one direction.
struct User {
  std::span<const Stay> stays;
  std::vector<Period> busy;  // in order, and apart
  bool several = false;      // it has had two connections at once
  std::vector<Delivery> deliveries;
  double fair_kbit = 0;
  // While it stood beside phones that have one connection: what it got, and what they got on average.
  double own_kbit = 0;
  double others_kbit = 0;

  double seconds_in(Period period) const {
    Duration sum{};
    for (const auto [from, to] : busy)
      sum += std::max(0us, std::min(to, period.to) - std::max(from, period.from));
    return to_seconds(sum);
  }

  std::span<const Delivery> deliveries_in(Period period) const {
    return {std::ranges::lower_bound(deliveries, period.from, {}, &Delivery::t),
            std::ranges::lower_bound(deliveries, period.to, {}, &Delivery::t)};
  }

  double kbit_in(Period period) const {
    double bytes = 0;
    for (const Delivery& delivery : deliveries_in(period)) bytes += delivery.bytes;
    return bytes / 125;
  }

  bool starved() const {
    return std::ranges::any_of(busy, [this](Period period) {
      Duration fed = period.from;
      for (const Delivery& delivery : deliveries_in(period)) {
        if (delivery.t - std::exchange(fed, delivery.t) >= kStarvation) return true;
      }
      return period.to - fed >= kStarvation;
    });
  }

  // A phone that is off the air is still where it last stood.
  RouterIndex place(Duration t) const {
    return std::ranges::upper_bound(stays.subspan(1), t, {}, &Stay::begin)[-1].router;
  }
};

// The lab gives a phone's own Wi-Fi no limit, so one such phone would outweigh all the others.
bool met_no_limit(const Scenario& scenario, const User& user) {
  return std::ranges::any_of(user.stays, [&](const Stay& stay) {
    const RouterSpec& router = scenario.routers[stay.router];
    return router.uplink && !router.provider_kbps && user.seconds_in({stay.begin, stay.end}) > 0;
  });
}

std::vector<User> users_of(const Inquiry& inquiry, Verb transfer) {
  std::map<PhoneIndex, User> all;
  for (uint32_t index = 0; index < inquiry.scenario.steps.size(); ++index) {
    const Step& step = inquiry.scenario.steps[index];
    const Duration end = std::min(step.t + step.length, inquiry.end);
    if (step.verb != transfer || end <= step.t) continue;
    User& user = all[step.phone];
    user.several = user.several || (!user.busy.empty() && step.t < user.busy.back().to);
    if (user.busy.empty() || user.busy.back().to < step.t) user.busy.push_back({step.t, end});
    user.busy.back().to = std::max(user.busy.back().to, end);
    std::ranges::copy(deliveries_of(inquiry.record, index), std::back_inserter(user.deliveries));
  }
  std::vector<User> users;
  for (auto& [phone, user] : all) {
    user.stays = inquiry.ledger.stays(phone);
    std::ranges::sort(user.deliveries, {}, &Delivery::t);
    if (!user.stays.empty() && !met_no_limit(inquiry.scenario, user)) users.push_back(std::move(user));
  }
  return users;
}

// Phones count where they stand in the middle of the slice.
void share_slice(std::vector<User>& users, const Supply& supply, Period slice) {
  const Duration middle = (slice.from + slice.to) / 2;
  std::vector<double> phones(supply.arcs.size());
  std::vector<double> single_seconds(phones.size());
  std::vector<double> single_kbit(phones.size());
  for (const User& user : users) {
    const RouterIndex router = user.place(middle);
    phones[router] += user.seconds_in(slice) > 0;
    if (user.several) continue;
    single_seconds[router] += user.seconds_in(slice);
    single_kbit[router] += user.kbit_in(slice);
  }
  const std::vector<double> rates = fair_rates(supply, phones);
  for (User& user : users) {
    const RouterIndex router = user.place(middle);
    if (rates[router] != kUnlimited) user.fair_kbit += rates[router] * user.seconds_in(slice);
    if (!user.several || single_seconds[router] == 0) continue;
    user.own_kbit += user.kbit_in(slice);
    user.others_kbit += single_kbit[router] / single_seconds[router] * user.seconds_in(slice);
  }
}

Goodput::Rates rates_of(std::vector<double> kbps) {
  std::ranges::sort(kbps);
  return {.total = std::accumulate(kbps.begin(), kbps.end(), 0.0),
          .p50 = kbps[(kbps.size() - 1) / 2],
          .p10 = kbps[(kbps.size() - 1) / 10],
          .min = kbps.front()};
}

}  // namespace

std::span<const Delivery> deliveries_of(const Record& record, uint32_t step) {
  return {std::ranges::lower_bound(record.deliveries, step, {}, &Delivery::step),
          std::ranges::upper_bound(record.deliveries, step, {}, &Delivery::step)};
}

std::optional<Goodput> measure_goodput(const Inquiry& inquiry, Verb transfer) {
  std::vector<User> users = users_of(inquiry, transfer);
  if (users.empty()) return std::nullopt;
  Truth truth(inquiry.scenario);
  const Duration slice = std::max<Duration>(1s, inquiry.end / kMostSlices);
  for (Duration t = 0s; t < inquiry.end; t += slice) {
    truth.advance(t + slice / 2);
    share_slice(users, supply_of(inquiry.scenario, truth, transfer), {t, t + slice});
  }
  const Period run{0s, inquiry.end};
  std::vector<double> got, fair, advantages;
  for (const User& user : users) {
    got.push_back(user.kbit_in(run) / user.seconds_in(run));
    fair.push_back(user.fair_kbit / user.seconds_in(run));
    if (user.others_kbit > 0) advantages.push_back(user.own_kbit / user.others_kbit);
  }
  return Goodput{.phones = users.size(),
                 .starved = static_cast<size_t>(std::ranges::count_if(users, &User::starved)),
                 .got = rates_of(got),
                 .optimum = rates_of(fair),
                 .advantage = Spread::of(advantages)};
}

}  // namespace tidemesh::lab
