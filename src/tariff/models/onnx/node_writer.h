#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "references.pb.h"

namespace tariff::models {

// Null if the node has none of that name.
const references::Attribute* FindAttribute(const references::Node& node, std::string_view name);
int64_t WholeOf(const references::Node& node, std::string_view attribute, int64_t otherwise);

// How a guard hands a tensor on. Reshape copies nothing, but hides the tensor's sizes from the runtime's
// shape inference, and some operators do not load without them. A copy keeps them.
enum class Handover : uint8_t { kReshape, kCopy };

// What the writers of one model share.
struct Writing {
  int64_t operator_set = 0;
  Handover handover = Handover::kReshape;
  int names = 0;
};

// Appends standard nodes to a graph. Tensors go by their names, and each call returns that of its result.
class NodeWriter {
 public:
  // Each name holds `purpose`, which an error then quotes, and a number that makes it unique.
  NodeWriter(references::Graph& graph, std::string purpose, Writing& writing)
      : graph_(graph), purpose_(std::move(purpose)), writing_(writing) {}

  // For a subgraph of one of its nodes.
  NodeWriter Into(references::Graph& graph) const { return {graph, purpose_, writing_}; }
  int64_t operator_set() const { return writing_.operator_set; }

  std::string Name() const;
  std::string Add(const char* op_type, const std::vector<std::string>& inputs);
  // A node with one output, under a new name.
  std::string Add(references::Node node);
  std::string List(std::span<const int64_t> numbers);
  std::string List(std::initializer_list<int64_t> numbers) { return List(std::span(numbers)); }
  std::string Join(const std::vector<std::string>& lists);
  std::string ToBool(const std::string& tensor);
  std::string ToWhole(const std::string& tensor);
  std::string ToReal(const std::string& tensor);
  std::string IsFull(const std::string& tensor) { return ToBool(Add("Size", {tensor})); }
  std::string IsEmpty(const std::string& tensor) { return Add("Not", {IsFull(tensor)}); }
  // ReduceSum or Squeeze, which take their axes as an input from operator set 13 on. Drops those axes.
  std::string Along(const char* op_type, const std::string& tensor, std::span<const int64_t> axes);
  // The same tensor. The run fails first if `condition`, which is one boolean, is true.
  std::string Unless(const std::string& condition, const std::string& tensor);
  // Gives `output` the value of one of two graphs. Their last nodes make it.
  void Choose(const std::string& condition, references::Graph then, references::Graph otherwise,
              const std::string& output);
  // The whole number `total`, less the size of each tensor in the sequence.
  std::string LessSizesOf(const std::string& total, const std::string& sequence);

  // These are for the node that was added last.
  void Set(const char* attribute, int64_t whole);
  void Set(const char* attribute, std::span<const int64_t> numbers);
  void Rename(const std::string& output) { Last().set_outputs(0, output); }

 private:
  references::Node& Last() { return *graph_.mutable_nodes()->rbegin(); }
  std::string Cast(const std::string& tensor, int type);
  references::Attribute& AddAttribute(const char* name, int type);

  references::Graph& graph_;
  const std::string purpose_;
  Writing& writing_;
};

}  // namespace tariff::models
