#include "tariff/gateway/split.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>
#include <utility>

#include "tariff/economy/estimate.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/learn/sample.h"
#include "tariff/mesh/requests.h"

namespace tariff {
namespace {

constexpr float kPriceMemory = 500;
// They then take as much of a report as its sums do.
constexpr size_t kListedOutcomes = 500;
constexpr size_t kMostUnlisted = 100 * kListedOutcomes;

// A depth that the estimate leaves out has its parent's gain, and the parent may be one arm's alone.
float MostGain(const Catalog& catalog, std::span<const int> depths,
               const google::protobuf::RepeatedField<float>& gains) {
  float most = 0;
  for (const int depth : depths) {
    if (gains[depth] != gains[catalog.depths()[depth].parent]) most = std::max(most, gains[depth]);
  }
  return most;
}

void ListReported(std::span<const OutcomeSieve::Outcome> outcomes, wire::ArmReport& arms) {
  for (const OutcomeSieve::Outcome& outcome : outcomes) {
    if (!outcome.reported || outcome.step != arms.step()) continue;
    arms.add_outcome_ids(outcome.id);
    arms.add_outcome_rows(outcome.bucket + (outcome.candidate ? kUserBuckets : 0));
    for (const float figure : {outcome.value, outcome.quality, outcome.expected})
      arms.add_outcome_figures(figure);
  }
}

}  // namespace

void Split::Adopt(const PipelinePtr& pipeline, std::string_view region) {
  pipeline_ = pipeline;
  const bool in_region = rollout().step() == wire::Rollout::REGION && rollout().region() == region;
  share_ = in_region ? kRegionShare : rollout().share();
  step_ = StepKey(rollout(), in_region ? wire::Rollout::REGION : wire::Rollout::USERS);
  if (!pipeline->staged()) {
    sampler_ = {};
    outcomes_ = {};
    unlisted_.clear();
    priced_ = 0;
  }
  shared_depths_.clear();
  for (int depth = 0; pipeline->staged() && depth < pipeline->catalog().depth_count(); ++depth) {
    if (pipeline->arm(false).catalog.depths()[depth].name ==
            pipeline->arm(true).catalog.depths()[depth].name &&
        Has(pipeline->catalog().enabled(), depth))
      shared_depths_.push_back(depth);
  }
}

Split::Ticket Split::Enrol(uint64_t user, float value, bool copy) {
  if (user == 0) user = random_.Next();
  const bool counts = !copy && random_.Uniform() < sampler_.Add(user);
  return {draw().Has(user), counts ? step_ : 0, BucketOfUser(user, random_), value};
}

ArmSums* Split::SumsOf(uint32_t step) {
  const bool current =
      step == StepKey(rollout(), wire::Rollout::USERS) || step == StepKey(rollout(), rollout().step());
  return pipeline_->staged() && current ? &sums_[step] : nullptr;
}

void Split::AddWorth(const Ticket& ticket, const frame::Work& work, int depth, Duration lane_time,
                     ArmSums& sums) const {
  const auto& gains = work.bid.study->common_gain();
  if (gains.size() != pipeline_->catalog().depth_count()) return;
  const float worth = ticket.value * gains[depth];
  const float paid = pipeline_->weight() > 0 ? price_ * Millis(lane_time) / pipeline_->weight() : 0;
  sums.Of(ticket.candidate, ArmSums::kWorth).Add(ticket.bucket, worth);
  sums.Of(ticket.candidate, ArmSums::kNetWorth).Add(ticket.bucket, worth - paid);
  sums.Of(ticket.candidate, ArmSums::kPossibleWorth)
      .Add(ticket.bucket, ticket.value * MostGain(pipeline_->catalog(), shared_depths_, gains));
}

void Split::OnResponse(const Ticket& ticket, const frame::Work& work, const frame::Outcome& outcome,
                       Taken taken) {
  ArmSums* sums = SumsOf(ticket.step);
  if (sums == nullptr) return;
  const auto add = [&](ArmSums::Measure measure, double amount) {
    sums->Of(ticket.candidate, measure).Add(ticket.bucket, amount);
  };
  const bool served = outcome.answer && !taken.rejected;
  add(ArmSums::kRefusals, served ? 0 : 1);
  add(ArmSums::kErrors, outcome.error || taken.rejected ? 1 : 0);
  if (!served) return AddWorth(ticket, work, kBaseline, {}, *sums);

  const frame::Answer& answer = *outcome.answer;
  if (!ticket.candidate) {
    priced_ = std::min(priced_ + 1, kPriceMemory);
    price_ += (answer.price.amount - price_) / priced_;
  }
  const int depth = pipeline_->SeenBy(ticket.candidate).FindDepth(answer.depth).value_or(kBaseline);
  AddWorth(ticket, work, depth, taken.lane_time, *sums);
  add(ArmSums::kLatency, Millis(taken.time));
  if (taken.lane_time > Duration::zero()) add(ArmSums::kCost, Millis(taken.lane_time));
  if (answer.quality && !work.request.receipt && std::abs(*answer.quality) <= kMaxQuality) {
    outcomes_.Add({random_.Next(), ticket.step, ticket.candidate, ticket.bucket, ticket.value,
                   *answer.quality, work.bid.study->supplied_baseline()});
  }
  if (const Arm& tried = pipeline_->arm(true); tried.on_trial)
    add(ArmSums::kServed, depth == tried.fixed_depth ? 1 : 0);
}

void Split::OnOutcome(const wire::Sample& sample) {
  if (SumsOf(sample.step()) == nullptr) return;
  outcomes_.Add({sample.id(), sample.step(), sample.candidate(), sample.user_bucket(), sample.value(),
                 sample.quality(), sample.supplied_baseline(), true});
}

std::vector<OutcomeSieve::Outcome> Split::TakeOutcomes() {
  std::vector<OutcomeSieve::Outcome> taken = outcomes_.Take(LargestStatedGain(pipeline_->catalog()));
  const auto reported =
      std::ranges::stable_partition(taken, std::logical_not(), &OutcomeSieve::Outcome::reported);
  // Ids are random, so a caller's order does not decide which ones wait.
  if (reported.size() > kListedOutcomes) std::ranges::sort(reported, {}, &OutcomeSieve::Outcome::id);
  unlisted_.insert(unlisted_.end(), reported.begin(), reported.end());
  taken.erase(reported.begin(), reported.end());
  // The latest go first, or a backlog would hide a new fault.
  const auto listed = unlisted_.end() - static_cast<ptrdiff_t>(std::min(unlisted_.size(), kListedOutcomes));
  taken.insert(taken.end(), listed, unlisted_.end());
  unlisted_.erase(listed, unlisted_.end());
  while (unlisted_.size() > kMostUnlisted) unlisted_.pop_front();
  return taken;
}

void Split::Flush(Time now, wire::GatewayReport& report) {
  const std::vector<OutcomeSieve::Outcome> outcomes = TakeOutcomes();
  for (const OutcomeSieve::Outcome& outcome : outcomes) {
    ArmSums* sums = SumsOf(outcome.step);
    if (sums == nullptr) continue;
    sums->Of(outcome.candidate, ArmSums::kQuality).Add(outcome.bucket, outcome.quality, outcome.value);
    sums->Of(outcome.candidate, ArmSums::kExpectedQuality)
        .Add(outcome.bucket, outcome.expected, outcome.value);
  }
  for (const auto& [step, sums] : std::exchange(sums_, {})) {
    // Gateways, or runs of one, may have the same seed.
    uint64_t id = Unique(random_.Next(), now);
    Absorb(id, report.name());
    wire::ArmReport& arms = *report.add_arms();
    arms.set_id(id);
    arms.set_step(step);
    sums.Write(arms);
    ListReported(outcomes, arms);
  }
  sampler_.Tick(now);
}

}  // namespace tariff
