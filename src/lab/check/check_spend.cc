// Hosts, regions and the fleet spent their budgets: no more, and not much less.
#include <algorithm>
#include <numeric>

#include "lab/check/findings.h"

namespace tariff::lab::check {
namespace {

using Scope = Settings::Scope;

constexpr int kStepsInWindow = kWindow / kStep;
constexpr double kMostSustained = 1.01;
constexpr double kMostLaneUse = 1.02;
constexpr double kLeastSpend = 0.95;
// Of its limit, a region that refuses for that limit spends at least this.
constexpr double kNearLimit = 0.7;
// Spend may be low from a second before a fault starts or ends until this long after.
constexpr Duration kSettle = 2 * kSecond;

// What a region or the fleet spent between any two steps, with each lane at its weight.
class SpendSeries {
 public:
  SpendSeries(const Summary& summary, Scope scope) : before_(summary.regions(0).spend_size() + 1) {
    for (int region = 0; region < summary.regions_size(); ++region) {
      if (scope.value_or(region) != region) continue;
      const auto& spend = summary.regions(region).spend();
      std::transform(spend.begin(), spend.end(), before_.begin() + 1, before_.begin() + 1, std::plus());
    }
    std::partial_sum(before_.begin(), before_.end(), before_.begin());
  }

  double Between(Duration from, Duration to) const { return static_cast<double>(Before(to) - Before(from)); }

 private:
  uint64_t Before(Duration time) const {
    return before_[std::clamp<int64_t>(time / kStep, 0, std::ssize(before_) - 1)];
  }

  std::vector<uint64_t> before_;
};

double OptionalSpend(const Evidence& evidence, Scope scope, int second) {
  double spend = 0;
  for (int region = 0; region < evidence.fleet.regions(); ++region) {
    if (scope.value_or(region) != region) continue;
    const auto tenths = evidence.summary.regions(region).optional_spend().begin() + int64_t{second} * kTenths;
    spend += std::accumulate(tenths, tenths + kTenths, 0.0);
  }
  return spend;
}

void CheckHighSide(const Evidence& evidence, Scores seconds, Scope scope, Findings& findings) {
  if (evidence.scenario.Lanes(scope) == 0) return;
  const std::string name = scope ? evidence.scenario.regions[*scope].name : "the fleet";
  const SpendSeries spend(evidence.summary, scope);
  std::vector<double> shares(std::ssize(seconds) * kStepsInWindow - kStepsInWindow + 1);
  for (int step = 0; step < std::ssize(shares); ++step) {
    const Duration start = step * kStep;
    shares[step] = spend.Between(start, start + kWindow) / evidence.settings.BudgetsAt(scope, start).highest;
  }
  const auto peak = std::ranges::max_element(shares);
  findings.Peak(scope ? "region_spend_peak" : "fleet_spend_peak", *peak,
                [&] { return At(name, (peak - shares.begin()) * kStep); });
  for (int first = 0; first + kStretch <= std::ssize(seconds); ++first) {
    if (std::ranges::any_of(seconds.subspan(first, kStretch), &ScoredSecond::overloaded)) continue;
    double mean = 0;
    double optional = 0;
    for (int second = first; second < first + kStretch; ++second) {
      mean += shares[second * kStepsInWindow] / kStretch;
      optional += OptionalSpend(evidence, scope, second) /
                  evidence.settings.BudgetsAt(scope, second * kSecond).highest / kStretch;
    }
    // No baseline may be refused under the hard limit, so baselines alone may use the slack.
    findings.Peak("spend_peak_over_10s", std::min(mean, 1 + optional),
                  [&] { return At(name, first * kSecond); });
  }
}

// Whether a fault starts or ends in the region close to the second, or (if `during`) lasts through it.
bool Disturbed(const Scenario& scenario, int region, int second, bool during) {
  const Duration start = second * kSecond;
  const auto near = [&](Duration edge) { return edge < start + kSecond && start - kSettle < edge; };
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    return event.IsFault() && event.region.value_or(region) == region &&
           (near(event.at) || near(event.end) || (during && event.ActiveAt(start)));
  });
}

