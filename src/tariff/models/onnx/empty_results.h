#pragma once

#include <span>

#include "tariff/models/onnx/node_writer.h"

// Nodes that work out an operator's result for an empty input, where ONNX Runtime's kernel does not. Each
// function writes them in the operator's place, and leaves other inputs to the kernel. It writes nothing and
// returns false if it cannot tell the result.
namespace tariff::models {

// The kernels ignore negative axes. The run fails if it needs the mean of nothing, which ONNX leaves
// undefined, or the greatest or least of no whole numbers, which the kernels take for 0.
bool WriteReduction(const references::Node& node, std::span<const int64_t> axes, NodeWriter& writer);
// If MatMul's second operand is empty, the kernel may leave its result unset, or give it a wrong shape.
bool WriteProduct(const references::Node& node, NodeWriter& writer);
// The kernel crashes.
bool WriteEinsum(const references::Node& node, NodeWriter& writer);

}  // namespace tariff::models
