#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario.h"

namespace tariff::lab {

struct RecordRow;
struct GrantRow;

// A run's course, by region and quarter of a second. A request counts at the time that it was sent.
class Series {
 public:
  static constexpr Duration kPeriod = std::chrono::milliseconds(250);
  static constexpr std::string_view kCsvHeader =
      "second,region,offered,refused,late,inflow,price,worth,baseline_worth,spend,p50_ms,p99_ms";

  struct Point {
    // Requests from the region's users, and what became of them.
    int64_t offered = 0;
    int64_t refused = 0;
    int64_t late = 0;  // lost ones too
    // Answers from the region's hosts.
    int64_t inflow = 0;
    double price_sum = 0;
    double worth = 0;           // of those on time, at its expectation
    double baseline_worth = 0;  // if each of `offered` got the baseline
    Duration spend{};
    double joules = 0;  // if the classes state watts
    // By time taken, in hundredths of the deadline.
    std::array<uint32_t, 400> latencies{};

    Point& operator+=(const Point& other);
    double MeanPrice() const { return inflow > 0 ? price_sum / static_cast<double>(inflow) : 0; }
    // As a share of the deadline, up to 4.
    double Latency(double quantile) const;
  };

  // `scenario` outlives it.
  explicit Series(const Scenario& scenario);
  // A copy that refers to an equal scenario.
  Series For(const Scenario& scenario) const {
    Series copy(scenario);
    copy.points_ = points_;
    return copy;
  }

  void Add(const RecordRow& row);
  void Add(const GrantRow& row);

  // Over the periods that start in [from, to), for one region or the fleet.
  Point Sum(Duration from, Duration to, std::optional<int> region = std::nullopt) const;
  std::string CsvLines() const;

 private:
  Point* Find(Duration time, int region);

  const Scenario& scenario_;
  std::vector<std::vector<Point>> points_;  // by region and period
};

}  // namespace tariff::lab
