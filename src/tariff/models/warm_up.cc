#include "tariff/models/warm_up.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "absl/strings/str_cat.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/candidates.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

constexpr int kGrowth = 8;
// No run follows one that took this long, and a host would size no call at several times that.
constexpr Duration kLongRun = std::chrono::milliseconds(100);
// Of the scores' range. Dynamic quantization moves a score by about a hundredth of it.
constexpr float kListEffect = 0.1F;
constexpr float kRounding = 1e-3F;

// Appends one item's values. Real numbers vary, so that items score differently. Whole numbers are 0, which
// any table has a row for.
void MakeUp(const ScorerSpec& spec, const Mapping::Input& input, Random& random, v1::Values& values) {
  if (const auto sample = spec.samples.find(input.port.name); sample != spec.samples.end()) {
    values.mutable_doubles()->Add(sample->second.numbers.begin(), sample->second.numbers.end());
    values.mutable_strings()->Add(sample->second.strings.begin(), sample->second.strings.end());
    return;
  }
  const bool mask = input.features.size() == 1 && input.features.front() == "$mask";
  for (int64_t left = input.width; left > 0; --left) {
    if (input.port.type == Element::kString) {
      values.add_strings(std::to_string(0));
    } else if (mask || !IsReal(input.port.type)) {
      values.add_ints(mask ? 1 : 0);
    } else {
      values.add_floats(static_cast<float>(random.Uniform()));
    }
  }
}

class MadeUp {
 public:
  MadeUp(const Mapping& mapping, int items) : positions_(items), values_(mapping.inputs().size()) {
    std::iota(positions_.begin(), positions_.end(), 0);
    for (size_t index = 0; index < values_.size(); ++index) {
      const Mapping::Input& input = mapping.inputs()[index];
      // The first item is the same however many follow.
      Random random(index);
      const int rows = input.per_item ? items : 1;
      for (int row = 0; row < rows; ++row) MakeUp(mapping.spec(), input, random, values_[index]);
      feed_.widths.push_back(CountOf(values_[index]) / rows);
      feed_.columns.push_back({{&values_[index], feed_.widths.back(), !input.per_item}});
    }
  }

  // Of the first so many items.
  absl::StatusOr<std::vector<float>> Score(const Mapping& mapping, int items) const {
    std::vector<float> scores(items);
    const Rows rows{&feed_, std::span(positions_).first(items), scores.data()};
    if (absl::Status scored = mapping.Score({&rows, 1}); !scored.ok()) return scored;
    return scores;
  }

 private:
  std::vector<int> positions_;
  std::vector<v1::Values> values_;
  Feed feed_;
};

// Whether the first item scores differently among others than alone. Such a model must not share runs.
bool DependsOnList(float alone, const std::vector<float>& among) {
  const auto [least, most] = std::ranges::minmax(among);
  return std::abs(alone - among.front()) > kListEffect * (most - least) + kRounding * std::abs(alone);
}

}  // namespace

absl::StatusOr<WarmUpReport> WarmUp(const Mapping& mapping) {
  WarmUpReport report;
  float alone = 0;
  for (int items = 1;; items = std::min(items * kGrowth, mapping.run_items())) {
    const MadeUp made_up(mapping, items);
    // The first run of a size may compile or allocate.
    absl::StatusOr<std::vector<float>> scores = made_up.Score(mapping, items);
    const Time began = Now();
    if (scores.ok()) scores = made_up.Score(mapping, items);
    const Duration took = Now() - began;
    if (!scores.ok()) {
      const bool guessed = std::ranges::any_of(mapping.inputs(), [&](const Mapping::Input& input) {
        return input.any_width && !mapping.spec().samples.contains(input.port.name);
      });
      const absl::Status& failure = scores.status();
      if (guessed && items == 1 && !absl::IsFailedPrecondition(failure) && !absl::IsUnavailable(failure))
        return report;
      return absl::Status(failure.code(),
                          absl::StrCat("a trial with ", items, " made-up items failed: ", failure.message(),
                                       items > 1 ? "; if it takes fewer, state its batch_items"
                                                 : "; if it takes only some values, state a sample"));
    }
    if (items == 1) alone = scores->front();
    if (items > 1 && !mapping.spec().listwise && DependsOnList(alone, *scores)) {
      return absl::FailedPreconditionError(
          "an item's score depends on the other items. State listwise = true, or listwise = false to let "
          "requests share its runs all the same");
    }
    report.item_us = Micros(took) / items;
    report.gave_numbers |= !std::ranges::all_of(*scores, [](float score) { return std::isnan(score); });
    if (items == mapping.run_items() || (took > kLongRun && items > 1)) return report;
  }
}

}  // namespace tariff::models
