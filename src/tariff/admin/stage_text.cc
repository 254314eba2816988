#include "tariff/admin/stage_text.h"

#include <cmath>
#include <map>
#include <optional>

#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"
#include "tariff/economy/arms.h"
#include "tariff/stage/arm_sums.h"

namespace tariff {
namespace {

using figures::Figure, figures::Row;
using Rollout = wire::Rollout;

std::map<std::string, Rollout> Sorted(const wire::FleetStatus& status) {
  return {status.rollouts().begin(), status.rollouts().end()};
}

std::string Figures(const Rollout& rollout) {
  const wire::Findings& found = rollout.findings();
  const Rollout::Limits& limits = rollout.limits();
  std::vector<Row> rows = {
      {"", "ITS USERS", "THE REST", "DIFFERENCE", "95% INTERVAL", "LIMIT"},
      {"requests counted", absl::StrCat(found.candidate_requests()), absl::StrCat(found.rest_requests())}};
  // `limit` is a difference, or 0 for none.
  const auto add = [&](const std::string& name, bool known, const wire::Findings::Figure& figure,
                       double scale, double limit) {
    if (!known) return rows.push_back({name, "?", "?"});
    const auto change = [&](double amount) { return absl::StrFormat("%+.3g", scale * amount); };
    const double difference = figure.candidate() - figure.rest();
    rows.push_back({name, Figure(scale * figure.candidate()), Figure(scale * figure.rest()),
                    change(difference),
                    figure.has_margin()
                        ? change(difference - figure.margin()) + " to " + change(difference + figure.margin())
                        : "too few users",
                    limit != 0 ? change(limit) : ""});
  };
  if (IsTrial(rollout)) add("served the depth, %", found.has_served(), found.served(), 100, 0);
  add("refusals, %", found.has_refusals(), found.refusals(), 100, limits.refusals());
  add("latency, ms", found.has_latency_ms(), found.latency_ms(), 1, limits.latency_ms());
  add("cost, lane ms", found.has_cost_ms(), found.cost_ms(), 1, 0);
  add("worth", found.has_worth(), found.worth(), 1, -limits.worth() * std::abs(found.worth().rest()));
  if (found.has_net_worth())
    add("net worth", true, found.net_worth(), 1, -limits.worth() * std::abs(found.worth().rest()));
  add("quality", found.has_quality(), found.quality(), 1,
      -limits.quality() * std::abs(found.quality().rest()));
  return Table("lrrrrr", rows);
}

std::string Format(const std::string& product, const Rollout& rollout) {
  std::vector<Row> rows = {{"Product", product}, {"Change", rollout.summary()}};
  if (IsTrial(rollout)) rows.push_back({"Trial of", rollout.trial_depth()});
  rows.push_back({"State", DescribeStep(rollout)});
  if (!rollout.cause().empty()) rows.push_back({"Because", rollout.cause()});
  const wire::Findings& found = rollout.findings();
  if (!found.waiting().empty()) rows.push_back({"Waits for", found.waiting()});
  if (rollout.step() == Rollout::USERS && !IsTrial(rollout))
    rows.push_back({"Next", "the region " + rollout.region()});
  if (found.candidate_requests() + found.rest_requests() == 0) return Table("ll", rows);
  rows.push_back({"Observed", figures::Fixed(found.seconds(), 0) + " s"});
  return Table("ll", rows) + "\n" + Figures(rollout);
}

}  // namespace

std::string NameRollout(const std::string& product, const Rollout& rollout) {
  return IsTrial(rollout) ? absl::StrCat("the trial of ", rollout.trial_depth(), " in ", product)
                          : "the staged change of " + product;
}

std::string DescribeStep(const Rollout& rollout) {
  std::string users = Figure(100 * rollout.share()) + "% of users";
  if (rollout.step() == Rollout::REGION)
    return absl::StrCat(users, ", and ", Figure(100 * kRegionShare), "% in ", rollout.region());
  if (rollout.step() != Rollout::USERS) return figures::Words(Rollout::Step_Name(rollout.step()));
  return IsTrial(rollout) ? absl::StrCat(rollout.trial_depth(), " for ", users) : users;
}

std::vector<Row> RolloutRows(const wire::FleetStatus& status) {
  std::vector<Row> rows;
  for (const auto& [product, rollout] : Sorted(status)) {
    const std::string& waiting = rollout.findings().waiting();
    rows.push_back({IsTrial(rollout) ? "Trial" : "Staged",
                    absl::StrCat(product, ": ", DescribeStep(rollout), waiting.empty() ? "" : "; waits for ",
                                 waiting, rollout.cause().empty() ? "" : ", because ", rollout.cause())});
  }
  return rows;
}

std::string FormatRollouts(const wire::FleetStatus& status) {
  std::vector<std::string> parts;
  for (const auto& [product, rollout] : Sorted(status)) parts.push_back(Format(product, rollout));
  return parts.empty() ? "Nothing has been staged.\n" : absl::StrJoin(parts, "\n");
}

}  // namespace tariff
