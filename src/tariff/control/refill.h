#pragma once

#include <optional>
#include <string>

#include "tariff/control/coordinator.h"
#include "tariff/control/quorum.h"
#include "tariff/control/report_book.h"
#include "tariff/control/store_link.h"

namespace tariff {

// What to write to a store that lacks the fleet's newest version: one that is new, has lost versions, or has
// been restored from a backup.
class Refill {
 public:
  Refill(const CoordinatorConfig& config, const MeshRole& mesh, StoreLink& store, const Quorum& quorum,
         const ReportBook& reports)
      : config_(config), mesh_(mesh), store_(store), quorum_(quorum), reports_(reports) {}

  // Nothing, until enough colleagues have said what they hold. The store must be behind.
  std::optional<wire::State> Propose(Time now);
  // Says why an empty store gets no first policy, if that is for want of a colleague.
  absl::Status CheckCanStart() const;

 private:
  // The highest number that it has seen in the store or at a colleague.
  Version Highest() const;
  bool MayStartFleet() const;
  // The address of one that is not heard, or null.
  const std::string* SilentColleague() const;
  bool MayRefill(Time now) const;
  wire::State Refilled(Time now, Version stored);
  std::optional<wire::State> First() const;
  std::optional<wire::State> TakenUp(Time now, const Snapshot& restored) const;

  const CoordinatorConfig& config_;
  const MeshRole& mesh_;
  StoreLink& store_;
  const Quorum& quorum_;
  const ReportBook& reports_;
};

}  // namespace tariff
