#include "tariff/economy/depth_names.h"

#include <optional>

namespace tariff {
namespace {

void ForEachName(v1::Answer& answer, const auto& visit) {
  visit(*answer.mutable_depth());
  if (!answer.has_explanation()) return;
  for (v1::Explanation::Step& step : *answer.mutable_explanation()->mutable_steps())
    visit(*step.mutable_depth());
}

// `joint` is a name in the table that has both sides' depths.
std::string_view CandidatesName(const Pipeline& pipeline, std::string_view joint) {
  const std::optional<int> depth = pipeline.catalog().FindDepth(joint);
  if (!depth || !Has(pipeline.SeenBy(true).enabled(), *depth)) return Unmarked(joint);
  return pipeline.SeenBy(true).depths()[*depth].name;
}

}  // namespace

void MarkCandidatesNames(const Pipeline& pipeline, v1::Answer& answer) {
  ForEachName(answer, [&](std::string& name) {
    name = std::string(CandidatesName(pipeline, name)).append(kCandidateSuffix);
  });
}

std::string_view Unmarked(std::string_view name) {
  if (name.ends_with(kCandidateSuffix)) name.remove_suffix(kCandidateSuffix.size());
  return name;
}

void UnmarkNames(v1::Answer& answer) {
  ForEachName(answer, [](std::string& name) { name.resize(Unmarked(name).size()); });
}

}  // namespace tariff
