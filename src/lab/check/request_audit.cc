#include "lab/check/request_audit.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_cat.h"
#include "fennel/quality_table.h"
#include "fennel/ranker.h"
#include "lab/check/user_audit.h"

namespace tariff::lab::check {
namespace {

using Outcome = RecordRow::Outcome;

int SecondOf(const RecordRow& row) { return static_cast<int>(row.request.due / kSecond); }

}  // namespace

bool MayExplain(const Scenario& scenario, const Event& event, int reason, Duration sent, Duration deadline) {
  if (!event.IsFault() && !Starves(event, deadline)) return false;
  if (event.kind == Event::Kind::kIsolate &&
      (event.from == Event::From::kControl ||
       (event.from == Event::From::kOtherRegions && scenario.region_count() == 1)))
    return false;
  if (event.role == Event::Role::kControl || event.role == Event::Role::kStore) return false;
  if (event.role == Event::Role::kHost && ByClient(reason)) return false;
  return sent >= event.at - deadline && sent - kSecond < (GoesOnStriking(event) ? event.end : event.at);
}

RequestAudit::RequestAudit(const Fleet& fleet, const Outages& outages, const Samples& samples,
                           Summary& summary)
    : fleet_(fleet),
      scenario_(fleet.scenario()),
      outages_(outages),
      samples_(samples),
      summary_(summary),
      never_forbidden_(DepthsWithout(scenario_.disabled)),
      policy_times_{Duration{}},
      by_second_(fleet.Periods(kSecond), PrioritySample(samples.per_second)) {
  // A worthless request can still waste compute, so it must have a chance in the sample.
  for (const Surface& surface : scenario_.surfaces) least_importance_ += surface.share * surface.value_median;
  if (least_importance_ <= 0) least_importance_ = 1;
  for (const Event& event : scenario_.events) {
    if (event.kind != Event::Kind::kPolicy) continue;
    never_forbidden_ &= DepthsWithout(event.disabled);
    policy_times_.push_back(event.at);
  }
  std::ranges::sort(policy_times_);
}

bool RequestAudit::WellFormed(const RecordRow& row) const {
  const Request& request = row.request;
  const auto is_level = [](int level) { return level >= 0 && level <= 255; };
  return request.origin >= 0 && request.origin < fleet_.regions() && request.surface >= 0 &&
         request.surface < std::ssize(scenario_.surfaces) && request.due >= Duration{} &&
         request.due < scenario_.duration && is_level(request.breadth) && is_level(request.ambiguity) &&
         request.value >= 0 && request.value < 1e30 && request.history > 0 && request.history <= 3 &&
         row.host.region < fleet_.regions() && static_cast<size_t>(row.reason) < kReasonNames.size() &&
         (row.outcome == Outcome::kLost || (row.received >= request.due && row.client_stall >= Duration{})) &&
         (row.outcome != Outcome::kAnswered || fleet_.Has(row.host));
}

// Two hosts of one region, each with a stage to run.
bool RequestAudit::HandoffWellFormed(const RecordRow& row, int depth) const {
  return row.first_stages > 0 && row.first_stages <= kMostFirstStages &&
         row.first_stages < std::ssize(fennel::Depths()[depth].stages) && fleet_.Has(row.first_host) &&
         row.first_host.region == row.host.region && row.first_host != row.host;
}

void RequestAudit::Add(const RecordRow& row) {
  const bool answered = row.outcome == Outcome::kAnswered;
  const int depth = answered ? row.Depth().value_or(-1) : 0;
  if (depth < 0 || !WellFormed(row) || (answered && row.first_stages != 0 && !HandoffWellFormed(row, depth)))
    return Blame("malformed_rows", row);

  const Request& request = row.request;
  const int64_t step = request.due / kStep;
  char& arrivals = (*summary_.mutable_regions(request.origin)->mutable_arrivals())[step / 8];
  arrivals = static_cast<char>(arrivals | 1 << (step % 8));
  ++summary_.mutable_regions(request.origin)->mutable_requests()->at(static_cast<int>(request.due / kTenth));

  const bool on_time = AddReply(row);
  if (row.outcome == Outcome::kRefused) AddRefusal(row);
  if (answered) {
    AddAnswer(row, depth);
  } else if (samples_.tied.Has(request.id)) {
    Tie(row, -1, 0);
  }

  Served served{.request = request, .crowd = fleet_.Crowd(request), .depth = depth};
  if (answered && on_time) {
    served.pool = fleet_.Pool(row.host);
    served.first_stages = row.first_stages;
    served.first_pool = row.first_stages > 0 ? fleet_.Pool(row.first_host) : 0;
  }
  if (scenario_.cache) return all_.push_back(served);
  AddToSecond(served);
}

void RequestAudit::AddToSecond(const Served& served) {
  const Request& request = served.request;
  const auto index = static_cast<int>(request.due / kSecond);
  summary::Second& second = *summary_.mutable_seconds(index);
  const fennel::Qualities quality = fennel::ExpectedQuality(request.breadth, request.ambiguity);
  ++second.mutable_requests()->at(served.crowd);
  second.mutable_baseline_worth()->at(served.crowd) += request.value * quality[0];
  by_second_[index].Add(served, least_importance_ + request.value);
  if (served.pool < 0) return;
  ++second.mutable_on_time()->at(served.crowd);
  second.mutable_delivered_worth()->at(served.crowd) += request.value * quality[served.depth];
  const fennel::ByScorer factors =
      fleet_.Factors(ProductOf(scenario_, request), request.history, served.cached);
  const auto charge = [&](int pool, Portion portion) {
    second.mutable_nominal_cost()->at(pool) +=
        fleet_.WorkOf(fleet_.ClassOf(pool), served.depth, portion).Cost(factors);
  };
  charge(served.pool, LastOf(served.first_stages));
  if (served.first_stages > 0) charge(served.first_pool, FirstOf(served.first_stages));
}

// Returns whether the reply came on time.
bool RequestAudit::AddReply(const RecordRow& row) {
  if (row.outcome == Outcome::kLost) {
    Blame("lost", row);
    return false;
  }
  const Duration latency = row.received - row.request.due;
  auto& latencies = *summary_.mutable_latencies();
  ++latencies[static_cast<int>(std::min<int64_t>(latency / kLatencyStep, latencies.size() - 1))];
  const Duration deadline = DeadlineOf(scenario_, row.request);
  const bool late = latency - row.client_stall > deadline;
  if (latency > deadline) Blame(late ? "late" : "late_by_client_stall", row);
  return !late;
}

void RequestAudit::AddRefusal(const RecordRow& row) {
  const Request& request = row.request;
  const Duration deadline = DeadlineOf(scenario_, request);
  const RefusalKind kind{.tenth = static_cast<int>(request.due / kTenth),
                         .crowd = fleet_.Crowd(request),
                         .reason = row.reason,
                         .region = row.host.region >= 0 ? row.host.region : request.origin,
                         .fault = FaultBehind(row),
                         .cut_off = outages_.CutOffNear(fleet_.Crowd(request), request.due),
                         .client_stalled = row.client_stall > deadline / 4,
                         .spans_seconds = request.due % kSecond + deadline >= kSecond};
  ++refusals_[kind];
}

// The likeliest of the events that may explain it, which is charged first. Of two shortages that is the
// graver.
int RequestAudit::FaultBehind(const RecordRow& row) const {
  const auto rank = [&](const Event& event) {
    // Pressure elsewhere must not hide a fault's refusals from the fault's tighter limit.
    const bool here = event.region.value_or(row.request.origin) == row.request.origin;
    return std::tuple(event.IsPressure() ? (here ? 1 : -1) : 0, event.loss < 1,
                      ShareExcused(scenario_, event, row.request.due), event.at);
  };
  const Duration deadline = DeadlineOf(scenario_, row.request);
  int found = -1;
  for (int index = 0; index < std::ssize(scenario_.events); ++index) {
    const Event& fault = scenario_.events[index];
    if (!MayExplain(scenario_, fault, row.reason, row.request.due, deadline)) continue;
    if (found < 0 || rank(fault) > rank(scenario_.events[found])) found = index;
  }
  return found;
}

void RequestAudit::AddAnswer(const RecordRow& row, int depth) {
  const Request& request = row.request;
  const int product = ProductOf(scenario_, request);
  AddPart(row, row.host, depth, LastOf(row.first_stages));
  if (row.first_stages > 0) {
    AddPart(row, row.first_host, depth, FirstOf(row.first_stages));
    ++handed_off_;
    if (!scenario_.handoffs) Blame("forbidden_handoffs", row);
  }
  if (!fleet_.DepthsOf(product)[depth]) Blame("answers_at_disabled_depth", row);
  if (row.received - request.due < scenario_.RoundTrip(request.origin, row.host.region)) {
    Blame("answers_faster_than_round_trip", row);
  }
  if (samples_.reranked.Has(request.id)) {
    ++reranked_;
    const Ranked right =
        fennel::Rank(scenario_.products[product].models.Seed(request.id),
                     {request.breadth, request.ambiguity, request.history}, fennel::Depths()[depth]);
    if (!std::ranges::equal(right.items, row.items)) Blame("wrong_rankings_in_sample", row);
  }
  if (samples_.tied.Has(request.id)) Tie(row, fleet_.Index(row.host), depth);
  CountAnswer(row, depth);
}

void RequestAudit::AddPart(const RecordRow& row, const HostId& host, int depth, Portion portion) {
  const int product = ProductOf(scenario_, row.request);
  const Work& work = fleet_.WorkOf(host.hardware, depth, portion);
  if (!work.possible || !scenario_.classes[host.hardware].Holds(product))
    Blame("stages_on_hosts_without_the_model", row);
  const double fastest = outages_.Around(fleet_.Index(host), row.request.due).highest;
  if (fastest == 0) Blame("answers_from_dead_hosts", row);
  needed_ += work.Cost(fleet_.TrueFactors(product, row.request.id, row.request.history)) /
             (fastest > 0 ? fastest : 1);
}

// When changes came into force is known only where the operators ran. The latest answer of each kind is
// enough to tell, later, whether any came too late.
void RequestAudit::CountAnswer(const RecordRow& row, int depth) {
  ++answers_;
  abroad_ += row.host.region != row.request.origin;
  const auto count = [&](AnswerCounts& counts, uint64_t key, Duration after) {
    AnswerCount& entry = counts[{row.host.region, key, after.count(), SecondOf(row)}];
    ++entry.count;
    entry.first_sent = std::min(entry.first_sent, row.request.due);
    entry.last_sent = std::max(entry.last_sent, row.request.due);
  };
  count(versions_, row.version, {});
  if (!never_forbidden_[depth])
    count(depths_, depth, *std::prev(std::ranges::upper_bound(policy_times_, row.received)));
}

void RequestAudit::Tie(const RecordRow& row, int host, int depth) {
  summary::Replies& replies = *summary_.mutable_tied_replies();
  replies.add_request_id(row.request.id);
  replies.add_host(host);
  replies.add_sent(row.request.due.count());
  replies.add_latency(host < 0 ? 0 : (row.received - row.request.due).count());
  replies.add_version(row.version);
  replies.add_origin(row.request.origin);
  replies.add_product(ProductOf(scenario_, row.request));
  replies.add_history(static_cast<float>(row.request.history));
  replies.add_user(scenario_.cache ? row.request.user : 0);
  replies.add_depth(depth);
  const bool handed_off = host >= 0 && row.first_stages > 0;
  replies.add_first_stages(handed_off ? row.first_stages : 0);
  replies.add_first_host(handed_off ? fleet_.Index(row.first_host) : 0);
}

void RequestAudit::Blame(const std::string& name, const RecordRow& row) {
  Offend(summary_, name, [&] {
    const std::string from = fleet_.Has(row.host) ? " on " + fleet_.HostName(fleet_.Index(row.host)) : "";
    return At(absl::StrCat("request ", row.request.id, from, ", due"), row.request.due);
  });
}

void RequestAudit::Finish() {
  if (scenario_.cache) {
    AuditUsers(scenario_, all_, summary_);
    ShareColdStarts(scenario_, all_);
    for (const Served& served : std::exchange(all_, {})) AddToSecond(served);
  }
  for (int second = 0; second < summary_.seconds_size(); ++second) {
    by_second_[second].Write(*summary_.mutable_seconds(second)->mutable_sample());
  }
  const auto write = [](const AnswerCounts& counts, auto& list) {
    for (const auto& [key, entry] : std::map(counts.begin(), counts.end())) {
      summary::Answers& answers = *list.Add();
      answers.set_region(std::get<0>(key));
      answers.set_key(std::get<1>(key));
      answers.set_received_after(std::get<2>(key));
      answers.set_count(entry.count);
      answers.set_first_sent(entry.first_sent.count());
      answers.set_last_sent(entry.last_sent.count());
    }
  };
  write(versions_, *summary_.mutable_versions());
  write(depths_, *summary_.mutable_depths());
  for (const auto& [kind, count] : refusals_) {
    summary::Refusals& refusals = *summary_.add_refusals();
    refusals.set_tenth(kind.tenth);
    refusals.set_crowd(kind.crowd);
    refusals.set_reason(kind.reason);
    refusals.set_region(kind.region);
    refusals.set_fault(kind.fault);
    refusals.set_cut_off(kind.cut_off);
    refusals.set_client_stalled(kind.client_stalled);
    refusals.set_spans_seconds(kind.spans_seconds);
    refusals.set_count(count);
  }
  auto& counts = *summary_.mutable_counts();
  counts["answers"] = answers_;
  counts["answers_abroad"] = abroad_;
  counts["answers_handed_off"] = handed_off_;
  counts["rankings_recomputed"] = reranked_;
  counts["needed_us"] = static_cast<uint64_t>(needed_);
}

}  // namespace tariff::lab::check
