#include "tariff/models/onnx/empty_results.h"

#include <algorithm>
#include <numeric>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"

namespace tariff::models {
namespace {

using references::Graph;
using references::Node;

// The operator set from which on all of these nodes exist.
constexpr int64_t kFirstUsableSet = 11;

Graph Alone(const Node& node, const NodeWriter& writer) {
  Graph graph;
  writer.Into(graph).Add(node);
  return graph;
}

// A list of no elements, of the tensor's type.
std::string NoneOf(const std::string& tensor, NodeWriter& writer) {
  return writer.Add("Gather", {writer.Add("Reshape", {tensor, writer.List({-1})}), writer.List({})});
}

}  // namespace

bool WriteReduction(const Node& node, std::span<const int64_t> axes, NodeWriter& writer) {
  if (writer.operator_set() < kFirstUsableSet) return false;
  Graph graph;
  NodeWriter empty = writer.Into(graph);
  const std::string& input = node.inputs(0);
  const std::string& type = node.op_type();
  const std::string of_nothing = empty.Add(type.c_str(), {input});
  std::string result = of_nothing;
  if (!axes.empty()) {
    const std::string ones = empty.List(std::vector<int64_t>(axes.size(), 1));
    const std::string shape =
        empty.Add("ScatterElements", {empty.Add("Shape", {input}), empty.List(axes), ones});
    result = empty.Add("Expand", {result, shape});
  }
  if (WholeOf(node, "keepdims", 1) == 0)
    result = axes.empty() ? empty.Add("Squeeze", {result}) : empty.Along("Squeeze", result, axes);
  if (type == "ReduceMean") empty.Unless(empty.IsFull(result), result);
  if (type == "ReduceMax" || type == "ReduceMin") {
    const std::string zero = empty.Add("Not", {empty.ToBool(empty.Add("Squeeze", {of_nothing}))});
    empty.Unless(empty.Add("And", {zero, empty.IsFull(result)}), result);
  }
  writer.Choose(writer.IsFull(input), Alone(node, writer), std::move(graph), node.outputs(0));
  return true;
}

// Whatever elements the result has are 0. The slices also fit an operand that is a vector.
bool WriteProduct(const Node& node, NodeWriter& writer) {
  const auto transposes = [](const references::Attribute& it) {
    return it.name().starts_with("trans") && it.whole() != 0;
  };
  if ((node.op_type() != "MatMul" && node.op_type() != "FusedMatMul") ||
      std::ranges::any_of(node.attributes(), transposes) || writer.operator_set() < kFirstUsableSet)
    return false;
  Graph graph;
  NodeWriter empty = writer.Into(graph);
  const auto slice = [&](const std::string& list, int64_t begin, int64_t end = INT64_MAX) {
    return empty.Add("Slice", {list, empty.List({begin}), empty.List({end})});
  };
  const std::string left = empty.Add("Shape", {node.inputs(0)});
  const std::string right = empty.Add("Shape", {node.inputs(1)});
  std::string none = NoneOf(node.inputs(0), empty);
  const std::string zero = empty.Along("ReduceSum", none, {{0}});
  for (const std::string& shape : {left, right})
    none = empty.Add("Expand", {none, empty.Join({slice(shape, 0, -2), empty.List({1})})});
  const std::string batch = slice(empty.Add("Shape", {none}), 0, -1);
  const std::string shape = empty.Join({batch, slice(left, -2, -1), slice(slice(right, 1), -1)});
  const std::string misfit = empty.ToBool(empty.Add("Sub", {slice(left, -1), slice(slice(right, -2), 0, 1)}));
  empty.Unless(misfit, empty.Add("Expand", {zero, shape}));
  writer.Choose(writer.IsFull(node.inputs(1)), Alone(node, writer), std::move(graph), node.outputs(0));
  return true;
}

// The result is a sum of no terms, over a tensor with an axis for each letter, and a last one of size 0.
// Expanding that to each operand's sizes also checks that they agree.
bool WriteEinsum(const Node& node, NodeWriter& writer) {
  const references::Attribute* stated = FindAttribute(node, "equation");
  std::string equation = stated != nullptr ? stated->text() : "";
  std::erase(equation, ' ');
  const std::vector<std::string> sides = absl::StrSplit(equation, "->");
  const std::vector<std::string> terms = absl::StrSplit(sides.front(), ',');
  if (sides.size() != 2 || std::ssize(terms) != node.inputs_size()) return false;
  std::string letters = sides.back();
  for (const std::string& term : terms) {
    for (const char letter : term) {
      if (!absl::ascii_isalpha(letter) || std::ranges::count(term, letter) > 1) return false;
      if (letters.find(letter) == std::string::npos) letters += letter;
    }
  }
  Graph graph;
  NodeWriter empty = writer.Into(graph);
  std::string none = NoneOf(node.inputs(0), empty);
  std::string full;
  for (int index = 0; index < node.inputs_size(); ++index) {
    const std::string& term = terms[index];
    std::vector<int64_t> places;
    for (const char letter : letters + ' ')
      places.push_back(static_cast<int64_t>(std::min(term.find(letter), term.size())));
    const std::string sizes = empty.Join({empty.Add("Shape", {node.inputs(index)}), empty.List({1})});
    none = empty.Add("Expand", {none, empty.Add("Gather", {sizes, empty.List(places)})});
    const std::string own = writer.IsFull(node.inputs(index));
    full = index == 0 ? own : writer.Add("And", {full, own});
  }
  std::vector<int64_t> summed(letters.size() + 1 - sides.back().size());
  std::iota(summed.begin(), summed.end(), sides.back().size());
  empty.Along("ReduceSum", none, summed);
  writer.Choose(full, Alone(node, writer), std::move(graph), node.outputs(0));
  return true;
}

}  // namespace tariff::models
