#include "tariff/models/made_up.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tariff/economy/random.h"
#include "tariff/mesh/candidates.h"

namespace tariff::models {
namespace {

// Appends one item's values. Real numbers vary, so that items score differently. Whole numbers are 0, which
// any table has a row for.
void MakeUp(const ScorerSpec& spec, const Input& input, int64_t width, Random& random, v1::Values& values) {
  if (const auto sample = spec.samples.find(input.port.name); sample != spec.samples.end()) {
    values.mutable_doubles()->Add(sample->second.numbers.begin(), sample->second.numbers.end());
    values.mutable_strings()->Add(sample->second.strings.begin(), sample->second.strings.end());
    return;
  }
  const bool mask = input.features.size() == 1 && input.features.front() == "$mask";
  for (int64_t left = width; left > 0; --left) {
    if (input.port.type == Element::kString) {
      values.add_strings(std::to_string(0));
    } else if (mask || !IsReal(input.port.type)) {
      values.add_ints(mask ? 1 : 0);
    } else {
      values.add_floats(static_cast<float>(random.Uniform()));
    }
  }
}

// A list of one could be broadcast to the items' length, and one of two pass for classes.
constexpr int64_t kLeastEntries = 3;

// A history that is tried as [length, batch] may be [batch, length], and share that batch with a user of
// [batch, 4]. The two then run only with as many rows as each other.
int64_t LeastEntriesOf(const Mapping& mapping, size_t index) {
  const auto second = [&](size_t input) {
    const Shape& shape = mapping.inputs()[input].port.shape;
    return shape.size() > 1 ? shape[1] : 0;
  };
  int64_t least = kLeastEntries;
  if (mapping.axis() != 0 || second(index) <= 0) return least;
  for (size_t other = 0; other < mapping.inputs().size(); ++other) {
    const Input* history = mapping.AsOwnList(other);
    if (history == nullptr || second(other) >= 0 || history->port.shape.front() >= 0) continue;
    const auto sample = mapping.spec().samples.find(history->port.name);
    if (sample == mapping.spec().samples.end()) continue;
    const int64_t entries =
        std::max(std::ssize(sample->second.numbers), std::ssize(sample->second.strings)) / history->width;
    least = std::max(least, entries < kLeastEntries ? 2 * entries : entries);
  }
  return least;
}

}  // namespace

std::vector<std::vector<size_t>> SetsToTry(const std::vector<size_t>& inputs, size_t most_combined) {
  const bool combined = inputs.size() <= most_combined;
  std::vector<std::vector<size_t>> sets(1);
  for (const size_t input : inputs) {
    const size_t extended = combined ? sets.size() : 1;
    for (size_t index = 0; index < extended; ++index) sets.emplace_back(sets[index]).push_back(input);
  }
  sets.erase(sets.begin());
  if (!combined) sets.push_back(inputs);
  return sets;
}

MadeUp::MadeUp(const Mapping& mapping, int items, std::span<const int> widths)
    : mapping_(mapping), positions_(items), values_(mapping.inputs().size()) {
  std::iota(positions_.begin(), positions_.end(), 0);
  for (size_t index = 0; index < values_.size(); ++index) {
    const Input* list = mapping.AsOwnList(index);
    const Input& input = list != nullptr ? *list : mapping.inputs()[index];
    Random random(index);
    const int rows = input.per_item ? items : 1;
    const int64_t width = widths.empty() || !input.Takes(widths[index]) ? input.width : widths[index];
    // A longer sample stays as it is, since the model may limit its length.
    const int64_t least = list != nullptr ? LeastEntriesOf(mapping, index) : rows;
    for (int64_t row = 0; row < least; ++row) {
      if (list != nullptr && CountOf(values_[index]) >= least * input.width) break;
      MakeUp(mapping.spec(), input, width, random, values_[index]);
    }
    feed_.inputs.push_back(&input);
    feed_.widths.push_back(CountOf(values_[index]) / rows);
    feed_.columns.push_back({{&values_[index], feed_.widths.back(), !input.per_item}});
  }
}

Exact MadeUp::ListEffect() const {
  const absl::StatusOr<std::vector<Exact>> among = Score();
  if (!among.ok()) return 0;
  Exact effect = 0;
  Exact largest = 0;
  for (const int item : positions_) {
    const absl::StatusOr<std::vector<Exact>> copies =
        Score(std::vector(repeats_context_ ? positions_.size() : 1, item), kNever);
    if (!copies.ok()) return 0;
    const Exact alone = (*copies)[repeats_context_ ? item : 0];
    // A score that is scaled by the list's range is NaN in a list of one.
    if (std::isnan(alone) != std::isnan((*among)[item])) return 1;
    effect = std::max(effect, std::abs(alone - (*among)[item]));
    largest = std::max({largest, std::abs(alone), std::abs((*among)[item])});
  }
  return largest > 0 ? effect / largest : 0;
}

void MadeUp::TakeContextOf(const Mapping& other) {
  for (size_t index = 0; index < values_.size(); ++index) {
    if (feed_.inputs[index]->per_item && other.GivesOnce(index))
      feed_.columns[index].front().shared = repeats_context_ = true;
  }
}

void MadeUp::VaryWholeNumbers() {
  for (size_t index = 0; index < values_.size(); ++index) {
    for (int at = 0; at < values_[index].ints_size(); ++at) {
      if (at / feed_.widths[index] % 2 == 1) values_[index].set_ints(at, 1);
    }
  }
}

void MadeUp::Empty(size_t input) {
  values_[input].Clear();
  feed_.widths[input] = feed_.columns[input].front().width = 0;
}

absl::StatusOr<std::vector<Exact>> MadeUp::Score(std::span<const int> positions, Time due) const {
  std::vector<Exact> scores(positions.size());
  const Rows rows{&feed_, positions, scores.data()};
  if (absl::Status scored = mapping_.Score({&rows, 1}, due); !scored.ok()) return scored;
  return scores;
}

}  // namespace tariff::models
