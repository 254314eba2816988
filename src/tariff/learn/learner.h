#pragma once

#include <future>
#include <span>

#include "tariff/learn/mean_gains.h"
#include "tariff/learn/round.h"
#include "tariff/learn/window.h"

namespace tariff {

// Holds one product's latest samples, has rounds run on them, and says what gateways should sample and
// explore.
class Learner {
 public:
  // With `deferred`, a round runs inside the Tick after the one that starts it, so that a simulation repeats.
  explicit Learner(std::launch launch, Time now = {}) : launch_(launch), started_at_(now), ticked_at_(now) {}

  // Comes first. A change of the depths drops the samples, and one of the judge, or a pause of learning, the
  // outcomes.
  void Adopt(const PipelinePtr& pipeline);
  void Add(Time now, wire::Observations observations);
  // Returns a model that has beaten `incumbent`, when a round has found one. It has no number.
  std::optional<wire::Model> Tick(Time now, const wire::Model& incumbent, bool may_start = true);
  // When its last round started.
  Time round_at() const { return round_at_; }
  // Divides the memory for samples, and the rate at which they may come, among the learners of all products.
  static void Share(Time now, std::span<Learner* const> learners);
  bool Busy() const {
    return round_.valid() && round_.wait_for(Duration::zero()) == std::future_status::timeout;
  }
  // Without a model, or the status's figures about that.
  wire::Guidance Guide(Time now) const;

 private:
  // Of samples, a second, for all products.
  static constexpr double kWantedBytes = 4 << 20;

  // Events a second, over the last few.
  struct Rates {
    double requests = 0;
    double blind = 0;
    double reported = 0;
    double outcomes = 0;
    double ranked = 0;  // outcomes that the ranker gave
  };

  // Samples a second, whatever their size.
  double WantedAnswers() const;
  uint64_t Clock(Time now) const;
  // Just before the start if another learner's clock stamped the receipt, and nothing if none did.
  std::optional<Time> AnsweredAt(Time now, const wire::Sample& sample) const;
  void Forget();
  void ForgetOutcomes();
  void StartRound(Time now, const wire::Model& incumbent);
  void Describe(Time now, wire::Guidance& guidance) const;

  std::launch launch_;
  Time started_at_;
  Time ticked_at_;
  PipelinePtr pipeline_;
  std::vector<Window> outcomes_;  // blind, supplied
  std::vector<Window> costs_;
  MeanGains supplied_;
  Rates rates_;
  double sample_bytes_ = 0;
  // Its part of `kWantedBytes`.
  double allowed_bytes_ = kWantedBytes;
  Time outcome_at_ = kLongAgo;
  std::string unknown_name_;
  Time unknown_at_ = kLongAgo;

  std::future<Round::Result> round_;
  uint64_t round_pipeline_ = 0;
  uint64_t round_incumbent_ = 0;
  Time round_at_ = kLongAgo;
  Time rest_until_ = kLongAgo;
  Round::Result last_;
};

}  // namespace tariff
