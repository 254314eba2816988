#include "tariff/models/warm_up.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_cat.h"
#include "tariff/models/cold_lengths.h"
#include "tariff/models/empty_lists.h"
#include "tariff/models/made_up.h"
#include "tariff/models/rival_layout.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

// No run follows one that took this long, and a host would size no call at several times that.
constexpr Duration kLongRun = std::chrono::milliseconds(100);
constexpr Duration kShortRun = std::chrono::milliseconds(1);
// Of the scores' range. Dynamic quantization moves a score by about a hundredth of it.
constexpr float kListEffect = 0.1F;
constexpr float kRounding = 1e-3F;
// More than the two classes that need no `column`.
constexpr int kFewItems = 3;
// Most trials of uneven lengths fail at once, so many cost little.
constexpr size_t kMostCombined = 8;
constexpr const char* kChecksDisagree =
    "two checks of its layout disagree, since the server failed some of their calls";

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
  for (int items = 1;; items = std::min(items * kTrialGrowth, most)) {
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

// Scores so many items in one run, and then one fewer.
absl::Status TryLayout(ScorerSpec spec, const std::shared_ptr<Model>& model, const Mapping::Layout& layout,
                       int items) {
  if (layout.axis == 1) spec.batch_items.reset();
  const absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, layout);
  if (!mapping.ok()) return mapping.status();
  if (mapping->run_items().value_or(items) < items) return absl::OutOfRangeError("a run holds fewer items");
  const absl::Status scored = MadeUp(*mapping, items).Score().status();
  return scored.ok() ? MadeUp(*mapping, items - 1).Score().status() : scored;
}

bool ScoresEachItem(const ScorerSpec& spec, const std::shared_ptr<Model>& model,
                    const Mapping::Layout& layout) {
  return TryLayout(spec, model, layout, kTellingItems).ok();
}

bool IsOpen(const Port& port, size_t axis) { return axis < port.shape.size() && port.shape[axis] < 0; }

bool AnyOpen(const Model& model, size_t axis) {
  return std::ranges::any_of(model.signature().inputs, [&](const Port& port) { return IsOpen(port, axis); });
}

// For a model that does not state `listwise`, and has scored items as `rows`: whether it takes lists instead.
// A model of [batch, items, ...] takes each row for a list of one, and no run can show that this is harmless.
absl::StatusOr<bool> TakesLists(const Mapping& rows, const std::shared_ptr<Model>& model) {
  const ScorerSpec& spec = rows.spec();
  const Port& output = rows.output();
  if (!AnyOpen(*model, 1) || (spec.column && output.shape.size() == 2 && IsOpen(output, 1))) return false;
  // The list is short, since the model may limit its length, unless that could pass for columns.
  const int64_t columns = output.shape.empty() ? -1 : output.shape.back();
  const bool like_columns = spec.column && output.shape.size() < 3 &&
                            (columns < 0 || columns % (int64_t{kFewItems} * (kFewItems - 1)) == 0);
  const absl::Status as_list = TryLayout(spec, model, {1}, like_columns ? kTellingItems : kFewItems);
  if (absl::IsUnavailable(as_list)) return as_list;
  // Its batch is fixed at one, so the items can lie nowhere else.
  if (as_list.ok() && !AnyOpen(*model, 0)) return true;
  const bool several_lists = IsOpen(output, 1) && output.shape.front() > 1;
  if (!as_list.ok() && !several_lists) return false;
  return absl::FailedPreconditionError(
      "its items may lie along the first dimension or the second. State listwise = true if it takes [batch, "
      "items, ...], or listwise = false if no item's score depends on the other items");
}

// Beside an `other` mapping, it leaves out the effect of a context that only this one repeats.
Exact ListEffectOf(const Mapping& mapping, const Mapping* other = nullptr) {
  MadeUp items(mapping, MadeUp(mapping, kTellingItems).Score().ok() ? kTellingItems : kFewItems);
  if (other != nullptr) items.TakeContextOf(*other);
  const Exact effect = items.ListEffect();
  items.VaryWholeNumbers();
  return std::max(effect, items.ListEffect());
}

Exact ListEffectIn(const Mapping::Layout& layout, const ScorerSpec& spec,
                   const std::shared_ptr<Model>& model) {
  const absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, layout);
  return mapping.ok() ? ListEffectOf(*mapping) : 0;
}

