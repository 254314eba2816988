#pragma once

#include <optional>
#include <vector>

#include "tariff/economy/last_found.h"
#include "tariff/economy/random.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/matcher/matcher.h"
#include "tariff/matcher/order.h"
#include "tariff/matcher/pool_needs.h"
#include "tariff/mesh/latencies.h"
#include "tariff/mesh/silence.h"
#include "tariff/policy/demand_recorder.h"
#include "tariff/policy/recall.h"

namespace tariff {

// What a matcher learns from its orders and their answers: demand, sampled decisions and counts.
class Books {
 public:
  // The references outlive it.
  Books(const MatcherConfig& config, Market& market)
      : config_(config), market_(market), sampling_(config.seed + 3) {}

  void Adopt(const SnapshotPtr& snapshot, std::optional<int> region);

  // Counts the work of an order that has its `product` as demand, unless it was given too little time for any
  // host of `pools`. May sample it for the decision log.
  void OnOrder(Time now, Order& order, std::span<const PoolView> pools = {},
               std::span<const Stock> stocks = {});
  // Also adds what the matcher knows to the answer.
  void OnAnswer(Time now, Order& order, frame::Reply& reply);
  void OnRefusal(const Order& order, v1::Refusal::Reason reason);
  // Returns whether it came so soon that little of its forecast was spent.
  bool OnCancel(Time now, Order& order);
  // On one host.
  void OnRankerFailure(Order& order, const frame::Reply& reply);
  // It has ended so, for its `reason`.
  void OnUnanswered(Time now, Order& order, std::span<const PoolView> pools = {});
  // Its host's ranker found it malformed.
  void OnRejection(Order& order, const frame::Reply& reply);

  PoolNeeds& needs() { return needs_; }
  double Turnout(Time now) const { return turnout_.Rate(now); }
  // Whether the planner should hear of the demand before the next report is due.
  bool DemandHasJumped(Duration since_report) { return demand_.HasJumped(since_report); }
  // Writes what has happened in the `period` since the last time.
  void Flush(Duration period, wire::CellReport& report);
  void Collect(MetricSink& sink) const;

 private:
  // One product's, in the layout of its pipeline. The sums are since its last turn in a report.
  struct Account {
    PipelinePtr pipeline;
    MeanGains real_gains{};
    std::vector<uint32_t> answers_by_depth{};
    double worth = 0;
    Duration lane_time{};
    // Since the start.
    Latencies latencies{};
  };

  Account* AccountOf(const Order& order) {
    return last_account_.Get(order.product, [this](ProductId key) { return accounts_.Find(key); });
  }
  v1::Explanation::Stop WhyOnlyTheBaseline(const Order& order) const;
  void Explain(Time now, const Order& order, frame::Answer& answer) const;
  // Given too little time for a trial, or for a trip to another region.
  bool Brief(const Order& order) const;
  bool Hopeless(Time now, const Catalog& catalog, const Order& order, std::span<const PoolView> pools,
                std::span<const Stock> stocks) const;
  Rhythm rhythm() const { return Rhythm::For(snapshot_->deadline()); }
  // For an order that no allowance would have let run.
  void TakeBackDemand(Order& order);
  // The same, as far as it has not taken lane time.
  void TakeBackUnrun(Order& order);
  void TakeBackNeed(Order& order);
  void TakeOutOfPrices(Order& order);
  // A gateway that has not heard from the learner can only guess, and its work would compete with the
  // others'.
  static void KeepToOneUnit(Time now, Account& account, frame::Work& work);

  const MatcherConfig& config_;
  Market& market_;
  SnapshotPtr snapshot_;
  std::optional<int> region_;
  ByProduct<Account> accounts_;
  LastFound<ProductId, Account> last_account_;
  DemandRecorder demand_;
  PoolNeeds needs_;
  // It turns with each report and version, after which an order stays in the curves.
  uint64_t page_ = 1;
  // Parts of baselines that have run, and do not yet add up to a request that stays counted.
  float ran_ = 0;
  TurnoutMeter turnout_;
  EvenSequence sampling_;

  uint64_t answers_ = 0;
  Time answered_at_ = kLongAgo;
  uint64_t refusals_ = 0;
  uint64_t refusals_reported_ = 0;
};

}  // namespace tariff
