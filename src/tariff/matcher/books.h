#pragma once

#include <optional>
#include <vector>

#include "tariff/economy/demand.h"
#include "tariff/economy/random.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/matcher/matcher.h"
#include "tariff/matcher/order.h"
#include "tariff/policy/recall.h"

namespace tariff {

// What a matcher learns from its orders and their answers: demand, sampled decisions and counts.
class Books {
 public:
  // The references outlive it.
  Books(const MatcherConfig& config, Market& market)
      : config_(config), market_(market), sampling_(config.seed + 3) {}

  void Adopt(const SnapshotPtr& snapshot, std::optional<int> cell);

  // Counts the work as demand, and may sample it for the decision log.
  void OnOrder(Time now, Order& order);
  // Also adds what the matcher knows to the answer.
  void OnAnswer(Time now, Order& order, wire::Reply& reply);
  void OnRefusal(const Order& order, v1::Refusal::Reason reason);
  // Its host's ranker found it malformed.
  void OnRejection(Order& order);

  double Turnout(Time now) const { return turnout_.Rate(now); }
  // Whether the planner should hear of the demand before the next report is due.
  bool DemandHasJumped(Duration since_report) { return demand_.HasJumped(since_report); }
  // Writes what has happened in the `period` since the last time.
  void Flush(Duration period, wire::CellReport& report);
  void Collect(MetricSink& sink) const;

 private:
  v1::Explanation::Stop WhyOnlyTheBaseline(const Order& order) const;
  // For an order that no allowance would have let run.
  void TakeBackDemand(const Order& order);
  const Catalog& catalog() const { return snapshot_->catalog(); }
  // A gateway that has not heard from the learner can only guess, and its work would compete with the
  // others'.
  void KeepToOneUnit(Time now, wire::Work& work);

  const MatcherConfig& config_;
  Market& market_;
  SnapshotPtr snapshot_;
  std::optional<int> cell_;
  uint64_t layout_ = 0;
  MeanGains real_gains_;
  DemandRecorder demand_;
  // It turns with each report and version, after which an order's demand stands.
  uint64_t page_ = 1;
  TurnoutMeter turnout_;
  EvenSequence sampling_;

  std::vector<uint32_t> answers_by_depth_;
  uint64_t answers_ = 0;
  uint64_t refusals_ = 0;
  uint64_t refusals_reported_ = 0;
};

}  // namespace tariff
