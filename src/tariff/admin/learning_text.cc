#include "tariff/admin/learning_text.h"

#include <cmath>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "tariff/admin/text.h"

namespace tariff {
namespace {

using Row = std::vector<std::string>;
using Status = wire::LearningStatus;

struct Part {
  std::string name;
  const wire::Function* function;
  bool gain;
};

std::vector<Part> PartsOf(const wire::Model& model) {
  std::vector<Part> parts;
  for (const auto& [head, whose] : {std::pair(&model.blind(), "without"), {&model.supplied(), "with"}}) {
    if (head->has_gain())
      parts.push_back({absl::StrCat("gain ", whose, " an estimate"), &head->gain(), true});
    if (head->has_cost())
      parts.push_back({absl::StrCat("cost ", whose, " an estimate"), &head->cost(), false});
  }
  return parts;
}

std::string Figure(double number) { return absl::StrFormat("%.4g", number); }

std::string NameOf(const wire::Function::Input& input) {
  if (input.has_surface()) return "surface " + input.surface();
  return input.has_value() ? "value" : absl::StrCat("feature ", input.feature());
}

std::string Summary(const Status& status) {
  if (status.off()) return "off";
  return absl::StrFormat("%s%s; %.0f outcomes/s, %d held, %.2f%% of requests explore",
                         status.model() == 0 ? "no model" : absl::StrCat("model ", status.model()),
                         status.frozen() ? ", FROZEN" : "", status.outcome_rate(), status.outcomes(),
                         100 * status.explore_share());
}

std::string Lift(const Status::Holdout& holdout) {
  const auto interval = [&](double scale, const char* unit) {
    return absl::StrFormat("%+.3g%s (95%%: %+.3g to %+.3g)", holdout.lift() * scale, unit,
                           (holdout.lift() - holdout.margin()) * scale,
                           (holdout.lift() + holdout.margin()) * scale);
  };
  return absl::StrFormat("%s over the holdout's quality of %.4g at %s, for %.3g ms against %.3g",
                         holdout.quality() > 0 ? interval(100 / holdout.quality(), "%") : interval(1, ""),
                         holdout.quality(), holdout.depth(), holdout.others_cost_ms(), holdout.cost_ms());
}

// Terms have a mean near 0 and a variance near 1, so the constant is a mean and the rest make the spread.
std::string Outputs(const Part& part, const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::vector<Row> rows = {{part.gain ? "DEPTH" : "SCORER", part.gain ? "ADDS" : "LOG FACTOR", "SPREAD"}};
  for (int output = 0; output < names.size(); ++output) {
    double mean = 0;
    double variance = 0;
    for (const wire::Function::Term& term : part.function->terms()) {
      const double weight = output < term.weights_size() ? term.weights(output) : 0;
      term.inputs().empty() ? mean += weight : variance += weight * weight;
    }
    rows.push_back(
        {names[output], absl::StrFormat("%.3g", mean), absl::StrFormat("%.3g", std::sqrt(variance))});
  }
  return Table("lrr", rows);
}

}  // namespace

std::vector<Row> LearningRows(const Status& status) {
  std::vector<Row> rows = {{"Learning", Summary(status)}};
  if (status.blind_source() == Status::GUESSED && status.blind_share() > 0) {
    rows.push_back(
        {"GUESSING", "gains follow cost: give qualities or estimates, report outcomes, or name a judge"});
  }
  if (status.missing_model() != 0) {
    rows.push_back({"MISSING", absl::StrCat("model ", status.missing_model(),
                                            ", which the policy is frozen at: the store lacks it")});
  }
  if (!status.unknown_name().empty()) {
    rows.push_back({"IGNORING", status.unknown_name() + " in callers' estimates: the policy lacks it"});
  }
  if (status.has_holdout()) rows.push_back({"Lift", Lift(status.holdout())});
  return rows;
}

std::string FormatModels(const wire::Models& models) {
  if (models.models().empty()) return "No model has been learned.\n";
  std::vector<Row> rows = {{"MODEL", "PART", "TERMS", "FITTED ON", "TESTED ON", "ERROR", "BEFORE", "Z"}};
  for (int index = 0; index < models.models_size(); ++index) {
    const wire::Model& model = models.models(index);
    if (model.origin() != model.number()) {
      rows.push_back({absl::StrCat(model.number()), absl::StrCat("back to model ", model.origin())});
      continue;
    }
    const std::vector<Part> older =
        index + 1 < models.models_size() ? PartsOf(models.models(index + 1)) : std::vector<Part>();
    for (const auto& [name, function, gain] : PartsOf(model)) {
      const auto before = std::ranges::find(older, name, &Part::name);
      if (before != older.end() && before->function->SerializeAsString() == function->SerializeAsString())
        continue;
      rows.push_back({absl::StrCat(model.number()), name, absl::StrCat(function->terms_size()),
                      absl::StrCat(function->fitted_on()), absl::StrCat(function->tested_on()),
                      Figure(function->error()), Figure(function->error_before()),
                      absl::StrFormat("%.1f", function->z())});
    }
  }
  return Table("rlrrrrrr", rows);
}

std::string FormatModel(const wire::Model& model) {
  std::string text = absl::StrCat("Model ", model.origin(), "\n");
  for (const Part& part : PartsOf(model)) {
    std::vector<std::string> inputs;
    for (const wire::Function::Input& input : part.function->inputs()) inputs.push_back(NameOf(input));
    std::vector<Row> rows = {{"Part", part.name},
                             {"Reads", inputs.empty() ? "nothing" : absl::StrJoin(inputs, ", ")}};
    for (int scorer = 0; scorer < std::min(part.function->ratios_size(), model.scorers_size()); ++scorer) {
      rows.push_back({"Multiplies", absl::StrFormat("the supplied gain of %s by %.3g", model.scorers(scorer),
                                                    part.function->ratios(scorer))});
    }
    absl::StrAppend(&text, "\n", Table("ll", rows),
                    Outputs(part, part.gain ? model.depths() : model.scorers()));
  }
  return text;
}

}  // namespace tariff
