#pragma once

#include <set>
#include <string>

#include "references.pb.h"
#include "tariff/models/onnx/node_writer.h"

// On an empty tensor, some of ONNX Runtime's kernels crash, and some give a wrong result or leave it unset. A
// model can make one of any request, as by dropping padding. The invariant: a kernel gets an empty tensor
// only if it is known to be right on it. Otherwise other nodes work the result out, or the run fails.
namespace tariff::models {

// `lists` names the inputs that may be empty.
bool MayHaveEmptyTensors(const references::Model& model, const std::set<std::string>& lists);

// For a model that the runtime has optimized, and will not optimize again, so that each node is a kernel.
void AddEmptyGuards(references::Model& model, const std::set<std::string>& lists, Handover handover);

}  // namespace tariff::models
