#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"

namespace tariff {
namespace {

using figures::Figure, figures::Fixed, figures::Line, figures::Row;

// The price that is shown is the one that the bought steps cleared. The next step may have met a higher one.
std::string BelowThePrice(const v1::Explanation& explanation) {
  const auto next = std::ranges::find(explanation.steps(), false, &v1::Explanation::Step::bought);
  if (next == explanation.steps().end() || next->worth() < explanation.host_price() * next->cost_ms())
    return "the next step's worth per millisecond is below the price";
  return "the price rises with the host's planned work, and the next step fell below the price that it met";
}

std::string WhyItStopped(const v1::Explanation& explanation) {
  switch (explanation.stop()) {
    case v1::Explanation::DEEPEST:
      return "no allowed depth is worth more";
    case v1::Explanation::TRIAL:
      return "its user is in the trial of a model";
    case v1::Explanation::PLACEMENT:
      return "its host lacks a scorer for going deeper, and any host that has it was too dear or had no room";
    case v1::Explanation::PRICE:
      return BelowThePrice(explanation);
    case v1::Explanation::DEADLINE:
      return "the next step did not fit before the deadline, after work that was worth more";
    case v1::Explanation::BUDGET:
      return "the next step would have fitted before the deadline, but not within the host's allowance";
    case v1::Explanation::PINNED:
      return "the policy pins the depth";
    case v1::Explanation::SHARE:
      return "its caller, product or surface is over its share of compute";
    case v1::Explanation::PRESSURE:
      return "Tariff's own processes are short of processor time";
    case v1::Explanation::HOLDOUT:
      return "its user is in the holdout";
    case v1::Explanation::EXPLORED:
      return "that depth was drawn at random, to learn from";
    case v1::Explanation::BUSY:
      return "the ranker said that it was too busy for more";
    case v1::Explanation::FAILURE:
      return "the ranker failed or the host went silent after this depth";
    default:
      return "of a cause that the host did not state";
  }
}

std::string WhereItsTimeWent(const v1::Answer& answer) {
  const v1::Explanation& it = answer.explanation();
  const auto ms = [](double time) { return Fixed(std::max(time, 0.0), 1) + " ms"; };
  std::vector<Row> rows = {
      {"Took", ms(it.gateway_ms()), ""},
      {"", ms(it.gateway_ms() - it.matcher_ms()), "at the gateway, and to the matcher and back"}};
  if (it.earlier_ms() > 0)
    rows.push_back({"", ms(it.earlier_ms()),
                    answer.first_stages() > 0 ? "on the first host" : "before it was sent to this host"});
  rows.push_back({"", ms(it.matcher_ms() - it.earlier_ms() - it.host_ms()), "to the host and back"});
  rows.push_back({"", ms(it.host_ms()), "on the host, where it took " + ms(it.lane_ms()) + " of lane time"});
  return Table("lrl", rows);
}

std::string FormatExplanation(const v1::Answer& answer) {
  const v1::Explanation& explanation = answer.explanation();
  std::vector<Row> steps = {{"STEP TO", "ADDS WORTH", "COSTS MS", "WORTH/MS", "BOUGHT"}};
  for (const auto& step : explanation.steps()) {
    steps.push_back({step.depth(), Figure(step.worth()), Fixed(step.cost_ms(), 1),
                     step.cost_ms() > 0 && step.worth() > 0 ? Figure(step.worth() / step.cost_ms()) : "-",
                     step.bought() ? "yes" : "no"});
  }
  const std::vector<Row> rows = {
      {"Prices",
       absl::StrCat("plan ", Figure(explanation.plan_price()), ", matcher ", explanation.cell(), " ",
                    Figure(explanation.cell_price()), ", host ", Figure(explanation.host_price()))},
      {"Time", absl::StrFormat("the host had %.0f ms, and %.0f ms of work planned",
                               explanation.time_left_ms(), explanation.backlog_ms())}};
  return absl::StrCat(
      Table("ll", rows), "\n", explanation.gateway_ms() > 0 ? WhereItsTimeWent(answer) + "\n" : "",
      explanation.steps().empty() ? "" : Table("lrrrl", steps) + "\n",
      Line(absl::StrCat("It stopped at ", answer.depth(), " because ", WhyItStopped(explanation), ".")));
}

}  // namespace

std::string FormatAnswer(const v1::Answer& answer) {
  std::vector<Row> rows = {{"Items", absl::StrJoin(answer.items(), " ")},
                           {"Depth", answer.depth()},
                           {"Host", absl::StrCat(answer.host(), ", at version ", answer.version())},
                           {"Price", Figure(answer.price())}};
  if (answer.first_stages() > 0) {
    rows.insert(rows.begin() + 2,
                {"First host", absl::StrCat(answer.first_host(), ", which handed off after stage ",
                                            answer.first_stages())});
  }
  if (!answer.scores().empty())
    rows.insert(rows.begin() + 1, {"Scores", absl::StrJoin(answer.scores(), " ")});
  if (!answer.explanation().product().empty()) rows.push_back({"Product", answer.explanation().product()});
  if (!answer.shadow_depth().empty())
    rows.push_back({"Shadow", "Tariff would have chosen " + answer.shadow_depth()});
  if (!answer.warning().empty()) rows.push_back({"Warning", answer.warning()});
  return Table("ll", rows) + (answer.has_explanation() ? "\n" + FormatExplanation(answer) : "");
}

}  // namespace tariff
