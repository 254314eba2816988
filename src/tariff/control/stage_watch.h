#pragma once

#include <map>
#include <optional>

#include "tariff/policy/snapshot.h"
#include "tariff/stage/step_book.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// Follows the rollouts that are under way. Every coordinator has every gateway's reports and keeps one of
// these, so a new planner goes on where the last one stopped.
class StageWatch {
 public:
  void Adopt(const SnapshotPtr& snapshot);
  void OnReport(Time now, const wire::GatewayReport& report);

  // For the planner: a rollback or a promotion that is due. Rollbacks come first.
  std::optional<wire::ChangeRequest> Decide(Time now);
  // Lists those under way, and one that the last change ended.
  void Describe(wire::FleetStatus& status) const;

 private:
  struct Entry {
    PipelinePtr pipeline;
    wire::Rollout::Step step{};
    StepBook book;

    const wire::Rollout& rollout() const { return pipeline->table().rollout(); }
    bool current() const { return step == rollout().step(); }
    wire::ChangeRequest Move(wire::Rollout::Step to, const std::string& cause) const;
  };

  SnapshotPtr snapshot_;
  // By `StepKey`. The first step's users keep the candidate during the second, and are still watched.
  std::map<uint32_t, Entry> steps_;
  Time decided_at_ = kLongAgo;
};

}  // namespace tariff
