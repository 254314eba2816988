#pragma once

#include <map>
#include <optional>
#include <string>

#include "tariff/budget/census.h"
#include "tariff/budget/giver.h"
#include "tariff/control/report_book.h"

namespace tariff {

// One planner's census of each region: takes it from the reports, tells the givers, and stores it.
class CensusBook {
 public:
  // Call it several times a second, and with each version.
  void Take(Time now, const Snapshot& snapshot, const ReportBook& reports);
  const budget::Census* Find(const std::string& region) const;

  // The most that so many lanes of the region's silent hosts can weigh.
  budget::WeightedLanes WeighSilent(const Snapshot& snapshot, const std::string& region,
                                    budget::PlainLanes lanes) const;

  // Tells each giver, by the region of its cap, what silent hosts may be spending.
  void Inform(Time now, const Snapshot& snapshot, std::map<std::string, budget::Giver>& givers) const;

  // The census for the version after that of the last Take, if it should be stored now. Unless a version is
  // written `anyway`, changes are gathered.
  using Rows = google::protobuf::RepeatedPtrField<wire::Census>;
  std::optional<Rows> Propose(Time now, const Snapshot& snapshot, bool anyway);

 private:
  struct Region {
    wire::Census stored;
    budget::Census census;
  };

  void BoundUnheard(Time now, const Snapshot& snapshot, const std::string& scope, budget::Giver& giver) const;
  void Take(Time now, const Snapshot& snapshot, const ReportBook& reports, const wire::Census& row);

  std::map<std::string, Region> regions_;
  Version version_{};
  Time taken_at_ = kLongAgo;
  Time resumed_at_ = kLongAgo;
  Time urgent_since_ = kNever;
};

}  // namespace tariff
