#include "tariff/models/lines_to_add.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"

namespace tariff::models {
namespace {

constexpr const char* kBlank = R"("?")";
constexpr const char* kAdd = "Add this to the scorer in models.toml";
constexpr const char* kFillIn = R"(, and fill in each "?")";
constexpr const char* kListwiseLine =
    "\nlistwise = \"?\"  # false if an item's score depends on that item alone; true if also on the others";
constexpr const char* kLegend = R"(
# "items":  one for each candidate, even where the model calls that its batch
# "batch":  one for each request, so always 1
# "length": the entries of a list, such as a user's history
# "width":  the values of one item or entry; or write their number)";

bool HasOpen(const Port& port) { return std::ranges::any_of(port.shape, IsOpen); }

// Only a model that has the manifest's own words on every open dimension of its inputs says what they mean.
// "batch" alone does not: most models call their items that.
bool NamesSettle(const std::vector<Port>& inputs) {
  bool has_items = false;
  for (const Port& port : inputs) {
    for (size_t at = 0; at < port.shape.size(); ++at) {
      if (IsOpen(port.shape[at]) && std::ranges::count(kAxisNames, NameOf(port, at)) == 0) return false;
      has_items = has_items || NameOf(port, at) == "items";
    }
  }
  return has_items;
}

// `word_of` gives what is known of a dimension, or nothing.
template <class WordOf>
std::string Line(const std::string& key, const Port& port, const WordOf& word_of) {
  std::vector<std::string> words;
  std::vector<std::string> own;
  for (size_t at = 0; at < port.shape.size(); ++at) {
    words.push_back(word_of(port, at).value_or(kBlank));
    const std::string name = absl::CHexEscape(NameOf(port, at));
    own.push_back(!IsOpen(port.shape[at]) ? absl::StrCat(port.shape[at]) : name.empty() ? "?" : name);
  }
  if (words.empty()) return absl::StrCat("\n", DimsKey(key), " = [", kBlank, "]  # the model gives no shape");
  return absl::StrCat("\n", DimsKey(key), " = [", absl::StrJoin(words, ", "), "]  # the model has [",
                      absl::StrJoin(own, ", "), "]");
}

std::string ColumnLine(int64_t columns) {
  return absl::StrCat("\ncolumn = ", kBlank, "  # which of an item's values is its score, from 0 to ",
                      columns - 1);
}

}  // namespace

std::string DimsKey(const std::string& name) {
  const auto is_bare = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-'; };
  return std::ranges::all_of(name, is_bare) ? "dims." + name : "dims.\"" + absl::Utf8SafeCEscape(name) + '"';
}

std::string DimsToAdd(const ScorerSpec& spec, const std::vector<Port>& inputs, const Port& output,
                      const std::string& output_key) {
  // Any fixed dimension could then be the items'.
  const bool fixed_list = std::ranges::none_of(inputs, HasOpen) || !(output.shape.empty() || HasOpen(output));
  const bool settled = NamesSettle(inputs);
  const auto word_of = [&](const Port& port, size_t at) -> std::optional<std::string> {
    if (fixed_list) return std::nullopt;
    if (!IsOpen(port.shape[at])) return absl::StrCat(port.shape[at]);
    // Each run checks the output's.
    if (&port == &output && std::ranges::count_if(port.shape, IsOpen) == 1) return R"("items")";
    if (!settled || std::ranges::count(kAxisNames, NameOf(port, at)) == 0) return std::nullopt;
    return '"' + NameOf(port, at) + '"';
  };
  std::string lines;
  for (const Port& port : inputs) {
    if (!port.shape.empty() && !spec.dims.contains(port.name)) lines += Line(port.name, port, word_of);
  }
  if (!spec.dims.contains(output_key)) lines += Line(output_key, output, word_of);
  if (!spec.listwise && (fixed_list || spec.batch_items)) lines += kListwiseLine;
  if (!spec.column && !fixed_list && !output.shape.empty() && output.shape.back() > 2)
    lines += ColumnLine(output.shape.back());
  return absl::StrCat(kAdd, lines.find(kBlank) == std::string::npos ? "" : kFillIn, lines, kLegend);
}

std::string ListwiseToAdd() { return absl::StrCat(kAdd, kFillIn, kListwiseLine); }

std::string PaddingToAdd() {
  return absl::StrCat(R"(Give it an input that marks the items, and state inputs.INPUT = "$mask". )",
                      "Or add this to the scorer in models.toml", kFillIn, "\nzero_padding = ", kBlank,
                      "  # true only if it ignores rows of zeros, or was trained on lists padded with them");
}

std::string ColumnToAdd(int64_t columns) { return absl::StrCat(kAdd, kFillIn, ColumnLine(columns)); }

}  // namespace tariff::models
