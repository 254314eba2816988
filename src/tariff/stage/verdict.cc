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
// A covariate is in its measure's unit.
constexpr double kMostSlope = 4;
// By chance alone, an arm's covariate seldom varies under this part of what the other arm's suggests.
constexpr double kLeastSpread = 0.25;

double StandardErrors(double requests, double risk) {
  const double r = requests / kMixtureRequests;
  const double z_squared = (1 + 1 / r) * std::log((1 + r) / (risk * risk));
  // The variance is itself an estimate, so this is Student's t of about the same tail.
  const double freedom = std::clamp<double>(requests / 2, kLeastBuckets, kUserBuckets) - 1;
  return std::sqrt(freedom * std::expm1(z_squared / freedom));
}

// The rest's, and the candidate's.
using Means = std::array<UserMean, 2>;

struct Adjustment {
  Means means;
  // The variance that comes of using a slope where an arm has seen no requests.
  double doubt = 0;
};

// Takes out of each mean what the covariate says of the users that its arm happened to draw. Each arm has its
// own slope, as in Lin's regression adjustment, since a change usually costs most where most is possible.
// An arm that has missed the rare, valuable requests knows nothing of them. For those it takes the other's
// slope, which may be wholly wrong.
Adjustment Adjusted(const ArmSums& sums, ArmSums::Measure measure, ArmSums::Measure covariate) {
  const UserMean::Sums& rest = sums.Of(false, covariate).all();
  const UserMean::Sums& staged = sums.Of(true, covariate).all();
  const double center = (rest.total + staged.total) / (rest.weight + staged.weight);
  const auto spread = [&](bool arm) { return sums.Of(arm, covariate).Variance().value_or(0); };
  const auto slope = [&](bool arm) {
    if (spread(arm) == 0) return 0.0;
    const UserMean& y = sums.Of(arm, measure);
    const double of_difference = y.Less(sums.Of(arm, covariate), 1, 0).Variance().value_or(0);
    // A constant covariate still varies by rounding, which would give any slope.
    return std::clamp((y.Variance().value_or(0) + spread(arm) - of_difference) / 2 / spread(arm), 0.0,
                      kMostSlope);
  };
  Adjustment adjustment;
  for (const bool arm : {false, true}) {
    const UserMean& x = sums.Of(arm, covariate);
    UserMean& mean = adjustment.means.at(arm ? 1 : 0) = sums.Of(arm, measure);
    if (x.all().weight <= 0) continue;
    const double least = kLeastSpread * spread(!arm) * sums.Of(!arm, covariate).all().weight / x.all().weight;
    const double missed = least > spread(arm) ? 1 - spread(arm) / least : 0;
    mean = mean.Less(x, std::lerp(slope(arm), slope(!arm), missed), center);
    adjustment.doubt += std::pow(missed * slope(!arm) * (x.mean() - center), 2);
  }
  return adjustment;
}

std::optional<double> VarianceOfDifference(const ArmSums& sums, ArmSums::Measure measure,
                                           const Means& means) {
  const bool small = sums.Requests(true) < sums.Requests(false);
  const std::optional<double> of_small = means[small ? 1 : 0].Variance();
  const std::optional<double> of_large = means[small ? 0 : 1].Variance();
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
  // A candidate that bids more takes lane time from the rest, which it cannot once all users have it.
  if (limits.has_worth() && findings.has_net_worth()) {
    const double paid = findings.worth().rest() - findings.net_worth().rest();
    checks.push_back({"net worth", findings.net_worth(), -rise(findings.net_worth()),
                      limits.worth() * std::max(std::abs(findings.worth().rest()), paid)});
  }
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
    Adjustment adjustment{{sums.Of(false, measure), sums.Of(true, measure)}};
    if (measure == ArmSums::kWorth || measure == ArmSums::kNetWorth)
      adjustment = Adjusted(sums, measure, ArmSums::kPossibleWorth);
    if (measure == ArmSums::kQuality) adjustment = Adjusted(sums, measure, ArmSums::kExpectedQuality);
    const Means& means = adjustment.means;
    figure.set_rest(means[0].mean());
    figure.set_candidate(means[1].mean());
    if (const std::optional<double> variance = VarianceOfDifference(sums, measure, means))
      figure.set_margin(std::sqrt(*variance + adjustment.doubt) *
                        StandardErrors(std::min(sums.Requests(true), sums.Requests(false)), risk));
  };
  fill(ArmSums::kRefusals, &wire::Findings::mutable_refusals);
  fill(ArmSums::kLatency, &wire::Findings::mutable_latency_ms);
  fill(ArmSums::kCost, &wire::Findings::mutable_cost_ms);
  fill(ArmSums::kWorth, &wire::Findings::mutable_worth);
  fill(ArmSums::kNetWorth, &wire::Findings::mutable_net_worth);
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
  // Sides that are refused alike differ in nothing.
  if (findings.refusals().candidate() >= 1) return "answers to its users";
  for (const Check& check : Checks(findings, limits)) {
    // Lane time is noisy, and users do not feel it, so net worth need only seem within its limit.
    const bool cleared = check.figure.has_margin() && check.harm <= check.limit &&
                         (check.harm + check.figure.margin() <= kRuledOut * check.limit ||
                          &check.figure == &findings.net_worth());
    if (!cleared && &check.figure != &findings.quality())
      return absl::StrFormat("more traffic, to rule out worse %s", check.name);
  }
  return "";
}

}  // namespace tariff
