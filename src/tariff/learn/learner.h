#pragma once

#include <deque>
#include <future>

#include "absl/container/flat_hash_set.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/learn/round.h"

namespace tariff {

// Holds the fleet's latest samples, has rounds run on them, and says what gateways should sample and explore.
class Learner {
 public:
  // With `deferred`, a round runs inside the Tick after the one that starts it, so that a simulation repeats.
  explicit Learner(std::launch launch) : launch_(launch) {}

  // Comes first. A change of the depths drops the samples, and one of the judge the outcomes.
  void Adopt(const SnapshotPtr& snapshot);
  void Add(Time now, wire::Observations observations);
  // Returns a model that has beaten `incumbent`, when a round has found one. It has no number.
  std::optional<wire::Model> Tick(Time now, const wire::Model& incumbent);
  bool Busy() const {
    return round_.valid() && round_.wait_for(Duration::zero()) == std::future_status::timeout;
  }
  // Without a model, or the status's figures about that.
  wire::Guidance Guide(Time now) const;

 private:
  // The latest samples of one kind, without repeats.
  class Window {
   public:
    explicit Window(size_t most) : most_(most) {}

    void Add(const SamplePtr& sample);
    // Whether this share of it is new since Take.
    bool Due(double share) const;
    std::vector<SamplePtr> Take();
    size_t size() const { return samples_.size(); }
    // Places in what the last Take returned, as in `GainFit`.
    std::vector<size_t> changes() const;
    void SetChanges(const std::vector<size_t>& changes);

   private:
    void DropOldest();

    size_t most_;
    std::deque<SamplePtr> samples_;
    absl::flat_hash_set<uint64_t> ids_;
    size_t bytes_ = 0;
    // These count all the samples that were ever added.
    uint64_t first_ = 0;
    uint64_t taken_first_ = 0;
    uint64_t taken_end_ = 0;
    std::vector<uint64_t> changes_;
  };
  // Events a second, over the last few.
  struct Rates {
    double requests = 0;
    double blind = 0;
    double reported = 0;
    double outcomes = 0;
    double ranked = 0;  // outcomes that the ranker gave
  };

  void Forget();
  void ForgetOutcomes();
  void StartRound(Time now, const wire::Model& incumbent);
  void Describe(Time now, wire::Guidance& guidance) const;

  std::launch launch_;
  SnapshotPtr snapshot_;
  std::vector<Window> outcomes_;  // blind, supplied
  std::vector<Window> costs_;
  MeanGains supplied_;
  Rates rates_;
  double sample_bytes_ = 0;
  Time ticked_at_ = kNever;
  Time outcome_at_ = kLongAgo;
  std::string unknown_name_;
  Time unknown_at_ = kLongAgo;

  std::future<Round::Result> round_;
  uint64_t round_layout_ = 0;
  uint64_t round_incumbent_ = 0;
  Time round_at_ = kLongAgo;
  Time rest_until_ = kLongAgo;
  Round::Result last_;
};

}  // namespace tariff
