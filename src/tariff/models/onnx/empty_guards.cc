#include "tariff/models/onnx/empty_guards.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/models/empty_lists.h"
#include "tariff/models/onnx/empty_results.h"
#include "tariff/models/onnx/node_writer.h"
#include "tariff/models/onnx/operators.h"

namespace tariff::models {
namespace {

using references::Attribute;
using references::Graph;
using references::Node;
using references::Tensor;

// A model of an earlier set is raised to this one. Of the earlier operators that the runtime has kernels for,
// only Reshape differs in it.
constexpr int64_t kFirstSetForGuards = 7;

bool IsEmpty(const Tensor& tensor) { return std::ranges::count(tensor.dims(), 0) > 0; }

// Whether an empty constant there only stands for an input that is left out, or for a scalar's shape.
bool TakesEmptyConstant(const Node& node, int input) {
  return input > 0 && (node.op_type() == "Resize" || node.op_type() == "Reshape" || IsReduction(node));
}

// What a graph's nodes can see of its tensors, and of the outer graphs'.
struct Scope {
  std::set<std::string> maybe_empty;
  std::map<std::string, const Tensor*> constants{};

  bool MayBeEmpty(const Node& node, int input) const {
    const std::string& name = node.inputs(input);
    return maybe_empty.contains(name) && !(constants.contains(name) && TakesEmptyConstant(node, input));
  }

  bool MayGetEmpty(const Node& node) const {
    for (int input = 0; input < node.inputs_size(); ++input) {
      if (MayBeEmpty(node, input)) return true;
    }
    return false;
  }

  Scope Inside(const Graph& subgraph) const {
    Scope inner = *this;
    for (const references::Value& input : subgraph.inputs()) {
      inner.maybe_empty.insert(input.name());
      inner.constants.erase(input.name());
    }
    return inner;
  }

  // None stands for all. Nothing if they are not constant, or if it reduces along no axis.
  std::optional<std::vector<int64_t>> AxesOf(const Node& reduction) const {
    std::optional<std::vector<int64_t>> axes = StatedAxes(reduction);
    return axes && axes->empty() && WholeOf(reduction, "noop_with_empty_axes", 0) != 0 ? std::nullopt : axes;
  }

