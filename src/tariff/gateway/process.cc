#include "tariff/gateway/process.h"

#include <algorithm>

namespace tariff {
namespace {

template <class Traffic>
void AddTraffic(Traffic& sum, const Traffic& more) {
  sum.set_answers(sum.answers() + more.answers());
  sum.set_errors(sum.errors() + more.errors());
  sum.set_fallbacks(sum.fallbacks() + more.fallbacks());
  for (const auto& [reason, count] : more.refusals_by_reason())
    (*sum.mutable_refusals_by_reason())[reason] += count;
  sum.mutable_latency()->Resize(std::max(sum.latency_size(), more.latency_size()), 0);
  for (int bucket = 0; bucket < more.latency_size(); ++bucket)
    sum.set_latency(bucket, sum.latency(bucket) + more.latency(bucket));
}

void AddCounts(wire::GatewayReport& sum, const wire::GatewayReport& more) {
  AddTraffic(sum, more);
  sum.set_refusals(sum.refusals() + more.refusals());
  sum.mutable_arms()->MergeFrom(more.arms());
  sum.mutable_usage()->MergeFrom(more.usage());
  for (const auto& [region, count] : more.routed()) (*sum.mutable_routed())[region] += count;
  for (const wire::ProductTraffic& traffic : more.products()) {
    const auto same =
        std::ranges::find(*sum.mutable_products(), traffic.product(), &wire::ProductTraffic::product);
    if (same == sum.mutable_products()->end()) {
      *sum.add_products() = traffic;
      continue;
    }
    AddTraffic(*same, traffic);
    same->set_period_us(std::max(same->period_us(), traffic.period_us()));
    if (same->model() != traffic.model()) same->set_model(0);
  }
}

}  // namespace

void GatewayProcess::Deposit(uint32_t thread, const wire::GatewayReport& report) {
  const std::lock_guard lock(mutex_);
  AddCounts(counts_, report);
  latest_[thread] = report;
}

void GatewayProcess::Complete(wire::GatewayReport& report) {
  const std::lock_guard lock(mutex_);
  AddCounts(report, counts_);
  counts_.Clear();
  for (const auto& [thread, other] : latest_) {
    if (other.version() < report.version()) {
      report.set_version(other.version());
      report.set_mark(other.mark());
      *report.mutable_tip() = other.tip();
    }
    if (other.model() != report.model()) report.set_model(0);
    for (const std::string& region : other.lost_regions()) {
      if (std::ranges::count(report.lost_regions(), region) == 0) report.add_lost_regions(region);
    }
    for (const auto& [region, level] : other.pressure()) {
      float& highest = (*report.mutable_pressure())[region];
      highest = std::max(highest, level);
    }
  }
}

}  // namespace tariff
