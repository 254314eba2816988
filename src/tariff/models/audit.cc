#include "tariff/models/audit.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/models/distance.h"

namespace tariff::models {
namespace {

constexpr int64_t kFirstRuns = 64;
constexpr int64_t kRunsASample = 64;
constexpr int64_t kRunsSuspect = 100'000;
constexpr size_t kSwappedItems = 8;
constexpr Exact kFarLess = 100;
// Equal items may score a rounding apart, by their places in a kernel's block.
constexpr Exact kTie = 1e-6;

}  // namespace

struct Audit::Run {
  struct Item {
    const Feed* feed = nullptr;
    int position = 0;
  };

  Run(const Mapping& mapping, std::span<const Rows> rows) {
    const size_t most = mapping.run_items().value_or(INT32_MAX);
    for (const Rows& part : rows) {
      for (size_t at = 0; at < part.positions.size() && items.size() < most; ++at) {
        items.push_back({part.feed, part.positions[at]});
        scores.push_back(part.scores[at]);
      }
    }
  }

  std::vector<Item> items;
  Scores scores;
};

namespace {

using Run = Audit::Run;
using Item = Run::Item;

absl::StatusOr<Scores> ScoreItems(const Mapping& mapping, std::span<const Item> items, Time due) {
  std::vector<int> positions(items.size());
  Scores scores(items.size());
  std::vector<Rows> rows;
  for (size_t at = 0, first = 0; at < items.size(); ++at) {
    positions[at] = items[at].position;
    if (at + 1 < items.size() && items[at + 1].feed == items[at].feed) continue;
    rows.push_back({items[at].feed, std::span(positions).subspan(first, at + 1 - first), &scores[first]});
    first = at + 1;
  }
  if (absl::Status scored = mapping.Score(rows, due); !scored.ok()) return scored;
  return scores;
}

// Whether a run's sorted scores stay in place when its items are reversed. So would scores that go by the
// place, but those are not all the same for copies of one item.
absl::StatusOr<bool> SortsItself(const Mapping& mapping, const Run& run, Time due) {
  const Exact little = kOfRange * SpreadOf(run.scores).range;
  const absl::StatusOr<Scores> backwards =
      ScoreItems(mapping, std::vector(run.items.rbegin(), run.items.rend()), due);
  if (!backwards.ok()) return backwards.status();
  if (Distance(run.scores, *backwards) > little) return false;
  const absl::StatusOr<Scores> copies = ScoreItems(mapping, std::vector(run.items.size(), run.items[0]), due);
  if (!copies.ok()) return copies.status();
  return SpreadOf(*copies).range <= little;
}

// Whether the best item plainly scores otherwise alone. A model that adds noise shows nothing.
absl::StatusOr<bool> DependsOnList(const Mapping& mapping, std::span<const Item> items,
                                   const Scores& together, Exact tolerance, Time due) {
  const auto best = std::ranges::max_element(together) - together.begin();
  const absl::StatusOr<Scores> alone = ScoreItems(mapping, items.subspan(best, 1), due);
  if (!alone.ok()) return alone.status();
  if (Distance(together[best], alone->front()) <= tolerance) return false;
  const absl::StatusOr<Scores> again = ScoreItems(mapping, items, due);
  if (!again.ok()) return again.status();
  return Distance(together, *again) <= Rounding(mapping.spec(), together);
}

// A declaration that swaps the items and the batch gives a listwise model lists of one. Quantization moves a
// score alike in both layouts, so the same items must move it far less as they are declared.
bool DependsOnListOnlyIfSwapped(const Mapping& mapping, const Mapping& swapped, const Run& run, Time due) {
  const Feed* first = run.items.front().feed;
  const size_t own = std::ranges::find_if(run.items, [&](const Item& item) { return item.feed != first; }) -
                     run.items.begin();
  const auto items = std::span(run.items).first(std::min(own, kSwappedItems));
  const absl::StatusOr<Scores> together = ScoreItems(swapped, items, due);
  if (!together.ok()) return false;
  const Exact tolerance = Tolerance(swapped.spec(), *together);
  if (!DependsOnList(swapped, items, *together, tolerance, due).value_or(false)) return false;
  const absl::StatusOr<Scores> declared = ScoreItems(mapping, items, due);
  const auto best = std::ranges::max_element(*together) - together->begin();
  const absl::StatusOr<Scores> alone = ScoreItems(mapping, items.subspan(best, 1), due);
  return declared.ok() && alone.ok() &&
         kFarLess * Distance((*declared)[best], alone->front()) < Distance((*together)[best], alone->front());
}

absl::Status Contradiction(const char* what) {
  return absl::FailedPreconditionError(absl::StrCat("on these values, the model ", what));
}

}  // namespace

void Audit::NoteOrder(std::span<const Exact> scores) {
  Scores numbers(scores.begin(), scores.end());
  std::erase_if(numbers, [](Exact score) { return std::isnan(score); });
  if (!std::ranges::is_sorted(numbers) && !std::ranges::is_sorted(numbers, std::greater())) may_sort_ = false;
}

bool Audit::IsDue(const Mapping& mapping) {
  const int64_t run = ++runs_;
  return run <= suspect_until_ || run % kRunsASample == 0 ||
         (run <= kFirstRuns && mapping.spec().server.empty());
}

absl::Status Audit::CheckOrder(const Mapping& mapping, const Run& run, Time due) {
  if (may_sort_) NoteOrder(run.scores);
  const Spread spread = SpreadOf(run.scores);
  if (!may_sort_ || spread.range <= kTie * spread.largest) return absl::OkStatus();
  const absl::StatusOr<bool> sorts = SortsItself(mapping, run, due);
  if (!sorts.ok()) return DidNotRun(sorts.status()) ? sorts.status() : absl::OkStatus();
  if (*sorts)
    return Contradiction("sorts its scores. Export it with a score for each item, in the order of its input");
  may_sort_ = false;
  return absl::OkStatus();
}

absl::Status Audit::Score(const Mapping& mapping, std::span<const Rows> rows, Time due) {
  if (absl::Status scored = mapping.Score(rows, due); !scored.ok() || rows.front().feed->once) return scored;
  bool relied_on = !mapping.whole();
  bool history = false;
  for (size_t input = 0; input < mapping.inputs().size(); ++input) {
    if (!mapping.RepeatsUnstated(mapping.inputs()[input], rows.front().feed->columns[input])) continue;
    relied_on = true;
    history = history || std::ranges::count(doubted_, input) > 0;
  }
  const bool sampled = history || ((relied_on || swapped_) && IsDue(mapping));
  if (!sampled && !may_sort_) return absl::OkStatus();
  const Run run(mapping, rows);
  if (run.items.size() < 2) return absl::OkStatus();
  if (absl::Status order = CheckOrder(mapping, run, due); !order.ok() || !sampled) return order;

  const Exact tolerance = (history ? Rounding : Tolerance)(mapping.spec(), run.scores);
  const absl::StatusOr<bool> depends = DependsOnList(mapping, run.items, run.scores, tolerance, due);
  // A model that takes no list of one shows nothing.
  if (!depends.ok())
    return DidNotRun(depends.status()) && (history || runs_ <= suspect_until_) ? depends.status()
                                                                               : absl::OkStatus();
  if (*depends ? !relied_on : !(swapped_ && DependsOnListOnlyIfSwapped(mapping, *swapped_, run, due)))
    return absl::OkStatus();
  suspect_until_ = runs_ + kRunsSuspect;
  if (!*depends)
    return Contradiction(R"(compares items only along another dimension than the "items" of its dims)");
  return Contradiction(
      R"(scores an item by the others. In models.toml, name a dimension "length" if it is a )"
      "history, or else state listwise = true");
}

}  // namespace tariff::models
