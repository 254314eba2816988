#pragma once

#include <optional>
#include <string_view>

#include "tariff/economy/catalog.h"

// While a change is staged, a product's users are in two arms: the stable table's and the candidate's. Both
// use one catalog, which has the depths of either, so they share prices, paces, calls and routes.
namespace tariff {

// Ends the name of a candidate's depth if a stable one has that name and other stages. No policy may use `~`.
inline constexpr std::string_view kCandidateSuffix = "~new";

struct Arm {
  // The joint catalog, with the names, qualities and enabled depths of this arm's table.
  Catalog catalog;
  Duration deadline;
  // Its users are served this depth whatever the price: that of a trial, or a pin that the other arm lacks.
  std::optional<int> fixed_depth;
  bool on_trial = false;
};

inline bool IsUnderWay(const wire::Rollout& rollout) { return rollout.has_candidate(); }
inline bool IsTrial(const wire::Rollout& rollout) { return !rollout.trial_depth().empty(); }

bool SameStages(const wire::Policy::Depth& a, const wire::Policy::Depth& b);

// The stable table, followed by the scorers and depths that only its candidate has. A scorer is disabled, and
// a depth pinned, only if that holds for both.
wire::Policy::Product JointTable(const wire::Policy::Product& stable);

}  // namespace tariff
