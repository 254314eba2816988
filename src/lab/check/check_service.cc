// Every request was sent, and got an answer or an excusable refusal in time.
#include <algorithm>
#include <bitset>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"
#include "lab/check/request_audit.h"

namespace tariff::lab::check {
namespace {

// By chance, a Poisson process leaves a gap of this many expected arrivals once in 10^13 times.
constexpr double kLongestGap = 30;
constexpr double kMostDeviations = 5;
constexpr double kTargetGoodput = 0.97;
constexpr double kMostOptionalWhileRefusing = 0.02;
// Of optional work that was already on a lane.
constexpr double kLeftoverUs = 50'000;

// The series of arrivals hides a gap that is little longer than its step. These rows do not, but they hold
// every request only in a run that is small enough.
void CheckExactGaps(const Evidence& evidence, int origin, double sent, Findings& findings) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  std::vector<Duration> times{Duration{}, evidence.scenario.duration};
  for (int row = 0; row < replies.sent_size(); ++row) {
    if (int64_t{replies.origin(row)} == origin) times.emplace_back(replies.sent(row));
  }
  if (static_cast<double>(times.size() - 2) < sent) return;
  std::ranges::sort(times);
  for (size_t next = 1; next < times.size(); ++next) {
    double due = 0;
    for (Duration at = times[next - 1]; at < times[next]; at += kStep)
      due += evidence.fleet.Expected(origin, at, std::min(at + kStep, times[next]));
    if (due <= kLongestGap) continue;
    findings.Offend("requests", [&] {
      return At("none from " + evidence.scenario.regions[origin].name, times[next - 1]);
    });
  }
}

// Returns how many requests the origin sent.
double CheckSchedule(const Evidence& evidence, int origin, Findings& findings) {
  const std::string& name = evidence.scenario.regions[origin].name;
  const std::string& arrivals = evidence.summary.regions(origin).arrivals();
  double expected = 0;
  double gap = 0;
  for (int step = 0; step < evidence.fleet.Periods(kStep); ++step) {
    const double due = evidence.fleet.Expected(origin, step * kStep, (step + 1) * kStep);
    expected += due;
    gap = (arrivals[step / 8] >> (step % 8) & 1) != 0 ? 0 : gap + due;
    if (gap > kLongestGap) findings.Offend("requests", [&] { return At("none from " + name, step * kStep); });
  }
  double sent = 0;
  for (const summary::Second& second : evidence.summary.seconds())
    sent += evidence.fleet.OfOrigin(second.requests(), origin);
  if (std::abs(sent - expected) > kMostDeviations * std::sqrt(expected)) {
    findings.Offend("requests",
                    [&] { return absl::StrFormat("%.0f from %s, not %.0f", sent, name, expected); });
  }
  CheckExactGaps(evidence, origin, sent, findings);
  return sent;
}

std::optional<double> LatencyMs(const Summary& summary, double quantile) {
  double left = quantile * std::accumulate(summary.latencies().begin(), summary.latencies().end(), 0.0);
  for (int step = 0; step < summary.latencies_size() && left > 0; ++step) {
    const auto count = static_cast<double>(summary.latencies(step));
    if (left <= count) return (step + left / count) * Millis(kLatencyStep);
    left -= count;
  }
  return std::nullopt;
}

// Of the second's requests or of its live lanes, whichever is more.
double PartOf(const Evidence& evidence, int region, int second) {
  const auto& requests = evidence.summary.seconds(second).requests();
  double own = 0;
  double all = 0;
  for (int pool = 0; pool < evidence.fleet.pools(); ++pool) {
    const double lanes = evidence.outages.Capacity(pool, second) * evidence.fleet.LanesOf(pool);
    own += evidence.fleet.RegionOf(pool) == region ? lanes : 0;
    all += lanes;
  }
  return std::max(all > 0 ? own / all : 0, evidence.fleet.OfOrigin(requests, region) /
                                               std::accumulate(requests.begin(), requests.end(), 0.0));
}

void CheckGoodput(const Evidence& evidence, Scores seconds, Findings& findings) {
  // Seconds under pressure owe less, so they are summed apart, and none makes up for another.
  struct Sum {
    double answered = 0;
    double owed = 0;
  } calm, starved;
  for (int index = 0; index < std::ssize(seconds); ++index) {
    const ScoredSecond& second = seconds[index];
    // A second's capacity is an average, but a request cannot wait out a part in which there is none.
    bool counts = second.overloaded;
    for (int crowd = 0; crowd < evidence.fleet.crowds() && counts && evidence.scenario.excuse_outages;
         ++crowd) {
      counts = second.stranded[crowd] || !evidence.outages.CutOffNear(crowd, (index + 1) * kSecond);
    }
    if (!counts) continue;
    const double owed = ServedUnderPressure(evidence.scenario, index, second.baselines_that_fit,
                                            [&](int region) { return PartOf(evidence, region, index); });
    const bool pressed = owed < second.baselines_that_fit;
    Sum& sum = pressed ? starved : calm;
    sum.answered += pressed ? std::min<double>(second.on_time, owed) : second.on_time;
    sum.owed += owed;
  }
  if (calm.owed + starved.owed == 0) return;
  double goodput = std::numeric_limits<double>::infinity();
  for (const Sum& sum : {calm, starved}) {
    if (sum.owed > 0) goodput = std::min(goodput, sum.answered / sum.owed);
  }
  if (goodput < kLeastGoodput) return findings.Promise("goodput", goodput, false);
  findings.Target("goodput", goodput, goodput >= kTargetGoodput);
}

// By pool and second: the tenths in which its region refused baselines that it could run.
std::map<std::pair<int, int>, std::bitset<kTenths>> RefusingTenths(const Evidence& evidence) {
  std::map<std::pair<int, int>, std::bitset<kTenths>> tenths;
  for (const summary::Refusals& refusals : evidence.summary.refusals()) {
    if (!ByFleet(static_cast<int>(refusals.reason()))) continue;
    const int product = evidence.fleet.ProductOfCrowd(static_cast<int>(refusals.crowd()));
    for (int hardware = 0; hardware < evidence.scenario.class_count(); ++hardware) {
      if (!evidence.scenario.classes[hardware].RunsBaselineOf(product)) continue;
      const int pool = evidence.fleet.Pool(static_cast<int>(refusals.region()), hardware);
      tenths[{pool, refusals.tenth() / kTenths}].set(refusals.tenth() % kTenths);
    }
  }
  return tenths;
}

// Where that is so in every tenth of a second, the middle of that second should hold only baselines.
void CheckOptionalWork(const Evidence& evidence, Findings& findings) {
  struct Spend {
    double optional = 0;
    double total = 0;
    // The same, with each lane at its weight.
    double weighted_optional = 0;
    double weighted_total = 0;
    double share() const {
      return std::max(optional / std::max(total, 1.0), weighted_optional / std::max(weighted_total, 1.0));
    }
  } calm, starved;
  for (const auto& [key, tenths] : RefusingTenths(evidence)) {
    const auto [pool, second] = key;
    if (!tenths.all()) continue;
    Spend& spend = Starved(evidence.scenario, evidence.fleet.RegionOf(pool), second) ? starved : calm;
    const summary::Second& spent = evidence.summary.seconds(second);
    spend.optional += spent.optional_midway(pool);
    spend.total += spent.granted_midway(pool);
    spend.weighted_optional += spent.optional_midway(pool) * evidence.fleet.WeightOf(pool);
    spend.weighted_total += spent.granted_midway(pool) * evidence.fleet.WeightOf(pool);
  }
  findings.Promise("optional_share_while_refusing", calm.share(),
                   calm.share() <= kMostOptionalWhileRefusing || calm.optional <= kLeftoverUs);
  if (starved.total > 0) {
    findings.Target("optional_share_under_pressure", starved.share(),
                    starved.share() <= kMostOptionalWhileRefusing);
  }
}

}  // namespace

