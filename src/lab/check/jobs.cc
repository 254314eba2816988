#include "lab/check/jobs.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"

namespace tariff::lab::check {

Jobs::Jobs(const Evidence& evidence)
    : evidence_(evidence), fleet_(evidence.fleet), replies_(evidence.summary.tied_replies()) {
  TieGrants();
  if (evidence.scenario.cache) FindWarmStages();
}

void Jobs::TieGrants() {
  absl::flat_hash_map<uint64_t, int> row_of(replies_.request_id_size());
  absl::flat_hash_map<std::pair<int, int>, int> job_of(replies_.request_id_size());
  const auto find = [&](int row, int host) {
    const auto [job, is_new] = job_of.try_emplace({row, host}, jobs_.size());
    if (is_new) jobs_.push_back({.row = row, .host = host});
    return job->second;
  };
  for (int row = 0; row < replies_.request_id_size(); ++row) {
    if (!row_of.emplace(replies_.request_id(row), row).second) repeated_.push_back(row);
    if (replies_.host(row) < 0) continue;
    const auto stages = static_cast<int>(replies_.first_stages(row));
    if (stages > 0) jobs_[find(row, static_cast<int>(replies_.first_host(row)))].portion = FirstOf(stages);
    jobs_[find(row, replies_.host(row))].portion = LastOf(stages);
  }
  const summary::Grants& grants = evidence_.summary.tied_grants();
  for (int grant = 0; grant < grants.request_id_size(); ++grant) {
    const auto row = row_of.find(grants.request_id(grant));
    by_grant_.push_back(row == row_of.end() ? -1 : find(row->second, static_cast<int>(grants.host(grant))));
    if (by_grant_.back() < 0) continue;
    Job& job = jobs_[by_grant_.back()];
    const int64_t since_sent = grants.start(grant) - replies_.sent(job.row);
    const int64_t duration = grants.duration(grant);
    if (since_sent >= -kClockTolerance.count() &&
        since_sent + duration <= replies_.latency(job.row) + kClockTolerance.count()) {
      job.while_open += static_cast<double>(duration);
    }
    (grants.is_optional(grant) ? job.optional : job.baseline) += static_cast<double>(duration);
    job.start = std::min(job.start, grants.start(grant));
    job.end = std::max(job.end, grants.start(grant) + duration);
    ++job.grants;
    job.baseline_grants += grants.is_optional(grant) ? 0 : 1;
  }
}

Outages::Speeds Jobs::SpeedsOf(const Job& job) const {
  Outages::Speeds speeds = evidence_.outages.Around(job.host, Duration(replies_.sent(job.row)));
  if (speeds.highest == 0) speeds.highest = 1;
  return speeds;
}

const Work& Jobs::WorkOf(const Job& job) const {
  static constexpr Work kNone;
  return job.portion ? fleet_.WorkOf(ClassOf(job), static_cast<int>(replies_.depth(job.row)), *job.portion)
                     : kNone;
}

fennel::ByScorer Jobs::ColdFactors(const Job& job) const {
  fennel::ByScorer factors = fleet_.TrueFactors(static_cast<int>(replies_.product(job.row)),
                                                replies_.request_id(job.row), replies_.history(job.row));
  const double fastest = SpeedsOf(job).highest;
  for (double& factor : factors) factor /= fastest;
  return factors;
}

fennel::ByScorer Jobs::Factors(const Job& job, int hoped_from) const {
  fennel::ByScorer factors = ColdFactors(job);
  if (const auto& cache = evidence_.scenario.cache) {
    for (int scorer = fennel::kMedium; scorer < fennel::kScorerCount; ++scorer)
      factors[scorer] *= job.warm[scorer] || scorer >= hoped_from ? cache->warm : 1;
  }
  return factors;
}

// Whether the job's grants cover its part in the answer, and a whole stage of this scorer.
bool Jobs::HadTimeFor(const Job& job, int scorer) const {
  const fennel::ByScorer factors = Factors(job, scorer + 1);
  const double speed = evidence_.scenario.classes[ClassOf(job)].speed[scorer];
  if (speed == 0 || factors[scorer] == 0) return false;
  Work work = WorkOf(job);
  work.items_us[scorer] = fennel::kStageItems[scorer] * fennel::kItemCostUs[scorer] / speed;
  return job.baseline + job.optional >= LeastCover(work.Items(factors));
}

// Warmth spreads only from a stage that was paid for cold, so two jobs cannot vouch for each other. Jobs that
// overlap may reach a stage in either order, and a shared call ends later than a request's row in it.
void Jobs::FindWarmStages(std::span<Job* const> visit, int scorer) const {
  const auto product = static_cast<int>(replies_.product(visit.front()->row));
  const int64_t memory =
      (evidence_.scenario.cache.value().keep + evidence_.scenario.Deadline(product)).count();
  for (bool spreads = true; std::exchange(spreads, false);) {
    int64_t last_end = INT64_MIN;
    for (Job* job : visit) {
      job->warm[scorer] |= last_end >= replies_.sent(job->row) - memory;
      if (HadTimeFor(*job, scorer)) last_end = std::max(last_end, job->end);
    }
    int64_t next_start = INT64_MAX;
    for (Job* job : std::views::reverse(visit)) {
      if (next_start < job->end && !job->warm[scorer]) spreads = job->warm[scorer] = true;
      if (HadTimeFor(*job, scorer)) next_start = job->start;
    }
  }
}

void Jobs::FindWarmStages() {
  using Visitor = std::tuple<int, int64_t, uint32_t, uint64_t>;  // a host, its life, a product and a user
  absl::flat_hash_map<Visitor, std::vector<Job*>> visits;
  for (Job& job : jobs_) {
    if (job.grants == 0) continue;
    // A new life begins where a kill is undone.
    const auto is_undone = [&](const Event* fault) {
      return fault->kind == Event::Kind::kKill && fault->end <= Duration(job.start);
    };
    const int64_t life = std::ranges::count_if(evidence_.outages.FaultsOf(job.host), is_undone);
    visits[{job.host, life, replies_.product(job.row), replies_.user(job.row)}].push_back(&job);
  }
  for (auto& [visitor, visit] : visits) {
    if (visit.size() == 1) continue;
    std::ranges::stable_sort(visit, {}, &Job::start);
    for (int scorer = fennel::kMedium; scorer < fennel::kScorerCount; ++scorer) FindWarmStages(visit, scorer);
  }
}

std::string DescribeReply(const Evidence& evidence, int row) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  const std::string host = replies.host(row) < 0 ? "" : " on " + evidence.fleet.HostName(replies.host(row));
  return At(absl::StrFormat("request %d%s, due", replies.request_id(row), host), Duration(replies.sent(row)));
}

}  // namespace tariff::lab::check
