#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "lab/check/reach.h"
#include "lab/layout.h"

namespace tariff::lab::check {

// However short of processor time, a machine answers this many a second for each core that it has left. That
// is under half of what it takes at full depth.
constexpr double kLeastAnswersACore = 1000;

// Whether the event leaves processes so little time that it can cost answers with this deadline. Brief stalls
// must cost none.
bool Starves(const Event& event, Duration deadline);
// Whether one such touches the region in the second, or ended in the second before.
bool Starved(const Scenario& scenario, int region, int second);
// How many of `rate` requests a second to its regions a stall or a squeeze excuses. 0 for other events.
double ExcusedByPressure(const Scenario& scenario, const Event& event, double rate);
// The same as a share, of those regions' own users at that time.
double ShareExcused(const Scenario& scenario, const Event& event, Duration time);
// How many of a second's `requests` must still be answered under those events. One in a region excuses only
// that region's part of them.
double ServedUnderPressure(const Scenario& scenario, int second, double requests,
                           absl::FunctionRef<double(int region)> part_of);

// What a scenario's faults leave of the fleet.
class Outages {
 public:
  // Against the host's normal speed. 0 while it is down, paused or cut off from everyone, or its
  // region's routers are.
  struct Speeds {
    float lowest = 1;  // 0 aside
    float highest = 1;
  };

  // `fleet` outlives it.
  explicit Outages(const Fleet& fleet);

  const Reach& reach() const { return reach_; }

  // Within a second of `time`.
  Speeds Around(int host, Duration time) const;
  // The faults that select the host itself.
  const std::vector<const Event*>& FaultsOf(int host) const { return cohorts_[cohort_of_[host]].faults; }

  // The pool's hosts that requests can reach, weighed by speed and averaged over the second.
  double Capacity(int pool, int second) const;
  // The same, but counted, and at the second's start.
  int LiveHosts(int pool, int second) const { return reach_.At(second * kSecond).pools[pool].hosts; }
  // The shortest to the pool's hosts; the longest deadline if a request cannot get there.
  Duration RoundTrip(int origin, int pool, int second) const;
  // Whether no host was in reach at some moment in a request's life, or the second before it.
  bool CutOffNear(int crowd, Duration time) const;
  // Whether the rest of the fleet hears nothing from the region, all through the second.
  bool Silent(int region, int second) const;

 private:
  using FaultList = std::vector<const Event*>;
  // Hosts that the same faults strike.
  struct Cohort {
    FaultList faults;
    std::vector<Speeds> around;  // by tenth
  };

  void AddCohort(FaultList faults);

  const Fleet& fleet_;
  Reach reach_;
  std::vector<Cohort> cohorts_;
  std::vector<int> cohort_of_;  // by host
};

}  // namespace tariff::lab::check
