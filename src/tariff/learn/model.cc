#include "tariff/learn/model.h"

#include <cmath>
#include <numeric>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/economy/arms.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/stable_hash.h"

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
         Bounded(function.ratios(), kMaxQuality) &&
         (function.samples().empty() || function.samples_size() == outputs) &&
         Bounded(function.samples(), kMaxQuality);
}

int Column(const google::protobuf::RepeatedPtrField<std::string>& names, const std::string& name) {
  const auto found = std::ranges::find(names, name);
  return found == names.end() ? -1 : static_cast<int>(found - names.begin());
}

// Such as `deep~light:200,large:20`. It is the same while a new definition is staged, and once it is
// promoted.
std::string NameWithStages(const Catalog& catalog, const Depth& depth) {
  std::string name = depth.name.substr(0, depth.name.rfind(kCandidateSuffix));
  for (const char* separator = "~"; const Stage& stage : depth.stages)
    absl::StrAppend(&name, std::exchange(separator, ","), catalog.scorers()[stage.scorer].name, ":",
                    stage.items);
  return name;
}

// A staged definition shares its name with the one in force, and with those staged before and after it.
std::string OutputName(const Catalog& catalog, const Depth& depth) {
  return depth.name.ends_with(kCandidateSuffix) ? NameWithStages(catalog, depth) : depth.name;
}

uint64_t KeyOfScorers(const Catalog& catalog, const Depth& depth) {
  uint64_t key = 0;
  for (const Stage& stage : depth.stages) Absorb(key, catalog.scorers()[stage.scorer].name);
  return key;
}

// What was learned under a name is a fair guess for other numbers of items, but not for other scorers.
int ColumnOfDepth(const wire::Model& model, const Catalog& catalog, const Depth& depth) {
  if (const int exact = Column(model.depths(), NameWithStages(catalog, depth)); exact >= 0) return exact;
  const int named = Column(model.depths(), OutputName(catalog, depth));
  if (named >= 0 && named < model.depth_keys_size())
    return model.depth_keys(named) == KeyOfScorers(catalog, depth) ? named : -1;
  const auto is_known = [&](const Stage& stage) {
    return Column(model.scorers(), catalog.scorers()[stage.scorer].name) >= 0;
  };
  return std::ranges::all_of(depth.stages, is_known) ? named : -1;
}

// The definition in force that a staged one would replace, if only their numbers of items differ.
std::optional<int> Twin(const Catalog& catalog, const Depth& depth) {
  if (!depth.name.ends_with(kCandidateSuffix)) return std::nullopt;
  const std::optional<int> twin = catalog.FindDepth(depth.name.substr(0, depth.name.rfind(kCandidateSuffix)));
  return twin && KeyOfScorers(catalog, catalog.depths()[*twin]) == KeyOfScorers(catalog, depth)
             ? twin
             : std::nullopt;
}

google::protobuf::RepeatedField<float> Picked(const google::protobuf::RepeatedField<float>& numbers,
                                              std::span<const int> columns, float otherwise) {
  google::protobuf::RepeatedField<float> picked;
  for (const int column : columns) picked.Add(column < 0 ? otherwise : numbers[column]);
  return picked;
}

// The lists hold, for each new output and scorer, the old one that it takes, or -1.
void Select(std::span<const int> outputs, std::span<const int> scorers, wire::Function& function) {
  for (wire::Function::Term& term : *function.mutable_terms())
    *term.mutable_weights() = Picked(term.weights(), outputs, 0);
  if (!function.samples().empty()) *function.mutable_samples() = Picked(function.samples(), outputs, 0);
  if (!function.ratios().empty()) *function.mutable_ratios() = Picked(function.ratios(), scorers, 1);
}

void AddConstants(std::span<const float> constants, wire::Function& function) {
  auto& terms = *function.mutable_terms();
  const auto found = std::ranges::find(terms, 0, &wire::Function::Term::inputs_size);
  auto& weights = *(found != terms.end() ? *found : *terms.Add()).mutable_weights();
  weights.Resize(static_cast<int>(constants.size()), 0);
  std::ranges::transform(weights, constants, weights.begin(), std::plus());
}

