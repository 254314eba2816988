#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tariff/control/report_book.h"

namespace tariff {

// Finds the drains whose hosts have gone, so that a fleet whose machines come and go gathers none. A number
// names a place that the next host will take, so its drain stays, as does a label's, unless the policy
// has cells and none lists it.
class EndedDrains {
 public:
  // Long enough for a host to restart and load its models.
  static constexpr Duration kAbsence = std::chrono::minutes(5);

  // Call it every second or more often. Time in which it is not called, or a region is not heard, does not
  // count.
  std::vector<std::string> Find(Time now, const Snapshot& snapshot, const ReportBook& reports);

 private:
  std::map<std::string, Time> absent_since_;
  // The drained names that that version knows.
  std::set<std::string> places_;
  Version listed_for_{};
  Time called_at_ = kLongAgo;
};

}  // namespace tariff
