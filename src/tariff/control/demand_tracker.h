#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "tariff/control/rate_filter.h"
#include "tariff/control/report_book.h"
#include "tariff/control/supply_and_demand.h"

namespace tariff {

// The fleet's present demand. How many requests arrive changes fast, and is counted exactly from each
// matcher's latest report. What they are like changes slowly, and comes from the last few seconds' curves.
class DemandTracker {
 public:
  // Curves that one region's cells reported. Several coordinators may pass on the same ones.
  void AddCurves(const Snapshot& snapshot, const std::string& region, const wire::Demand& demand);
  // Called a few times a second.
  void Update(Time now, const Snapshot& snapshot, const ReportBook& reports);

  // The figures below number regions as the last snapshot that it was given does. What it knows of a region
  // goes with its name.
  void Follow(const Snapshot& snapshot);
  // Requests a second, by the region where they enter.
  std::vector<double> Rates() const;
  // Their mean `DemandKey::level`.
  std::vector<double> MeanLevels() const;
  // In order of key.
  std::vector<Bid> Bids(const Snapshot& snapshot) const;

 private:
  struct Served {
    DemandCurves curves;
    // What the curves stand for. It grows at the reported rate, so a region's weight in the mix depends
    // neither on when its reports come nor on whether one is lost.
    double requests = 0;
  };
  struct Mean {
    double count = 0;
    double value = 0;
  };
  // Of one entry region's latest requests, and of all that the curves keep.
  struct Levels {
    Mean latest;
    Mean kept;
  };

  void Fade(double seconds);

  std::vector<std::string> regions_;
  std::vector<Served> served_;
  std::vector<Levels> levels_;
  std::vector<RateFilter> filters_;
  std::map<uint32_t, double> rates_;  // by source
  // The time in which the curves fade.
  double curve_seconds_ = 0;
  Time updated_at_ = kLongAgo;
};

}  // namespace tariff
