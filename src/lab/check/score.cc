#include "lab/check/score.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <thread>

#include "lab/check/second_market.h"

namespace tariff::lab::check {
namespace {

// Against a typical baseline's worth.
constexpr double kPrecision = 1e-4;
constexpr double kUnservedWorth = -100;
constexpr double kNegligiblePricePerMs = 2e-4;
constexpr unsigned kMostThreads = 8;

class Scorer {
 public:
  Scorer(const Evidence& evidence, int second)
      : evidence_(evidence),
        fleet_(evidence.fleet),
        index_(second),
        second_(evidence.summary.seconds(second)),
        markets_(SecondMarket::OfSecond(evidence, second)) {}

  ScoredSecond Score() && {
    double requests = 0;
    double baseline_worth = 0;
    for (int crowd = 0; crowd < fleet_.crowds(); ++crowd) {
      score_.stranded.push_back(markets_.Stranded(crowd));
      if (score_.stranded.back()) continue;
      requests += static_cast<double>(second_.requests(crowd));
      baseline_worth += second_.baseline_worth(crowd);
      score_.on_time += static_cast<double>(second_.on_time(crowd));
      score_.lift += second_.delivered_worth(crowd) - second_.baseline_worth(crowd);
    }
    score_.changing = evidence_.settings.Changing(index_ * kSecond);
    if (requests == 0) return std::move(score_);
    score_.overloaded = markets_.Overloaded();
    if (score_.overloaded) {
      score_.baselines_that_fit = markets_.BaselinesThatFit(1);
      score_.lift = 0;
      if (score_.changing) score_.on_time = std::min(score_.on_time, score_.baselines_that_fit);
    } else if (baseline_worth > 0) {
      Compare(baseline_worth, baseline_worth / requests);
    }
    return std::move(score_);
  }

 private:
  void Compare(double baseline_worth, double typical) {
    SecondMarket::Sampled sampled = markets_.Requests(kUnservedWorth * typical);
    const Optimum optimum = markets_.Solve(sampled, typical, kPrecision);
    score_.best_lift = score_.best_lift_unstranded = optimum.bound + sampled.worth_error - baseline_worth;
    if (score_.changing) score_.lift = std::min(score_.lift, score_.best_lift);
    Describe(sampled.market, optimum, typical);
    SplitLoss(sampled, optimum);

    score_.stranded_budget = StrandedBudget();
    if (score_.stranded_budget <= 0) return;
    double& fleet_budget = sampled.market.limits.back().capacity;
    fleet_budget = std::max(1.0, fleet_budget - score_.stranded_budget);
    score_.best_lift_unstranded += markets_.Solve(sampled, typical, kPrecision).bound - optimum.bound;
  }

  // A silent region may still be spending, so what it spent in its last healthy second cannot go to the
  // others. That matters only as far as they could have used it.
  double StrandedBudget() const {
    double held = 0;
    double usable = 0;
    for (int region = 0; region < fleet_.regions(); ++region) {
      int last = index_;
      while (last > 0 && evidence_.outages.Silent(region, last)) --last;
      if (last == index_) {
        usable += evidence_.settings.BudgetsAt(region, index_ * kSecond).lowest;
        continue;
      }
      // The last second in which it was heard may be cut short, so take the one before.
      for (int hardware = 0; hardware < evidence_.scenario.class_count(); ++hardware) {
        held += evidence_.summary.seconds(std::max(0, last - 1)).granted(fleet_.Pool(region, hardware)) *
                evidence_.scenario.Weight(hardware);
      }
    }
    const double budget = evidence_.settings.BudgetsAt(std::nullopt, index_ * kSecond).lowest;
    return std::min(held, usable + held - budget) > 0 ? held : 0;
  }

