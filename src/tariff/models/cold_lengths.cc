#include "tariff/models/cold_lengths.h"

namespace tariff::models {
namespace {

Sample SampleOf(const Input& input, std::span<const Column> columns, size_t width, int position) {
  Tensor values{IsNumber(input.port.type) ? Element::kDouble : Element::kString};
  IsNumber(values.type) ? values.numbers.resize(width * sizeof(double)) : values.strings.resize(width);
  size_t offset = 0;
  for (const Column& column : columns) {
    CopyColumn(column, {&position, 1}, offset, width, values);
    offset += column.width;
  }
  // A list that the input takes only once is cut to one entry.
  const size_t kept = input.Takes(static_cast<int64_t>(width)) ? width : input.width;
  if (!IsNumber(values.type)) {
    values.strings.resize(kept);
    return {{}, std::move(values.strings)};
  }
  const auto* numbers = reinterpret_cast<const double*>(values.numbers.data());
  return {{numbers, numbers + kept}, {}};
}

// Null if the feed need not give this input once.
const Input* OwnListFor(const Mapping& found, const Feed& feed, size_t index) {
  const Input& input = found.inputs()[index];
  const Input* once = input.per_item ? found.AsOwnList(index) : &input;
  return once != nullptr && feed.RepeatsContext(index) && once->Takes(feed.widths[index]) ? once : nullptr;
}

}  // namespace

const Mapping* ColdLengths::Found() const {
  const std::lock_guard lock(mutex_);
  return found_.get();
}

bool ColdLengths::Doubts(const Feed& feed) const {
  const Mapping* found = Found();
  for (size_t index = 0; index < feed.inputs.size(); ++index) {
    if (found == nullptr ? feed.RepeatsContext(index) : OwnListFor(*found, feed, index) != nullptr)
      return true;
  }
  return false;
}

absl::Status ColdLengths::FindBy(const Mapping& cold, const Rows& list, Time due) {
  if (Found() != nullptr) return absl::OkStatus();
  Samples samples;
  for (size_t index = 0; index < cold.inputs().size(); ++index) {
    const Input& input = cold.inputs()[index];
    samples[input.port.name] =
        SampleOf(input, list.feed->columns[index], list.feed->widths[index], list.positions.front());
  }
  absl::StatusOr<Mapping> found = find_(std::move(samples), static_cast<int>(list.positions.size()));
  if (!found.ok()) {
    // A bad value is told by its own error.
    const Rows first{list.feed, list.positions.first(1), list.scores};
    const absl::Status alone = cold.ScoreInOwnLayout({&first, 1}, due);
    return alone.ok() ? found.status() : alone;
  }
  const std::lock_guard lock(mutex_);
  if (found_ == nullptr) found_ = std::make_unique<const Mapping>(*std::move(found));
  return absl::OkStatus();
}

Feed ColdLengths::Refit(Feed feed) const {
  const Mapping* found = Found();
  for (size_t index = 0; found != nullptr && index < feed.inputs.size(); ++index) {
    if (const Input* once = OwnListFor(*found, feed, index)) feed.inputs[index] = once;
  }
  return feed;
}

}  // namespace tariff::models
