#include "failures/trial.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "failures/machines.h"

namespace tariff::lab {
namespace {

sim::Options ForThisTest(sim::Options options) {
  options.score = false;
  options.machines = MachinesForThisTest(options.machines);
  return options;
}

}  // namespace

Scenario Script(Duration duration, std::string_view fleet, std::string_view events) {
  absl::StatusOr<Scenario> scenario =
      ParseScenario(absl::StrFormat("seed = 1\nwarmup_s = 2\nduration_s = %f\n%s\nevents = [%s]\n",
                                    Seconds(duration), std::string(fleet), std::string(events)));
  EXPECT_TRUE(scenario.ok()) << scenario.status();
  return *scenario;
}

Trial::Trial(Scenario scenario, sim::Options options, RunSink* also)
    : scenario_(std::move(scenario)),
      audit_(scenario_, {.recompute_rankings = false}),
      run_(scenario_, ForThisTest(std::move(options)),
           also != nullptr ? std::vector<RunSink*>{this, &audit_, also}
                           : std::vector<RunSink*>{this, &audit_}) {}

void Trial::Finish() {
  run_.Finish();
  EXPECT_TRUE(run_.fleet().leased_peak().Fits()) << run_.fleet().leased_peak().share;
  verdict_ = check::Judge(scenario_, audit_.Finish()).value();
}

void Trial::FinishAndCheck(const std::vector<std::string>& excused) {
  Finish();
  EXPECT_THAT(verdict_.broken, ::testing::IsSubsetOf(excused)) << check::ToJson(verdict_);
}

NodeId Trial::Find(Kind kind, int index, int region) {
  return run_.fleet().layout().Find(kind, region).at(index);
}

double Trial::Metric(NodeId node, std::string_view name, std::string_view label) {
  sim::Metrics metrics;
  run_.fleet().role(node)->Collect(metrics);
  return metrics.Sum(name, label);
}

double Trial::Metric(Kind kind, std::string_view name, std::string_view label) {
  return run_.fleet().Scrape(kind).Sum(name, label);
}

NodeId Trial::WorkingMatcher(int region) {
  return std::ranges::max(run_.fleet().layout().Find(Kind::kMatcher, region), {}, [&](NodeId matcher) {
    return run_.fleet().role(matcher) != nullptr ? Metric(matcher, "tariff_matcher_attached_hosts") : -1;
  });
}

wire::FleetStatus Trial::Status() {
  const auto status = std::make_shared<wire::FleetStatus>();
  wire::AdminRequest request;
  request.mutable_status();
  run_.Ask(request, [status](Time, const wire::AdminResponse& response) { *status = response.status(); });
  for (int wait = 0; wait < 100 && status->regions().empty(); ++wait) run_.RunUntil(run_.now() + 10ms);
  EXPECT_FALSE(status->regions().empty());
  return *status;
}

int64_t Trial::Unanswered(Duration from, Duration to) const {
  const Series::Point sum = Sum(from, std::min(to, scenario_.duration));
  EXPECT_GT(sum.offered, 0);
  return sum.refused + sum.late;
}

double Trial::Lift(Duration from, Duration to) const {
  const Series::Point sum = Sum(from, to);
  return sum.worth / sum.baseline_worth - 1;
}

int Trial::Answers(NodeId host, Duration from, Duration to) {
  const HostId id = HostOf(run_.fleet().layout().nodes[host]);
  return static_cast<int>(std::ranges::count_if(records_, [&](const RecordRow& row) {
    return row.host == id && row.request.due >= from && row.request.due < to;
  }));
}

}  // namespace tariff::lab