  std::optional<std::vector<int64_t>> StatedAxes(const Node& reduction) const {
    if (const Attribute* axes = FindAttribute(reduction, "axes"))
      return std::vector(axes->ints().begin(), axes->ints().end());
    if (reduction.inputs_size() < 2 || reduction.inputs(1).empty()) return std::vector<int64_t>();
    const auto found = constants.find(reduction.inputs(1));
    if (found == constants.end() || !found->second->external_data().empty()) return std::nullopt;
    const Tensor& tensor = *found->second;
    if (tensor.raw().empty()) return std::vector(tensor.ints().begin(), tensor.ints().end());
    std::vector<int64_t> axes(tensor.raw().size() / sizeof(int64_t));
    std::memcpy(axes.data(), tensor.raw().data(), axes.size() * sizeof(int64_t));
    return axes;
  }
};

// Whether the kernel is right on whatever this node can get.
bool NeedsNoGuard(const Node& node, const Scope& scope, bool ends_loop) {
  const std::string& type = node.op_type();
  if (!scope.MayGetEmpty(node) || IsRightOnEmpty(node)) return true;
  if (IsProduct(node)) {
    // Gemm forgets `beta` in a sum of no terms.
    const Attribute* beta = FindAttribute(node, "beta");
    return !scope.MayBeEmpty(node, 1) || (type.ends_with("Gemm") && (beta == nullptr || beta->real() == 1));
  }
  if (type == "Unique") return FindAttribute(node, "axis") == nullptr;
  const std::optional<std::vector<int64_t>> axes = IsReduction(node) ? scope.AxesOf(node) : std::nullopt;
  if (!axes || std::ranges::any_of(*axes, [](int64_t axis) { return axis < 0; })) return false;
  // ONNX gives the mean of nothing no value. But PyTorch's EmbeddingBag is a loop of means, and counts on 0.
  return type == "ReduceMean" ? ends_loop : type != "ReduceMax" && type != "ReduceMin";
}

bool WriteInItsPlace(const Node& node, const Scope& scope, NodeWriter& writer) {
  if (node.op_type() == "Einsum") return WriteEinsum(node, writer);
  if (IsProduct(node)) return WriteProduct(node, writer);
  const std::optional<std::vector<int64_t>> axes = IsReduction(node) ? scope.AxesOf(node) : std::nullopt;
  return axes && WriteReduction(node, *axes, writer);
}

// The condition on which that input fails the run. Empty if there is none.
std::string IsTooEmpty(const Node& node, int index, NodeWriter& writer) {
  const std::string& type = node.op_type();
  const std::string& input = node.inputs(index);
  // A sequence or an optional has no shape to look at, and these kernels compute nothing from its tensors.
  const bool holds_tensors =
      type.starts_with("Sequence") || (type.starts_with("Optional") && type != "Optional");
  if (index == 0 ? holds_tensors : type == "GatherND" || type == "TopK") return "";
  std::string empty = writer.IsEmpty(input);
  // A mask may pick nothing from nothing.
  if (type == "GatherND") return writer.Add("And", {empty, writer.IsFull(node.inputs(1))});
  if (type != "Unique" && type != "TopK") return empty;
  // These take a list of no entries, but no entries that are empty.
  const std::string axis = writer.List({WholeOf(node, "axis", -1)});
  return writer.Add("And",
                    {empty, writer.ToBool(writer.Add("Gather", {writer.Add("Shape", {input}), axis}))});
}

void GuardInputs(Node& node, const Scope& scope, NodeWriter& writer) {
  for (int input = 0; input < node.inputs_size(); ++input) {
    const std::string fails = scope.MayBeEmpty(node, input) ? IsTooEmpty(node, input, writer) : "";
    if (!fails.empty()) node.set_inputs(input, writer.Unless(fails, node.inputs(input)));
  }
}

// Pad leaves its result unset if it is to reflect as many entries as an axis has, or more.
void GuardReflection(Node& pad, NodeWriter& writer) {
  const Attribute* mode = FindAttribute(pad, "mode");
  if (pad.op_type() != "Pad" || mode == nullptr || mode->text() != "reflect") return;
  const Attribute* stated = FindAttribute(pad, "pads");
  const std::string pads = stated != nullptr
                               ? writer.List(std::vector(stated->ints().begin(), stated->ints().end()))
                               : pad.inputs(1);
  std::string sizes = writer.Add("Shape", {pad.inputs(0)});
  if (pad.inputs_size() > 3 && !pad.inputs(3).empty()) sizes = writer.Add("Gather", {sizes, pad.inputs(3)});
  // Early operator sets compare only reals.
  const std::string spare = writer.ToReal(writer.Add("Sub", {writer.Join({sizes, sizes}), pads}));
  const std::string fits = writer.Add(
      "Or", {writer.ToBool(writer.Add("Relu", {spare})), writer.Add("Not", {writer.ToBool(pads)})});
  const std::string misfits = writer.Along("ReduceSum", writer.ToReal(writer.Add("Not", {fits})), {{0}});
  pad.set_inputs(0, writer.Unless(writer.ToBool(misfits), pad.inputs(0)));
}

// Reshape's shape was an attribute at first.
void RaiseReshape(Node& reshape, NodeWriter& writer) {
  const Attribute* shape = FindAttribute(reshape, "shape");
  if (reshape.op_type() != "Reshape" || shape == nullptr) return;
  reshape.add_inputs(writer.List(std::vector(shape->ints().begin(), shape->ints().end())));
  reshape.clear_attributes();
}

// Concat takes an empty part of any shape, and leaves the room for it unset.
std::string HasGaps(const Node& concat, NodeWriter& writer) {
  std::string unset = writer.Add("Size", {concat.outputs(0)});
  if (concat.op_type() == "ConcatFromSequence")
    return writer.ToBool(writer.LessSizesOf(unset, concat.inputs(0)));
  for (const std::string& part : concat.inputs())
    unset = writer.Add("Sub", {unset, writer.Add("Size", {part})});
  return writer.ToBool(unset);
}

// Adds the node, and guards for those of its outputs that can be wrong.
void WriteChecked(Node node, const Scope& scope, Graph& graph, NodeWriter& writer) {
  const bool joins =
      (node.op_type() == "Concat" || node.op_type() == "ConcatFromSequence") && scope.MayGetEmpty(node);
  int first = joins ? 0 : node.outputs_size();
  // A loop that never ran can only guess the shape of what it stacks.
  if (node.op_type() == "Loop") first = std::max(node.inputs_size() - 2, 0);
  const auto outputs = node.outputs();
  for (int output = first; output < outputs.size(); ++output) node.set_outputs(output, writer.Name());
  const Node& written = *graph.add_nodes() = std::move(node);
  for (int output = first; output < outputs.size(); ++output) {
    if (outputs[output].empty()) continue;
    const std::string& made = written.outputs(output);
    writer.Unless(joins ? HasGaps(written, writer) : writer.IsEmpty(made), made);
    writer.Rename(outputs[output]);
  }
}

class Guards {
 public:
  explicit Guards(const Writing& writing) : writing_(writing) {}

