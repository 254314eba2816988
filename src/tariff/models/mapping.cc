#include "tariff/models/mapping.h"

#include <algorithm>
#include <tuple>

#include "tariff/models/invalid.h"
#include "tariff/models/scores.h"

namespace tariff::models {
namespace {

constexpr size_t kMostAddedBytes = 128 << 20;

// Takes values that lie as a request has them: item after item, and in each, entry after entry. Moves them
// to where the dims want them.
void Arrange(const Dims& dims, Tensor& tensor) {
  std::vector<size_t> sent;
  for (size_t at = 0; at < dims.size(); ++at) {
    if (tensor.shape[at] != 1) sent.push_back(at);
  }
  const auto axis_of = [&](size_t at) { return dims[at].axis; };
  if (std::ranges::is_sorted(sent, {}, axis_of)) return;
  std::ranges::stable_sort(sent, {}, axis_of);
  std::vector<size_t> strides(dims.size());
  size_t size = 1;
  for (size_t at = sent.size(); at-- > 0;)
    strides[sent[at]] = std::exchange(size, size * tensor.shape[sent[at]]);
  const Tensor before = tensor;
  const size_t bytes = SizeOf(tensor.type);
  for (size_t to = 0; to < size; ++to) {
    size_t from = 0;
    for (size_t at = dims.size(), rest = to; at-- > 0; rest /= tensor.shape[at])
      from += rest % tensor.shape[at] * strides[at];
    if (IsNumber(tensor.type)) {
      before.numbers.copy(&tensor.numbers[to * bytes], bytes, from * bytes);
    } else {
      tensor.strings[to] = before.strings[from];
    }
  }
}

}  // namespace

absl::StatusOr<Mapping> Mapping::Make(const ScorerSpec& spec, std::shared_ptr<Model> model) {
  absl::StatusOr<Declaration> declared = Declare(spec, model->signature());
  if (!declared.ok()) return declared.status();
  return Mapping(spec, std::move(model), *std::move(declared));
}

absl::StatusOr<Feed> Mapping::FindFeed(const v1::RankRequest& request, v1::Candidates& candidates) const {
  Feed feed;
  InputSet empty;
  for (const Input& input : inputs()) {
    std::vector<Column>& columns = feed.columns.emplace_back();
    int& width = feed.widths.emplace_back();
    for (const std::string& name : input.features) {
      const absl::StatusOr<Column> column = FindColumn(name, request, candidates);
      if (!column.ok()) return column.status();
      if (const std::string why = WhyNotConvertible(*column, input.port.type); !why.empty())
        return Invalid("the feature '", name, "' ", why);
      if (!input.per_item && !column->shared)
        return Invalid("the input ", Describe(input.port), " is for all items, so '", name,
                       "' must be context");
      columns.push_back(*column);
      width += column->width;
    }
    if (absl::Status stated = CheckRepeats(input, columns); !stated.ok()) return stated;
    if (absl::Status fits = CheckFit(input, columns, width); !fits.ok()) return fits;
    if (width == 0) empty.push_back(feed.widths.size() - 1);
  }
  if (empty.empty() || TakesEmpty(empty)) return feed;
  const Input& first = inputs()[empty.front()];
  return Invalid(kUnsupportedEmptyList, ": the input ", Describe(first.port), " gets one from ",
                 absl::StrJoin(first.features, ", "));
}

bool Mapping::TakesEmpty(const InputSet& empty) const {
  return unsupported_empty_ && std::ranges::count(*unsupported_empty_, empty) == 0;
}

bool Mapping::RepeatsUnstated(const Input& input, std::span<const Column> columns) const {
  return input.per_item && std::ranges::all_of(columns, &Column::shared) &&
         !std::ranges::all_of(input.features, IsNeverAList) &&
         std::ranges::count(spec_.repeated, input.port.name) == 0;
}

// No run of a listwise model tells a history from the items, and a repeated one would count once for each.
// Only a request shows that an input gets nothing but context.
absl::Status Mapping::CheckRepeats(const Input& input, std::span<const Column> columns) const {
  if (spec_.listwise != true || !RepeatsUnstated(input, columns)) return absl::OkStatus();
  return Invalid(
      "the listwise model's input ", Describe(input.port), R"( has "items", but gets only context, from )",
      absl::StrJoin(input.features, ", "),
      R"(. In models.toml, name that dimension "length" if it is a history, or state repeated = [")",
      input.port.name, R"("] if each item needs a copy)");
}

absl::Status Mapping::CheckFit(const Input& input, std::span<const Column> columns, int width) {
  const auto features = [&] { return absl::StrJoin(input.features, ", "); };
  if (!input.Takes(width)) {
    return Invalid("the input ", Describe(input.port), " takes ", input.any_width ? "a multiple of " : "",
                   input.width, input.per_item ? " values an item" : " values", ", and gets ", width,
                   " from ", features());
  }
  if (width == 0) return absl::OkStatus();
  const int64_t entries = input.Entries(width);
  const auto is_uneven = [&](const Column& column) {
    return column.width == 0 || column.width % entries != 0;
  };
  if (FindAxis(input.dims, Axis::kLength) == nullptr || std::ranges::none_of(columns, is_uneven))
    return absl::OkStatus();
  return Invalid("the input ", Describe(input.port), " needs lists of one length from ", features());
}

bool Mapping::TakesAllOf(const Mapping& other) const {
  // Exporters make up the names of dimensions.
  const auto form = [](const Input& input) {
    return std::tie(input.port.name, input.port.type, input.port.shape);
  };
  if (!std::ranges::equal(inputs(), other.inputs(), {}, form, form)) return false;
  if (!unsupported_empty_) return !other.unsupported_empty_;
  return std::ranges::none_of(*unsupported_empty_,
                              [&](const InputSet& empty) { return other.TakesEmpty(empty); });
}