  void Describe(const Market& market, const Optimum& optimum, double typical) {
    score_.pools.resize(fleet_.pools());
    score_.fleet_price = 1e3 * optimum.limit_prices.back();
    for (int index = 0; index < fleet_.pools(); ++index) {
      ScoredSecond::Pool& pool = score_.pools[index];
      pool.price = 1e3 * optimum.pool_prices[index];
      pool.wanted = pool.price > kNegligiblePricePerMs * typical;
      pool.scarce =
          pool.price - score_.fleet_price * fleet_.WeightOf(index) > kNegligiblePricePerMs * typical;
    }
    for (size_t index = 0; index < market.offers.size(); ++index) {
      const Market::Offer& offer = market.offers[index];
      if (offer.pool == fleet_.pools()) continue;
      score_.pools[offer.pool].best_spend += double{optimum.taken[index]} * offer.cost;
      score_.pools[offer.first_pool].best_spend += double{optimum.taken[index]} * offer.first_cost;
      score_.best_depths[offer.depth] += optimum.taken[index];
    }
  }

  // By duality, the distance to the optimum is each request's forgone surplus, plus the price of the
  // capacity that bought no answer.
  void SplitLoss(const SecondMarket::Sampled& sampled, const Optimum& optimum) {
    for (size_t buyer = 0; buyer < sampled.rows.size(); ++buyer) {
      AddRegret(sampled.market, sampled.market.buyers[buyer], sampled.rows[buyer], optimum.pool_prices);
    }
    for (int pool = 0; pool < fleet_.pools(); ++pool) {
      score_.losses[kWasted] +=
          optimum.pool_prices[pool] * (second_.granted(pool) - second_.nominal_cost(pool));
    }
    double rest = score_.best_lift - score_.lift;
    for (const double loss : score_.losses) rest -= loss;
    score_.losses[kIdle] = rest;
  }

  void AddRegret(const Market& market, const Market::Buyer& buyer, int row,
                 const std::vector<double>& prices) {
    const summary::Sample& sample = second_.sample();
    const auto surplus = [&](const Market::Offer& offer) { return offer.Surplus(prices); };
    const bool answered = sample.pool(row) >= 0;
    const Market::Offer given = answered ? markets_.Given(sample, row) : Market::Offer{};
    Market::Offer in_pool = given;
    double in_region = surplus(given);
    double anywhere = -std::numeric_limits<double>::infinity();
    for (const Market::Offer& offer : market.OffersOf(buyer)) {
      anywhere = std::max(anywhere, surplus(offer));
      if (fleet_.RegionOf(offer.pool) == fleet_.RegionOf(given.pool))
        in_region = std::max(in_region, surplus(offer));
      const bool same_pools = offer.pool == given.pool && offer.first_pool == given.first_pool &&
                              (offer.first_cost > 0) == (given.first_cost > 0);
      if (same_pools && surplus(offer) > surplus(in_pool)) in_pool = offer;
    }
    if (!answered) {
      score_.losses[kUnanswered] += buyer.weight * anywhere;
      return;
    }
    score_.depths[given.depth] += buyer.weight;
    score_
        .losses[given.cost + given.first_cost < in_pool.cost + in_pool.first_cost ? kTooShallow : kTooDeep] +=
        buyer.weight * (surplus(in_pool) - surplus(given));
    score_.losses[kWrongClass] += buyer.weight * (in_region - surplus(in_pool));
    score_.losses[kWrongRegion] += buyer.weight * (anywhere - in_region);
  }

  const Evidence& evidence_;
  const Fleet& fleet_;
  int index_;
  const summary::Second& second_;
  SecondMarket markets_;
  ScoredSecond score_;
};

}  // namespace

std::vector<ScoredSecond> ScoreSeconds(const Evidence& evidence) {
  std::vector<ScoredSecond> scores(evidence.summary.seconds_size());
  std::atomic<int> next = 0;
  std::vector<std::thread> threads(std::clamp(std::thread::hardware_concurrency(), 1U, kMostThreads));
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      for (int second = next++; second < std::ssize(scores); second = next++) {
        scores[second] = Scorer(evidence, second).Score();
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  return scores;
}

}  // namespace tariff::lab::check
