#pragma once

#include "tariff/models/warm_up.h"

namespace tariff::models {

// Whether a request may give the model an empty list. Some of ONNX Runtime's kernels crash on one, so a child
// process tries that first. A server cannot be tried without risk, and gets none.
bool SurvivesEmptyLists(const Checked& model);

}  // namespace tariff::models
