#include "tariff/stage/step_book.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "absl/strings/str_format.h"
#include "tariff/economy/arms.h"
#include "tariff/stage/verdict.h"

namespace tariff {
namespace {

// For each measure, of rolling back a harmless change in one step: once by all its sums, and once by its
// windows.
constexpr double kRollbackRisk = 0.01;
constexpr double kReportedRisk = 0.05;
constexpr Duration kLeastWindow = std::chrono::seconds(5);
// A failover's burst of refusals can touch two.
constexpr int kRefusingWindows = 3;
// Gateways report every second or so.
constexpr Duration kLongestGap = std::chrono::seconds(2);
// A trial that mostly serves other depths does not try its model. Links and costs have this long to settle.
constexpr double kLeastServed = 0.5;
constexpr Duration kSettling = std::chrono::seconds(30);

}  // namespace

void StepBook::Add(Time now, const wire::Rollout& rollout, const wire::ArmReport& report) {
  if (now >= ids_since_ + kLeastWindow) {
    ids_since_ = now;
    ids_[1] = std::exchange(ids_[0], {});
  }
  if (ids_[1].contains(report.id()) || !ids_[0].insert(report.id()).second) return;
  if (heard_at_ != kLongAgo) observed_ += std::min(now - heard_at_, kLongestGap);
  heard_at_ = now;
  std::vector<int> repeats;
  for (int outcome = 0; outcome < report.outcome_ids_size(); ++outcome) {
    if (!outcomes_.Add(report.outcome_ids(outcome))) repeats.push_back(outcome);
  }
  all_.Merge(report, repeats);
  window_.Merge(report, repeats);
  if (observed_ >= window_began_ + kLeastWindow) CloseWindow(rollout);
}

void StepBook::CloseWindow(const wire::Rollout& rollout) {
  // These shares of the risk sum to 1.
  const wire::Findings findings = Compare(window_, kRollbackRisk / ((windows_ + 1.0) * (windows_ + 2.0)));
  if (!findings.refusals().has_margin()) return;
  window_harm_ = FindHarm(findings, rollout.limits());

  // The arms share hosts, so a change that overloads those harms both alike.
  const auto total = [&](ArmSums::Measure measure) {
    return window_.Of(true, measure).all().total + window_.Of(false, measure).all().total;
  };
  const double refused = (total(ArmSums::kRefusals) - total(ArmSums::kErrors)) /
                         (window_.Requests(true) + window_.Requests(false));
  const bool unusual = rollout.limits().has_refusals() &&
                       refused > rollout.usual_refusals() + kRuledOut * rollout.limits().refusals();
  refusing_ = unusual ? refusing_ + 1 : 0;
  if (window_harm_.empty() && refusing_ >= kRefusingWindows) {
    window_harm_ = absl::StrFormat(
        "%.3g%% of all users' requests were refused, and %.3g%% before it began; it may not be the cause",
        100 * refused, 100 * rollout.usual_refusals());
  }
  ++windows_;
  window_ = {};
  window_began_ = observed_;
}

std::string StepBook::Harm(const wire::Rollout& rollout) const {
  const wire::Findings findings = Compare(all_, kRollbackRisk);
  if (std::string harm = FindHarm(findings, rollout.limits()); !harm.empty()) return harm;
  const wire::Findings::Figure& served = findings.served();
  if (served.has_margin() && served.candidate() + served.margin() < kLeastServed && observed_ >= kSettling) {
    return absl::StrFormat(
        "only %.3g%% of its users' answers had %s: hosts lack the model, the room or the time for it, or "
        "callers' "
        "estimates leave it out",
        100 * served.candidate(), rollout.trial_depth());
  }
  return window_harm_;
}

wire::Findings StepBook::Findings(const wire::Rollout& rollout) const {
  wire::Findings findings = Compare(all_, kReportedRisk);
  findings.set_seconds(Seconds(observed_));
  std::string waiting = FindDoubt(findings, rollout.limits());
  if (waiting.empty() && refusing_ > 0) waiting = "refusals to end";
  if ((waiting.empty() && rollout.manual()) || IsTrial(rollout))
    waiting = "`tariff stage promote` or `tariff stage abort`";
  if (waiting.empty() && findings.seconds() < rollout.step_s())
    waiting = absl::StrFormat("%.0f s more", std::ceil(rollout.step_s() - findings.seconds()));
  findings.set_waiting(waiting);
  return findings;
}

}  // namespace tariff