// Of the inputs that are `open`, those that run with a length of their own. Inputs may share one, as a
// history and its mask do, so sets of them are tried.
Mapping::Layout WithFreeLengths(size_t axis, const ScorerSpec& spec, const std::shared_ptr<Model>& model,
                                int items, absl::FunctionRef<bool(const Port&)> open) {
  const std::vector<Port>& inputs = model->signature().inputs;
  std::vector<size_t> suspects;
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (open(inputs[index])) suspects.push_back(index);
  }
  Mapping::Layout layout{axis};
  for (const std::vector<size_t>& set : SetsToTry(suspects, kMostCombined)) {
    Mapping::Layout tried{axis};
    for (const size_t index : set) tried.own_lengths.insert(inputs[index].name);
    const auto has_items = [&](const Port& port) {
      return IsOpen(port, axis) && !tried.own_lengths.contains(port.name);
    };
    if (std::ranges::any_of(inputs, has_items) && TryLayout(spec, model, tried, items).ok())
      layout.own_lengths.merge(tried.own_lengths);
  }
  return layout;
}

// Whether an input of its own length shares the name of its second dimension, and not that of its first, with
// one of the items' inputs.
bool NamesABatchSecond(const Mapping::Layout& layout, const Model& model) {
  const std::vector<Port>& inputs = model.signature().inputs;
  return std::ranges::any_of(inputs, [&](const Port& port) {
    if (!layout.own_lengths.contains(port.name) || NameOf(port, 1).empty()) return false;
    return std::ranges::any_of(inputs, [&](const Port& other) {
      return !layout.own_lengths.contains(other.name) && NameOf(other, 1) == NameOf(port, 1) &&
             NameOf(other, 0) != NameOf(port, 0);
    });
  });
}

// The layout with its histories as [batch, length], if that runs. A user of [batch, 4] shares their batch,
// and so has only seemed to have a length.
Mapping::Layout WithBatchesFirst(const Mapping::Layout& layout, const ScorerSpec& spec,
                                 const std::shared_ptr<Model>& model, int items) {
  const std::vector<Port>& inputs = model->signature().inputs;
  std::vector<size_t> users;
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (layout.own_lengths.contains(inputs[index].name) && !IsOpen(inputs[index], 1)) users.push_back(index);
  }
  std::vector<std::vector<size_t>> sets = SetsToTry(users, kMostCombined);
  sets.emplace(sets.begin());
  for (const std::vector<size_t>& set : sets) {
    Mapping::Layout tried = layout;
    tried.batch_second = false;
    for (const size_t index : set) tried.batches_first.insert(tried.own_lengths.extract(inputs[index].name));
    if (!tried.own_lengths.empty() && TryLayout(spec, model, tried, items).ok()) return tried;
  }
  return layout;
}

// For a model that takes no made-up items. The items' dimension is the one that the output names too.
Mapping::Layout WithNamedLengths(size_t axis, const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  Mapping::Layout layout{axis};
  const absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, layout);
  bool names_items = false;
  for (const Port& port : model->signature().inputs) {
    if (!mapping.ok() || NameOf(port, axis).empty()) continue;
    if (std::ranges::count(mapping->output().dimension_names, NameOf(port, axis)) > 0) {
      names_items = true;
    } else {
      layout.own_lengths.insert(port.name);
    }
  }
  layout.batch_second = NamesABatchSecond(layout, *model);
  return names_items ? layout : Mapping::Layout{axis};
}

// An input that runs with any length has its own, unless the model names it like the items'. Runs overrule
// the names only by an effect that they show, never by one that they miss. The model may limit the length of
// a list, so trials have `or_items` if it does not take the usual number.
Mapping::Layout WithOwnLengths(size_t axis, ScorerSpec spec, const std::shared_ptr<Model>& model,
                               int or_items = kFewItems) {
  // A server may join calls along the first axis, where uneven lengths would shift other calls' rows.
  if (axis == 0 && !spec.server.empty()) return {axis};
  const auto is_open = [&](const Port& port) { return IsOpen(port, axis); };
  if (std::ranges::count_if(model->signature().inputs, is_open) < 2) return {axis};
  spec.batch_items.reset();
  const int items = ScoresEachItem(spec, model, {axis}) ? kTellingItems : or_items;
  if (items == or_items && !TryLayout(spec, model, {axis}, items).ok())
    return WithNamedLengths(axis, spec, model);
  Mapping::Layout layout = WithFreeLengths(axis, spec, model, items, is_open);
  if (layout.own_lengths.empty()) return layout;
  if (axis == 0 && !NamesABatchSecond(layout, *model)) layout = WithBatchesFirst(layout, spec, model, items);
  if (ListEffectIn({axis}, spec, model) > kRounding) return layout;
  // Its rows pair with the items', as on the diagonal of two towers' product.
  if (ListEffectIn(layout, spec, model) > kRounding) return {axis};
  std::set<std::string> of_items;
  for (const Port& port : model->signature().inputs) {
    if (!layout.own_lengths.contains(port.name) && !layout.batches_first.contains(port.name))
      of_items.insert(NameOf(port, axis));
  }
  of_items.erase("");
  for (const Port& port : model->signature().inputs) {
    if (!of_items.contains(NameOf(port, axis))) continue;
    layout.own_lengths.erase(port.name);
    layout.batches_first.erase(port.name);
  }
  return layout;
}

