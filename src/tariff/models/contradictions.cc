#include "tariff/models/contradictions.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "absl/strings/match.h"
#include "tariff/models/distance.h"
#include "tariff/models/invalid.h"
#include "tariff/models/lines_to_add.h"
#include "tariff/models/made_up.h"

namespace tariff::models {
namespace {

constexpr Exact kTimesNoise = 4;

constexpr int kItems = 8;
// Neither 1 nor a divisor of kItems, which could be broadcast or reshaped to fit.
constexpr int kFewerItems = 3;
// Enough for every set of ten inputs, or every pair of 44.
constexpr int kMostUnevenTrials = 1024;
// The first entry may happen to be the one that a maximum picks.
constexpr int kDraws = 12;
// The first few ids are often padding. A server gets none above 1, since one outside a table can end it.
constexpr int kIdsOfFiles = 8;
constexpr int kIdsOfServers = 2;
// To a model that standardizes raw features itself, such as prices, all values below 1 are nearly alike.
constexpr float kRawScale = 1000;

constexpr const char* kIfRight =
    ". If the dims are right, write the other open dimension's size as a number, which is 1 for a batch";

// Varies the items' whole numbers as far as the model takes them, and gives their scores.
absl::StatusOr<Scores> Vary(const Mapping& mapping, MadeUp& items) {
  absl::StatusOr<Scores> scores;
  for (const int limit : {mapping.spec().server.empty() ? kIdsOfFiles : kIdsOfServers, 2, 1}) {
    items.VaryWholeNumbers(limit);
    scores = items.Score();
    if (scores.ok() || DidNotRun(scores.status()) || absl::IsFailedPrecondition(scores.status())) break;
  }
  return scores;
}

int ItemsOf(const Mapping& mapping) { return std::min(mapping.run_items().value_or(kItems), kItems); }

absl::StatusOr<bool> DifferAlone(const Mapping& mapping, const MadeUp& items,
                                 const absl::StatusOr<Scores>& together) {
  if (!together.ok()) return together.status();
  Scores alone;
  for (int item = 0; item < std::ssize(*together); ++item) {
    const absl::StatusOr<Scores> own = items.Score({&item, 1});
    if (!own.ok()) return own.status();
    alone.push_back(own->front());
  }
  const absl::StatusOr<Scores> again = items.Score();
  if (!again.ok()) return again.status();
  if (std::ranges::none_of(*together, [](Exact score) { return std::isfinite(score); })) return false;
  return Distance(*together, alone) >
         Tolerance(mapping.spec(), *together) + kTimesNoise * Distance(*together, *again);
}

// Whether items plainly score otherwise alone than together. False proves nothing.
absl::StatusOr<bool> ItemsInteract(const Mapping& mapping, bool as_padding = false) {
  MadeUp items(mapping, ItemsOf(mapping));
  if (as_padding && !items.MarkAsPadding()) return false;
  absl::StatusOr<bool> differ = DifferAlone(mapping, items, Vary(mapping, items));
  // A server may take a real number for an id.
  if (differ.value_or(true) || !mapping.spec().server.empty()) return differ;
  items.Magnify(kRawScale);
  return DifferAlone(mapping, items, items.Score()).value_or(false);
}

// A model that sorts its own list has an output of the right shape, whose rows are no longer its items'.
absl::Status CheckOrderOfScores(const Mapping& mapping, bool interact) {
  constexpr const char* kExport = ". Export it with a score for each item, in the order of its input";
  MadeUp items(mapping, ItemsOf(mapping));
  const absl::StatusOr<Scores> forwards = Vary(mapping, items);
  if (!forwards.ok()) return absl::OkStatus();
  std::vector<int> places(forwards->size());
  std::iota(places.rbegin(), places.rend(), 0);
  if (interact && places.size() == kItems &&
      std::ranges::is_permutation(*forwards, Scores(places.begin(), places.end())))
    return Invalid("its output holds places in the list, as an argsort's does, and no scores", kExport);
  const absl::StatusOr<Scores> backwards = items.Score(places);
  // Scores that go by the place alone also stay, but other items would not move them.
  for (size_t input = 0; input < mapping.inputs().size(); ++input) {
    if (mapping.inputs()[input].per_item) items.Redraw(input, 0);
  }
  const absl::StatusOr<Scores> of_others = items.Score();
  if (!backwards.ok() || !of_others.ok()) return absl::OkStatus();
  const auto [less, more] = std::ranges::minmax(
      {Distance(*forwards, Scores(forwards->rbegin(), forwards->rend())), Distance(*forwards, *of_others)});
  if (less <= kOfRange * more || Distance(*forwards, *backwards) >= kOfRange * less) return absl::OkStatus();
  return Invalid("its scores stay in place when the items change places, as after a sort or a top k",
                 kExport);
}

// For a model whose items do not interact as declared. PyTorch's masks are true for padding.
absl::Status CheckSenseOfMask(const Mapping& mapping) {
  if (!ItemsInteract(mapping, /*as_padding=*/true).value_or(false)) return absl::OkStatus();
  return Invalid("its items affect each other's scores only where $mask marks them as padding. ",
                 "$mask is 1 for an item, so the model must invert it for a key_padding_mask");
}

// Whether the entries after the first of the input's list move any score. Nothing if a run fails.
std::optional<bool> ReadsOn(const Mapping& mapping, size_t input) {
  MadeUp items(mapping, ItemsOf(mapping));
  if (!Vary(mapping, items).ok()) return std::nullopt;
  for (int draw = 0; draw < kDraws; ++draw) {
    items.Redraw(input, 0);
    const absl::StatusOr<Scores> before = items.Score();
    items.Redraw(input, 1);
    const absl::StatusOr<Scores> after = items.Score();
    if (!before.ok() || !after.ok()) return std::nullopt;
    if (Distance(*before, *after) > 0) return true;
  }
  return false;
}

// The input's dims with `axis` moved to another dimension that the model leaves open, and a batch in its
// place.
std::optional<Dims> Moved(const Input& input, Axis axis) {
  Dims dims = input.dims;
  const auto from = std::ranges::find(dims, Dim{axis});
  for (size_t to = 0; to < dims.size() && from != dims.end(); ++to) {
    const bool spare = dims[to].axis == Axis::kBatch || dims[to] == Dim{Axis::kWidth};
    if (!spare || !IsOpen(input.port.shape[to])) continue;
    dims[to] = std::exchange(*from, {Axis::kBatch});
    return dims;
  }
  return std::nullopt;
}

// Nothing if it cannot be tried. A server may join calls along their first dimension, where uneven sizes
// would shift other callers' rows.
std::optional<Mapping> ToTry(const ScorerSpec& spec, const std::shared_ptr<Model>& model) {
  absl::StatusOr<Mapping> mapping = Mapping::Make(spec, model);
  if (!mapping.ok()) return std::nullopt;
  const auto first = [](const Input& input) { return input.dims.empty() ? Dim{} : input.dims.front(); };
  const auto has_one_row = [&](const Input& input) { return first(input).size == 1; };
  const auto has_items = [&](const Input& input) { return first(input).axis == Axis::kItems; };
  const bool even = std::ranges::all_of(mapping->inputs(), has_one_row) ||
                    std::ranges::all_of(mapping->inputs(), has_items);
  return spec.server.empty() || even ? std::optional(*std::move(mapping)) : std::nullopt;
}

// For a model whose items do not interact as declared. With its items along its batch, it would get lists of
// one.
absl::Status CheckAxisOfItems(const Mapping& mapping, const std::shared_ptr<Model>& model) {
  const std::optional<Mapping> tried = WithItemsSwapped(mapping, model);
  if (!tried || !ItemsInteract(*tried).value_or(false)) return absl::OkStatus();
  std::string lines;
  for (const Input& input : tried->inputs()) {
    if (!input.per_item) continue;
    absl::StrAppend(&lines, lines.empty() ? "" : " and ", DimsKey(input.port.name), " = ",
                    FormatDims(tried->spec().dims.at(input.port.name)));
  }
  return Invalid("its items affect each other's scores with ", lines,
                 ", and not as declared, where each may be a list of its own", kIfRight);
}

// With a history along its batch, a model may read only one entry.
absl::Status CheckAxisOfLists(const Mapping& mapping, const std::shared_ptr<Model>& model) {
  for (size_t index = 0; index < mapping.inputs().size(); ++index) {
    const Input& input = mapping.inputs()[index];
    const std::optional<Dims> moved = Moved(input, Axis::kLength);
    if (!moved) continue;
    ScorerSpec other = mapping.spec();
    other.dims[input.port.name] = *moved;
    const std::optional<Mapping> tried = ToTry(other, model);
    if (tried && ReadsOn(mapping, index) == false && ReadsOn(*tried, index) == true) {
      return Invalid("it reads a whole list with ", DimsKey(input.port.name), " = ", FormatDims(*moved),
                     ", and only its first entry as declared", kIfRight);
    }
  }
  return absl::OkStatus();
}

}  // namespace

std::optional<Mapping> WithItemsSwapped(const Mapping& mapping, const std::shared_ptr<Model>& model) {
  ScorerSpec other = mapping.spec();
  for (const Input& input : mapping.inputs()) {
    Dims& dims = other.dims[input.port.name] = input.dims;
    if (const std::optional<Dims> moved = Moved(input, Axis::kItems)) {
      dims = *moved;
    } else {
      std::ranges::replace(dims, Dim{Axis::kItems}, Dim{Axis::kBatch});
    }
  }
  return ToTry(other, model);
}

std::vector<size_t> UnpairedInputs(const Mapping& mapping) {
  std::vector<size_t> per_item;
  for (size_t index = 0; index < mapping.inputs().size(); ++index) {
    if (mapping.inputs()[index].per_item) per_item.push_back(index);
  }
  if (!mapping.spec().server.empty() || mapping.spec().listwise == true) return {};
  // Lists that share a length, as a history and its weights do, run only if they are short together.
  const MadeUp items(mapping, kItems);
  std::vector<size_t> unpaired;
  std::vector<size_t> shorter;
  int trials = 0;
  for (size_t count = 1; count < per_item.size(); ++count) {
    std::vector<int> chosen(per_item.size());
    std::fill_n(chosen.begin(), count, 1);
    do {
      if (++trials > kMostUnevenTrials) return unpaired;
      shorter.clear();
      for (size_t at = 0; at < chosen.size(); ++at) {
        if (chosen[at] != 0) shorter.push_back(per_item[at]);
      }
      if (items.RunsWithFewerRows(shorter, kFewerItems))
        unpaired.insert(unpaired.end(), shorter.begin(), shorter.end());
    } while (std::ranges::prev_permutation(chosen).found);
  }
  return unpaired;
}

absl::Status CheckAgainstNames(const Mapping& mapping) {
  const auto with_items_named = [&](std::string_view name) {
    return std::ranges::find_if(mapping.inputs(), [&](const Input& input) {
      return input.per_item &&
             NameOf(input.port, FindAxis(input.dims, Axis::kItems) - input.dims.data()) == name;
    });
  };
  const auto none = mapping.inputs().end();
  if (const auto list = with_items_named("length"); list != none && with_items_named("items") != none) {
    return Invalid(DimsKey(list->port.name), R"( has "items" where the model has "length", )",
                   R"(and the model calls another dimension "items")");
  }
  for (const Input& input : mapping.inputs()) {
    bool named_elsewhere = false;
    bool declared_elsewhere = false;
    for (size_t at = 0; at < input.dims.size(); ++at) {
      const bool named = absl::StartsWithIgnoreCase(NameOf(input.port, at), "batch");
      const bool declared = input.dims[at].axis == Axis::kBatch && IsOpen(input.port.shape[at]);
      named_elsewhere = named_elsewhere || (named && !declared);
      declared_elsewhere = declared_elsewhere || (declared && !named);
    }
    if (named_elsewhere && declared_elsewhere) {
      return Invalid(DimsKey(input.port.name), " is ", FormatDims(input.dims),
                     ", but the model calls another of those dimensions its batch", kIfRight);
    }
  }
  return absl::OkStatus();
}

absl::Status CheckAgainstRuns(const Mapping& mapping, const std::shared_ptr<Model>& model) {
  const absl::StatusOr<bool> interact = ItemsInteract(mapping);
  if (DidNotRun(interact.status()) || absl::IsFailedPrecondition(interact.status())) return interact.status();
  // The model may reject these values, and no others.
  if (!interact.ok()) return absl::OkStatus();
  if (absl::Status order = CheckOrderOfScores(mapping, *interact); !order.ok()) return order;
  const std::optional<bool> listwise = mapping.spec().listwise;
  // A history that is declared as the items' looks the same, and would be repeated for each.
  const bool several = std::ranges::count_if(mapping.inputs(), &Input::per_item) > 1;
  if (*interact && !listwise.value_or(!several)) {
    return Invalid(
        "an item's score depends on the other items. ",
        several ? R"(If an input with "items" in its dims is a history, name that "length". Otherwise state)"
                : "State",
        " listwise = true, also for a model that is only quantized dynamically");
  }
  if (!*interact) {
    if (absl::Status axis = CheckAxisOfItems(mapping, model); !axis.ok()) return axis;
    if (absl::Status mask = CheckSenseOfMask(mapping); !mask.ok()) return mask;
  }
  return CheckAxisOfLists(mapping, model);
}

}  // namespace tariff::models