bool Mapping::Joins(const Feed& first, const Feed& second) const {
  return !whole() && std::ranges::all_of(inputs(), &Input::per_item) && first.widths == second.widths;
}

absl::Status Mapping::Score(std::span<const Rows> rows, Time due) const {
  if (whole()) {
    const auto items = static_cast<int>(rows.front().positions.size());
    if (declared_.fixed_items == 0 || items <= declared_.fixed_items) return Run(rows, items, due);
    return absl::FailedPreconditionError(
        absl::StrCat("a stage has ", items, " items, and the model's list holds ", declared_.fixed_items));
  }
  const int most = run_items().value_or(INT32_MAX);
  std::vector<Rows> run;
  int items = 0;
  for (Rows rest : rows) {
    while (!rest.positions.empty()) {
      const size_t taken = std::min<size_t>(rest.positions.size(), most - items);
      run.push_back({rest.feed, rest.positions.first(taken), rest.scores});
      rest = {rest.feed, rest.positions.subspan(taken), rest.scores + taken};
      items += static_cast<int>(taken);
      if (items < most) continue;
      if (absl::Status ran = Run(run, std::exchange(items, 0), due); !ran.ok()) return ran;
      run.clear();
    }
  }
  return run.empty() ? absl::OkStatus() : Run(run, items, due);
}

bool Mapping::RunsWithFewerRows(const Rows& rows, std::span<const size_t> shorter, int fewer) const {
  if (declared_.fixed_items > 0) return false;
  const Rows first{rows.feed, rows.positions.first(fewer)};
  std::vector<Tensor> tensors;
  for (size_t input = 0; input < inputs().size(); ++input) {
    const Rows& own = std::ranges::count(shorter, input) > 0 ? first : rows;
    tensors.push_back(Fill(input, {&own, 1}, static_cast<int>(own.positions.size())));
  }
  const absl::StatusOr<Tensor> output = model_->Run(std::move(tensors), declared_.output.port.name, kNever);
  return output.ok() && ReadScores(declared_.output, *output, static_cast<int>(rows.positions.size())).ok();
}

// What a run's tensors hold beyond what its requests sent: the context for each item, and `padding` rows.
size_t Mapping::AddedBytes(std::span<const Rows> rows, size_t padding) const {
  size_t bytes = 0;
  for (size_t index = 0; index < inputs().size(); ++index) {
    if (!inputs()[index].per_item) continue;
    const Element type = inputs()[index].port.type;
    const size_t value_bytes = IsNumber(type) ? SizeOf(type) : sizeof(std::string);
    bytes += padding * rows.front().feed->widths[index] * value_bytes;
    for (const Rows& part : rows) {
      for (const Column& column : part.feed->columns[index]) {
        if (!column.shared) continue;
        size_t each = column.width * value_bytes;
        for (const std::string& text : column.values->strings()) each += text.size();
        bytes += each * part.positions.size();
      }
    }
  }
  return bytes;
}

Tensor Mapping::Fill(size_t index, std::span<const Rows> rows, int items) const {
  const Input& input = inputs()[index];
  const int64_t width = rows.front().feed->widths[index];
  Tensor tensor{input.port.type};
  for (const Dim& dim : input.dims)
    tensor.shape.push_back(dim.axis == Axis::kItems ? items
                           : IsOpen(dim.size)       ? width / input.width
                                                    : dim.size);
  const size_t size = width * (input.per_item ? items : 1);
  if (size == 0) return tensor;
  IsNumber(tensor.type) ? tensor.numbers.resize(size * SizeOf(tensor.type)) : tensor.strings.resize(size);
  // One feature's entries already follow each other.
  const int64_t entries = input.features.size() > 1 ? input.Entries(width) : 1;
  int64_t row = 0;
  for (const Rows& part : rows) {
    Placement place{.first = row * width, .entries = entries, .stride = width / entries};
    for (const Column& column : part.feed->columns[index]) {
      CopyColumn(column, input.per_item ? part.positions : part.positions.first(1), place, tensor);
      place.first += column.width / entries;
    }
    row += std::ssize(part.positions);
  }
  Arrange(input.dims, tensor);
  return tensor;
}

absl::Status Mapping::Run(std::span<const Rows> rows, int items, Time due) const {
  const int padding = std::max(declared_.fixed_items - items, 0);
  if (const size_t bytes = AddedBytes(rows, padding); bytes > kMostAddedBytes) {
    return Invalid("the context, repeated for each item, and any padding would take ", bytes,
                   " bytes, and the limit is ", kMostAddedBytes);
  }
  items += padding;
  std::vector<Tensor> tensors;
  for (size_t input = 0; input < inputs().size(); ++input) tensors.push_back(Fill(input, rows, items));
  const auto run = rows.front().feed->once ? &Model::RunOnce : &Model::Run;
  const absl::StatusOr<Tensor> output = (*model_.*run)(std::move(tensors), declared_.output.port.name, due);
  if (!output.ok()) return output.status();
  const absl::StatusOr<std::vector<Exact>> scores = ReadScores(declared_.output, *output, items);
  if (!scores.ok()) return scores.status();
  const Exact* next = scores->data();
  for (const Rows& part : rows) {
    std::copy_n(next, part.positions.size(), part.scores);
    next += part.positions.size();
  }
  return absl::OkStatus();
}

}  // namespace tariff::models