  // NOLINTNEXTLINE(misc-no-recursion): the parser bounds the depth.
  void AddTo(Graph& graph, Scope scope, bool is_loop) {
    for (const Tensor& tensor : graph.initializers()) {
      scope.constants[tensor.name()] = &tensor;
      if (IsEmpty(tensor)) scope.maybe_empty.insert(tensor.name());
    }
    google::protobuf::RepeatedPtrField<Node> nodes;
    nodes.Swap(graph.mutable_nodes());
    for (Node& node : nodes) {
      const std::string type = node.op_type();
      for (Attribute& attribute : *node.mutable_attributes()) {
        if (attribute.has_graph())
          AddTo(*attribute.mutable_graph(), scope.Inside(attribute.graph()), type == "Loop");
      }
      if (!KeepsFull(node) || (scope.MayGetEmpty(node) && type != "Shape" && type != "Size")) {
        scope.maybe_empty.insert(node.outputs().begin(), node.outputs().end());
        scope.maybe_empty.erase("");
      }
      const bool ends_loop =
          is_loop && node.outputs_size() == 1 &&
          std::ranges::count(graph.outputs(), node.outputs(0), &references::Value::name) > 0;
      NodeWriter writer(graph, absl::StrCat("the model's ", type, " ", kTakesNoEmptyList), writing_);
      RaiseReshape(node, writer);
      if (!NeedsNoGuard(node, scope, ends_loop)) {
        if (WriteInItsPlace(node, scope, writer)) continue;
        GuardInputs(node, scope, writer);
      }
      NodeWriter reflection(graph, "the model's Pad reflects more than a list has", writing_);
      GuardReflection(node, reflection);
      WriteChecked(std::move(node), scope, graph, writer);
    }
  }

 private:
  Writing writing_;
};

}  // namespace

bool MayHaveEmptyTensors(const references::Model& model, const std::set<std::string>& lists) {
  const auto may_empty = [](const Node& node) {
    const Attribute* value = FindAttribute(node, "value");
    return !KeepsFull(node) || (value != nullptr && IsEmpty(value->tensor()));
  };
  return !lists.empty() || std::ranges::any_of(model.graph().nodes(), may_empty) ||
         std::ranges::any_of(model.graph().initializers(), IsEmpty);
}

void AddEmptyGuards(references::Model& model, const std::set<std::string>& lists, Handover handover) {
  Writing writing{.handover = handover};
  for (references::OperatorSet& set : *model.mutable_operator_sets()) {
    if (!set.domain().empty() && set.domain() != "ai.onnx") continue;
    set.set_version(std::max(set.version(), kFirstSetForGuards));
    writing.operator_set = set.version();
  }
  Guards(writing).AddTo(*model.mutable_graph(), {lists}, false);
}

}  // namespace tariff::models
