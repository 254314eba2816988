#pragma once

#include "references.pb.h"

namespace tariff::models {

// Some of ONNX Runtime's kernels crash on an empty tensor, which a model can make of any request, as by
// dropping padding. This puts nodes before each such operator that fail the run instead. They copy no data.
// Returns whether the model has any.
bool AddEmptyGuards(references::Model& model);

}  // namespace tariff::models
