#include "tariff/models/declaration.h"

#include <algorithm>

#include "tariff/models/columns.h"
#include "tariff/models/invalid.h"
#include "tariff/models/lines_to_add.h"

namespace tariff::models {
namespace {

constexpr const char* kItemsHint =
    R"(. The dimension with an entry for each candidate is "items", even where the model calls it its batch)";

std::string Describe(const std::vector<Port>& ports) {
  return absl::StrJoin(ports, ", ", [](std::string* out, const Port& port) { *out += Describe(port); });
}

// A classifier gives a label beside its probabilities, so real numbers come first.
absl::StatusOr<Port> PickOutput(const ScorerSpec& spec, const std::vector<Port>& outputs) {
  std::vector<Port> fitting;
  std::ranges::copy_if(outputs, std::back_inserter(fitting), [&](const Port& port) {
    return spec.output.empty() ? IsReal(port.type) || outputs.size() == 1 : port.name == spec.output;
  });
  if (fitting.size() != 1)
    return Invalid("`output` must name one of the model's outputs: ", Describe(outputs));
  if (!IsNumber(fitting.front().type))
    return Invalid("the output '", fitting.front().name, "' holds no numbers");
  return fitting.front();
}

// Exporters make up the names of outputs, so `dims.output` stands for any.
std::string KeyOfOutput(const ScorerSpec& spec, const std::vector<Port>& inputs, const Port& output) {
  const auto is_input = [&](const std::string& key) {
    return std::ranges::count(inputs, key, &Port::name) > 0;
  };
  const bool by_name = is_input("output") || (spec.dims.contains(output.name) && !is_input(output.name));
  return by_name ? output.name : "output";
}

absl::Status CheckNames(const ScorerSpec& spec, const std::vector<Port>& inputs,
                        const std::string& output_key) {
  std::vector<std::string> named = spec.repeated;
  named.reserve(named.size() + spec.inputs.size() + spec.samples.size() + spec.dims.size());
  for (const auto& [name, features] : spec.inputs) named.push_back(name);
  for (const auto& [name, sample] : spec.samples) named.push_back(name);
  for (const auto& [name, dims] : spec.dims) {
    if (name != output_key) named.push_back(name);
  }
  for (const std::string& name : named) {
    if (std::ranges::count(inputs, name, &Port::name) == 0)
      return Invalid("the model has no input '", name, "', only ", Describe(inputs));
  }
  return absl::OkStatus();
}

// The one model that needs no `dims`: its items can lie nowhere else.
bool TakesOnlyRows(const std::vector<Port>& inputs) {
  const Shape& shape = inputs.front().shape;
  return inputs.size() == 1 && std::ranges::count_if(shape, IsOpen) == 1 && IsOpen(shape.front());
}

Dims RowsOf(const Port& input) {
  Dims dims(input.shape.size());
  dims.front().axis = Axis::kItems;
  return dims;
}

// A row for each item, whatever dimensions of 1 lie around it.
Dims RowsOfScores(const Port& output) {
  Shape shape = output.shape;
  std::erase(shape, 1);
  Dims dims{{Axis::kItems}};
  if (output.shape.empty()) dims.emplace_back();
  for (size_t at = 1; at < shape.size(); ++at) dims.push_back({Axis::kWidth, shape[at]});
  return dims;
}

// Adds the sizes that the model fixes.
absl::StatusOr<Dims> Fit(Dims dims, const Port& port) {
  const std::string stated = absl::StrCat("the dims of ", Describe(port), " are ", FormatDims(dims));
  if (dims.size() != port.shape.size()) return Invalid(stated, ", and must name each of its dimensions");
  for (size_t at = 0; at < dims.size(); ++at) {
    Dim& dim = dims[at];
    const int64_t size = port.shape[at];
    if (dim.axis == Axis::kBatch) dim.size = 1;
    if (IsOpen(size)) continue;
    if (size == 0 || (!IsOpen(dim.size) && dim.size != size)) {
      return Invalid(stated, ", but the model fixes dimension ", at, " at ", size,
                     dim.axis == Axis::kBatch ? ", and a batch is always 1" : "");
    }
    dim.size = size;
  }
  return dims;
}

// Features lie side by side along one dimension, so it must be plain which.
absl::Status CheckFeatures(const Input& input) {
  const auto is_wide = [](const Dim& dim) { return dim.axis == Axis::kWidth && dim.size != 1; };
  const std::string subject = absl::StrCat("the input ", Describe(input.port));
  const std::string features = absl::StrJoin(input.features, ", ");
  const auto count = std::ssize(input.features);
  for (const std::string& name : input.features) {
    if (IsUnknownBuiltIn(name))
      return Invalid(name, " is none of $id, $user_id, $surface, $features and $mask");
    if (!input.per_item && (name == "$id" || name == "$mask"))
      return Invalid(subject, " takes ", name, R"(, so its dims need "items")", kItemsHint);
  }
  if (count > 1 && std::ranges::count_if(input.dims, is_wide) > 1) {
    return Invalid(
        subject, " has several dimensions along which ", features,
        R"( could lie side by side. In its dims, name the other one "length", or send one feature)");
  }
  const int64_t width = FixedWidth(input.dims);
  const bool open = std::ranges::count(input.dims, Dim{Axis::kWidth}) > 0;
  const auto length = std::ranges::find(input.dims, Axis::kLength, &Dim::axis);
  if (!open && count > width) {
    return Invalid(subject, " takes ", width, length == input.dims.end() ? " values" : " values an entry",
                   ", which is too few for ", features);
  }
  // One feature's values could come entry after entry, or in the tensor's own order.
  if (length != input.dims.end() && std::any_of(input.dims.begin(), length, is_wide) && count != width) {
    return Invalid(subject,
                   " has a width before its length. Give it a feature for each of an entry's values, ",
                   R"(or name that length "width" and send one feature in the tensor's own order)");
  }
  return absl::OkStatus();
}

absl::Status CheckSample(const ScorerSpec& spec, const Input& input) {
  const auto sample = spec.samples.find(input.port.name);
  if (sample == spec.samples.end()) return absl::OkStatus();
  const bool numbers = IsNumber(input.port.type);
  const auto count = numbers ? std::ssize(sample->second.numbers) : std::ssize(sample->second.strings);
  if (count > 0 && input.Takes(count)) return absl::OkStatus();
  return Invalid("the sample of the input ", Describe(input.port), " must hold one ",
                 input.per_item ? "item's " : "request's ", numbers ? "numbers" : "texts");
}

absl::StatusOr<Input> DeclareInput(const ScorerSpec& spec, const Port& port) {
  const auto stated = spec.dims.find(port.name);
  // A scalar has no dimension to name.
  absl::StatusOr<Dims> dims = Fit(stated != spec.dims.end() ? stated->second
                                  : port.shape.empty()      ? Dims{}
                                                            : RowsOf(port),
                                  port);
  if (!dims.ok()) return dims.status();
  const auto features = spec.inputs.find(port.name);
  Input input{port, *std::move(dims),
              features == spec.inputs.end() ? std::vector{port.name} : features->second};
  for (const Dim& dim : input.dims) {
    if (dim.axis == Axis::kItems) {
      input.per_item = true;
    } else if (!IsOpen(dim.size)) {
      input.width *= dim.size;
    } else if (std::exchange(input.any_width, true)) {
      return Invalid("the input ", Describe(port), " may leave only one length or width open. In its dims, ",
                     "write a width's size as a number");
    }
  }
  absl::Status fits = CheckFeatures(input);
  fits.Update(CheckSample(spec, input));
  if (!fits.ok()) return fits;
  return input;
}

absl::StatusOr<Output> DeclareOutput(const ScorerSpec& spec, const Port& port, const std::string& key) {
  const auto stated = spec.dims.find(key);
  absl::StatusOr<Dims> dims = stated == spec.dims.end() ? RowsOfScores(port) : stated->second;
  // A model need not give its output's shape. Each run is checked anyway.
  if (stated != spec.dims.end() && !port.shape.empty()) dims = Fit(*dims, port);
  if (!dims.ok()) return dims.status();
  const std::string subject = absl::StrCat("the output ", Describe(port));
  if (FindAxis(*dims, Axis::kItems) == nullptr || FindAxis(*dims, Axis::kLength) != nullptr)
    return Invalid("the dims of ", subject, R"( need "items", and can have no "length")", kItemsHint);
  const int64_t columns = FixedWidth(*dims);
  const auto open = std::ranges::count(*dims, Dim{Axis::kWidth});
  // An open dimension could be the items' again, whose first column would pass for scores.
  if (open > 1 || (open == 1 && (spec.column || columns > 1))) {
    return Invalid(subject, " leaves its width open. State it as a number, as in ", DimsKey(key),
                   R"( = ["items", 3])");
  }
  if (spec.column && *spec.column >= columns)
    return Invalid(subject, " needs a column ", *spec.column, ", counting from 0");
  if (!spec.column && columns > 2)
    return Invalid(subject, " has ", columns, " values for each item. ", ColumnToAdd(columns));
  return Output{port, *std::move(dims), spec.column};
}

absl::StatusOr<int> FindFixedItems(const std::vector<Input>& inputs) {
  if (std::ranges::none_of(inputs, &Input::per_item))
    return Invalid(R"(no input has "items" in its dims)", kItemsHint);
  int64_t fixed = 0;
  for (const Input& input : inputs) {
    const Dim* items = FindAxis(input.dims, Axis::kItems);
    if (items == nullptr || IsOpen(items->size)) continue;
    if (fixed > 0 && fixed != items->size)
      return Invalid("the input ", Describe(input.port), " holds ", items->size, " items, and another ",
                     fixed);
    fixed = items->size;
  }
  return static_cast<int>(fixed);
}

absl::Status CheckListwise(const ScorerSpec& spec, int fixed_items) {
  if (spec.listwise == true && fixed_items == 1)
    return Invalid("it is to be listwise, but takes one item at a time");
  if (spec.listwise || (fixed_items == 0 && !spec.batch_items)) return absl::OkStatus();
  return Invalid(
      fixed_items > 0 ? absl::StrCat("it takes exactly ", fixed_items, " items") : "it has batch_items",
      ", and no list is split or padded unless `listwise` is stated. ", ListwiseToAdd());
}

// A model that was trained on zero padding has the same graph as one that takes it for items.
absl::Status CheckPadding(const ScorerSpec& spec, const Declaration& declaration) {
  const auto has_mask = [](const Input& input) { return std::ranges::count(input.features, "$mask") > 0; };
  if (spec.listwise != true || declaration.fixed_items == 0 || spec.zero_padding ||
      std::ranges::any_of(declaration.inputs, has_mask)) {
    return absl::OkStatus();
  }
  return Invalid("it compares exactly ", declaration.fixed_items,
                 " items and has no $mask, so it would take the zeros that pad a shorter list for items. ",
                 PaddingToAdd());
}

}  // namespace

int64_t Input::Entries(int64_t values) const {
  const Dim* length = FindAxis(dims, Axis::kLength);
  if (length == nullptr) return 1;
  return IsOpen(length->size) ? values / width : length->size;
}

absl::StatusOr<Declaration> Declare(const ScorerSpec& spec, const Signature& signature) {
  const std::vector<Port>& ports = signature.inputs;
  if (ports.empty()) return Invalid("the model declares no inputs");
  if (const auto other = std::ranges::find(ports, Element::kOther, &Port::type); other != ports.end())
    return Invalid("the input '", other->name, "' is no tensor of plain numbers or strings");
  const absl::StatusOr<Port> scores = PickOutput(spec, signature.outputs);
  if (!scores.ok()) return scores.status();
  const std::string output_key = KeyOfOutput(spec, ports, *scores);
  if (absl::Status named = CheckNames(spec, ports, output_key); !named.ok()) return named;
  const auto is_declared = [&](const Port& port) {
    return port.shape.empty() || spec.dims.contains(port.name);
  };
  if (!TakesOnlyRows(ports) && !(std::ranges::all_of(ports, is_declared) && spec.dims.contains(output_key)))
    return Invalid("its dimensions are not declared. ", DimsToAdd(spec, ports, *scores, output_key));

  Declaration declaration;
  for (const Port& port : ports) {
    absl::StatusOr<Input> input = DeclareInput(spec, port);
    if (!input.ok()) return input.status();
    declaration.inputs.push_back(*std::move(input));
  }
  const absl::StatusOr<int> fixed_items = FindFixedItems(declaration.inputs);
  if (!fixed_items.ok()) return fixed_items.status();
  declaration.fixed_items = *fixed_items;
  absl::StatusOr<Output> output = DeclareOutput(spec, *scores, output_key);
  if (!output.ok()) return output.status();
  declaration.output = *std::move(output);
  if (absl::Status stated = CheckListwise(spec, *fixed_items); !stated.ok()) return stated;
  if (absl::Status padded = CheckPadding(spec, declaration); !padded.ok()) return padded;
  return declaration;
}

}  // namespace tariff::models
