#include "tariff/models/onnx/node_writer.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tariff::models {
namespace {

using references::Attribute;
using references::Graph;
using references::Node;

// ONNX's numbers for types of elements, and of attributes.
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

std::string NodeWriter::Name() const { return absl::StrCat(purpose_, " (", ++count_, ")"); }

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

std::string NodeWriter::ToBool(const std::string& tensor) {
  std::string name = Add("Cast", {tensor});
  Set("to", kBool);
  return name;
}

std::string NodeWriter::ToWhole(const std::string& tensor) {
  std::string name = Add("Cast", {tensor});
  Set("to", kInt64);
  return name;
}

std::string NodeWriter::Along(const char* op_type, const std::string& tensor, std::span<const int64_t> axes) {
  const bool as_input = operator_set_ >= kFirstSetWithAxesAsInput;
  std::string name = as_input ? Add(op_type, {tensor, List(axes)}) : Add(op_type, {tensor});
  if (!as_input) Set("axes", axes);
  if (Last().op_type() != "Squeeze") Set("keepdims", 0);
  return name;
}

// The shape depends on a look-up in a list of one, whose index is the condition. A 0 in it keeps the size.
std::string NodeWriter::Unless(const std::string& condition, const std::string& tensor) {
  const std::string index = ToWhole(condition);
  const std::string zero = Add("Gather", {List({0}), index});
  return Add("Reshape", {tensor, Add("Add", {Add("Shape", {tensor}), zero})});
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
