// Ties the hosts' grants to the requests that clients saw.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "lab/check/score.h"

namespace tariff::lab::check {

// One host's work on one request. Times are microseconds.
struct Job {
  int row = 0;  // in the tied replies
  int host = 0;
  // Its part in the answer, if it has one.
  std::optional<Portion> portion{};
  // Whether the host can have remembered the user, by scorer.
  std::array<bool, fennel::kScorerCount> warm{};

  int64_t start = INT64_MAX;
  int64_t end = INT64_MIN;
  double while_open = 0;
  double baseline = 0;
  double optional = 0;
  int grants = 0;
  int baseline_grants = 0;
};

class Jobs {
 public:
  // `evidence` outlives it.
  explicit Jobs(const Evidence& evidence);

  // Those with a part in an answer come first, and a handoff's second follows its first.
  const std::vector<Job>& all() const { return jobs_; }
  // Null if no client sent the grant's request.
  const Job* OfGrant(int grant) const { return by_grant_[grant] < 0 ? nullptr : &jobs_[by_grant_[grant]]; }
  // The rows whose request id an earlier one has.
  const std::vector<int>& repeated() const { return repeated_; }

  int ClassOf(const Job& job) const { return fleet_.ClassOf(fleet_.PoolOfHost(job.host)); }
  Outages::Speeds SpeedsOf(const Job& job) const;
  // What the job's part in the answer asks of its class; nothing for a job without one.
  const Work& WorkOf(const Job& job) const;
  // What the request's product, history and jitter do to each scorer's time, on a host at its fastest.
  fennel::ByScorer ColdFactors(const Job& job) const;
  // The same if the host remembers the user for the scorers that it can have, and for all from `hoped_from`
  // on.
  fennel::ByScorer Factors(const Job& job, int hoped_from = fennel::kScorerCount) const;

 private:
  void TieGrants();
  void FindWarmStages();
  // `visit` holds one host's jobs for one user and product, by start, between two of the host's deaths.
  void FindWarmStages(std::span<Job* const> visit, int scorer) const;
  bool HadTimeFor(const Job& job, int scorer) const;

  const Evidence& evidence_;
  const Fleet& fleet_;
  const summary::Replies& replies_;
  std::vector<Job> jobs_;
  std::vector<int> by_grant_;
  std::vector<int> repeated_;
};

// "request 1 on east/gen1/0, due at 1.000 s"
std::string DescribeReply(const Evidence& evidence, int row);

}  // namespace tariff::lab::check
