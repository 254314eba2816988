#pragma once

#include <string>
#include <vector>

#include "lab/whatif/decisions.h"
#include "lab/whatif/study.h"

namespace tariff::lab::whatif {

// The best allocation of a decision log's requests, on the operator's fleet and on changed ones. Worth is
// over the baselines', a second.
struct Forecast {
  struct Result {
    std::string title;
    double worth = 0;
    double lanes = 0;
    double refused_share = 0;
  };

  std::vector<std::string> assumptions;
  std::vector<Result> cases{};        // today's first
  std::vector<Purchase> purchases{};  // the most worth for its cost first
};

absl::StatusOr<Forecast> MakeForecast(const Decisions& decisions, Questions questions);
std::string ToText(const Forecast& forecast);
std::string ToJson(const Forecast& forecast);

}  // namespace tariff::lab::whatif