// With the items on the second axis, where a history of [?] or [?, 8] may have no dimension for the batch.
Mapping::Layout AsLists(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  Mapping::Layout layout = WithOwnLengths(1, spec, model);
  if (!spec.server.empty()) return layout;
  const auto lacks_items = [](const Port& port) { return IsOpen(port, 0) && !IsOpen(port, 1); };
  layout.own_lengths.merge(WithFreeLengths(1, spec, model, kTellingItems, lacks_items).own_lengths);
  return layout;
}

// With the items on the first axis, for a model that also runs as `lists`. Its context may be [batch, ...].
Mapping::Layout AsRows(const Mapping& lists, const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  Mapping::Layout rows = WithOwnLengths(0, spec, model);
  const bool may_be_joined = !spec.server.empty() && spec.listwise != true;
  if (may_be_joined || TryLayout(spec, model, rows, kFewItems).ok()) return rows;
  Mapping::Layout other = rows;
  for (size_t index = 0; index < lists.inputs().size(); ++index) {
    const Port& port = lists.inputs()[index].port;
    if (lists.GivesOnce(index) && IsOpen(port, 0) && !rows.own_lengths.contains(port.name))
      other.batches_first.insert(port.name);
  }
  const absl::Status tried = TryLayout(spec, model, other, kFewItems);
  const bool for_its_values =
      !tried.ok() && !absl::IsFailedPrecondition(tried) && !MadeUp(lists, kFewItems).Score().ok();
  return tried.ok() || for_its_values ? other : rows;
}

// Whether an input is [length, batch, ...]: its second dimension is the items' inputs', and its first is not.
bool HasAHistoryFirst(const Mapping& rows, const Mapping& lists) {
  const std::vector<Input>& inputs = rows.inputs();
  for (size_t index = 0; index < inputs.size(); ++index) {
    const Port& port = lists.inputs()[index].port;
    if (lists.GivesOnce(index) || !rows.GivesOnce(index)) continue;
    const auto shares_only_its_second = [&](const Input& other) {
      return NameOf(other.port, 1) == NameOf(port, 1) && NameOf(other.port, 0) != NameOf(port, 0);
    };
    if (port.shape.front() > 1 || (IsOpen(port, 0) && std::ranges::any_of(inputs, shares_only_its_second)))
      return true;
  }
  return false;
}

// Lists of [?, ?, 8] have their batch first, unless their rows affect each other, or a history shows
// otherwise.
Mapping::Layout AsListsOrRows(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  Mapping::Layout lists = AsLists(spec, model);
  const absl::StatusOr<Mapping> as_lists = Mapping::Make(spec, model, lists);
  if (!as_lists.ok()) return lists;
  Mapping::Layout rows = AsRows(*as_lists, spec, model);
  const absl::StatusOr<Mapping> as_rows = Mapping::Make(spec, model, rows);
  if (!as_rows.ok()) return lists;
  const Exact of_rows = ListEffectOf(*as_rows, &*as_lists);
  const Exact of_lists = ListEffectOf(*as_lists, &*as_rows);
  if (of_rows > 2 * of_lists + kRounding) return rows;
  const bool batch_second = of_lists <= 2 * of_rows + kRounding && HasAHistoryFirst(*as_rows, *as_lists) &&
                            TryLayout(spec, model, rows, kFewItems).ok();
  return batch_second ? rows : lists;
}

// Nothing if the layout by the shapes, with the `likely` axis, stands. That one may have `passed` its trials.
std::optional<Mapping::Layout> FindLayout(const ScorerSpec& spec, const std::shared_ptr<Model>& model,
                                          size_t likely, bool passed) {
  const auto takes_lists = [&] { return AnyOpen(*model, 1) && ScoresEachItem(spec, model, {1}); };
  if ((!passed || spec.listwise.value_or(false) || likely == 1) && takes_lists())
    return AsListsOrRows(spec, model);
  if (likely == 1 && !passed) return std::nullopt;
  const Mapping::Layout layout = WithOwnLengths(likely, spec, model);
  if (!layout.own_lengths.empty()) return layout;
  // An input whose rows need not match the items' may count on a batch of one.
  const auto has_rows = [](const Port& port) { return IsOpen(port, 0); };
  if (likely == 0 && spec.listwise == false && spec.server.empty() && takes_lists() &&
      !WithFreeLengths(0, spec, model, kTellingItems, has_rows).own_lengths.empty()) {
    return AsListsOrRows(spec, model);
  }
  return std::nullopt;
}

