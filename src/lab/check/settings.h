#pragma once

#include <optional>
#include <vector>

#include "lab/check/summary.h"

namespace tariff::lab::check {

// Which of the operators' settings count, and when. A change counts from when it is submitted, and the
// setting before it until the change must be in force. A scope is a region, or nothing for the fleet.
class Settings {
 public:
  using Scope = std::optional<int>;
  struct Change {
    const Event* event;
    Duration submitted;
    uint64_t version;
    Duration in_force;
    // When the first request was sent whose answer shows it, or else `in_force`.
    Duration arrived;
  };
  // Lane-microseconds, each at its class's weight.
  struct Budgets {
    double lowest;  // of those that have arrived
    double highest;
  };

  // `fleet` outlives it.
  Settings(const Fleet& fleet, const Summary& summary);

  // Every acknowledged change, by version.
  const std::vector<Change>& ChangesIn(Scope scope) const {
    return changes_[scope.value_or(fleet_.regions())];
  }
  // Those that count in the window that starts at `start`.
  Budgets BudgetsAt(Scope scope, Duration start) const;
  // Whether any scope has two budgets in that window.
  bool Changing(Duration start) const;
  // The depths that some policy allows which counts between the two times.
  Depths Allowed(int region, Duration from, Duration to) const;

 private:
  // Calls `visit` with each change of this kind and region that counts, and with null if the first setting
  // does.
  template <class Visit>
  void EachInPlay(Scope scope, Event::Kind kind, Duration from, Duration to, const Visit& visit) const;

  const Fleet& fleet_;
  std::vector<std::vector<Change>> changes_;  // by region, then the fleet's
};

}  // namespace tariff::lab::check
