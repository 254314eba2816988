#include "tariff/models/mapping.h"

#include <algorithm>
#include <cstring>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "tariff/models/cold_lengths.h"
#include "tariff/models/rival_layout.h"

namespace tariff::models {
namespace {

constexpr size_t kMostAddedBytes = 128 << 20;

template <class... Parts>
absl::Status Invalid(const Parts&... parts) {
  return absl::InvalidArgumentError(absl::StrCat(parts...));
}

std::string Describe(const Port& port) { return absl::StrCat("'", port.name, "' ", FormatShape(port.shape)); }

std::string Describe(const std::vector<Port>& ports) {
  return absl::StrJoin(ports, ", ", [](std::string* out, const Port& port) { *out += Describe(port); });
}

int64_t DimensionOf(const Port& port, size_t axis) { return axis < port.shape.size() ? port.shape[axis] : 0; }

// Whether each item's numbers lie together, which they do not in [classes, items].
bool HasRowsFor(int items, Shape shape) {
  std::erase(shape, 1);
  return items == 1 || shape.size() < 2 || shape.front() == items;
}

// Nothing if its shape leaves too much open.
std::optional<Input> ReadAs(Input input, size_t axis, bool per_item) {
  input.per_item = per_item;
  input.first_dimension = std::min(per_item ? axis + 1 : axis, input.port.shape.size());
  for (const int64_t size : std::span(input.port.shape).subspan(input.first_dimension)) {
    if (size == 0 || (size < 0 && std::exchange(input.any_width, true))) return std::nullopt;
    input.width *= std::max<int64_t>(size, 1);
  }
  return input;
}

// As one list from the context, whose length is its own.
std::optional<Input> ReadAsOwnList(Input input, size_t axis, bool batch_second) {
  const bool open_second = DimensionOf(input.port, 1) < 0;
  if (axis == 0 && open_second) input.port.shape[batch_second ? 1 : 0] = 1;
  return ReadAs(std::move(input), open_second ? axis : 0, false);
}

bool IsContext(const Input& input, std::span<const Column> columns) {
  return columns.size() == 1 && columns.front().shared && input.features.front() != "$mask";
}

// What a run's tensors hold beyond what its requests sent: the context for each item, and `padding` rows.
size_t AddedBytes(std::span<const Rows> rows, size_t padding) {
  size_t bytes = 0;
  const Feed& first = *rows.front().feed;
  for (size_t index = 0; index < first.inputs.size(); ++index) {
    if (!first.inputs[index]->per_item) continue;
    const Element type = first.inputs[index]->port.type;
    const size_t value_bytes = IsNumber(type) ? SizeOf(type) : sizeof(std::string);
    bytes += padding * first.widths[index] * value_bytes;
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

}  // namespace

bool Feed::RepeatsContext(size_t index) const {
  return inputs[index]->per_item && IsContext(*inputs[index], columns[index]);
}

absl::StatusOr<Mapping> Mapping::Make(const ScorerSpec& spec, std::shared_ptr<Model> model,
                                      const Layout& layout) {
  Mapping mapping(spec, std::move(model));
  const std::vector<Port>& inputs = mapping.model_->signature().inputs;
  if (inputs.empty()) return Invalid("the model declares no inputs");
  std::vector<std::string> named;
  named.reserve(spec.inputs.size() + spec.samples.size());
  for (const auto& [name, features] : spec.inputs) named.push_back(name);
  for (const auto& [name, sample] : spec.samples) named.push_back(name);
  for (const std::string& name : named) {
    if (std::ranges::count(inputs, name, &Port::name) == 0)
      return Invalid("the model has no input '", name, "', only ", Describe(inputs));
  }
  if (absl::Status picked = mapping.PickOutput(); !picked.ok()) return picked;
  mapping.axis_ = layout.axis.value_or(0);
  if (!layout.axis) mapping.FindItemAxis(layout.fixed_list);
  for (const Port& port : inputs) {
    if (absl::Status added = mapping.AddInput(port, layout); !added.ok()) return added;
  }
  if (std::ranges::none_of(mapping.inputs_, &Input::per_item))
    return Invalid("no input has a dimension for the items: ", Describe(inputs));
  if (mapping.listwise() && mapping.fixed_items_ == 1)
    return Invalid("it is to be listwise, but takes one item at a time: ", Describe(inputs));
  return mapping;
}

// A classifier gives a label beside its probabilities, so real numbers come first.
absl::Status Mapping::PickOutput() {
  const std::vector<Port>& outputs = model_->signature().outputs;
  std::vector<Port> fitting;
  std::ranges::copy_if(outputs, std::back_inserter(fitting), [&](const Port& port) {
    return spec_.output.empty() ? IsReal(port.type) || outputs.size() == 1 : port.name == spec_.output;
  });
  if (fitting.size() != 1)
    return Invalid("`output` must name one of the model's outputs: ", Describe(outputs));
  output_ = fitting.front();
  return IsNumber(output_.type) ? absl::OkStatus()
                                : Invalid("the output '", output_.name, "' holds no numbers");
}

void Mapping::FindItemAxis(bool fixed_list) {
  Shape scores = output_.shape;
  if (scores.size() > 1 && (spec_.column || scores.back() == 1 || scores.back() == 2)) scores.pop_back();
  const std::vector<Port>& inputs = model_->signature().inputs;
  // One user of [1, 8] times items of [?, 8] gives a row too.
  const bool open_rows =
      std::ranges::any_of(inputs, [](const Port& port) { return DimensionOf(port, 0) < 0; });
  axis_ = scores.size() == 2 && (scores[0] == 1 && scores[1] < 0 ? !open_rows : listwise() && scores[1] != 1)
              ? 1
              : 0;
  if (fixed_list) {
    axis_ = scores.size() == 2 && scores[1] > 1 ? 1 : 0;
    fixed_items_ = scores.empty() ? 0 : static_cast<int>(std::max<int64_t>(scores[axis_], 0));
    return;
  }
  int64_t longest = 0;
  for (const Port& port : inputs) {
    if (DimensionOf(port, axis_) < 0) return;
    longest = std::max(longest, DimensionOf(port, axis_));
  }
  fixed_items_ = static_cast<int>(axis_ == 1 && scores[1] > 0 ? scores[1] : longest);
}

bool Mapping::HasItems(const Port& port) const {
  const int64_t length = DimensionOf(port, axis_);
  return fixed_items_ > 0 ? length == fixed_items_ : length < 0;
}

// As a user of [3] does, beside items of [1, ?, 3].
bool Mapping::LacksBatch(const Port& port) const {
  return axis_ == 1 && std::ranges::none_of(model_->signature().inputs, [&](const Port& other) {
           return HasItems(other) && DimensionOf(other, 0) == DimensionOf(port, 0);
         });
}

// Whether a sample that is too long for one item may be a whole list. Otherwise it rules this axis out,
// which is safer where trials could not tell the two axes apart.
bool Mapping::MaySampleAList(const Port& port) const {
  const std::vector<Port>& inputs = model_->signature().inputs;
  if (std::ranges::none_of(inputs, [](const Port& input) { return DimensionOf(input, 0) < 0; })) return true;
  const bool batch_second = std::ranges::any_of(inputs, [&](const Port& other) {
    return !NameOf(port, 1).empty() && std::ranges::count(other.dimension_names, NameOf(port, 1)) > 0 &&
           NameOf(other, 0) != NameOf(port, 0);
  });
  const bool beside_lists = !HasItems(port) || (DimensionOf(output_, 1) < 0 && !batch_second);
  return spec_.server.empty() && (axis_ == 0 || (spec_.listwise.has_value() && beside_lists));
}

absl::Status Mapping::AddInput(Port port, const Layout& layout) {
  if (port.type == Element::kOther)
    return Invalid("the input '", port.name, "' is no tensor of plain numbers or strings");
  if (layout.batches_first.contains(port.name)) port.shape.front() = 1;
  // [items, batch, width] would leave too much open.
  if (layout.axis == 0 && DimensionOf(port, 0) < 0 && DimensionOf(port, 1) < 0 &&
      std::ranges::count_if(port.shape, [](int64_t size) { return size < 0; }) > 2) {
    port.shape[1] = 1;
  }
  const auto stated = spec_.inputs.find(port.name);
  Input input{port, stated == spec_.inputs.end() ? std::vector{port.name} : stated->second};
  if (const auto unknown = std::ranges::find_if(input.features, IsUnknownBuiltIn);
      unknown != input.features.end())
    return Invalid(*unknown, " is none of $id, $user_id, $surface, $features and $mask");
  std::optional<Input> read = LacksBatch(port) ? ReadAs(input, 0, false) : std::nullopt;
  if (!read) read = ReadAs(input, axis_, HasItems(port));
  if (!read)
    return Invalid("the input ", Describe(port), " may leave only one dimension open beside the items'");
  const auto takes_sample = [&](const Input& way) {
    const auto sample = spec_.samples.find(port.name);
    if (sample == spec_.samples.end()) return true;
    const Sample& values = sample->second;
    return way.Takes(IsNumber(port.type) ? std::ssize(values.numbers) : std::ssize(values.strings));
  };
  const bool sampled_list = !takes_sample(*read) && layout.axis && MaySampleAList(port);
  // Several features fill each row side by side, and whole lists would lie end to end.
  std::optional<Input> once;
  if (input.features.size() == 1 && !LacksBatch(port) && model_->signature().inputs.size() > 1) {
    if (sampled_list || layout.own_lengths.contains(port.name))
      once = ReadAsOwnList(input, axis_, layout.batch_second);
    if (fixed_items_ > 0) once = ReadAs(input, axis_, false);
  }
  as_context_.push_back(once ? std::make_unique<Input>(*once) : nullptr);
  input = *read;
  if (!input.any_width && std::ssize(input.features) > input.width) {
    return Invalid("the input ", Describe(port), " takes ", input.width, " values, which is too few for ",
                   absl::StrJoin(input.features, ", "));
  }
  if (!takes_sample(sampled_list && once ? *once : input)) {
    return Invalid("the sample of the input ", Describe(port), " must hold one item's ",
                   IsNumber(port.type) ? "numbers" : "texts");
  }
  inputs_.push_back(std::move(input));
  return absl::OkStatus();
}

absl::StatusOr<Feed> Mapping::FindFeed(const v1::RankRequest& request, v1::Candidates& candidates) const {
  Feed feed;
  for (const Input& input : inputs_) {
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
    const Input* once = as_context_[feed.inputs.size()].get();
    const bool is_context = IsContext(input, columns);
    const bool repeated = once == nullptr || !is_context || !once->Takes(width) ||
                          ((fixed_items_ > 0 || cold_lengths_) && input.Takes(width));
    feed.inputs.push_back(repeated ? &input : once);
    if (repeated && !input.Takes(width)) {
      return Invalid("the input ", Describe(input.port), " takes ", input.any_width ? "a multiple of " : "",
                     input.width, input.per_item ? " values an item" : " values", ", and gets ", width,
                     " from ", absl::StrJoin(input.features, ", "),
                     is_context && cold_lengths_ ? "; if that is one list, the model needs a sample" : "");
    }
    if (width == 0 && !takes_empty_lists_) {
      return Invalid("the input ", Describe(input.port), " gets an empty list from ",
                     absl::StrJoin(input.features, ", "), ", which may crash this model");
    }
  }
  if (rival_ == nullptr) return feed;
  if (absl::Status added = rival_->AddFeed(request, candidates, feed); !added.ok()) return added;
  return feed;
}

bool Mapping::TakesAllOf(const Mapping& other) const {
  // Exporters make up the names of dimensions.
  const auto form = [](const Input& input) {
    return std::tie(input.port.name, input.port.type, input.port.shape);
  };
  return std::ranges::equal(inputs_, other.inputs_, {}, form, form) &&
         (takes_empty_lists_ || !other.takes_empty_lists_);
}

bool Mapping::HasLayoutsOf(const Mapping& other) const {
  const auto same = [](const Mapping& a, const Mapping& b) {
    const auto exists = [](const auto& input) { return input != nullptr; };
    return a.axis_ == b.axis_ && std::ranges::equal(a.as_context_, b.as_context_, {}, exists, exists);
  };
  if (rival_ == nullptr || other.rival_ == nullptr) return rival_ == other.rival_ && same(*this, other);
  return same(*this, other) && same(rival_->mapping(), other.rival_->mapping());
}

bool Mapping::Joins(const Feed& first, const Feed& second) const {
  return !whole() && axis_ == 0 && std::ranges::all_of(first.inputs, &Input::per_item) &&
         first.inputs == second.inputs && first.widths == second.widths && !InDoubt(first) &&
         !InDoubt(second);
}

bool Mapping::InDoubt(const Feed& feed) const { return cold_lengths_ && cold_lengths_->Doubts(feed); }

absl::Status Mapping::Score(std::span<const Rows> rows, Time due) const {
  return rows.front().feed->rival ? rival_->Score(*this, rows.front(), due) : ScoreInOwnLayout(rows, due);
}

absl::Status Mapping::ScoreInOwnLayout(std::span<const Rows> rows, Time due) const {
  const Rows& list = rows.front();
  if (list.positions.size() == 1 || !InDoubt(*list.feed)) return ScoreAsFed(rows, due);
  if (absl::Status found = cold_lengths_->FindBy(*this, list, due); !found.ok()) return found;
  const Feed feed = AsScored(*list.feed);
  const Rows refitted{&feed, list.positions, list.scores};
  return ScoreAsFed({&refitted, 1}, due);
}

Feed Mapping::AsScored(const Feed& feed) const { return cold_lengths_ ? cold_lengths_->Refit(feed) : feed; }

absl::Status Mapping::ScoreAsFed(std::span<const Rows> rows, Time due) const {
  if (listwise()) {
    const auto items = static_cast<int>(rows.front().positions.size());
    if (fixed_items_ == 0 || items <= fixed_items_) return Run(rows, items, due);
    return absl::FailedPreconditionError(
        absl::StrCat("a stage has ", items, " items, and the model's list holds ", fixed_items_));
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

Tensor Mapping::Fill(size_t index, std::span<const Rows> rows, int items) const {
  const Input& input = *rows.front().feed->inputs[index];
  const size_t width = rows.front().feed->widths[index];
  Tensor tensor{input.port.type, input.port.shape};
  for (size_t at = 0; at < tensor.shape.size(); ++at) {
    if (tensor.shape[at] >= 0) continue;
    if (at >= input.first_dimension) {
      tensor.shape[at] = static_cast<int64_t>(width) / input.width;
    } else {
      tensor.shape[at] = at == axis_ ? items : 1;
    }
  }
  size_t size = 1;
  for (const int64_t dimension : tensor.shape) size *= dimension;
  IsNumber(tensor.type) ? tensor.numbers.resize(size * SizeOf(tensor.type)) : tensor.strings.resize(size);
  size_t row = 0;
  for (const Rows& part : rows) {
    size_t offset = row * width;
    for (const Column& column : part.feed->columns[index]) {
      CopyColumn(column, input.per_item ? part.positions : part.positions.first(1), offset, width, tensor);
      offset += column.width;
    }
    row += part.positions.size();
  }
  return tensor;
}

absl::Status Mapping::Run(std::span<const Rows> rows, int items, Time due) const {
  if (const size_t bytes = AddedBytes(rows, std::max(fixed_items_ - items, 0)); bytes > kMostAddedBytes) {
    return Invalid("the context, repeated for each item, and any padding would take ", bytes,
                   " bytes, and the limit is ", kMostAddedBytes);
  }
  items = std::max(items, fixed_items_);
  std::vector<Tensor> tensors;
  for (size_t input = 0; input < inputs_.size(); ++input) tensors.push_back(Fill(input, rows, items));
  const absl::StatusOr<Tensor> output = model_->Run(std::move(tensors), output_.name, due);
  if (!output.ok()) return output.status();

  const size_t size = IsNumber(output->type) ? output->numbers.size() / SizeOf(output->type) : 0;
  const size_t width = size / items;
  // Of two classes, the second is the one that is wanted.
  const size_t column = spec_.column.value_or(width == 2 ? 1 : 0);
  if (width * items != size || column >= width || (width > 2 && !spec_.column) ||
      !HasRowsFor(items, output->shape)) {
    return absl::FailedPreconditionError(absl::StrCat(
        "the output '", output_.name, "' is ", FormatShape(output->shape), " for ", items,
        " items, and needs ",
        spec_.column ? absl::StrCat("a column ", column) : "one score for each, or a `column` to pick"));
  }
  VisitNumber(output->type, [&]<class Number>(Number /*type*/) {
    const Number* next = reinterpret_cast<const Number*>(output->numbers.data());
    for (const Rows& part : rows) {
      for (size_t row = 0; row < part.positions.size(); ++row, next += width)
        part.scores[row] = static_cast<Exact>(next[column]);
    }
  });
  return absl::OkStatus();
}

}  // namespace tariff::models
