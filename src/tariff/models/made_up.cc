#include "tariff/models/made_up.h"

#include <algorithm>
#include <numeric>

#include "tariff/mesh/candidates.h"

namespace tariff::models {
namespace {

// A list of one could be broadcast to the items' length, and one of two pass for classes.
constexpr int64_t kEntries = 3;

bool IsMask(const Input& input) { return input.features.size() == 1 && input.features.front() == "$mask"; }

bool HasOpenLength(const Input& input) { return std::ranges::count(input.dims, Dim{Axis::kLength}) > 0; }

// Lists may have to share a length, as a history and its weights do, so all follow the first that has a
// sample.
int64_t EntriesOf(const Mapping& mapping) {
  for (const Input& input : mapping.inputs()) {
    const auto sample = mapping.spec().samples.find(input.port.name);
    if (HasOpenLength(input) && sample != mapping.spec().samples.end())
      return input.Entries(std::ssize(sample->second.numbers) + std::ssize(sample->second.strings));
  }
  return kEntries;
}

// Appends one item's values, or the context's. Real numbers vary, so that items score differently.
void MakeUp(const ScorerSpec& spec, const Input& input, int64_t width, Random& random, v1::Values& values) {
  if (const auto sample = spec.samples.find(input.port.name); sample != spec.samples.end()) {
    values.mutable_doubles()->Add(sample->second.numbers.begin(), sample->second.numbers.end());
    values.mutable_strings()->Add(sample->second.strings.begin(), sample->second.strings.end());
    return;
  }
  const bool mask = IsMask(input);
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

}  // namespace

MadeUp::MadeUp(const Mapping& mapping, int items)
    : mapping_(mapping), positions_(items), values_(mapping.inputs().size()) {
  std::iota(positions_.begin(), positions_.end(), 0);
  const int64_t entries = EntriesOf(mapping);
  for (size_t index = 0; index < values_.size(); ++index) {
    const Input& input = mapping.inputs()[index];
    Random random(index);
    const int rows = input.per_item ? items : 1;
    const int64_t width = input.width * (HasOpenLength(input) ? entries : 1);
    for (int row = 0; row < rows; ++row) MakeUp(mapping.spec(), input, width, random, values_[index]);
    feed_.widths.push_back(CountOf(values_[index]) / rows);
    feed_.columns.push_back({{&values_[index], feed_.widths.back(), !input.per_item}});
  }
}

void MadeUp::VaryWholeNumbers(int limit) {
  limit_ = limit;
  for (size_t index = 0; index < values_.size(); ++index) Redraw(index, 0);
}

void MadeUp::Redraw(size_t input, int64_t first_entry) {
  const Input& declared = mapping_.inputs()[input];
  if (IsMask(declared)) return;
  const int width = feed_.widths[input];
  const int64_t kept = first_entry * width / declared.Entries(width);
  const auto draw = [&]<class Number>(google::protobuf::RepeatedField<Number>& list, int below) {
    for (int at = 0; at < list.size(); ++at) {
      if (at % width >= kept) list[at] = static_cast<Number>(random_.Uniform() * below);
    }
  };
  draw(*values_[input].mutable_floats(), 1);
  draw(*values_[input].mutable_ints(), declared.port.type == Element::kBool ? std::min(limit_, 2) : limit_);
}

void MadeUp::Magnify(float factor) {
  for (v1::Values& values : values_) {
    for (float& value : *values.mutable_floats()) value *= factor;
  }
}

bool MadeUp::MarkAsPadding() {
  for (size_t index = 0; index < values_.size(); ++index) {
    if (IsMask(mapping_.inputs()[index])) std::ranges::fill(*values_[index].mutable_ints(), 0);
  }
  return std::ranges::any_of(mapping_.inputs(), IsMask);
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
