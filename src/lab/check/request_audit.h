#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "lab/check/outages.h"
#include "lab/check/sampling.h"
#include "lab/check/summary.h"

namespace tariff::lab::check {

// The reasons that a fault or overload can explain: the fleet's, and the client library's.
inline bool ByFleet(int reason) {
  return reason == v1::Refusal::OVER_HARD_LIMIT || reason == v1::Refusal::NO_TIME;
}
inline bool ByClient(int reason) { return reason == v1::Refusal::UNREACHABLE; }

// Packet loss and a shortage of processor time cost requests for as long as they last.
inline bool GoesOnStriking(const Event& event) { return event.IsPressure() || event.loss < 1; }
// Whether the event can be why a request that was sent then was refused. One that strikes nodes which carry
// requests can for a second, which counts from its end if it goes on striking.
bool MayExplain(const Scenario& scenario, const Event& event, int reason, Duration sent, Duration deadline);

// Checks and counts what clients saw, one request at a time.
class RequestAudit {
 public:
  struct Samples {
    int per_second;  // for the optimum
    HashSample tied;
    HashSample reranked;
  };

  // The references outlive it.
  RequestAudit(const Fleet& fleet, const Outages& outages, const Samples& samples, Summary& summary);

  void Add(const RecordRow& row);
  void Finish();

 private:
  // A region, a version or depth, the time of a policy event, and a second.
  using AnswerKey = std::tuple<int, uint64_t, int64_t, int>;
  struct AnswerCount {
    uint64_t count = 0;
    Duration first_sent = Duration::max();
    Duration last_sent{};
  };
  using AnswerCounts = absl::flat_hash_map<AnswerKey, AnswerCount>;

  // As in summary::Refusals.
  struct RefusalKind {
    int tenth;
    int crowd;
    v1::Refusal::Reason reason;
    int region;
    int fault;
    bool cut_off;
    bool client_stalled;
    bool spans_seconds;

    auto operator<=>(const RefusalKind&) const = default;
  };

  bool WellFormed(const RecordRow& row) const;
  bool HandoffWellFormed(const RecordRow& row, int depth) const;
  bool AddReply(const RecordRow& row);
  void AddRefusal(const RecordRow& row);
  int FaultBehind(const RecordRow& row) const;
  void AddAnswer(const RecordRow& row, int depth);
  void AddPart(const RecordRow& row, const HostId& host, int depth, Portion portion);
  void AddToSecond(const Served& served);
  void CountAnswer(const RecordRow& row, int depth);
  void Tie(const RecordRow& row, int host, int depth);
  void Blame(const std::string& name, const RecordRow& row);

  const Fleet& fleet_;
  const Scenario& scenario_;
  const Outages& outages_;
  Samples samples_;
  Summary& summary_;

  double least_importance_ = 0;
  Depths never_forbidden_;
  std::vector<Duration> policy_times_;  // sorted, from 0
  std::vector<PrioritySample> by_second_;
  std::vector<Served> all_;  // only with a cache
  AnswerCounts versions_;
  AnswerCounts depths_;
  std::map<RefusalKind, uint64_t> refusals_;
  uint64_t answers_ = 0;
  uint64_t abroad_ = 0;
  uint64_t handed_off_ = 0;
  uint64_t reranked_ = 0;
  double needed_ = 0;
};

}  // namespace tariff::lab::check
