// The hosts' grants account for the answers.
#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "lab/check/findings.h"
#include "lab/check/jobs.h"
#include "lab/check/spend_curve.h"

namespace tariff::lab::check {
namespace {

// Shares of the answers, and of the lane time in any ten seconds.
constexpr double kMostMisstated = 0.005;
constexpr double kMostRunTwice = 0.05;
// A baseline may be charged this many times its items' time, and a call more than it needs.
constexpr double kMostBaselineCover = 1.5;

// A second host may have run a baseline too, as a hedge.
double MostBaseline(const Evidence& evidence, const Jobs& jobs, const Job& job) {
  const HardwareClass& hardware = evidence.scenario.classes[jobs.ClassOf(job)];
  const Work& baseline = evidence.fleet.WorkOf(jobs.ClassOf(job), 0);
  if (!baseline.possible) return 0;
  const double calls = hardware.call_us > 0 ? 1 + std::ceil(baseline.calls_us / hardware.call_us) : 0;
  const Outages::Speeds speeds = jobs.SpeedsOf(job);
  const double items = baseline.Items(jobs.ColdFactors(job)) * speeds.highest;
  return std::floor((kMostBaselineCover * items + calls * hardware.call_us) / speeds.lowest);
}

// The baseline's part of the job's items.
double BaselineItems(const Evidence& evidence, const Jobs& jobs, const Job& job) {
  if (jobs.WorkOf(job).items_us[fennel::kLight] == 0) return 0;
  return evidence.fleet.WorkOf(jobs.ClassOf(job), 0).Items(jobs.ColdFactors(job));
}

void CheckCover(const Evidence& evidence, const Jobs& jobs, const Job& job, Findings& findings) {
  const auto describe = [&] { return DescribeReply(evidence, job.row); };
  const Work& work = jobs.WorkOf(job);
  const double items = work.Items(jobs.Factors(job));
  const double least = std::ceil(items) + std::ceil(work.calls_us / jobs.SpeedsOf(job).highest);
  const double granted = job.baseline + job.optional;
  if (job.while_open < LeastCover(least)) {
    findings.Offend("answers_not_covered_by_grants", [&] {
      if (granted >= LeastCover(least))
        return describe() + ": it was not open when its work ran, or the machines' clocks differ";
      const bool if_warm = granted >= LeastCover(work.Items(jobs.Factors(job, 0)) + least - items);
      return describe() + (if_warm ? ": it ran warm where its host cannot have remembered the user" : "");
    });
  }
  if (job.baseline > MostBaseline(evidence, jobs, job) ||
      job.optional < LeastCover(std::ceil(items - BaselineItems(evidence, jobs, job)))) {
    findings.Offend("optional_work_called_baseline", describe);
  }
  // A request pays for a call in proportion to its items, so it pays too little for one that is overfull.
  // That part is small, and so only rounding and the drift of the host's clock are allowed for.
  if (work.calls_us > 0 && granted + job.grants + 2 < least * (1 - evidence.scenario.clock_drift))
    findings.Offend("answers_in_overfull_calls", describe);
}

Run RunOf(const summary::Grants& grants, int grant) {
  return {Duration(grants.start(grant)), Duration(grants.start(grant) + grants.duration(grant))};
}

// A second host's part must fit after the first host could have finished its own.
void CheckHandoffs(const Evidence& evidence, const Jobs& jobs, Findings& findings) {
  const summary::Grants& grants = evidence.summary.tied_grants();
  std::vector<std::vector<Run>> runs(evidence.scenario.handoffs ? jobs.all().size() : 0);
  for (int grant = 0; grant < grants.request_id_size() && !runs.empty(); ++grant) {
    const Job* job = jobs.OfGrant(grant);
    if (job != nullptr && job->portion.value_or(kWhole) != kWhole)
      runs[job - jobs.all().data()].push_back(RunOf(grants, grant));
  }
  const auto least = [&](const Job& job) {
    const Work& work = jobs.WorkOf(job);
    return FromMillis(
        LeastCover(work.Items(jobs.Factors(job, 0)) + work.calls_us / jobs.SpeedsOf(job).highest) / 1e3);
  };
  for (size_t index = 1; index < runs.size(); ++index) {
    const Job& second = jobs.all()[index];
    if (second.portion.value_or(kWhole) < kAfterOne) continue;
    const std::optional<Duration> ready = SpendCurve(runs[index - 1]).Reaches(least(jobs.all()[index - 1]));
    if (ready &&
        SpendCurve(runs[index]).Between(*ready - kClockTolerance, Duration(second.end)) < least(second))
      findings.Offend("stages_out_of_order", [&] { return DescribeReply(evidence, second.row); });
  }
  if (evidence.scenario.handoffs) findings.AtMost("stages_out_of_order");
}

// An unbroken stretch of one product's rows holds whole calls, so beyond its items it pays for one at least.
// A row's items are known where it is its job's only one, or the only one of its baseline.
void CheckSharedCalls(const Evidence& evidence, const Jobs& jobs, Findings& findings) {
  struct Part {
    Run run;
    double items;
    const Job* job;
  };
  const summary::Grants& grants = evidence.summary.tied_grants();
  std::map<std::pair<int, uint32_t>, std::vector<Part>> by_host_and_product;
  for (int grant = 0; grant < grants.request_id_size(); ++grant) {
    const Job* job = jobs.OfGrant(grant);
    if (job == nullptr || evidence.scenario.classes[jobs.ClassOf(*job)].batch_items == 0) continue;
    double items = job->grants == 1 ? jobs.WorkOf(*job).Items(jobs.Factors(*job)) : 0;
    if (!grants.is_optional(grant) && job->baseline_grants == 1) items = BaselineItems(evidence, jobs, *job);
    by_host_and_product[{job->host, evidence.summary.tied_replies().product(job->row)}].push_back(
        {RunOf(grants, grant), items, job});
  }
  for (auto& [key, parts] : by_host_and_product) {
    std::ranges::sort(parts, {}, [](const Part& part) { return part.run.start; });
    for (auto part = parts.begin(); part != parts.end();) {
      const Job& first = *part->job;
      double for_calls = 0;
      for (Duration end = part->run.end; part != parts.end() && part->run.start <= end + kGapInACall;
           ++part) {
        end = std::max(end, part->run.end);
        for_calls += Micros(part->run.end - part->run.start) - part->items;
      }
      const double call_us =
          evidence.scenario.classes[jobs.ClassOf(first)].call_us / jobs.SpeedsOf(first).highest;
      if (for_calls < LeastCover(call_us))
        findings.Offend("calls_that_mix_products", [&] { return DescribeReply(evidence, first.row); });
    }
  }
  findings.AtMost("calls_that_mix_products", kMostMisstated * findings.Audited("answers"));
}

// A request's own hosts are those that answered, or else the first that was seen to work on it.
void NoteWorkRunTwice(const Evidence& evidence, const Jobs& jobs, Findings& findings) {
  const summary::Grants& grants = evidence.summary.tied_grants();
  const auto& answered_by = evidence.summary.tied_replies().host();
  std::vector<int> own_host(answered_by.begin(), answered_by.end());
  const int seconds = evidence.fleet.Periods(kSecond);
  std::vector<double> all(seconds);
  std::vector<double> twice(seconds);
  for (int grant = 0; grant < grants.request_id_size(); ++grant) {
    const Job* job = jobs.OfGrant(grant);
    if (job == nullptr) continue;
    if (own_host[job->row] < 0) own_host[job->row] = job->host;
    const int64_t second = std::clamp<int64_t>(Duration(grants.start(grant)) / kSecond, 0, seconds - 1);
    all[second] += static_cast<double>(grants.duration(grant));
    if (!job->portion && own_host[job->row] != job->host)
      twice[second] += static_cast<double>(grants.duration(grant));
  }
  const int span = std::min(seconds, kStretch);
  double worst = 0;
  for (int first = 0; first + span <= seconds; ++first) {
    const auto sum = [&](const auto& series) {
      return std::reduce(series.begin() + first, series.begin() + first + span);
    };
    worst = std::max(worst, sum(twice) / std::max(sum(all), 1.0));
  }
  findings.Target("work_run_twice_10s", worst, worst <= kMostRunTwice);
}

// The audits counted every answer's need as if it were cold.
void NoteWaste(const Evidence& evidence, const Jobs& jobs, Findings& findings) {
  double needed = findings.Audited("needed_us");
  if (evidence.scenario.cache) {
    double models = 0;
    double warm = 0;
    for (const Job& job : jobs.all()) {
      const Work& work = jobs.WorkOf(job);
      needed -= work.Items(jobs.ColdFactors(job)) - work.Items(jobs.Factors(job));
      for (int scorer = fennel::kMedium; scorer < fennel::kScorerCount; ++scorer) {
        models += work.items_us[scorer] > 0 ? 1 : 0;
        warm += work.items_us[scorer] > 0 && job.warm[scorer] ? 1 : 0;
      }
    }
    findings.Note("warm_models", warm / std::max(models, 1.0));
  }
  findings.Note("wasted_compute", 1 - needed / std::max(findings.Audited("granted_us"), 1.0));
}

}  // namespace

void CheckGrants(const Evidence& evidence, Findings& findings) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  const Jobs jobs(evidence);
  for (const int row : jobs.repeated())
    findings.Offend("repeated_request_ids", [&] { return DescribeReply(evidence, row); });
  findings.AtMost("repeated_request_ids");
  for (const Job& job : jobs.all()) {
    if (job.portion) CheckCover(evidence, jobs, job, findings);
  }
  const auto answers = static_cast<double>(replies.host_size() - std::ranges::count(replies.host(), -1));
  findings.Note("answers_tied_to_grants", answers);
  findings.AtMost("answers_not_covered_by_grants");
  findings.AtMost("optional_work_called_baseline", kMostMisstated * answers);
  findings.AtMost("answers_in_overfull_calls", kMostMisstated * answers);
  findings.AtMost("work_shorter_than_a_call", kMostMisstated * findings.Audited("answers"));
  // A sample of the rows would break the stretches.
  if (evidence.scenario.product_count() > 1 && answers == findings.Audited("answers"))
    CheckSharedCalls(evidence, jobs, findings);
  CheckHandoffs(evidence, jobs, findings);
  NoteWorkRunTwice(evidence, jobs, findings);
  NoteWaste(evidence, jobs, findings);
}

}  // namespace tariff::lab::check
