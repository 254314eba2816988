#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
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

  bool Stranded(int origin) const;
  // Those of the origins that are not stranded.
  double RequestsInReach() const;
  // How many could get the baseline, if each origin sent `demand` times its requests.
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
  // What a sampled request with an answer on time really got.
  Market::Offer Given(const summary::Sample& sample, int row) const;

 private:
  SecondMarket(const Evidence& evidence, Duration start);

  void AddPool(double hosts, double speed, absl::FunctionRef<Duration(int origin)> time_left);
  bool Reaches(int origin, int pool) const { return baseline_time_[pool] <= time_left_[origin][pool]; }
  // `extra` is added to each pool's capacity, and to the limits above it.
  Market WithLimits(const std::vector<double>& extra) const;
  void AddBuyer(const summary::Sample& sample, int row, double unserved_worth, Market& market) const;

  const Evidence& evidence_;
  const Fleet& fleet_;
  Duration start_;
  std::vector<double> requests_;                // by origin
  std::vector<double> hosts_;                   // by pool
  std::vector<double> baseline_cost_;           // likewise
  std::vector<double> baseline_time_;           // likewise
  std::vector<std::vector<double>> time_left_;  // by origin and pool
  std::vector<Depths> allowed_;                 // by region
};

}  // namespace tariff::lab::check
