#include "tariff/gateway/usage.h"

namespace tariff {
namespace {

constexpr Duration kFlushPeriod = std::chrono::seconds(2);
// A certificate for each pod would otherwise make a series for each.
constexpr size_t kMostCallers = 64;

}  // namespace

Usage::Entry& Usage::Find(const Pipeline& pipeline, const std::string& caller) {
  Product& product = products_[last_product_ = pipeline.product()];
  auto found = product.callers.find(caller);
  if (found == product.callers.end()) {
    product.name = pipeline.name();
    found = product.callers.try_emplace(product.callers.size() < kMostCallers ? caller : "(others)").first;
  }
  return *(last_ = &*found);
}

void Usage::Flush(Time now, wire::GatewayReport& report) {
  if (now < flush_at_) return;
  flush_at_ = now + kFlushPeriod;
  for (auto& [id, product] : products_) {
    for (auto& [caller, account] : product.callers) {
      const Sums before = std::exchange(account.reported, account.total);
      if (account.total.answers == before.answers) continue;
      wire::Usage& usage = *report.add_usage();
      usage.set_product(product.name);
      usage.set_caller(caller);
      usage.set_answers(account.total.answers - before.answers);
      usage.set_lane_seconds(account.total.lane_seconds - before.lane_seconds);
      usage.set_worth(account.total.worth - before.worth);
    }
  }
}

void Usage::Collect(MetricSink& sink) const {
  for (const auto& [id, product] : products_) {
    for (const auto& [caller, account] : product.callers) {
      const MetricSink::Labels labels = {{"product", product.name}, {"caller", caller}};
      sink.Counter("tariff_usage_answers_total", "Final answers from hosts.", account.total.answers, labels);
      sink.Counter("tariff_usage_lane_seconds_total", "The lane time that they took.",
                   account.total.lane_seconds, labels);
      sink.Counter("tariff_usage_worth_total", "Their expected worth over the baselines'.",
                   account.total.worth, labels);
    }
  }
}

}  // namespace tariff
