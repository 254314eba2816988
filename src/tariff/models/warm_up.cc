#include "tariff/models/warm_up.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_cat.h"
#include "tariff/models/made_up.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

constexpr int kGrowth = 8;
// No run follows one that took this long, and a host would size no call at several times that.
constexpr Duration kLongRun = std::chrono::milliseconds(100);
constexpr Duration kShortRun = std::chrono::milliseconds(1);
// Of the scores' range. Dynamic quantization moves a score by about a hundredth of it.
constexpr float kListEffect = 0.1F;
constexpr float kRounding = 1e-3F;
// Hardly any model has a number of classes that both this and the next number divide.
constexpr int kTellingItems = 13;

// Whether the first item scores differently among others than alone. It misses many listwise models, and
// serves only to tell their owners that a list must not be split or padded.
bool DependsOnList(Exact alone, const std::vector<Exact>& among) {
  const auto [least, most] = std::ranges::minmax(among);
  return std::abs(alone - among.front()) > kListEffect * (most - least) + kRounding * std::abs(alone);
}

// With the quicker run's time. The first of a size may compile or allocate.
std::pair<absl::StatusOr<std::vector<Exact>>, Duration> RunTwice(const MadeUp& made_up, Time due) {
  const Time began = Now();
  absl::StatusOr<std::vector<Exact>> scores = made_up.Score(due);
  const Time between = Now();
  if (scores.ok()) scores = made_up.Score(due);
  return {std::move(scores), std::max(std::min(between - began, Now() - between), Duration(1))};
}

absl::StatusOr<Checked> RunTrials(absl::StatusOr<Mapping> made) {
  if (!made.ok()) return made.status();
  Checked checked{*std::move(made)};
  const Mapping& mapping = checked.mapping;
  const int most = mapping.run_items().value_or(kMostBatchItems);
  Exact alone = 0;
  for (int items = 1;; items = std::min(items * kGrowth, most)) {
    const auto [scores, took] = RunTwice(MadeUp(mapping, items), kNever);
    if (!scores.ok()) {
      const bool guessed = std::ranges::any_of(mapping.inputs(), [&](const Input& input) {
        return input.any_width && !mapping.spec().samples.contains(input.port.name);
      });
      const absl::Status& failure = scores.status();
      if (guessed && items == 1 && !absl::IsFailedPrecondition(failure) && !absl::IsUnavailable(failure))
        return checked;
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
    if (items == 1 || took < kShortRun) {
      checked.short_items = items;
      checked.short_took = took;
    }
    checked.item_us = Micros(took) / items;
    checked.gave_numbers |= !std::ranges::all_of(*scores, [](Exact score) { return std::isnan(score); });
    if (items == most || (took > kLongRun && items > 1)) return checked;
  }
}

bool ScoresEachItem(ScorerSpec spec, const std::shared_ptr<Model>& model, const Mapping::Layout& layout) {
  if (layout.axis == 1) spec.batch_items.reset();
  const absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, layout);
  return mapping.ok() && mapping->run_items().value_or(kTellingItems) >= kTellingItems &&
         MadeUp(*mapping, kTellingItems).Score().ok() && MadeUp(*mapping, kTellingItems - 1).Score().ok();
}

bool IsOpen(const Port& port, size_t axis) { return axis < port.shape.size() && port.shape[axis] < 0; }

Exact ListEffectAlong(size_t axis, const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  const absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, {axis});
  if (!mapping.ok()) return 0;
  MadeUp items(*mapping, kTellingItems);
  const Exact effect = items.ListEffect();
  items.VaryWholeNumbers();
  return std::max(effect, items.ListEffect());
}

// An input of [?, ?, 8] may hold items with a history each, lists of items, or a list's items first and the
// batch second. Of the last two, the items' axis is the one along which scores affect each other.
size_t FindAxis(const ScorerSpec& spec, const std::shared_ptr<Model>& model, size_t likely) {
  const auto second_open = [](const Port& port) { return IsOpen(port, 1); };
  if (std::ranges::none_of(model->signature().inputs, second_open) || !ScoresEachItem(spec, model, {1}))
    return likely;
  return ListEffectAlong(0, spec, model) > 2 * ListEffectAlong(1, spec, model) + kRounding ? 0 : 1;
}

}  // namespace

std::optional<double> Retime(const Checked& checked) {
  const auto [scores, took] =
      RunTwice(MadeUp(checked.mapping, checked.short_items), Now() + kLongRun + kGrowth * checked.short_took);
  if (!scores.ok()) return std::nullopt;
  return checked.item_us * Micros(took) / Micros(checked.short_took);
}

absl::StatusOr<Checked> WarmUp(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  absl::StatusOr<Mapping> by_shapes = Mapping::Make(spec, model, {});
  const size_t likely = by_shapes.ok() ? by_shapes->axis() : 0;
  // This comes first, so that a server's first faults are not taken for a layout's.
  absl::StatusOr<Checked> checked = RunTrials(std::move(by_shapes));
  if (absl::IsUnavailable(checked.status())) return checked;

  const size_t axis = checked.ok() && !checked->mapping.whole() ? likely : FindAxis(spec, model, likely);
  Mapping::Layout layout{axis};
  const std::vector<Port>& inputs = model->signature().inputs;
  const auto open = [&](const Port& port) { return IsOpen(port, axis); };
  // A server may join calls along the first axis, where uneven lengths would shift other calls' rows.
  if (std::ranges::count_if(inputs, open) > 1 && (axis == 1 || spec.server.empty())) {
    for (const Port& port : inputs) {
      if (open(port) && ScoresEachItem(spec, model, {axis, {port.name}}))
        layout.own_lengths.insert(port.name);
    }
  }
  if (axis == likely && layout.own_lengths.empty()) return checked;
  return RunTrials(Mapping::Make(spec, model, layout));
}

}  // namespace tariff::models
