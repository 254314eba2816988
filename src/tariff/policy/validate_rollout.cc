#include "tariff/policy/validate_rollout.h"

#include <algorithm>

#include "google/protobuf/util/message_differencer.h"
#include "tariff/economy/arms.h"
#include "tariff/policy/fault_finder.h"

namespace tariff {
namespace {

using google::protobuf::util::MessageDifferencer;
using Policy = wire::Policy;

constexpr double kLeastShare = 1e-4;
constexpr double kLongestStepS = 30 * 86'400;

bool StatesQuality(const Policy::Product& table) {
  return std::ranges::any_of(table.depths(), [](const Policy::Depth& depth) { return depth.quality() != 0; });
}

class RolloutChecker : FaultFinder {
 public:
  RolloutChecker(const Policy::Product& stable, std::vector<std::string> path)
      : FaultFinder(std::move(path)),
        stable_(stable),
        rollout_(stable.rollout()),
        candidate_(rollout_.candidate()) {}

  std::optional<PolicyFault> Run() {
    if (candidate_.has_rollout() || candidate_.name() != stable_.name() ||
        (rollout_.step() != wire::Rollout::USERS && rollout_.step() != wire::Rollout::REGION))
      Fail({"stage"}, "is damaged");
    if (!failed()) Keep(FindProductFault(candidate_, {"stage"}));
    for (const auto part :
         {&RolloutChecker::Terms, &RolloutChecker::Shared, &RolloutChecker::Room, &RolloutChecker::Trial}) {
      if (!failed()) (this->*part)();
    }
    return TakeFault();
  }

 private:
  void Terms() {
    Within({"stage", "share"}, rollout_.share(), kLeastShare, 0.5);
    Within({"stage", "step-time"}, rollout_.step_s(), 1, kLongestStepS);
    Within({"stage", "usual-refusals"}, rollout_.usual_refusals(), 0, 1);
    if (rollout_.has_fleet_deadline_ms())
      Within({"deadline_ms"}, rollout_.fleet_deadline_ms(), 1, kMaxMillis);
    const wire::Rollout::Limits& limits = rollout_.limits();
    if (limits.has_refusals()) Share({"stage", "max-refusals"}, limits.refusals());
    if (limits.has_latency_ms()) Within({"stage", "max-latency-ms"}, limits.latency_ms(), 0.01, kMaxMillis);
    if (limits.has_worth()) Share({"stage", "max-worth-loss"}, limits.worth());
    if (limits.has_quality()) Share({"stage", "max-quality-loss"}, limits.quality());
  }

  // What hosts and the learner hold once for all of a product's users.
  void Shared() {
    constexpr const char* kAlone =
        " is the same for all users, so a change of it cannot be staged; apply that by itself";
    if (!SameStages(stable_.depths(kBaseline), candidate_.depths(kBaseline)))
      Fail({"depths", candidate_.depths(kBaseline).name()}, "the baseline", kAlone);
    if (!MessageDifferencer::Equals(stable_.learning(), candidate_.learning()))
      Fail({"learning"}, "learning", kAlone);
    if (StatesQuality(stable_) != StatesQuality(candidate_))
      Fail({"depths"}, "whether depths state a quality", kAlone);
    for (Policy::Scorer scorer : candidate_.scorers()) {
      const Policy::Scorer* was = Named(stable_.scorers(), scorer.name());
      if (was == nullptr) continue;
      scorer.set_disabled(was->disabled());
      if (!MessageDifferencer::Equals(scorer, *was))
        Fail({"scorers", scorer.name()}, "a scorer's cost", kAlone);
    }
  }

  void Room() {
    const Policy::Product joint = JointTable(stable_);
    const auto fits = [&](const char* key, int count, int most) {
      if (count > most) Fail({key}, "the old and the new together are ", count, ", and the most is ", most);
    };
    fits("scorers", joint.scorers_size(), kMaxScorers);
    fits("depths", joint.depths_size(), kMaxDepths - (joint.learning().judge().empty() ? 0 : 1));
  }

  void Trial() {
    if (!IsTrial(rollout_)) return;
    const std::string& name = rollout_.trial_depth();
    Refers({"stage", "depth"}, candidate_.depths(), "depth", name);
    if (failed()) return;
    const Catalog joint(JointTable(stable_));
    const Catalog tried = joint.As(Catalog(candidate_));
    const int depth = tried.FindDepth(name).value_or(kBaseline);
    if (!Has(tried.enabled(), depth))
      Fail({"stage", "depth"}, name, " needs a scorer that the file disables");
    if (Has(joint.As(Catalog(stable_)).enabled(), depth))
      Fail({"stage", "depth"}, "every user can already get ", name,
           "; to try its model, first list that under `disabled`");
  }

  const Policy::Product& stable_;
  const wire::Rollout& rollout_;
  const Policy::Product& candidate_;
};

}  // namespace

std::optional<PolicyFault> FindRolloutFault(const Policy::Product& stable, std::vector<std::string> path) {
  return RolloutChecker(stable, std::move(path)).Run();
}

}  // namespace tariff