// For a list of a fixed length beside a history of an open one, which the shapes take for the items.
std::optional<Checked> TryAFixedList(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, {.fixed_list = true});
  if (!mapping.ok() || mapping->fixed_items() < 2) return std::nullopt;
  absl::StatusOr<Checked> checked = RunTrials(std::move(mapping));
  return checked.ok() && checked->warm() ? std::optional(*std::move(checked)) : std::nullopt;
}

absl::StatusOr<Checked> CheckInItsLayout(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  const absl::StatusOr<Mapping> by_shapes = Mapping::Make(spec, model, {});
  const size_t likely = by_shapes.ok() ? by_shapes->axis() : 0;
  // This comes first, so that a server's first faults are not taken for a layout's.
  absl::StatusOr<Checked> checked = RunTrials(Mapping::Make(spec, model, {}));
  if (absl::IsUnavailable(checked.status())) return checked;
  const bool passed = checked.ok() && checked->warm();
  const auto rows_interact = [&] {
    return absl::IsFailedPrecondition(checked.status()) && TryLayout(spec, model, {}, kFewItems).ok();
  };
  if (likely == 0 && !spec.listwise && (passed || rows_interact())) {
    const absl::StatusOr<bool> lists = TakesLists(*by_shapes, model);
    if (!lists.ok()) return passed ? lists.status() : checked.status();
    if (*lists) return RunTrials(Mapping::Make(spec, model, WithOwnLengths(1, spec, model)));
  }
  // Only a model that scores made-up lists may leave more open than its shapes allow.
  const std::optional<Mapping::Layout> layout = FindLayout(spec, model, likely, passed);
  if (layout) {
    absl::StatusOr<Checked> found = RunTrials(Mapping::Make(spec, model, *layout));
    if (by_shapes.ok() || !found.ok() || found->warm()) checked = std::move(found);
  }
  if (checked.ok() || absl::IsUnavailable(checked.status())) return checked;
  if (std::optional<Checked> fixed = TryAFixedList(spec, model)) return *std::move(fixed);
  return checked;
}

// How many items the layout scores in a trial. A model may take no short list, as with a top k, so the
// request's own number is tried too.
absl::StatusOr<int> ItemsThatRun(ScorerSpec spec, const std::shared_ptr<Model>& model,
                                 const Mapping::Layout& layout, int requested) {
  spec.batch_items.reset();
  const absl::Status tried = TryLayout(spec, model, layout, kFewItems);
  if (tried.ok()) return kFewItems;
  if (absl::IsUnavailable(tried)) return tried;
  if (ScoresEachItem(spec, model, layout)) return kTellingItems;
  if (requested > kFewItems && TryLayout(spec, model, layout, requested).ok()) return requested;
  return tried;
}

absl::StatusOr<Mapping> FindLengths(size_t axis, const ScorerSpec& spec, const std::shared_ptr<Model>& model,
                                    int requested) {
  const absl::StatusOr<int> items = ItemsThatRun(spec, model, {axis}, requested);
  if (items.ok()) return Mapping::Make(spec, model, WithOwnLengths(axis, spec, model, *items));
  if (absl::IsUnavailable(items.status())) return items.status();
  // It takes no repeated context, so its names stand if it runs with one row of that.
  const Mapping::Layout named = WithNamedLengths(axis, spec, model);
  if (axis == 0 && !named.own_lengths.empty() &&
      ItemsThatRun(spec, model, {.axis = axis, .batches_first = named.own_lengths}, requested).ok()) {
    return Mapping::Make(spec, model, named);
  }
  if (absl::IsFailedPrecondition(items.status())) return items.status();
  return absl::InvalidArgumentError(
      "no trial shows whether the model takes its context once or for each item. State a sample, or name its "
      "dimensions");
}

