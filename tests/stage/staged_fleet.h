#pragma once

#include <functional>
#include <optional>

#include "failures/trial.h"
#include "tariff/admin/response.h"
#include "tariff/admin/stage_change.h"
#include "tariff/economy/arms.h"
#include "tariff/policy/named.h"

namespace tariff::lab {

using PolicyEdit = std::function<void(wire::Policy&)>;

inline PolicyEdit SetDeadline(double ms) {
  return [ms](wire::Policy& policy) { policy.set_deadline_ms(ms); };
}
inline PolicyEdit SetDisabled(std::vector<std::string> scorers, bool disabled = true) {
  return [scorers = std::move(scorers), disabled](wire::Policy& policy) {
    for (const std::string& name : scorers) Named(*policy.mutable_scorers(), name)->set_disabled(disabled);
  };
}

// A simulated fleet of one product, and an operator who stages changes to it.
class StagedFleet : public Trial {
 public:
  using Trial::Trial;

  static wire::Rollout Terms(double step_s = 10, const std::string& trial_depth = "") {
    wire::Rollout terms = DefaultTerms(180, !trial_depth.empty());
    terms.set_step_s(step_s);
    terms.set_trial_depth(trial_depth);
    return terms;
  }

  wire::AdminResponse Ask(const wire::AdminRequest& request) {
    const auto answer = std::make_shared<std::optional<wire::AdminResponse>>();
    run().Ask(request, [answer](Time, const wire::AdminResponse& response) { *answer = response; });
    for (int wait = 0; wait < 3000 && !*answer; ++wait) run().RunUntil(run().now() + 10ms);
    return answer->value();
  }
  absl::Status Change(wire::ChangeRequest change) {
    wire::AdminRequest request;
    change.set_id(Random::Mix(Random::Mix(run().scenario().seed) + ++changes_));
    *request.mutable_change() = std::move(change);
    return StatusOf(Ask(request));
  }
  wire::Policy Policy() {
    wire::AdminRequest request;
    request.mutable_read();
    return Ask(request).state().policy();
  }

  void Stage(const PolicyEdit& edit, const wire::Rollout& terms = Terms()) {
    run().RunUntil(std::max<Duration>(run().now(), 5s));
    wire::ChangeRequest change;
    edit(*change.mutable_stage()->mutable_change()->mutable_apply()->mutable_policy() = Policy());
    *change.mutable_stage()->mutable_terms() = terms;
    ASSERT_EQ(Change(change), absl::OkStatus());
  }
  // Returns once the rollout is at that step or a later one, or the run is nearly over.
  wire::Rollout Await(wire::Rollout::Step step = wire::Rollout::PROMOTED) {
    while (Policy().rollout().step() < step && run().now() < run().scenario().duration - 2s)
      run().RunUntil(run().now() + 250ms);
    return Policy().rollout();
  }
  wire::Findings Findings() { return Status().rollouts().at("default").findings(); }

 private:
  uint64_t changes_ = 0;
};

}  // namespace tariff::lab