void CheckService(const Evidence& evidence, Scores seconds, Findings& findings) {
  double requests = 0;
  for (int origin = 0; origin < evidence.fleet.regions(); ++origin) {
    requests += CheckSchedule(evidence, origin, findings);
  }
  findings.Promise("requests", requests, findings.Audited("requests") == 0);
  if (evidence.scenario.cache) findings.AtMost("users_whose_fields_change");
  if (evidence.scenario.cache && evidence.scenario.returning) findings.AtMost("returns_not_as_stated");
  findings.AtMost("lost");
  findings.AtMost("late");
  findings.AtMost("late_by_client_stall", kMostByClientStall * requests);
  findings.Note("latency_p50_ms", LatencyMs(evidence.summary, 0.5));
  findings.Note("latency_p99_ms", LatencyMs(evidence.summary, 0.99));
  findings.Note("latency_p999_ms", LatencyMs(evidence.summary, 0.999));
  findings.Note("served_abroad",
                findings.Audited("answers_abroad") / std::max(findings.Audited("answers"), 1.0));
  CheckRefusals(evidence, seconds, requests, findings);
  CheckGoodput(evidence, seconds, findings);
  CheckOptionalWork(evidence, findings);
  findings.Note("host_refusals_checked", findings.Audited("host_refusals_checked"));
  findings.AtMost("refusals_under_hard_limit");
  findings.Note("cuts_checked", findings.Audited("cuts_checked"));
  findings.AtMost("cuts_out_of_order");
}

}  // namespace tariff::lab::check
