#pragma once

#include <vector>

#include "fennel/quality_table.h"
#include "lab/check/optimum.h"
#include "lab/check/score.h"

namespace tariff::lab::check {

// States one second of a run as markets. Each has the fleet's pools and one more, for requests left unserved.
// The fleet's budget is the last limit.
class SecondMarket {
 public:
  // `evidence` outlives it.
  static SecondMarket OfSecond(const Evidence& evidence, int second);
  // A second in which the faults and the rates of one moment last throughout. It has no `Requests`.
  static SecondMarket OfMoment(const Evidence& evidence, Duration time);

  bool Stranded(int crowd) const { return stranded_[crowd]; }
  // Those of the crowds that are not stranded.
  double RequestsInReach() const;
  // How many could get the baseline, if each crowd sent `demand` times its requests.
  double BaselinesThatFit(double demand) const;
  // Whether the baselines would not fit with a tenth more traffic.
  bool Overloaded() const;

  struct Sampled {
    Market market;
    std::vector<int> rows;  // each buyer's, in the sample
    // The exact worth that was delivered, less the sample's estimate of it.
    double worth_error = 0;
  };
  // A buyer for each sampled request that can be served. What the sample misjudges about the answers that
  // were really given, it misjudges about the optimum too. So the limits are moved by its error in the
  // answers' cost, and the bound is to be moved by its error in their worth.
  Sampled Requests(double unserved_worth) const;
  // Solves it. The market lists only offers on one host, and gains the handoffs that matter.
  Optimum Solve(Sampled& sampled, double worth_scale, double precision) const;
  // What a sampled request with an answer on time really got.
  Market::Offer Given(const summary::Sample& sample, int row) const;

 private:
  SecondMarket(const Evidence& evidence, Duration start);

  struct Pool {
    double hosts;
    double speed;
    std::vector<Duration> round_trip;  // by origin
  };
  // A sampled request.
  struct Asker {
    int crowd;
    int product;
    fennel::Qualities worth;
    // It pays its part of a cold start, but need not wait for it.
    fennel::ByScorer paid;
    fennel::ByScorer awaited;
  };
  // One host's part in an offer. It takes forever on a class that lacks the models.
  struct Leg {
    float cost;
    double elapsed;
  };

  void FindStranded();
  // In microseconds; at most 0 if the pool is out of reach.
  double TimeLeft(int crowd, int pool) const;
  bool Reaches(int crowd, int pool) const;
  Asker AskerAt(const summary::Sample& sample, int row) const;
  Leg LegOf(const Asker& asker, int hardware, int depth, Portion portion) const;
  // Each region's best handoff, if its surplus is above `bar`.
  void AddHandoffs(const Asker& asker, std::span<const double> prices, double bar,
                   std::vector<Market::Offer>& offers) const;
  // `extra` is added to each pool's capacity, and to the limits above it.
  Market WithLimits(const std::vector<double>& extra) const;
  void AddBuyer(const summary::Sample& sample, int row, double unserved_worth, Market& market) const;

  const Evidence& evidence_;
  const Fleet& fleet_;
  Duration start_;
  std::vector<double> requests_;  // by crowd
  std::vector<bool> stranded_;    // likewise
  std::vector<Pool> pools_;
  std::vector<Depths> allowed_;  // by region
};

}  // namespace tariff::lab::check