// What the region spent of a budget that was worth spending.
std::optional<double> RegionUse(const Evidence& evidence, const ScoredSecond& score, int region, int second) {
  if (score.pools.empty() || Disturbed(evidence.scenario, region, second, false) ||
      Starved(evidence.scenario, region, second))
    return std::nullopt;
  double spent = 0;
  double lanes = 0;
  for (int hardware = 0; hardware < evidence.scenario.class_count(); ++hardware) {
    const int pool = evidence.fleet.Pool(region, hardware);
    const int live = evidence.outages.LiveHosts(pool, second);
    if (live > 0 && !score.pools[pool].scarce) return std::nullopt;
    spent += evidence.summary.seconds(second).granted(pool) * evidence.fleet.WeightOf(pool);
    lanes += live * evidence.fleet.LanesOf(pool) * evidence.fleet.WeightOf(pool);
  }
  if (lanes == 0) return std::nullopt;
  const double by_hosts = lanes * evidence.scenario.host_budget * static_cast<double>(kSecond.count());
  return spent / std::min(by_hosts, evidence.settings.BudgetsAt(region, second * kSecond).lowest);
}

// What the pool's idlest host spent of its allowance, over a stretch in which it had work worth doing.
std::optional<double> HostUse(const Evidence& evidence, Scores seconds, int pool, int first) {
  if ((first + kStretch) * kSecond > evidence.scenario.duration) return std::nullopt;
  for (int second = first; second < first + kStretch; ++second) {
    if (seconds[second].pools.empty() || !seconds[second].pools[pool].wanted ||
        Starved(evidence.scenario, evidence.fleet.RegionOf(pool), second) ||
        Disturbed(evidence.scenario, evidence.fleet.RegionOf(pool), second, true)) {
      return std::nullopt;
    }
  }
  return 1 - evidence.summary.seconds(first).unspent(pool);
}

void CheckLowSide(const Evidence& evidence, Scores seconds, Findings& findings) {
  const auto lower = [](std::optional<double>& low, std::optional<double> use) {
    if (use && (!low || use < low)) low = use;
  };
  std::optional<double> regions;
  std::optional<double> hosts;
  for (int second = FirstScored(evidence.scenario); (second + 1) * kSecond <= evidence.scenario.duration;
       ++second) {
    for (int region = 0; region < evidence.fleet.regions(); ++region) {
      lower(regions, RegionUse(evidence, seconds[second], region, second));
    }
    for (int pool = 0; pool < evidence.fleet.pools(); ++pool)
      lower(hosts, HostUse(evidence, seconds, pool, second));
  }
  if (regions) findings.Target("region_spend_low", *regions, *regions >= kLeastSpend);
  if (hosts && findings.Audited("hosts_with_ledger") > 0)
    findings.Target("host_spend_low", *hosts, *hosts >= kLeastSpend);
}

// Whether the scope spent near what its live hosts may, in some second around the tenth or in its requests'
// own time.
bool NearLimit(const Evidence& evidence, const SpendSeries& spend, Scope scope, int tenth) {
  const Duration from = tenth * kTenth;
  const Duration to = from + kTenth + evidence.scenario.deadline;
  double lanes = 0;
  for (int pool = 0; pool < evidence.fleet.pools(); ++pool) {
    if (scope.value_or(evidence.fleet.RegionOf(pool)) != evidence.fleet.RegionOf(pool)) continue;
    lanes += evidence.outages.reach().At(from).pools[pool].hosts * evidence.fleet.LanesOf(pool) *
             evidence.fleet.WeightOf(pool);
  }
  const double expected = std::max(1.0, evidence.scenario.WeightedExpectedLanes(scope));
  const double share = evidence.settings.BudgetsAt(scope, from).lowest / (expected * Micros(kWindow));
  if (!scope && share >= evidence.scenario.host_budget) return false;
  const double near =
      kNearLimit * std::min(std::min(lanes, expected) * share, lanes * evidence.scenario.host_budget);
  const auto reaches = [&](Duration start, Duration end) {
    end = std::min(end, evidence.scenario.duration);
    return spend.Between(start, end) >= near * static_cast<double>((end - start).count());
  };
  for (Duration start = from - kWindow; start <= from; start += kTenth) {
    if (reaches(start, start + kWindow)) return true;
  }
  return reaches(from, to);
}

