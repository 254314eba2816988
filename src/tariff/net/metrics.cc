#include "tariff/net/metrics.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <fstream>

namespace tariff {

prometheus::MetricFamily& Scrape::FamilyOf(std::string_view name, std::string_view help,
                                           prometheus::MetricType type) {
  const auto [place, is_new] = places_.emplace(name, families_.size());
  if (is_new) families_.push_back({std::string(name), std::string(help), type, {}});
  return families_[place->second];
}

prometheus::ClientMetric& Scrape::Add(std::string_view name, std::string_view help,
                                      prometheus::MetricType type, Labels labels) {
  prometheus::ClientMetric& metric = FamilyOf(name, help, type).metric.emplace_back();
  for (const auto& [label, value] : labels) metric.label.push_back({std::string(label), std::string(value)});
  return metric;
}

void Scrape::Counter(std::string_view name, std::string_view help, double total, Labels labels) {
  Add(name, help, prometheus::MetricType::Counter, labels).counter.value = total;
}

void Scrape::Gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  Add(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void Scrape::Histogram(std::string_view name, std::string_view help, const Buckets& buckets, Labels labels) {
  auto& histogram = Add(name, help, prometheus::MetricType::Histogram, labels).histogram;
  histogram.sample_sum = Seconds(buckets.sum);
  for (size_t at = 0; at < buckets.counts.size(); ++at) {
    histogram.sample_count += buckets.counts[at];
    histogram.bucket.push_back(
        {histogram.sample_count, at < buckets.bounds_us.size() ? buckets.bounds_us[at] / 1e6 : HUGE_VAL});
  }
}

void Scrape::Merge(const Scrape& other, const std::string& label, const std::string& value) {
  for (const prometheus::MetricFamily& family : other.families_) {
    std::vector<prometheus::ClientMetric>& own = FamilyOf(family.name, family.help, family.type).metric;
    for (const prometheus::ClientMetric& metric : family.metric) {
      if (family.type == prometheus::MetricType::Gauge) {
        own.emplace_back(metric).label.push_back({label, value});
      } else if (const auto same = std::ranges::find(own, metric.label, &prometheus::ClientMetric::label);
                 same != own.end()) {
        same->counter.value += metric.counter.value;
        same->histogram.sample_count += metric.histogram.sample_count;
        same->histogram.sample_sum += metric.histogram.sample_sum;
        for (size_t at = 0; at < metric.histogram.bucket.size(); ++at)
          same->histogram.bucket[at].cumulative_count += metric.histogram.bucket[at].cumulative_count;
      } else {
        own.push_back(metric);
      }
    }
  }
}

std::string Scrape::Text() const { return prometheus::TextSerializer().Serialize(families_); }

void CollectProcess(MetricSink& sink) {
  sink.Counter("process_cpu_seconds_total", "User and system CPU time.",
               static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  double mapped_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  sink.Gauge("process_resident_memory_bytes", "Resident memory, shared libraries included.",
             resident_pages * getpagesize());
}

void CollectExpiry(MetricSink& sink, std::string_view name, int64_t expires_at) {
  sink.Gauge("tariff_certificate_expiry_timestamp_seconds", "When a certificate, or its authority's, ends.",
             static_cast<double>(expires_at), {{"of", name}});
}

}  // namespace tariff