// For a model that takes no made-up items: leaves to a request the lengths that its names do not settle.
// They settle none while the items' axis is open too, unless the output has room for only one.
void DeferLengths(Mapping& mapping, const std::shared_ptr<Model>& model, bool rivalled) {
  const size_t axis = mapping.axis();
  int open = 0;
  bool named = !rivalled || !IsOpen(mapping.output(), 1);
  for (const Input& input : mapping.inputs()) {
    const Port& port = input.port;
    if (!input.per_item || !IsOpen(port, axis)) continue;
    ++open;
    const std::string name = NameOf(port, axis);
    named = named && !name.empty() && std::ranges::count(mapping.output().dimension_names, name) > 0;
  }
  if (named || open < 2 || (axis == 0 && !mapping.spec().server.empty())) return;
  mapping.set_cold_lengths(
      std::make_shared<ColdLengths>([axis, model, stated = mapping.spec()](
                                        ColdLengths::Samples samples, int items) -> absl::StatusOr<Mapping> {
        ScorerSpec spec = stated;
        spec.samples = std::move(samples);
        absl::StatusOr<Mapping> found = FindLengths(axis, spec, model, items);
        if (!found.ok() || spec.server.empty()) return found;
        absl::StatusOr<Mapping> again = FindLengths(axis, spec, model, items);
        if (!again.ok() || again->HasLayoutsOf(*found)) return again;
        return absl::InternalError(kChecksDisagree);
      }));
}

void TryEmptyLists(Checked& checked) {
  if (SurvivesEmptyLists(checked)) checked.mapping.AllowEmptyLists();
}

// Its scores are [batch, items], and some context has no room for items but shares their first dimension.
bool HasItsBatchFirst(const Mapping& lists, const Mapping& rows, const std::shared_ptr<Model>& model) {
  const absl::StatusOr<Mapping> by_shapes = Mapping::Make(lists.spec(), model, {});
  if (lists.axis() != 1 || !by_shapes.ok() || by_shapes->axis() != 1) return false;
  for (size_t index = 0; index < lists.inputs().size(); ++index) {
    if (!lists.inputs()[index].per_item && !rows.GivesOnce(index)) return true;
  }
  return false;
}

// Null if the items can lie nowhere else, or made-up ones have shown that they make one list where they are.
std::shared_ptr<RivalLayout> FindRival(const Checked& checked, const std::shared_ptr<Model>& model) {
  const Mapping& likelier = checked.mapping;
  ScorerSpec spec = likelier.spec();
  const auto both_open = [](const Port& port) { return IsOpen(port, 0) && IsOpen(port, 1); };
  if (!spec.listwise.value_or(!checked.warm()) || std::ranges::none_of(model->signature().inputs, both_open))
    return nullptr;
  const Mapping::Layout layout =
      likelier.axis() == 0 ? WithOwnLengths(1, spec, model) : AsRows(likelier, spec, model);
  if (layout.axis == 1) spec.batch_items.reset();
  absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model, layout);
  const absl::Status tried = TryLayout(spec, model, layout, kFewItems);
  // Only an output of the wrong shape rules it out. A failure may be due to the made-up values.
  if (!mapping.ok() || absl::IsFailedPrecondition(tried)) return nullptr;
  // The batch usually comes first, so noise must not be enough to show otherwise.
  const Exact proof = likelier.axis() == 0 ? kScoreNoise : kRounding;
  if (HasItsBatchFirst(likelier, *mapping, model) || ListEffectOf(likelier, &*mapping) > proof)
    return nullptr;
  if (!checked.warm()) DeferLengths(*mapping, model, true);
  Checked rival{*std::move(mapping), checked.item_us};
  TryEmptyLists(rival);
  return std::make_shared<RivalLayout>(std::move(rival.mapping), tried.ok() ? kFewItems : 0);
}

absl::StatusOr<Checked> Check(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  absl::StatusOr<Checked> checked = CheckInItsLayout(spec, model);
  if (!checked.ok()) return checked;
  TryEmptyLists(*checked);
  const std::shared_ptr<RivalLayout> rival = FindRival(*checked, model);
  checked->mapping.set_rival(rival);
  if (!checked->warm()) DeferLengths(checked->mapping, model, rival != nullptr);
  return checked;
}

}  // namespace

std::optional<double> Retime(const Checked& checked) {
  const auto [scores, took] = RunTwice(MadeUp(checked.mapping, checked.short_items),
                                       Now() + kLongRun + kTrialGrowth * checked.short_took);
  if (!scores.ok()) return std::nullopt;
  return checked.item_us * Micros(took) / Micros(checked.short_took);
}

absl::StatusOr<Checked> WarmUp(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  absl::StatusOr<Checked> checked = Check(spec, model);
  if (!checked.ok() || spec.server.empty() || !AnyOpen(*model, 1)) return checked;
  // A failed run rules a layout out, and a server also fails runs for reasons that pass.
  absl::StatusOr<Checked> again = Check(spec, model);
  if (!again.ok() || (again->warm() == checked->warm() && again->mapping.HasLayoutsOf(checked->mapping)))
    return again;
  return absl::UnavailableError(kChecksDisagree);
}

}  // namespace tariff::models