// The same for the classes that can run the refused baselines, where those are not all, in their second or
// the one before.
bool AbleHostsNearLimit(const Evidence& evidence, const summary::Refusals& refusals) {
  const Scenario& scenario = evidence.scenario;
  const int product = evidence.fleet.ProductOfCrowd(static_cast<int>(refusals.crowd()));
  const auto able = [&](const HardwareClass& hardware) { return hardware.RunsBaselineOf(product); };
  if (std::ranges::all_of(scenario.classes, able)) return false;
  const auto region = static_cast<int>(refusals.region());
  const auto own = static_cast<int>(refusals.tenth() / kTenths);
  for (const int second : {std::max(own - 1, 0), own}) {
    const auto share = [&](Scope scope) {
      return evidence.settings.BudgetsAt(scope, second * kSecond).lowest /
             (std::max(1.0, scenario.WeightedLanes(scope)) * Micros(kWindow));
    };
    const double near =
        kNearLimit * std::min({scenario.host_budget, share(region), share(std::nullopt)}) * Micros(kSecond);
    double room = 0;
    for (int hardware = 0; hardware < scenario.class_count(); ++hardware) {
      const int pool = evidence.fleet.Pool(region, hardware);
      if (!able(scenario.classes[hardware])) continue;
      room += (near * evidence.outages.LiveHosts(pool, second) * evidence.fleet.LanesOf(pool) -
               evidence.summary.seconds(second).granted(pool)) *
              evidence.fleet.WeightOf(pool);
    }
    if (room < 0) return true;
  }
  return false;
}

// A host that has just started or woken must assume that it is at its limit, so those seconds are left out.
void CheckHardLimitRefusals(const Evidence& evidence, Findings& findings) {
  const SpendSeries of_fleet(evidence.summary, std::nullopt);
  for (int region = 0; region < evidence.fleet.regions(); ++region) {
    const SpendSeries spend(evidence.summary, region);
    for (const summary::Refusals& refusals : evidence.summary.refusals()) {
      const auto tenth = static_cast<int>(refusals.tenth());
      if (refusals.reason() != v1::Refusal::OVER_HARD_LIMIT || int64_t{refusals.region()} != region ||
          Disturbed(evidence.scenario, region, tenth / kTenths, false) ||
          NearLimit(evidence, spend, region, tenth) || NearLimit(evidence, of_fleet, std::nullopt, tenth) ||
          AbleHostsNearLimit(evidence, refusals)) {
        continue;
      }
      findings.Offend(
          "hard_limit_falsely_named",
          [&] { return At(evidence.scenario.regions[region].name, tenth * kTenth); }, refusals.count());
    }
  }
  findings.AtMost("hard_limit_falsely_named");
}

}  // namespace

void CheckSpend(const Evidence& evidence, Scores seconds, Findings& findings) {
  for (int region = 0; region < evidence.fleet.regions(); ++region)
    CheckHighSide(evidence, seconds, region, findings);
  CheckHighSide(evidence, seconds, std::nullopt, findings);
  findings.AtMost("host_spend_peak", kHardLimit);
  findings.AtMost("host_allowance_peak", kHardLimit);
  findings.AtMost("lane_use_peak", kMostLaneUse);
  findings.AtMost("region_spend_peak", kHardLimit);
  findings.AtMost("fleet_spend_peak", kHardLimit);
  findings.AtMost("spend_peak_over_10s", kMostSustained);
  CheckHardLimitRefusals(evidence, findings);
  CheckLowSide(evidence, seconds, findings);
}

}  // namespace tariff::lab::check