int LastScorer(const Depth& depth) { return depth.stages.back().scorer; }

// Lets RawInput read a request as it reads a sample.
struct AsSubject {
  std::string_view surface() const { return request.surface; }
  size_t features_size() const { return request.features.size(); }
  double features(int index) const { return request.features[index]; }

  const frame::Request& request;
};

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

wire::Model CarriedOver(const wire::Model& model, const Catalog& catalog) {
  std::vector<int> scorers;
  for (const Scorer& scorer : catalog.scorers()) scorers.push_back(Column(model.scorers(), scorer.name));
  std::vector<int> depths;
  for (const Depth& depth : catalog.depths()) depths.push_back(ColumnOfDepth(model, catalog, depth));
  // Gains are over the baseline, and say nothing of another.
  const bool same_baseline = depths[kBaseline] == kBaseline;
  std::vector<float> stated(depths.size());
  for (const int index : catalog.parents_first()) {
    if (depths[index] >= 0) continue;
    const Depth& depth = catalog.depths()[index];
    // Otherwise a stated gain would be compared with a learned one, and decide the staged change.
    const std::optional<int> twin = Twin(catalog, depth);
    const int like = twin && depths[*twin] >= 0 ? *twin : depth.parent;
    depths[index] = depths[like];
    stated[index] = stated[like] + depth.blind_gain - catalog.depths()[like].blind_gain;
  }
  wire::Model carried = model;
  carried.clear_depths();
  carried.clear_scorers();
  carried.clear_depth_keys();
  for (const Depth& depth : catalog.depths()) {
    carried.add_depths(OutputName(catalog, depth));
    carried.add_depth_keys(KeyOfScorers(catalog, depth));
  }
  for (const Scorer& scorer : catalog.scorers()) carried.add_scorers(scorer.name);
  const auto carry = [&](wire::Model::Head& head) {
    if (!same_baseline) head.clear_gain();
    if (head.has_gain()) Select(depths, scorers, *head.mutable_gain());
    if (head.has_cost()) Select(scorers, {}, *head.mutable_cost());
  };
  if (carried.has_blind()) carry(*carried.mutable_blind());
  if (carried.has_supplied()) carry(*carried.mutable_supplied());
  if (carried.blind().has_gain()) AddConstants(stated, *carried.mutable_blind()->mutable_gain());
  return carried;
}

LearnedModel::Table::Table(const wire::Function& function, int count)
    : inputs(function.inputs().begin(), function.inputs().end()), outputs(count) {
  for (const wire::Function::Term& term : function.terms()) {
    auto place = factors.emplace_back().begin();
    ForEachFactor(term.inputs(), [&](int input, int degree) { *place++ = input * kMaxDegree + degree; });
    weights.insert(weights.end(), term.weights().begin(), term.weights().end());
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
  std::fill_n(out.begin(), outputs, 0.F);
  const float* row = weights.data();
  for (const auto& [a, b, c] : factors) {
    const float term = polynomials[a] * polynomials[b] * polynomials[c];
    for (int output = 0; output < outputs; ++output) out[output] += term * row[output];
    row += outputs;
  }
}

LearnedModel::LearnedModel(const wire::Model& model, const Catalog& catalog) {
  const wire::Model carried = CarriedOver(model, catalog);
  for (const bool supplied : {false, true}) {
    const wire::Model::Head& from = HeadOf(carried, supplied);
    Head& head = heads_[supplied];
    if (from.has_cost()) head.cost.emplace(from.cost(), catalog.scorer_count());
    if (from.has_gain()) head.gain.emplace(from.gain(), catalog.depth_count());
    head.ratios.fill(1);
    std::ranges::copy(from.gain().ratios(), head.ratios.begin());
  }
}

void LearnedModel::Apply(const Catalog& catalog, const frame::Request& request, float value, bool supplied,
                         std::span<float> gains, std::span<float> item_cost_us) const {
  const Head& head = heads_[supplied];
  if (head.cost) {
    ByScorer logs;
    head.cost->Evaluate(AsSubject{request}, value, logs);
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
  head.gain->Evaluate(AsSubject{request}, value, gains);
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
