#pragma once

#include <deque>
#include <map>
#include <string_view>
#include <vector>

#include "tariff/economy/pipeline.h"
#include "tariff/frame/types.h"
#include "tariff/gateway/outcome_sieve.h"
#include "tariff/stage/arm_sums.h"
#include "tariff/stage/user_sampler.h"
#include "tariff/wire/learning.pb.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Divides one product's users between the arms of its rollout, and sums what each arm gets.
class Split {
 public:
  // What is drawn for a request as it arrives, before anything can go wrong with it.
  struct Ticket {
    bool candidate = false;
    // The key of the step that it counts for, or 0.
    uint32_t step = 0;
    uint32_t bucket = 0;
    // The caller's, or 0 if that is malformed.
    float value = 0;
  };
  // Of a final response.
  struct Taken {
    Duration time{};
    // 0 if no host said.
    Duration lane_time{};
    // The answer is a service's 4xx, which to its user is an error.
    bool rejected = false;
  };

  explicit Split(uint64_t seed) : random_(seed) {}

  // `region` is the gateway's.
  void Adopt(const PipelinePtr& pipeline, std::string_view region);

  // These two are for a pipeline that has arms. `user` is as UserOf gives it.
  UserDraw draw() const { return {Random::Mix(rollout().id()), share_}; }
  // A `copy` of a request does not count.
  Ticket Enrol(uint64_t user, float value, bool copy);

  // `work` is empty or incomplete if the request ended before it had an estimate.
  void OnResponse(const Ticket& ticket, const frame::Work& work, const frame::Outcome& outcome, Taken taken);
  // A receipt that has passed CheckSample.
  void OnOutcome(const wire::Sample& sample);

  // Writes what has been summed since the last time.
  void Flush(Time now, wire::GatewayReport& report);

 private:
  const wire::Rollout& rollout() const { return pipeline_->table().rollout(); }
  void AddWorth(const Ticket& ticket, const frame::Work& work, int depth, Duration lane_time,
                ArmSums& sums) const;
  // Null unless that is a step of the rollout under way.
  ArmSums* SumsOf(uint32_t step);
  // Those for one report.
  std::vector<OutcomeSieve::Outcome> TakeOutcomes();

  Random random_;
  PipelinePtr pipeline_;
  // At this gateway. Outside the rollout's region, the first step goes on during the second.
  double share_ = 0;
  uint32_t step_ = 0;
  // Those that a request is estimated for alike, whichever arm it is in.
  std::vector<int> shared_depths_;
  UserSampler sampler_;
  OutcomeSieve outcomes_;
  // A reported outcome counts only in a report that has room to list it, since another gateway may have it
  // too.
  std::deque<OutcomeSieve::Outcome> unlisted_;
  // The mean of what the stable arm's answers have lately paid, and how many those are.
  float price_ = 0;
  float priced_ = 0;
  std::map<uint32_t, ArmSums> sums_;
};

}  // namespace tariff
