#pragma once

#include <map>
#include <string>
#include <vector>

#include "fennel/value_model.h"
#include "lab/sim/outcome.h"
#include "lab/whatif/subject.h"

namespace tariff::lab::whatif {

// As a user writes them. Without any question, a few common ones are asked.
struct Questions {
  std::vector<std::string> bigger_models;  // SCORER:COST[:GAIN], as factors
  std::vector<std::string> hosts;          // [CLASS:]FACTOR
  std::vector<std::string> lost_regions;
  std::vector<std::string> traffic;     // FACTOR, only of a decision log
  std::vector<std::string> host_costs;  // CLASS:AMOUNT, for every class or none
};

// One version of the world, and how it went.
struct Case {
  std::string title;
  Scenario scenario;
  // On what each scorer truly adds. The value model knows.
  fennel::ByScorer gain = fennel::kAllOnes;

  sim::Outcome outcome{};
  // By second, over the fleet.
  std::vector<sim::Outcome> course{};
  std::map<std::string, double> depth_shares{};
  // By region and class: the plans' mean price.
  std::vector<std::vector<double>> prices{};
};

// One more host of a class. Worth is for a second.
struct Purchase {
  std::string hardware;
  std::string region;  // where it is worth most
  double price = 0;
  double worth_by_price = 0;
  // From a run with more of them in that region.
  double worth_by_trial = 0;
  double cost = 1;

  // A class has no price where it is lacking, and its trial stands in.
  double WorthPerCost() const { return (price > 0 ? worth_by_price : worth_by_trial) / cost; }
};

struct Study {
  std::vector<std::string> assumptions;
  std::vector<Case> cases;          // today's first
  std::vector<Purchase> purchases;  // the most worth for its cost first
};

absl::StatusOr<Study> Conduct(const Subject& subject, Questions questions, int threads, bool quiet);

}  // namespace tariff::lab::whatif
