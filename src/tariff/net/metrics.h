#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>

#include "tariff/mesh/role.h"

namespace tariff {

// Gathers one scrape, and writes it in Prometheus's text format.
class Scrape final : public MetricSink {
 public:
  static constexpr const char* kContentType = "text/plain; version=0.0.4; charset=utf-8";

  void Counter(std::string_view name, std::string_view help, double total, Labels labels) override;
  void Gauge(std::string_view name, std::string_view help, double value, Labels labels) override;
  void Histogram(std::string_view name, std::string_view help, const Buckets& buckets,
                 Labels labels) override;
  // Takes in the figures of another thread or role of the process. Its counters and histograms are added to
  // these, and its gauges get the label.
  void Merge(const Scrape& other, const std::string& label, const std::string& value);
  std::string Text() const;

 private:
  prometheus::MetricFamily& FamilyOf(std::string_view name, std::string_view help,
                                     prometheus::MetricType type);
  prometheus::ClientMetric& Add(std::string_view name, std::string_view help, prometheus::MetricType type,
                                Labels labels);

  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t, std::less<>> places_;
};

// The process's CPU time and memory, under the names that Prometheus's own clients use.
void CollectProcess(MetricSink& sink);

// When the credential of this name ends, in Unix seconds.
void CollectExpiry(MetricSink& sink, std::string_view name, int64_t expires_at);

}  // namespace tariff
