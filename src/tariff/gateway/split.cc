#include "tariff/gateway/split.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "tariff/economy/estimate.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/mesh/requests.h"

namespace tariff {
namespace {

// Where more users come than this in `kCountedFor`, each still has about one part in this many of the count.
constexpr size_t kCountedUsers = 4093;
constexpr Duration kCountedFor = std::chrono::seconds(10);

// A depth that the estimate leaves out has its parent's gain, and the parent may be one arm's alone.
float MostGain(const Catalog& catalog, std::span<const int> depths,
               const google::protobuf::RepeatedField<float>& gains) {
  float most = 0;
  for (const int depth : depths) {
    if (gains[depth] != gains[catalog.depths()[depth].parent]) most = std::max(most, gains[depth]);
  }
  return most;
}

}  // namespace

void Split::Adopt(const PipelinePtr& pipeline, std::string_view region) {
  pipeline_ = pipeline;
  const bool in_region = rollout().step() == wire::Rollout::REGION && rollout().region() == region;
  share_ = in_region ? kRegionShare : rollout().share();
  step_ = StepKey(rollout(), in_region ? wire::Rollout::REGION : wire::Rollout::USERS);
  counted_.resize(pipeline->staged() ? kCountedUsers : 0);
  shared_depths_.clear();
  for (int depth = 0; pipeline->staged() && depth < pipeline->catalog().depth_count(); ++depth) {
    if (pipeline->arm(false).catalog.depths()[depth].name ==
            pipeline->arm(true).catalog.depths()[depth].name &&
        Has(pipeline->catalog().enabled(), depth))
      shared_depths_.push_back(depth);
  }
}

bool Split::HasCandidate(uint64_t user) {
  return PlaceOfUser(user, Random::Mix(rollout().id()), random_) < share_;
}

uint32_t Split::Enrol(uint64_t user) {
  return user != 0 && std::exchange(counted_[Random::Mix(user) % kCountedUsers], user) == user ? 0 : step_;
}

ArmSums* Split::SumsOf(uint32_t step) {
  const bool current =
      step == StepKey(rollout(), wire::Rollout::USERS) || step == StepKey(rollout(), rollout().step());
  return pipeline_->staged() && current ? &sums_[step] : nullptr;
}

void Split::OnResponse(const wire::Work& work, float value, const v1::RankResponse& response, Taken taken) {
  const wire::Study& study = work.study();
  ArmSums* sums = SumsOf(study.step());
  if (sums == nullptr) return;
  const uint32_t bucket = BucketOfUser(work.request().user_id(), random_);
  const auto add = [&](ArmSums::Measure measure, double amount, double weight = 1) {
    sums->Of(study.candidate(), measure).Add(bucket, amount, weight);
  };
  add(ArmSums::kRefusals, response.has_answer() ? 0 : 1);
  const v1::Answer& answer = response.answer();
  const std::optional<int> depth =
      response.has_answer() ? pipeline_->arm(study.candidate()).catalog.FindDepth(answer.depth()) : kBaseline;
  const auto& gains = study.common_gain().empty() ? work.gain() : study.common_gain();
  if (depth && gains.size() == pipeline_->catalog().depth_count()) {
    add(ArmSums::kWorth, value * gains[*depth]);
    add(ArmSums::kPossibleWorth, value * MostGain(pipeline_->catalog(), shared_depths_, gains));
  }
  if (!response.has_answer()) return;

  add(ArmSums::kLatency, Millis(taken.time));
  if (taken.lane_time > Duration::zero()) add(ArmSums::kCost, Millis(taken.lane_time));
  if (answer.has_quality() && !work.request().receipt() && std::abs(answer.quality()) <= kMaxQuality) {
    add(ArmSums::kQuality, answer.quality(), value);
    add(ArmSums::kExpectedQuality, study.supplied_baseline(), value);
  }
  if (const Arm& tried = pipeline_->arm(true); tried.on_trial)
    add(ArmSums::kServed, depth == tried.fixed_depth ? 1 : 0);
}

void Split::OnOutcome(const wire::Sample& sample) {
  ArmSums* sums = SumsOf(sample.step());
  if (sums == nullptr) return;
  for (const auto& [measure, amount] : {std::pair(ArmSums::kQuality, sample.quality()),
                                        {ArmSums::kExpectedQuality, sample.supplied_baseline()}})
    sums->Of(sample.candidate(), measure).Add(sample.user_bucket(), amount, sample.value());
}

void Split::Flush(Time now, wire::GatewayReport& report) {
  for (const auto& [step, sums] : std::exchange(sums_, {})) {
    // Gateways, or runs of one, may have the same seed.
    uint64_t id = Unique(random_.Next(), now);
    Absorb(id, report.name());
    wire::ArmReport& arms = *report.add_arms();
    arms.set_id(id);
    arms.set_step(step);
    sums.Write(arms);
  }
  if (now < forgot_at_ + kCountedFor) return;
  forgot_at_ = now;
  std::ranges::fill(counted_, 0);
}

}  // namespace tariff
