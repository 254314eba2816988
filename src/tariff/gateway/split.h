#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "tariff/economy/pipeline.h"
#include "tariff/stage/arm_sums.h"
#include "tariff/wire/learning.pb.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Divides one product's users between the arms of its rollout, and sums what each arm gets.
class Split {
 public:
  // Of a final response.
  struct Taken {
    Duration time{};
    // 0 if no host said.
    Duration lane_time{};
  };

  explicit Split(uint64_t seed) : random_(seed) {}

  // `region` is the gateway's.
  void Adopt(const PipelinePtr& pipeline, std::string_view region);

  // These two are for a pipeline that has arms.
  bool HasCandidate(uint64_t user);
  // The key of the step that the request is to count for, or 0. A user counts once in a few seconds, or the
  // busiest few would decide every comparison.
  uint32_t Enrol(uint64_t user);

  // `value` is the caller's, which an experiment may have replaced in the work.
  void OnResponse(const wire::Work& work, float value, const v1::RankResponse& response, Taken taken);
  // A receipt that has passed CheckSample.
  void OnOutcome(const wire::Sample& sample);

  // Writes what has been summed since the last time.
  void Flush(Time now, wire::GatewayReport& report);

 private:
  const wire::Rollout& rollout() const { return pipeline_->table().rollout(); }
  // Null unless that is a step of the rollout under way.
  ArmSums* SumsOf(uint32_t step);

  Random random_;
  PipelinePtr pipeline_;
  // At this gateway. Outside the rollout's region, the first step goes on during the second.
  double share_ = 0;
  uint32_t step_ = 0;
  // Those that a request is estimated for alike, whichever arm it is in.
  std::vector<int> shared_depths_;
  // Users that have been counted since `forgot_at_`, each at a place that its hash gives.
  std::vector<uint64_t> counted_;
  Time forgot_at_ = kLongAgo;
  std::map<uint32_t, ArmSums> sums_;
};

}  // namespace tariff
