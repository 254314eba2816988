#include "tariff/stage/verdict.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "absl/strings/str_format.h"

namespace tariff {
namespace {

using Figure = wire::Findings::Figure;

// Margins are tightest, in standard errors, at about ten times this many requests.
constexpr double kMixtureRequests = 100;

double StandardErrors(double requests, double risk) {
  const double r = requests / kMixtureRequests;
  const double z_squared = (1 + 1 / r) * std::log((1 + r) / (risk * risk));
  // The variance is itself an estimate, so this is Student's t of about the same tail.
  const double freedom = std::clamp<double>(requests / 2, kLeastBuckets, kUserBuckets) - 1;
  return std::sqrt(freedom * std::expm1(z_squared / freedom));
}

std::optional<double> VarianceOfDifference(const ArmSums& sums, ArmSums::Measure measure) {
  const bool small = sums.Requests(true) < sums.Requests(false);
  const std::optional<double> of_small = sums.Of(small, measure).Variance();
  const std::optional<double> of_large = sums.Of(!small, measure).Variance();
  if (!of_small || !of_large || sums.Requests(small) < kLeastBuckets) return std::nullopt;
  // A small arm that has missed the rare large figures seems both different and certain. So it is taken to
  // vary at least as the large one does, and to be one request short of a rare event.
  const double borrowed = *of_large * sums.Requests(!small) / sums.Requests(small);
  const bool is_share = measure == ArmSums::kRefusals || measure == ArmSums::kServed;
  return std::max(*of_small, borrowed) + *of_large + (is_share ? std::pow(sums.Requests(small), -2) : 0);
}

// One limit, in the unit of its figure.
struct Check {
  const char* name;
  const Figure& figure;
  // How much worse the candidate seems.
  double harm;
  double limit;
  // For words.
  double scale = 1;
  const char* unit = "";
};

std::vector<Check> Checks(const wire::Findings& findings, const wire::Rollout::Limits& limits) {
  std::vector<Check> checks;
  const auto rise = [](const Figure& figure) { return figure.candidate() - figure.rest(); };
  const auto add_fall = [&](const char* name, const Figure& figure, double share) {
    checks.push_back({name, figure, -rise(figure), share * std::abs(figure.rest())});
  };
  if (limits.has_refusals() && findings.has_refusals())
    checks.push_back(
        {"refusals", findings.refusals(), rise(findings.refusals()), limits.refusals(), 100, "%"});
  if (limits.has_latency_ms() && findings.has_latency_ms())
    checks.push_back(
        {"latency", findings.latency_ms(), rise(findings.latency_ms()), limits.latency_ms(), 1, " ms"});
  if (limits.has_worth() && findings.has_worth()) add_fall("worth", findings.worth(), limits.worth());
  if (limits.has_quality() && findings.has_quality())
    add_fall("quality", findings.quality(), limits.quality());
  return checks;
}

}  // namespace

wire::Findings Compare(const ArmSums& sums, double risk) {
  wire::Findings findings;
  constexpr double kMostCounted = 1e18;
  findings.set_candidate_requests(static_cast<uint64_t>(std::min(sums.Requests(true), kMostCounted)));
  findings.set_rest_requests(static_cast<uint64_t>(std::min(sums.Requests(false), kMostCounted)));
  const auto fill = [&](ArmSums::Measure measure, Figure* (wire::Findings::*field)()) {
    if (sums.Of(true, measure).all().weight <= 0 || sums.Of(false, measure).all().weight <= 0) return;
    Figure& figure = *(findings.*field)();
    figure.set_candidate(sums.Of(true, measure).mean());
    figure.set_rest(sums.Of(false, measure).mean());
    if (const std::optional<double> variance = VarianceOfDifference(sums, measure))
      figure.set_margin(std::sqrt(*variance) *
                        StandardErrors(std::min(sums.Requests(true), sums.Requests(false)), risk));
  };
  fill(ArmSums::kRefusals, &wire::Findings::mutable_refusals);
  fill(ArmSums::kLatency, &wire::Findings::mutable_latency_ms);
  fill(ArmSums::kCost, &wire::Findings::mutable_cost_ms);
  fill(ArmSums::kWorth, &wire::Findings::mutable_worth);
  fill(ArmSums::kQuality, &wire::Findings::mutable_quality);
  fill(ArmSums::kServed, &wire::Findings::mutable_served);
  return findings;
}

std::string FindHarm(const wire::Findings& findings, const wire::Rollout::Limits& limits) {
  for (const Check& check : Checks(findings, limits)) {
    if (!check.figure.has_margin() || check.harm <= std::max(check.figure.margin(), check.limit)) continue;
    return absl::StrFormat("its users had %s of %.3g%s, and the rest %.3g%s", check.name,
                           check.scale * check.figure.candidate(), check.unit,
                           check.scale * check.figure.rest(), check.unit);
  }
  return "";
}

std::string FindDoubt(const wire::Findings& findings, const wire::Rollout::Limits& limits) {
  if (!findings.refusals().has_margin()) return "requests from more users, about 40 on each side";
  for (const Check& check : Checks(findings, limits)) {
    const bool cleared = check.figure.has_margin() && check.harm <= check.limit &&
                         check.harm + check.figure.margin() <= kRuledOut * check.limit;
    if (!cleared && &check.figure != &findings.quality())
      return absl::StrFormat("more traffic, to rule out worse %s", check.name);
  }
  return "";
}

}  // namespace tariff
