#pragma once

#include <optional>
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

  // The fewest hosts, in today's mix of classes and regions, for some multiple of the traffic. A number is
  // absent if a cap leaves no way to it.
  struct Size {
    double traffic = 1;
    std::optional<int64_t> for_todays_worth;
    std::optional<int64_t> for_baselines;
  };

  std::vector<std::string> assumptions;
  std::vector<Result> cases{};  // today's first
  std::vector<Size> sizes{};
  std::vector<Purchase> purchases{};  // the most worth for its cost first
};

absl::StatusOr<Forecast> MakeForecast(const Decisions& decisions, Questions questions);
std::string ToText(const Forecast& forecast);
std::string ToJson(const Forecast& forecast);

}  // namespace tariff::lab::whatif
