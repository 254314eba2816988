#pragma once

#include <algorithm>

#include "tariff/economy/estimate.h"
#include "tariff/economy/random.h"
#include "tariff/gateway/guide.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/learn/outbox.h"
#include "tariff/learn/receipt_layout.h"
#include "tariff/learn/sample.h"

namespace tariff {

// The request's value times its surface's weight. Learning goes by this, so a product's weight moves no
// model.
float OwnValue(const Snapshot& snapshot, const frame::Request& request);
// That in the fleet's currency.
inline float WeightedValue(const Pipeline& pipeline, float own_value) {
  return std::min(static_cast<float>(kMaxValue), own_value * pipeline.weight());
}

// A gateway's link to one product's learner. It makes samples of answers and of reported outcomes, sends them
// up, and holds the guidance and the model that come back. Without a learner it keeps the model, and samples
// nothing.
class Observer {
 public:
  explicit Observer(uint64_t seed) : random_(seed) {}

  void Adopt(const SnapshotPtr& snapshot, const PipelinePtr& pipeline);
  // Empty unless it is fresh and follows the catalog.
  const Guide& guidance() const { return guidance_; }
  const wire::Model& model() const { return model_; }
  const ReceiptLayout& receipt_layout() const { return receipt_layout_; }
  wire::Observations& counts() { return outbox_.pending(); }

  // Counts a request, and its estimate of the `offered` depths towards the fleet's mean.
  void Count(const frame::Work& work, DepthSet offered) {
    counts().set_requests(counts().requests() + 1);
    if (work.bid.blind) return counts().set_blind(counts().blind() + 1);
    if (!catalog().states_quality()) supplied_.Add(work.bid.gain, offered);
  }
  // For each request. A surge must not be sampled at the old share until the next tick, since it would then
  // fill the threads on its way.
  void OnArrival(Time now) {
    if (++arrivals_ % kSurgeRequests == 0) NoticeSurge(now);
  }
  // Whether the answer is to be measured. A `rare` one, whose depth is not the market's, is more likely to
  // be.
  bool Draw(bool rare) {
    ++drawn_;
    return AnswerShare() > 0 && random_.Uniform() < KeptShare(AnswerShare(), rare);
  }
  // Samples what the host measured.
  void OnAnswer(const frame::Work& work, const frame::Answer& answer);
  // Takes that out, and adds the receipt if one was asked for.
  void Complete(const frame::Work& work, frame::Answer& answer);
  // Takes a receipt with its reported quality, or says why not.
  absl::Status Report(wire::Sample& sample);

  // Returns whether the model has changed.
  bool OnGuidance(Time now, wire::Guidance&& guidance);
  // A few times a second, for all of a gateway's. They share its time for sampling and its memory for
  // samples.
  static void Tick(Time now, MeshRole& mesh, std::span<Observer* const> observers);
  uint64_t dropped() const { return outbox_.dropped(); }

 private:
  static constexpr uint32_t kSurgeRequests = 128;

  void NoticeSurge(Time now);
  const Catalog& catalog() const { return pipeline_->catalog(); }
  float AnswerShare() const { return std::min(guidance_->answer_share(), affordable_); }
  std::optional<int> DepthOf(const frame::Work& work, const frame::Answer& answer) const;
  wire::Sample Describe(const frame::Work& work, int depth);
  void AddMeasured(const frame::Work& work, int depth, const frame::Answer& answer);
  void AddMeanGains(Time now);
  // Requests a second, since the last call.
  double TakeRate(Time now);
  void Send(Time now, MeshRole& mesh, std::span<const Peer* const> coordinators);

  Random random_;
  SnapshotPtr snapshot_;
  PipelinePtr pipeline_;
  ReceiptLayout receipt_layout_;
  uint32_t holdout_key_ = 0;
  Outbox outbox_;
  MeanGains supplied_;
  Guide guidance_;
  Time guided_at_ = kLongAgo;
  // Requests since the last tick, and the share of them that a gateway has the time to sample.
  uint64_t drawn_ = 0;
  Time ticked_at_ = kLongAgo;
  float affordable_ = 1;
  // When `arrivals_` was last a multiple of kSurgeRequests.
  uint32_t arrivals_ = 0;
  Time counted_at_ = kLongAgo;
  // The learner's clock, which outlasts its guidance: as last heard, and as of the last tick.
  uint64_t heard_clock_ = 0;
  Time clock_heard_at_;
  uint64_t clock_ = 0;
  wire::Model model_;
};

}  // namespace tariff
