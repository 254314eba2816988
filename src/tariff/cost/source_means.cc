#include "tariff/cost/source_means.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "tariff/economy/estimate.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

// About 4 MB. When it is full, means that have been idle this long go, or else all.
constexpr size_t kMostMeans = 57'000;
constexpr Duration kIdle = std::chrono::minutes(1);
// The requests in a mean.
constexpr int kMemory = 12;
// As ratios: an error that is more than noise, and a statement that is an outlier. A host leaves room for ten
// times a forecast, so none is lower than the second.
constexpr float kFar = 3;
constexpr float kOutlier = 8;
// A few dear requests in a row are believed. Outliers that last may be in a new unit.
constexpr int kStrays = 3;
constexpr Duration kStraysFor = FromMillis(400);
// Shared calls time no request, and a scorer that is thought too dear is not run. After this many requests
// one is timed, this seldom at most. The count grows fourfold each time that a probe finds the same.
constexpr int kTimedEvery = 32;
constexpr Duration kTimedGap = std::chrono::seconds(1);
constexpr int kMostConfirmations = 3;
// Probes that are closer together than this may have met the same fault.
constexpr Duration kRepeatGap = std::chrono::seconds(1);
// A mean above this many times its prior may be what keeps its scorer from running.
constexpr float kDearer = 1.5F;
// With only one source, hosts' pace could explain its costs as well. This leaves the level to them.
constexpr float kLeak = 0.02F;

bool Beyond(float ratio, float times) { return ratio > times || ratio < 1 / times; }

// A scorer that is left out counts as stated alike in every request.
float StatementOf(float stated) { return stated > 0 ? stated : 1; }

// Statements may be further apart than a float can say.
float Ratio(float of, float to) { return static_cast<float>(std::clamp(double{of} / to, 1e-20, 1e20)); }

}  // namespace

bool SourceMeans::Mean::Strays(Time now, float relative) {
  strays_ = Beyond(relative, kOutlier) ? std::min(strays_ + 1, kStrays) : 0;
  if (strays_ == 1) strays_since_ = now;
  return strays_ == kStrays && now - strays_since_ >= kStraysFor;
}

bool SourceMeans::Mean::Due(Time now) {
  untimed_ = std::min(untimed_ + 1, kTimedEvery << (2 * kMostConfirmations));
  if (untimed_ < kTimedEvery << (2 * confirmations_) || now < due_at_) return false;
  untimed_ = 0;
  due_at_ = now + kTimedGap;
  return true;
}

SourceMeans::Plan SourceMeans::Mean::Forecast(Time now, float statement, float prior_us, bool optional) {
  used_at_ = now;
  if (count_ == 0) statement_ = statement;
  if (!measured_) cost_us_ = prior_us;
  const float relative = Ratio(statement, statement_);
  if (Strays(now, relative)) {
    // One that has risen to the usual cost in microseconds is read as a new source's is. In the former unit
    // it may be more than any host can risk, and would never be measured.
    const bool corrected = relative > kOutlier * kOutlier && !Beyond(Ratio(statement, cost_us_), kOutlier);
    const float bound_us = measured_ && !corrected ? cost_us_ * std::max(relative, 1.F) : 0;
    return {.cost_us = cost_us_, .bound_us = bound_us, .probe = true};
  }
  const float believed = std::max(relative, 1 / kOutlier);
  Plan plan{.cost_us = cost_us_ * believed, .bound_us = relative < 1 / kFar ? cost_us_ : 0};
  if (!measured_) {
    count_ = std::min(count_ + 1, kMemory);
    if (strays_ == 0) statement_ *= std::pow(relative, 1 / static_cast<float>(count_));
    plan.probe = true;
    plan.bound_us = 0;
  } else if (Due(now)) {
    // A baseline that is thought too dear is probed by its matcher.
    plan.probe = optional && cost_us_ > prior_us * kDearer;
    plan.timed = !plan.probe;
    if (plan.probe) plan.bound_us = std::exchange(plan.cost_us, prior_us * believed);
  }
  return plan;
}

bool SourceMeans::Mean::AwaitsRepeat(Time now, float statement, float cost_us, bool probed) {
  const float expected_us = cost_us_ * std::max(Ratio(statement, statement_), 1.F);
  const bool dear = probed && cost_us > expected_us * kOutlier;
  dear_since_ = dear ? std::min(dear_since_, now) : kNever;
  return dear && now < dear_since_ + kRepeatGap;
}

