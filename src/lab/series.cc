#include "lab/series.h"

#include <algorithm>

#include "fennel/quality_table.h"
#include "fmt/format.h"
#include "lab/run_files.h"

namespace tariff::lab {
namespace {

constexpr int kBinsPerDeadline = 100;

}  // namespace

Series::Point& Series::Point::operator+=(const Point& other) {
  offered += other.offered;
  refused += other.refused;
  late += other.late;
  inflow += other.inflow;
  price_sum += other.price_sum;
  worth += other.worth;
  baseline_worth += other.baseline_worth;
  spend += other.spend;
  joules += other.joules;
  std::ranges::transform(latencies, other.latencies, latencies.begin(), std::plus());
  return *this;
}

double Series::Point::Latency(double quantile) const {
  double left = quantile * static_cast<double>(inflow);
  int bin = 0;
  for (; left > 0 && bin < std::ssize(latencies); ++bin) left -= latencies[bin];
  return static_cast<double>(bin) / kBinsPerDeadline;
}

Series::Series(const Scenario& scenario)
    : scenario_(scenario),
      points_(scenario.regions.size(), std::vector<Point>(scenario.duration / kPeriod)) {}

Series::Point* Series::Find(Duration time, int region) {
  const bool inside = time >= Duration::zero() && time / kPeriod < std::ssize(points_[region]);
  return inside ? &points_[region][time / kPeriod] : nullptr;
}

void Series::Add(const RecordRow& row) {
  const Request& request = row.request;
  Point* origin = Find(request.due, request.origin);
  if (origin == nullptr) return;
  const Duration took = row.received - request.due;
  const bool late = row.outcome == RecordRow::Outcome::kLost || took > DeadlineOf(scenario_, request);
  const fennel::Qualities qualities = fennel::ExpectedQuality(request.breadth, request.ambiguity);
  ++origin->offered;
  origin->late += late ? 1 : 0;
  origin->refused += row.outcome == RecordRow::Outcome::kRefused ? 1 : 0;
  origin->baseline_worth += request.value * qualities[0];
  if (row.outcome != RecordRow::Outcome::kAnswered) return;

  Point& served = *Find(request.due, row.host.region);
  ++served.inflow;
  served.price_sum += row.price;
  if (!late) served.worth += request.value * qualities[row.Depth().value_or(0)];
  ++served.latencies[std::clamp<int64_t>(took * kBinsPerDeadline / scenario_.deadline, 0,
                                         std::ssize(served.latencies) - 1)];
}

void Series::Add(const GrantRow& row) {
  const Duration end = row.start + row.duration;
  for (Duration from = std::max(row.start, Duration::zero()); from < end;) {
    const Duration to = std::min(end, (from / kPeriod + 1) * kPeriod);
    if (Point* point = Find(from, row.host.region)) {
      point->spend += to - from;
      point->joules += Seconds(to - from) * scenario_.classes[row.host.hardware].watts;
    }
    from = to;
  }
}

Series::Point Series::Sum(Duration from, Duration to, std::optional<int> region) const {
  Point sum;
  for (int each = 0; each < scenario_.region_count(); ++each) {
    if (region.value_or(each) != each) continue;
    for (int period = 0; period < std::ssize(points_[each]); ++period) {
      if (from <= period * kPeriod && period * kPeriod < to) sum += points_[each][period];
    }
  }
  return sum;
}

std::string Series::CsvLines() const {
  std::string lines;
  const double deadline_ms = Millis(scenario_.deadline);
  for (int region = 0; region < scenario_.region_count(); ++region) {
    const double lane_seconds =
        Seconds(kPeriod) * static_cast<double>(std::max<int64_t>(scenario_.Lanes(region), 1));
    for (int period = 0; period < std::ssize(points_[region]); ++period) {
      const Point& point = points_[region][period];
      lines += fmt::format("{:.2f},{},{},{},{},{},{:.5g},{:.7g},{:.7g},{:.4f},{:.1f},{:.1f}\n",
                           Seconds(period * kPeriod), scenario_.regions[region].name, point.offered,
                           point.refused, point.late, point.inflow, point.MeanPrice(), point.worth,
                           point.baseline_worth, Seconds(point.spend) / lane_seconds,
                           point.Latency(0.5) * deadline_ms, point.Latency(0.99) * deadline_ms);
    }
  }
  return lines;
}

}  // namespace tariff::lab
