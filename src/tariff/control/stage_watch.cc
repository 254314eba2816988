#include "tariff/control/stage_watch.h"

#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/stage_change.h"
#include "tariff/economy/utf8.h"

namespace tariff {
namespace {

using Rollout = wire::Rollout;

constexpr Duration kDecisionPeriod = FromMillis(500);
constexpr size_t kLongestCause = 400;

}  // namespace

void StageWatch::Adopt(const SnapshotPtr& snapshot) {
  snapshot_ = snapshot;
  std::map<uint32_t, Entry> before = std::exchange(steps_, {});
  for (const PipelinePtr& pipeline : snapshot->pipelines().all()) {
    if (!pipeline->staged()) continue;
    const Rollout& rollout = pipeline->table().rollout();
    for (const Rollout::Step step : {Rollout::USERS, rollout.step()}) {
      const uint32_t key = StepKey(rollout, step);
      steps_.insert(before.extract(key));
      steps_[key].pipeline = pipeline;
      steps_[key].step = step;
    }
  }
}

void StageWatch::OnReport(Time now, const wire::GatewayReport& report) {
  for (const wire::ArmReport& arms : report.arms()) {
    if (const auto found = steps_.find(arms.step()); found != steps_.end())
      found->second.book.Add(now, found->second.rollout(), arms);
  }
}

wire::ChangeRequest StageWatch::Entry::Move(Rollout::Step to, const std::string& cause) const {
  wire::ChangeRequest request = MakeMove(pipeline->table(), to);
  request.set_id(Random::Mix(Random::Mix(rollout().id()) + to));
  request.set_reason(WholeLetters(cause.substr(0, kLongestCause)));
  request.mutable_move_stage()->set_cause(request.reason());
  *request.mutable_move_stage()->mutable_findings() = book.Findings(rollout());
  return request;
}

std::optional<wire::ChangeRequest> StageWatch::Decide(Time now) {
  if (steps_.empty() || now < decided_at_ + kDecisionPeriod) return std::nullopt;
  decided_at_ = now;
  for (const auto& [key, entry] : steps_) {
    if (const std::string harm = entry.book.Harm(entry.rollout()); !harm.empty())
      return entry.Move(Rollout::ROLLED_BACK, harm);
  }
  for (const auto& [key, entry] : steps_) {
    if (!entry.current() || !entry.book.Findings(entry.rollout()).waiting().empty()) continue;
    // Other changes may have come between, such as the removal of a class that it names.
    if (const absl::Status fits = Promoted(snapshot_->policy(), entry.pipeline->name()).status(); !fits.ok())
      return entry.Move(Rollout::ROLLED_BACK, absl::StrCat("it no longer fits the policy: ", fits.message()));
    return entry.Move(NextStep(entry.rollout()), "its users fared within the limits");
  }
  return std::nullopt;
}

void StageWatch::Describe(wire::FleetStatus& status) const {
  for (const auto& [key, entry] : steps_) {
    if (!entry.current()) continue;
    Rollout& shown = (*status.mutable_rollouts())[entry.pipeline->name()] = entry.rollout();
    shown.clear_candidate();
    *shown.mutable_findings() = entry.book.Findings(entry.rollout());
  }
  const std::optional<std::string> moved = StagedProduct(snapshot_->state().change());
  if (const PipelinePtr pipeline = moved ? snapshot_->pipelines().Named(*moved) : nullptr)
    status.mutable_rollouts()->insert({pipeline->name(), pipeline->table().rollout()});
}

}  // namespace tariff
