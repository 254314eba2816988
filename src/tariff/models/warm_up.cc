#include "tariff/models/warm_up.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "tariff/models/contradictions.h"
#include "tariff/models/empty_lists.h"
#include "tariff/models/made_up.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

// No run follows one that took this long, and a host would size no call at several times that.
constexpr Duration kLongRun = std::chrono::milliseconds(100);
constexpr Duration kShortRun = std::chrono::milliseconds(1);
constexpr int kLongestShortList = 256;

// With the quicker run's time. The first of a size may compile or allocate.
std::pair<absl::StatusOr<std::vector<Exact>>, Duration> RunTwice(const MadeUp& made_up, Time due) {
  const Time began = Now();
  absl::StatusOr<std::vector<Exact>> scores = made_up.Score(due);
  const Time between = Now();
  if (scores.ok()) scores = made_up.Score(due);
  return {std::move(scores), std::max(std::min(between - began, Now() - between), Duration(1))};
}

absl::Status FailedTrial(const Mapping& mapping, int items, const absl::Status& failure) {
  std::string hint = "; if it takes fewer, state its batch_items";
  if (items == 1) hint = "; check its dims, and if it takes only some values or sizes, state a sample";
  if (items == kTrialGrowth && mapping.inputs().size() > 1)
    hint = R"(; if it needs a row of an input for each item, that has "items" in its dims)";
  if (absl::IsFailedPrecondition(failure) || DidNotRun(failure)) hint.clear();
  return {failure.code(), absl::StrCat("a trial with ", items, " made-up items failed: ",
                                       absl::StripTrailingAsciiWhitespace(failure.message()), hint)};
}

// A listwise model may take no short list, as with a top k.
absl::StatusOr<int> FewestItems(const Mapping& mapping, int most) {
  const absl::Status alone = MadeUp(mapping, 1).Score().status();
  if (alone.ok()) return 1;
  if (mapping.spec().listwise == true && !DidNotRun(alone) && !absl::IsFailedPrecondition(alone)) {
    for (const int items : {std::min(kTrialItems, most), std::min(kLongestShortList, most)}) {
      if (MadeUp(mapping, items).Score().ok()) return items;
    }
  }
  return FailedTrial(mapping, 1, alone);
}

absl::Status RunTrials(Checked& checked, int most_items) {
  const Mapping& mapping = checked.mapping;
  const int most = std::min(mapping.run_items().value_or(most_items), most_items);
  const absl::StatusOr<int> fewest = FewestItems(mapping, most);
  if (!fewest.ok()) return fewest.status();
  for (int items = checked.fewest_items = *fewest;; items = std::min(items * kTrialGrowth, most)) {
    const auto [scores, took] = RunTwice(MadeUp(mapping, items), kNever);
    if (!scores.ok()) return FailedTrial(mapping, items, scores.status());
    if (items == *fewest || took < kShortRun) {
      checked.short_items = items;
      checked.short_took = took;
    }
    checked.audit->NoteOrder(*scores);
    checked.item_us = Micros(took) / items;
    checked.gave_numbers |= !std::ranges::all_of(*scores, [](Exact score) { return std::isnan(score); });
    if (items == most || (took > kLongRun && items > 1)) return absl::OkStatus();
  }
}

}  // namespace

std::optional<double> Retime(const Checked& checked) {
  const auto [scores, took] = RunTwice(MadeUp(checked.mapping, checked.short_items),
                                       Now() + kLongRun + kTrialGrowth * checked.short_took);
  if (!scores.ok()) return std::nullopt;
  return checked.item_us * Micros(took) / Micros(checked.short_took);
}

absl::StatusOr<Checked> WarmUp(const ScorerSpec& spec, const std::shared_ptr<Model>& model, int most_items) {
  absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model);
  if (!mapping.ok()) return mapping.status();
  Checked checked{*std::move(mapping)};
  checked.audit = std::make_shared<Audit>(WithItemsSwapped(checked.mapping, model));
  absl::Status passed = CheckAgainstNames(checked.mapping);
  if (passed.ok()) passed = RunTrials(checked, most_items);
  if (passed.ok()) passed = CheckAgainstRuns(checked.mapping, model);
  if (!passed.ok()) return passed;
  checked.audit->Doubt(UnpairedInputs(checked.mapping));
  if (auto failed = TryEmptyLists(checked)) checked.mapping.AllowEmptyLists(*std::move(failed));
  return checked;
}

}  // namespace tariff::models
