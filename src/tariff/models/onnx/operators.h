#pragma once

#include "references.pb.h"

// What is known of ONNX Runtime's operators and empty tensors. An operator that is in no list may make one,
// and gets none.
namespace tariff::models {

// Whether its outputs have elements whenever its inputs have.
bool KeepsFull(const references::Node& node);
// Whether it gives ONNX's result for empty inputs, or else an error, with any attributes.
// tests/python/test_empty_tensors.py compares each such operator with ONNX's reference.
bool IsRightOnEmpty(const references::Node& node);
// These two are right on only some.
bool IsReduction(const references::Node& node);
// Of two matrices, which are its first inputs. It is right unless the second is empty.
bool IsProduct(const references::Node& node);

}  // namespace tariff::models
