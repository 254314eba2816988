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

}  // namespace

std::string CandidatesName(const Pipeline* pipeline, std::string sent) {
  if (sent.ends_with(kCandidateSuffix)) return sent.erase(sent.size() - kCandidateSuffix.size());
  const std::optional<int> depth = pipeline != nullptr ? pipeline->catalog().FindDepth(sent) : std::nullopt;
  if (!depth || !Has(pipeline->SeenBy(true).enabled(), *depth)) return sent;
  return pipeline->SeenBy(true).depths()[*depth].name;
}

void MarkCandidatesNames(const Pipeline& pipeline, v1::Answer& answer) {
  ForEachName(answer, [&](std::string& name) {
    std::string own = CandidatesName(&pipeline, name);
    // A router may not know yet that the rollout has ended.
    if (own != name || !pipeline.staged()) name = own.append(kCandidateSuffix);
  });
}

void UseCandidatesNames(const Pipeline* pipeline, v1::Answer& answer) {
  ForEachName(answer, [&](std::string& name) { name = CandidatesName(pipeline, name); });
}

}  // namespace tariff
