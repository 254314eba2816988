#include "tariff/learn/model.h"

#include <cmath>
#include <numeric>

#include "absl/strings/str_cat.h"
#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

// A learned cost stays within this factor of the supplied or stated one.
constexpr float kMostLogCostRatio = 2;

bool Bounded(const google::protobuf::RepeatedField<float>& numbers, float most) {
  return std::ranges::all_of(numbers, [&](float number) { return std::abs(number) <= most; });
}

bool Sound(const wire::Function& function, int outputs, int scorers) {
  const auto sound_input = [](const wire::Function::Input& input) {
    const auto& knots = input.knots();
    return knots.size() >= 2 && knots.size() <= kMaxKnots && Bounded(knots, Narrow(1e300)) &&
           std::ranges::adjacent_find(knots, std::greater_equal()) == knots.end();
  };
  const auto sound_term = [&](const wire::Function::Term& term) {
    return term.inputs_size() <= kMaxDegree && std::ranges::is_sorted(term.inputs()) &&
           (term.inputs().empty() || std::cmp_less(*term.inputs().rbegin(), function.inputs_size())) &&
           term.weights_size() == outputs && Bounded(term.weights(), kMaxQuality);
  };
  return function.inputs_size() <= kMaxInputs && function.terms_size() <= kMaxTerms &&
         std::ranges::all_of(function.inputs(), sound_input) &&
         std::ranges::all_of(function.terms(), sound_term) &&
         (function.ratios().empty() || function.ratios_size() == scorers) &&
         Bounded(function.ratios(), kMaxQuality);
}

template <class Named>
std::vector<int> Columns(const std::vector<Named>& list,
                         const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::vector<int> columns;
  for (const Named& item : list) {
    const auto found = std::ranges::find(names, item.name);
    columns.push_back(found == names.end() ? -1 : static_cast<int>(found - names.begin()));
  }
  return columns;
}

int LastScorer(const Depth& depth) { return depth.stages.back().scorer; }

}  // namespace

absl::Status CheckModel(const wire::Model& model) {
  bool sound = model.depths_size() <= kMaxDepths && model.scorers_size() <= kMaxScorers;
  for (const wire::Model::Head* head : {&model.blind(), &model.supplied()}) {
    sound = sound && Sound(head->gain(), model.depths_size(), model.scorers_size()) &&
            Sound(head->cost(), model.scorers_size(), 0);
  }
  return sound ? absl::OkStatus()
               : absl::DataLossError(absl::StrCat("model ", model.number(), " is damaged"));
}

ByScorer StepsTo(const Catalog& catalog, absl::Span<const float> gains, int depth) {
  ByScorer steps{};
  for (; depth != kBaseline; depth = catalog.depths()[depth].parent) {
    steps[LastScorer(catalog.depths()[depth])] += gains[depth] - gains[catalog.depths()[depth].parent];
  }
  return steps;
}

LearnedModel::Table::Table(const wire::Function& function, std::span<const int> columns)
    : inputs(function.inputs().begin(), function.inputs().end()), constants(columns.size()) {
  for (const wire::Function::Term& term : function.terms()) {
    auto place = factors.emplace_back().begin();
    ForEachFactor(term.inputs(), [&](int input, int degree) { *place++ = input * kMaxDegree + degree; });
    for (const int column : columns) weights.push_back(column < 0 ? 0 : term.weights(column));
  }
}

template <class Subject>
void LearnedModel::Table::Evaluate(const Subject& subject, float value, std::span<float> out) const {
  std::array<float, 1 + kMaxInputs * kMaxDegree> polynomials{1};
  float* next = &polynomials[1];
  for (const wire::Function::Input& input : inputs) {
    const float x = Scale(input.knots(), RawInput(input, subject, value));
    for (int degree = 1; degree <= kMaxDegree; ++degree) *next++ = Legendre(degree, x);
  }
  std::ranges::copy(constants, out.begin());
  const float* row = weights.data();
  for (const auto& [a, b, c] : factors) {
    const float term = polynomials[a] * polynomials[b] * polynomials[c];
    for (size_t output = 0; output < constants.size(); ++output) out[output] += term * row[output];
    row += constants.size();
  }
}

