#pragma once

#include "tariff/economy/random.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/learn/outbox.h"

namespace tariff {

// The request's value times its surface's weight.
float WeightedValue(const Snapshot& snapshot, const v1::RankRequest& request);

// A gateway's link to the learner. It makes samples of answers and of reported outcomes, sends them up, and
// holds the guidance and the model that come back. Without a learner it keeps the model, and samples nothing.
class Observer {
 public:
  explicit Observer(uint64_t seed) : random_(seed) {}

  void Adopt(const SnapshotPtr& snapshot);
  // Empty unless it is fresh and follows the catalog.
  const wire::Guidance& guidance() const { return guidance_; }
  const wire::Model& model() const { return model_; }
  wire::Observations& counts() { return outbox_.pending(); }

  // Counts a request, and its estimate of the `offered` depths towards the fleet's mean.
  void Count(const wire::Work& work, DepthSet offered);
  // Whether the answer is to be measured. A `rare` one, whose depth is not the market's, is more likely to
  // be.
  bool Draw(bool rare);
  // Samples what the host measured.
  void OnAnswer(const wire::Work& work, const v1::Answer& answer);
  // Takes that out, and adds the receipt if one was asked for.
  void Complete(const wire::Work& work, v1::Answer& answer);
  v1::Reported Report(const v1::Outcomes& report);

  // Returns whether the model has changed.
  bool OnLearning(Time now, const Peer& from, const std::string& bytes);
  void Tick(Time now, MeshRole& mesh);
  void Collect(MetricSink& sink) const;

 private:
  const Catalog& catalog() const { return snapshot_->catalog(); }
  float AnswerShare() const { return std::min(guidance_.answer_share(), affordable_); }
  std::optional<int> DepthOf(const wire::Work& work, const v1::Answer& answer) const;
  wire::Sample Describe(const wire::Work& work, int depth);
  void AddMeasured(const wire::Work& work, int depth, const v1::Answer& answer);
  void AddMeanGains(Time now);

  Random random_;
  SnapshotPtr snapshot_;
  uint32_t holdout_key_ = 0;
  Outbox outbox_;
  MeanGains supplied_;
  wire::Guidance guidance_;
  Time guided_at_ = kLongAgo;
  // Requests since the last tick, and the share of them that a gateway has the time to sample.
  uint64_t drawn_ = 0;
  Time ticked_at_ = kLongAgo;
  float affordable_ = 1;
  // The learner's clock, which outlasts its guidance: as last heard, and as of the last tick.
  uint64_t heard_clock_ = 0;
  Time clock_heard_at_;
  uint64_t clock_ = 0;
  wire::Model model_;
  uint64_t accepted_ = 0;
  uint64_t rejected_ = 0;
};

}  // namespace tariff