void SourceMeans::Mean::Observe(float statement, float cost_us, float prior_us, bool probed) {
  untimed_ = 0;
  const float relative = Ratio(statement, statement_);
  const float error = Ratio(cost_us, cost_us_ * relative);
  const bool wrong = Beyond(error, kFar);
  const bool belied = wrong && Beyond(relative, kFar);
  const bool again = std::exchange(belied_, belied) && belied;
  if (!measured_ || again || (probed && wrong)) {
    statement_ = statement;
    cost_us_ = cost_us;
    count_ = 1;
    measured_ = true;
    belied_ = false;
    confirmations_ = strays_ = 0;
    return;
  }
  // One such may be a wild statement.
  if (belied) return;
  const bool dear = cost_us_ > prior_us * kDearer;
  confirmations_ = dear ? std::min(confirmations_ + (probed ? 1 : 0), kMostConfirmations) : 0;
  count_ = std::min(count_ + 1, kMemory);
  const float weight = 1 / static_cast<float>(count_);
  const float moved = std::pow(relative, weight);
  const float correction =
      std::log(std::clamp(error, 1 / kFar, kFar)) - kLeak * std::log(cost_us_ / prior_us);
  statement_ *= moved;
  cost_us_ = std::clamp(cost_us_ * moved * std::exp(weight * correction), kMinItemCostUs, kMaxItemCostUs);
}

uint64_t SourceMeans::KeyOf(uint64_t source, const Scorer& scorer, bool stated) {
  return Random::Mix(source + (stated ? 1 : 0)) ^ std::hash<std::string_view>()(scorer.name);
}

void SourceMeans::MakeRoom() {
  if (means_.size() < kMostMeans) return;
  absl::erase_if(means_, [&](const auto& entry) { return now_ - entry.second.used_at() > kIdle; });
  if (means_.size() > kMostMeans / 2) means_.clear();
}

void SourceMeans::Forecast(const Catalog& catalog, const Source& source, Scorers stated,
                           std::span<float> item_cost_us, wire::Study& study) {
  const std::hash<std::string_view> hash;
  // The top bit sets it apart from the sources that are no caller's.
  const uint64_t caller = (hash(source.caller) << 32) | (uint64_t{1} << 63);
  const uint64_t name = caller | static_cast<uint32_t>(Random::Mix(hash(source.surface) + source.kind));
  MakeRoom();
  study.set_cost_source(name);
  study.mutable_stated_cost()->Reserve(catalog.scorer_count());
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    const Scorer& scorer = catalog.scorers()[index];
    study.add_stated_cost(stated[index] ? item_cost_us[index] : 0);
    const Plan plan = means_[KeyOf(name, scorer, stated[index])].Forecast(
        now_, StatementOf(study.stated_cost(index)), scorer.item_cost_us,
        !Has(catalog.Using(index), kBaseline));
    item_cost_us[index] = std::clamp(plan.cost_us, kMinItemCostUs, kMaxItemCostUs);
    if (plan.probe) study.set_probed_scorers(study.probed_scorers() | 1U << index);
    if (plan.timed) study.set_timed_scorers(study.timed_scorers() | 1U << index);
    if (plan.bound_us == 0) continue;
    study.mutable_usual_cost_us()->Resize(catalog.scorer_count(), 0);
    study.set_usual_cost_us(index, plan.bound_us);
  }
}

void SourceMeans::OnAnswer(const Catalog& catalog, const frame::Bid& bid, const v1::Measured& measured) {
  const wire::Study& study = *bid.study;
  if (bid.layout != catalog.layout() || study.stated_cost_size() != catalog.scorer_count() ||
      measured.item_cost_us_size() != catalog.scorer_count()) {
    return;
  }
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    const float cost_us = measured.item_cost_us(index);
    if (!(cost_us > 0 && std::isfinite(cost_us))) continue;
    const Scorer& scorer = catalog.scorers()[index];
    const float stated = study.stated_cost(index);
    const auto mean = means_.find(KeyOf(study.cost_source(), scorer, stated > 0));
    if (mean == means_.end()) continue;
    const bool probed = Has(study.probed_scorers(), index);
    // A baseline that was answered has fitted at that cost, so its figure keeps no work out.
    if (!Has(catalog.Using(index), kBaseline) &&
        mean->second.AwaitsRepeat(now_, StatementOf(stated), cost_us, probed)) {
      continue;
    }
    mean->second.Observe(StatementOf(stated), std::clamp(cost_us, kMinItemCostUs, kMaxItemCostUs),
                         scorer.item_cost_us, probed);
  }
}

}  // namespace tariff
