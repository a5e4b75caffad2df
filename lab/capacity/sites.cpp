#include "capacity/sites.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <numeric>

#include "capacity/optimum.hpp"

namespace tidemesh::lab {
namespace {

// A phone that is cut off counts as having this, or it would make every geometric mean zero.
constexpr double kLeastKbps = 0.01;
// The most routers whose phones a guess lets share a new uplink.
constexpr size_t kCatchment = 100;
constexpr unsigned kMostThreads = 8;

}  // namespace

Planner::Planner(Supply supply, std::vector<double> phones, double provider_kbps)
    : supply_(std::move(supply)), phones_(std::move(phones)), provided_(provider_kbps * kYield) {
  std::ranges::replace(supply_.provider_kbps, kUnlimited, provided_);
}

Supply Planner::with(const std::vector<RouterIndex>& sites) const {
  Supply supply = supply_;
  for (const RouterIndex site : sites) supply.provider_kbps[site] = provided_;
  return supply;
}

Prospect Planner::prospect(const Supply& supply) const {
  const std::vector<double> rates = fair_rates(supply, phones_);
  std::vector<std::pair<double, double>> groups;
  for (RouterIndex router = 0; router < rates.size(); ++router)
    groups.emplace_back(rates[router], phones_[router]);
  std::ranges::sort(groups);
  const double all = std::accumulate(phones_.begin(), phones_.end(), 0.0);
  Prospect prospect;
  double slower = 0;
  double logarithms = 0;
  for (const auto& [rate, phones] : groups) {
    if (slower < all / 2) prospect.p50 = rate;
    if (slower < all / 10) prospect.p10 = rate;
    slower += phones;
    logarithms += phones * std::log(std::max(rate, kLeastKbps));
  }
  prospect.typical = std::exp(logarithms / all);
  return prospect;
}

Forecast Planner::forecast(const std::vector<RouterIndex>& sites) const {
  const Supply supply = with(sites);
  return {sites, prospect(shortest_paths_of(supply)), prospect(supply)};
}

// As if all that the site can give were shared, with no further limit, by the best number of routers round
// it.
double Planner::guess_gain(RouterIndex site, std::span<const double> rates) const {
  double onward = 0;
  for (const Supply::Arc& arc : supply_.arcs[site]) onward += arc.kbps;
  onward = std::min(onward, provided_);
  const auto use_at = [&](RouterIndex router) {
    return phones_[router] * std::max(rates[router], kLeastKbps);
  };
  const auto gain = [](double phones, double use, double more) {
    return phones > 0 ? phones * std::log1p(more / use) : 0;
  };
  std::vector<RouterIndex> queue{site};
  std::vector<bool> seen(rates.size());
  seen[site] = true;
  double phones = 0, use = 0, best = 0;
  for (size_t done = 0; done < std::min(queue.size(), kCatchment); ++done) {
    phones += phones_[queue[done]];
    use += use_at(queue[done]);
    best = std::max(best, gain(phones, use, onward));
    for (const Supply::Arc& arc : supply_.arcs[queue[done]]) {
      if (!seen[arc.to]) queue.push_back(arc.to);
      seen[arc.to] = true;
    }
  }
  return best + gain(phones_[site], use_at(site), provided_ - onward);
}

std::vector<Forecast> Planner::rank(const std::vector<RouterIndex>& chosen, size_t count) const {
  const Supply supply = with(chosen);
  const std::vector<double> nearest = fair_rates(shortest_paths_of(supply), phones_);
  const std::vector<double> optimum = fair_rates(supply, phones_);
  std::vector<std::pair<double, RouterIndex>> guesses;
  for (RouterIndex site = 0; site < phones_.size(); ++site) {
    if (supply.provider_kbps[site] == 0)
      guesses.emplace_back(guess_gain(site, nearest) + guess_gain(site, optimum), site);
  }
  std::erase_if(guesses, [](const auto& guess) { return guess.first == 0; });
  std::ranges::sort(guesses, std::greater());
  guesses.resize(std::min(guesses.size(), count));
  std::vector<Forecast> ranking(guesses.size());
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t index = next++; index < ranking.size(); index = next++) {
      std::vector<RouterIndex> sites = chosen;
      sites.push_back(guesses[index].second);
      ranking[index] = forecast(sites);
    }
  };
  std::vector<std::future<void>> workers(std::clamp(std::thread::hardware_concurrency(), 1U, kMostThreads));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
  std::ranges::stable_sort(ranking, std::greater(), &Forecast::worth);
  return ranking;
}

}  // namespace tidemesh::lab
