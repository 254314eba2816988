#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tariff/control/rate_filter.h"
#include "tariff/control/report_book.h"
#include "tariff/control/supply_and_demand.h"
#include "tariff/wire/control.pb.h"

namespace tariff {

// The fleet's present demand. How many requests arrive changes fast, and is counted exactly from each
// matcher's latest report. What they are like changes slowly, and comes from the last few seconds' curves.
class DemandTracker {
 public:
  // Curves that one region's cells reported. Several coordinators may pass on the same ones.
  void AddCurves(const Snapshot& snapshot, const wire::Control::RegionDemand& demand);
  // Called a few times a second.
  void Update(Time now, const Snapshot& snapshot, const ReportBook& reports);

  // The figures below number regions as the last snapshot that it was given does. What it knows of a region
  // goes with its name.
  void Follow(const Snapshot& snapshot);
  // Requests a second, by the region where they enter.
  std::vector<double> Rates() const;
  // Their mean `DemandKey::level`.
  std::vector<double> MeanLevels() const;
  // In order of product and key. The products that take the most lane time have fine segments.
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

  // One product's demand. Its lists are by region unless they say otherwise.
  struct Product {
    std::vector<Served> served;
    std::vector<Levels> levels;
    std::vector<RateFilter> filters;
    std::vector<double> rates;  // by source
    // The time in which the curves fade.
    double curve_seconds = 0;
    // What the reports of one Update say.
    std::vector<double> counted;  // by source
    std::vector<RateFilter::Reading> readings;

    void Fade(double seconds);
    // Each region's weight is at least its `least`.
    void Filter(double seconds, const std::vector<double>& least);
    void AddBids(const Catalog& catalog, int place, bool coarse, std::vector<Bid>& bids) const;
  };

  void Count(const wire::CellReport& report, int region, double period, double seconds,
             std::vector<RateFilter::Reading>& readings);
  // By product.
  std::vector<bool> ChooseCoarse(const Snapshot& snapshot) const;

  std::vector<std::string> regions_;
  std::vector<PipelinePtr> pipelines_;
  ByProduct<Product> products_;
  // Of all products together, which show a jump that each alone is too small to tell from chance.
  std::vector<RateFilter> filters_;
  Time updated_at_ = kLongAgo;
};

}  // namespace tariff