LearnedModel::LearnedModel(const wire::Model& model, const Catalog& catalog) {
  const std::vector<int> scorers = Columns(catalog.scorers(), model.scorers());
  const std::vector<int> known = Columns(catalog.depths(), model.depths());
  // Gains are over the baseline, and say nothing of another.
  const bool same_baseline = known[kBaseline] == kBaseline;
  std::vector<int> depths = known;
  std::vector<float> stated(depths.size());
  for (const int index : catalog.parents_first()) {
    if (known[index] >= 0) continue;
    const Depth& depth = catalog.depths()[index];
    depths[index] = depths[depth.parent];
    stated[index] = stated[depth.parent] + depth.blind_gain - catalog.depths()[depth.parent].blind_gain;
  }
  for (const bool supplied : {false, true}) {
    const wire::Model::Head& from = supplied ? model.supplied() : model.blind();
    Head& head = heads_[supplied];
    if (from.has_cost()) head.cost.emplace(from.cost(), scorers);
    if (!from.has_gain() || !same_baseline) continue;
    head.gain.emplace(from.gain(), depths);
    if (!supplied) head.gain->constants = stated;
    for (size_t scorer = 0; scorer < scorers.size(); ++scorer) {
      const bool learned = scorers[scorer] >= 0 && !from.gain().ratios().empty();
      head.ratios[scorer] = learned ? from.gain().ratios(scorers[scorer]) : 1;
    }
  }
}

void LearnedModel::Apply(const Catalog& catalog, const v1::RankRequest& request, float value, bool supplied,
                         std::span<float> gains, std::span<float> item_cost_us) const {
  const Head& head = heads_[supplied];
  if (head.cost) {
    ByScorer logs;
    head.cost->Evaluate(request, value, logs);
    for (size_t scorer = 0; scorer < item_cost_us.size(); ++scorer) {
      const float ratio = std::exp(std::clamp(logs[scorer], -kMostLogCostRatio, kMostLogCostRatio));
      item_cost_us[scorer] = std::clamp(item_cost_us[scorer] * ratio, kMinItemCostUs, kMaxItemCostUs);
    }
  }
  if (!head.gain) return;
  ByDepth scaled{};
  for (const int index : supplied ? std::span(catalog.parents_first()) : std::span<const int>()) {
    const Depth& depth = catalog.depths()[index];
    scaled[index] =
        scaled[depth.parent] + head.ratios[LastScorer(depth)] * (gains[index] - gains[depth.parent]);
  }
  head.gain->Evaluate(request, value, gains);
  for (size_t depth = 0; depth < gains.size(); ++depth) gains[depth] += scaled[depth];
}

float LearnedModel::Gain(const Catalog& catalog, const wire::Sample& sample) const {
  if (!sample.supplied_steps().empty()) {
    const ByScorer steps = Steps(catalog, sample);
    return std::accumulate(steps.begin(), steps.end(), 0.F);
  }
  if (!HasGains(false)) return catalog.depths()[sample.depth()].blind_gain;
  ByDepth gains;
  heads_[0].gain->Evaluate(sample, sample.value(), gains);
  return gains[sample.depth()];
}

ByScorer LearnedModel::Steps(const Catalog& catalog, const wire::Sample& sample) const {
  const Head& head = heads_[1];
  ByDepth added{};
  if (head.gain) head.gain->Evaluate(sample, sample.value(), added);
  ByScorer steps = StepsTo(catalog, added, static_cast<int>(sample.depth()));
  for (int scorer = 0; scorer < sample.supplied_steps_size(); ++scorer) {
    steps[scorer] += (head.gain ? head.ratios[scorer] : 1) * sample.supplied_steps(scorer);
  }
  return steps;
}

ByScorer LearnedModel::LogCostRatios(const wire::Sample& sample) const {
  ByScorer logs{};
  const Head& head = heads_[sample.supplied_steps().empty() ? 0 : 1];
  if (head.cost) head.cost->Evaluate(sample, sample.value(), logs);
  return logs;
}

}  // namespace tariff
