// Every request was sent, and got an answer or an excusable refusal in time.
#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"
#include "lab/check/second_market.h"

namespace tariff::lab::check {
namespace {

using Refusals = summary::Refusals;

// By chance, a Poisson process leaves a gap of this many expected arrivals once in 10^13 times.
constexpr double kLongestGap = 30;
constexpr double kMostDeviations = 5;
// Shares of a run's requests.
constexpr double kMostByClientStall = 1e-3;
constexpr double kMostByOneFault = 1e-4;
constexpr double kLeastGoodput = 0.9;
constexpr double kTargetGoodput = 0.97;
constexpr double kMostOptionalWhileRefusing = 0.02;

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
    sent += static_cast<double>(second.requests(origin));
  if (std::abs(sent - expected) > kMostDeviations * std::sqrt(expected)) {
    findings.Offend("requests",
                    [&] { return absl::StrFormat("%.0f from %s, not %.0f", sent, name, expected); });
  }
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

int SecondOf(const Refusals& refusals) { return static_cast<int>(refusals.tenth() * kTenth / kSecond); }

// Whether overload, or a lack of any live region in reach, explains the refusals.
bool Unavoidable(const Refusals& refusals, Scores seconds) {
  const int index = SecondOf(refusals);
  for (int near = std::max(0, index - 1); near <= index + 1 && near < std::ssize(seconds); ++near) {
    if (refusals.maker() == Refusals::FLEET && seconds[near].overloaded) return true;
    if (refusals.maker() != Refusals::OTHER && seconds[near].stranded[refusals.origin()]) return true;
  }
  return false;
}

// A second's capacity is an average, but a request cannot wait out a part in which faults leave too little.
class BriefOverloads {
 public:
  explicit BriefOverloads(const Evidence& evidence) : evidence_(evidence) {}

  // Whether one lay within a deadline of the tenth.
  bool Near(int tenth) {
    const auto span = static_cast<int>((evidence_.scenario.deadline + kTenth - Duration(1)) / kTenth);
    for (int near = std::max(0, tenth - span); near <= tenth + span; ++near) {
      const auto [known, is_new] = known_.try_emplace(near);
      if (is_new) known->second = At(near * kTenth + kTenth / 2);
      if (known->second) return true;
    }
    return false;
  }

 private:
  bool At(Duration time) const {
    const auto strikes = [&](const Event& event) { return event.IsFault() && event.ActiveAt(time); };
    return std::ranges::any_of(evidence_.scenario.events, strikes) &&
           SecondMarket::OfMoment(evidence_, time).Overloaded();
  }

  const Evidence& evidence_;
  std::map<int, bool> known_;  // by tenth
};

void CheckRefusals(const Evidence& evidence, Scores seconds, double requests, Findings& findings) {
  double refused = 0;
  double under_loss = 0;
  double in_brief_overload = 0;
  BriefOverloads overloads(evidence);
  std::map<int, double> by_fault;
  for (const Refusals& refusals : evidence.summary.refusals()) {
    const auto count = static_cast<double>(refusals.count());
    refused += count;
    if (refusals.cut_off() || Unavoidable(refusals, seconds)) continue;
    if (refusals.maker() == Refusals::FLEET && overloads.Near(static_cast<int>(refusals.tenth()))) {
      in_brief_overload += count;
      continue;
    }
    if (refusals.fault() >= 0) {
      (evidence.scenario.events[refusals.fault()].loss < 1 ? under_loss : by_fault[refusals.fault()]) +=
          count;
      continue;
    }
    const auto describe = [&] {
      return absl::StrFormat("%d of %s's users in second %d, by %s", refusals.count(),
                             evidence.scenario.regions[refusals.origin()].name, SecondOf(refusals),
                             Refusals::Maker_Name(refusals.maker()));
    };
    findings.Offend(refusals.client_stalled() ? "refused_by_client_stall" : "refused_without_cause", describe,
                    refusals.count());
  }
  for (const auto& fault : by_fault) {
    findings.Peak("refused_by_worst_fault", fault.second, [&] {
      return At(absl::StrFormat("event %d", fault.first), evidence.scenario.events[fault.first].at);
    });
  }
  findings.Note("refused", refused);
  findings.AtMost("refused_by_client_stall", kMostByClientStall * requests);
  findings.AtMost("refused_without_cause");
  findings.AtMost("refused_by_worst_fault", kMostByOneFault * requests);
  if (in_brief_overload > 0) findings.Note("refused_in_brief_overload", in_brief_overload);
  if (under_loss > 0) findings.Note("refused_under_packet_loss", under_loss);
}

void CheckGoodput(const Evidence& evidence, Scores seconds, Findings& findings) {
  double answered = 0;
  double fit = 0;
  for (int index = 0; index < std::ssize(seconds); ++index) {
    const ScoredSecond& second = seconds[index];
    // A second's capacity is an average, but a request cannot wait out a part in which there is none.
    bool counts = second.overloaded;
    for (int origin = 0; origin < evidence.fleet.regions() && counts; ++origin) {
      counts = second.stranded[origin] || !evidence.outages.CutOffNear(origin, (index + 1) * kSecond);
    }
    if (!counts) continue;
    answered += second.on_time;
    fit += second.baselines_that_fit;
  }
  if (fit == 0) return;
  if (answered < kLeastGoodput * fit) return findings.Promise("goodput", answered / fit, false);
  findings.Target("goodput", answered / fit, answered >= kTargetGoodput * fit);
}

// While a region refuses in every tenth of a second, the middle of that second should hold only baselines.
void CheckOptionalWork(const Summary& summary, Findings& findings) {
  constexpr int kTenths = kSecond / kTenth;
  constexpr int kEdge = 2;
  constexpr int kSteps = kTenth / kStep;
  const auto sum = [](const auto& series, int from, int to) {
    return std::accumulate(series.begin() + from, series.begin() + to, 0.0);
  };
  double optional = 0;
  double total = 0;
  for (const summary::Region& region : summary.regions()) {
    for (int first = 0; first < region.refusals_size(); first += kTenths) {
      const auto tenths = region.refusals().begin() + first;
      if (std::count(tenths, tenths + kTenths, 0) > 0) continue;
      optional += sum(region.optional_spend(), first + kEdge, first + kTenths - kEdge);
      total += sum(region.spend(), (first + kEdge) * kSteps, (first + kTenths - kEdge) * kSteps);
    }
  }
  const double share = optional / std::max(total, 1.0);
  findings.Promise("optional_share_while_refusing", share, share <= kMostOptionalWhileRefusing);
}

}  // namespace

void CheckService(const Evidence& evidence, Scores seconds, Findings& findings) {
  double requests = 0;
  for (int origin = 0; origin < evidence.fleet.regions(); ++origin) {
    requests += CheckSchedule(evidence, origin, findings);
  }
  findings.Promise("requests", requests, findings.Audited("requests") == 0);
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
  CheckOptionalWork(evidence.summary, findings);
  findings.Note("host_refusals_checked", findings.Audited("host_refusals_checked"));
  findings.AtMost("refusals_under_hard_limit");
  findings.Note("cuts_checked", findings.Audited("cuts_checked"));
  findings.AtMost("cuts_out_of_order");
}

}  // namespace tariff::lab::check
