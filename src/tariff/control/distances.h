#pragma once

#include <algorithm>
#include <vector>

#include "tariff/policy/callers_deadline.h"

namespace tariff {

// A policy's round trips, laid out to be read once for every bid.
class Distances {
 public:
  struct Trip {
    int region = 0;
    Duration round_trip{};
  };

  explicit Distances(const Snapshot& snapshot)
      : deadline_(snapshot.deadline()), trips_(snapshot.policy().regions_size()) {
    for (int from = 0; from < std::ssize(trips_); ++from) {
      trips_[from].push_back({from});
      for (int to = 0; to < std::ssize(trips_); ++to) {
        if (to != from) trips_[from].push_back({to, snapshot.RoundTrip(from, to)});
      }
      std::ranges::stable_sort(trips_[from], {}, &Trip::round_trip);
    }
  }

  // Home first, and then the nearest.
  const std::vector<Trip>& From(int region) const { return trips_[region]; }
  // What CallersDeadline gives.
  Duration Deadline(int region, Duration time_left) const {
    return IsShort(time_left + trips_[region].back().round_trip, deadline_) ? time_left : deadline_;
  }

 private:
  Duration deadline_;
  std::vector<std::vector<Trip>> trips_;
};

}  // namespace tariff
