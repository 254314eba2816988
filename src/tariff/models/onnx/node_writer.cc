#include "tariff/models/onnx/node_writer.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tariff::models {
namespace {

using references::Attribute;
using references::Graph;
using references::Node;

// ONNX's numbers for types of elements, and of attributes.
constexpr int kFloat = 1;
constexpr int kInt64 = 7;
constexpr int kBool = 9;
constexpr int kWholeAttribute = 2;
constexpr int kTensorAttribute = 4;
constexpr int kGraphAttribute = 5;
constexpr int kListAttribute = 7;
constexpr int64_t kFirstSetWithAxesAsInput = 13;

}  // namespace

const Attribute* FindAttribute(const Node& node, std::string_view name) {
  const auto found = std::ranges::find(node.attributes(), name, &Attribute::name);
  return found == node.attributes().end() ? nullptr : &*found;
}

int64_t WholeOf(const Node& node, std::string_view attribute, int64_t otherwise) {
  const Attribute* found = FindAttribute(node, attribute);
  return found == nullptr ? otherwise : found->whole();
}

std::string NodeWriter::Name() const { return absl::StrCat(purpose_, " (", ++writing_.names, ")"); }

std::string NodeWriter::Add(const char* op_type, const std::vector<std::string>& inputs) {
  Node node;
  node.set_op_type(op_type);
  node.mutable_inputs()->Add(inputs.begin(), inputs.end());
  return Add(std::move(node));
}

std::string NodeWriter::Add(Node node) {
  std::string name = Name();
  if (node.name().empty()) node.set_name(name);
  node.clear_outputs();
  node.add_outputs(name);
  *graph_.add_nodes() = std::move(node);
  return name;
}

std::string NodeWriter::List(std::span<const int64_t> numbers) {
  std::string name = Add("Constant", {});
  references::Tensor& tensor = *AddAttribute("value", kTensorAttribute).mutable_tensor();
  tensor.set_type(kInt64);
  tensor.add_dims(std::ssize(numbers));
  tensor.mutable_ints()->Add(numbers.begin(), numbers.end());
  return name;
}

std::string NodeWriter::Join(const std::vector<std::string>& lists) {
  std::string name = Add("Concat", lists);
  Set("axis", 0);
  return name;
}

std::string NodeWriter::Cast(const std::string& tensor, int type) {
  std::string name = Add("Cast", {tensor});
  Set("to", type);
  return name;
}

std::string NodeWriter::ToBool(const std::string& tensor) { return Cast(tensor, kBool); }

std::string NodeWriter::ToWhole(const std::string& tensor) { return Cast(tensor, kInt64); }

std::string NodeWriter::ToReal(const std::string& tensor) { return Cast(tensor, kFloat); }

std::string NodeWriter::Along(const char* op_type, const std::string& tensor, std::span<const int64_t> axes) {
  const bool as_input = operator_set() >= kFirstSetWithAxesAsInput;
  std::string name = as_input ? Add(op_type, {tensor, List(axes)}) : Add(op_type, {tensor});
  if (!as_input) Set("axes", axes);
  if (Last().op_type() != "Squeeze") Set("keepdims", 0);
  return name;
}

// The result waits for a look-up in a list of one, whose index is the condition.
std::string NodeWriter::Unless(const std::string& condition, const std::string& tensor) {
  const std::string index = ToWhole(condition);
  const std::string zero = Add("Gather", {List({0}), index});
  if (writing_.handover == Handover::kReshape)
    return Add("Reshape", {tensor, Add("Add", {Add("Shape", {tensor}), zero})});
  Graph then;
  Graph otherwise;
  for (Graph* branch : {&then, &otherwise}) Into(*branch).Add("Identity", {tensor});
  std::string name = Name();
  Choose(ToBool(zero), std::move(then), std::move(otherwise), name);
  return name;
}

std::string NodeWriter::LessSizesOf(const std::string& total, const std::string& sequence) {
  Graph body;
  body.set_name(Name());
  const auto scalar = [&](int type) {
    references::Value& input = *body.add_inputs();
    input.set_name(Name());
    input.mutable_type()->mutable_tensor()->set_element(type);
    input.mutable_type()->mutable_tensor()->mutable_shape();
    return input.name();
  };
  const std::string turn = scalar(kInt64);
  const std::string again = scalar(kBool);
  const std::string left = scalar(kInt64);
  NodeWriter inner = Into(body);
  const std::string size = inner.Add("Size", {inner.Add("SequenceAt", {sequence, turn})});
  for (const std::string& output : {inner.Add("Identity", {again}), inner.Add("Sub", {left, size})})
    body.add_outputs()->set_name(output);
  std::string name = Add("Loop", {Add("SequenceLength", {sequence}), "", total});
  AddAttribute("body", kGraphAttribute).mutable_graph()->Swap(&body);
  return name;
}

void NodeWriter::Choose(const std::string& condition, Graph then, Graph otherwise,
                        const std::string& output) {
  Add("If", {condition});
  Rename(output);
  for (const auto& [attribute, branch] : {std::pair("then_branch", &then), {"else_branch", &otherwise}}) {
    branch->set_name(Name());
    branch->add_outputs()->set_name(branch->nodes().rbegin()->outputs(0));
    AddAttribute(attribute, kGraphAttribute).mutable_graph()->Swap(branch);
  }
}

void NodeWriter::Set(const char* attribute, int64_t whole) {
  AddAttribute(attribute, kWholeAttribute).set_whole(whole);
}

void NodeWriter::Set(const char* attribute, std::span<const int64_t> numbers) {
  AddAttribute(attribute, kListAttribute).mutable_ints()->Add(numbers.begin(), numbers.end());
}

Attribute& NodeWriter::AddAttribute(const char* name, int type) {
  Attribute& attribute = *Last().add_attributes();
  attribute.set_name(name);
  attribute.set_type(type);
  return attribute;
}

}  // namespace tariff::models
