#include "tariff/models/onnx/empty_guards.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/models/empty_lists.h"

namespace tariff::models {
namespace {

using references::Attribute;
using references::Node;
using Nodes = google::protobuf::RepeatedPtrField<Node>;

// journal/bugs/a-model-emptied-its-own-list.md says how these were found.
constexpr std::array<std::string_view, 11> kFragile = {
    "ConvTranspose", "DynamicQuantizeLSTM",   "Einsum", "GatherND", "GridSample",
    "GRU",           "InstanceNormalization", "LRN",    "LSTM",     "RNN",
    "RoiAlign"};
// ONNX's numbers for two types of element, and for an attribute that is one whole number.
constexpr int kInt64 = 7;
constexpr int kBool = 9;
constexpr int kWholeAttribute = 2;

// -1 also where a function takes it from its caller.
std::optional<int64_t> AxisOf(const Node& node) {
  const auto axis = std::ranges::find(node.attributes(), "axis", &Attribute::name);
  return axis == node.attributes().end() ? std::nullopt
                                         : std::optional(axis->has_whole() ? axis->whole() : -1);
}

bool IsFragile(const Node& node) {
  if (node.op_type() == "Unique") return AxisOf(node).has_value();
  return std::ranges::count(kFragile, node.op_type()) > 0;
}

class Guards {
 public:
  // NOLINTNEXTLINE(misc-no-recursion): the parser bounds the depth.
  void AddTo(Nodes& nodes) {
    Nodes before;
    before.Swap(&nodes);
    for (Node& node : before) {
      for (Attribute& attribute : *node.mutable_attributes()) {
        if (attribute.has_graph()) AddTo(*attribute.mutable_graph()->mutable_nodes());
      }
      nodes_ = &nodes;
      for (int index = 0; index < node.inputs_size() && IsFragile(node); ++index) {
        if (index == 0 || node.op_type() == "Einsum") node.set_inputs(index, Guard(node, node.inputs(index)));
      }
      nodes.Add(std::move(node));
    }
  }

  bool any() const { return count_ > 0; }

 private:
  // The same tensor, by a shape that depends on a look-up in a list of one. Its index is 1 if `node` would
  // crash.
  std::string Guard(const Node& node, const std::string& tensor) {
    purpose_ = absl::StrCat("the model's ", node.op_type(), " ", kTakesNoEmptyList);
    const std::string shape = Add("Shape", {tensor});
    const std::string index = Cast(WouldCrash(node, shape), kInt64);
    const std::string zero = Add("Gather", {index, index});
    return Add("Reshape", {tensor, Add("Add", {shape, zero})});
  }

  std::string WouldCrash(const Node& node, const std::string& shape) {
    // It takes an empty sequence, but no empty batch, which is its second dimension.
    if (node.op_type().ends_with("LSTM")) return IsEmpty(Add("Gather", {shape, One(shape)}));
    // It takes a list of no rows, but no rows that are empty.
    if (node.op_type() == "Unique" && AxisOf(node) == 0) {
      const std::string one = One(shape);
      const std::string rows = Add("Gather", {shape, Add("Sub", {one, one})});
      return Add("And", {IsEmpty(shape), Add("Not", {IsEmpty(rows)})});
    }
    // A mask may pick nothing from nothing.
    if (node.op_type() == "GatherND" && node.inputs_size() > 1)
      return Add("And", {IsEmpty(shape), Add("Not", {IsEmpty(Add("Shape", {node.inputs(1)}))})});
    return IsEmpty(shape);
  }

  std::string One(const std::string& shape) { return Add("Shape", {Add("Shape", {shape})}); }

  std::string IsEmpty(const std::string& shape) {
    return Add("Not", {Cast(Add("ReduceProd", {shape}), kBool)});
  }

  std::string Cast(const std::string& tensor, int type) {
    std::string output = Add("Cast", {tensor});
    Attribute& to = *nodes_->rbegin()->add_attributes();
    to.set_name("to");
    to.set_type(kWholeAttribute);
    to.set_whole(type);
    return output;
  }

  // Returns the name of its output. An error quotes the node's name, which must be unique.
  std::string Add(const char* op_type, const std::vector<std::string>& inputs) {
    Node& node = *nodes_->Add();
    node.set_op_type(op_type);
    node.set_name(absl::StrCat(purpose_, " (", ++count_, ")"));
    node.mutable_inputs()->Add(inputs.begin(), inputs.end());
    node.add_outputs(node.name());
    return node.name();
  }

  Nodes* nodes_ = nullptr;
  std::string purpose_;
  int count_ = 0;
};

}  // namespace

bool AddEmptyGuards(references::Model& model) {
  Guards guards;
  guards.AddTo(*model.mutable_graph()->mutable_nodes());
  for (references::Function& function : *model.mutable_functions()) guards.AddTo(*function.mutable_nodes());
  return guards.any();
}

}  // namespace tariff::models
