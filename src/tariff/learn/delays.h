#pragma once

#include <array>
#include <vector>

#include "tariff/economy/units.h"

namespace tariff {

// What the times of some reports say of the outcomes that are still to come. Outcomes are of two kinds, above
// their mean and not, and each counts by its distance from that mean.
class Delays {
 public:
  struct Report {
    Time answered_at;
    Time arrived_at;
    // Rises with each arrival.
    uint64_t turn = 0;
    float outcome = 0;
  };

  static constexpr double kSure = 5;

  // The latest come last.
  explicit Delays(std::vector<Report> reports);

  // Whether one kind takes longer to come than the other, by so many standard errors in all of the reports,
  // or beyond doubt in the latest.
  bool FollowOutcomes(double errors = kSure) const;
  // Whether the latest outcomes are equal beyond chance. Before a late report has come, that is its only
  // sign.
  bool EndInARun() const;
  // Whether that run is of an outcome that used to come among others, whose reports may have stalled.
  bool EndWithoutTheOthers() const;
  // Whether reports of the earliest answers have yet to thin out, in either kind. Until
  // they do, the delays seen so far are cut off by the clock, and bound nothing.
  bool FirstAnswersOpen(Time now) const;
  // Nearly all of each kind took no longer.
  Duration Longest() const;
  // Both kinds have come for the answers before this time. It is the watermark of stream processing: the
  // latest answer that a kind has reached, less how far out of order that kind arrives.
  Time Watermark() const;

 private:
  bool KindOf(const Report& report) const { return report.outcome > mean_; }
  // By kind: a span, and how much its report counts.
  using Spans = std::array<std::vector<std::pair<Duration, double>>, 2>;
  void Note(const Report& report, Duration span, Spans& spans) const;

  std::vector<Report> reports_;
  double mean_ = 0;
};

}  // namespace tariff
