#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "tariff/budget/giver.h"
#include "tariff/control/census_book.h"
#include "tariff/control/lease_post.h"
#include "tariff/control/report_book.h"
#include "tariff/control/roll_call.h"
#include "tariff/control/tenure.h"

namespace tariff {

// The planner's side of leased budgets: a giver for each cap, while this coordinator is in office.
class Leasing {
 public:
  Leasing(const MeshRole& mesh, const Quorum& quorum, Tenure& tenure, RollCall& rolls, LeasePost& post,
          const ReportBook& reports)
      : mesh_(mesh), quorum_(quorum), tenure_(tenure), rolls_(rolls), post_(post), reports_(reports) {}

  void OnHolding(Time now, const wire::Holding& holding);
  void OnRolls(Time now, const Peer& colleague, const wire::Rolls& rolls) {
    if (rolls_.OnMessage(colleague, rolls)) wake_at_ = now;
  }
  Time NextWake() const { return wake_at_; }
  // Call it then, with each version, and several times a second.
  void Tick(Time now);

  // What silent matchers hold: of each region's cap, or else of the fleet's, and of the fleet's in all.
  LaneTotals Stranded(Time now) const;
  // Whether a matcher waits for the next call below.
  bool AwaitsEntry(Time now) const;
  // The caps of the next version, if their floors should change. Only call it to store that at once. Unless
  // a version is written `anyway`, changes that can wait are gathered.
  std::optional<google::protobuf::RepeatedPtrField<wire::Cap>> ProposeFloors(Time now, bool anyway);
  // The same for its census.
  std::optional<CensusBook::Rows> ProposeCensus(Time now, bool anyway);

 private:
  void Follow(Time now);
  void KeepToReleased();
  budget::Giver* Find(const std::string& region);

  const MeshRole& mesh_;
  const Quorum& quorum_;
  Tenure& tenure_;
  RollCall& rolls_;
  LeasePost& post_;
  const ReportBook& reports_;
  // By the region of their cap. All are of the office `epoch_`, and have seen the version `followed_`.
  std::map<std::string, budget::Giver> givers_;
  Version epoch_{};
  SnapshotPtr followed_;
  // The versions that a refill could go back to, apart from `followed_`: the last released one, and any
  // since.
  std::deque<SnapshotPtr> earlier_;
  CensusBook census_;
  Time wake_at_ = kNever;
  Time granted_at_ = kLongAgo;
  Time proposed_at_ = kLongAgo;
};

}  // namespace tariff
