#pragma once

#include <functional>
#include <list>
#include <memory>

#include "fennel/emulated_lanes.h"
#include "lab/run_files.h"

namespace tariff::lab::rivals {

// Some stages of one request, on one host.
struct Job {
  uint64_t request_id = 0;
  const Depth* depth = nullptr;
  int stage = 0;
  int end_stage = 0;
  Duration due{};
  Duration longest_call{};
  // What an item of each scorer is expected to take.
  fennel::ByScorer item_us{};
  // Null until the job may start. Its first stage is open then.
  std::shared_ptr<fennel::Ranking> ranking{};
  // Called with each depth that is complete, and whether that ends the job.
  std::function<void(int depth, bool last)> on_depth{};
  bool cancelled = false;

  // Items of the stage that lanes have been given, and that they have scored.
  int given = 0;
  int scored = 0;

  int scorer() const { return depth->stages[stage].scorer; }
  bool InBaseline() const { return stage == 0 && scored < fennel::kStageItems[fennel::kLight]; }
  // Where the items end that may run now.
  int StepEnd() const {
    return InBaseline() ? fennel::kStageItems[fennel::kLight] : depth->stages[stage].items;
  }
  double LeftUs() const;
};

// Runs baselines first, and otherwise the job that is due first. A lane rests after each call, for as long as
// keeps it within the allowance.
class ReferenceHost {
 public:
  using Grant = std::function<void(const GrantRow&)>;

  ReferenceHost(HostId id, const fennel::Hardware& hardware, Grant grant);

  const HostId& id() const { return id_; }
  const fennel::UserCache& cache() const { return lanes_->cache(); }
  // How long the work that is due by then takes, at the pace of the allowance.
  Duration Backlog(Duration due_by = Duration::max()) const;

  void Add(std::shared_ptr<Job> job) { jobs_.push_back(std::move(job)); }
  void SetAllowance(double allowance) { allowance_ = allowance; }
  void SetSpeed(double factor) { lanes_->SetSpeedFactor(factor); }
  // Ends the calls that are over, starts others, and returns when to come again.
  Duration Advance(Duration now);
  // Loses its calls, its cache and its speed, and returns the jobs that it had.
  std::list<std::shared_ptr<Job>> Stop(Duration now);

 private:
  struct Lane {
    std::vector<std::shared_ptr<Job>> jobs;  // one for each batch of its call
    Duration rests_until{};
  };

  bool StartCall(Duration now, int lane);
  void Charge(const fennel::EmulatedLanes::Finished& call, Duration until);
  static void Credit(Job& job, int items);

  HostId id_;
  fennel::Hardware hardware_;
  Grant grant_;
  std::unique_ptr<fennel::EmulatedLanes> lanes_;
  std::vector<Lane> states_;
  std::list<std::shared_ptr<Job>> jobs_;
  double allowance_ = 1;
};

}  // namespace tariff::lab::rivals
