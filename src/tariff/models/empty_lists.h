#pragma once

#include "tariff/models/warm_up.h"

namespace tariff::models {

// In the error of a run that was stopped before a kernel that would crash.
inline constexpr const char* kTakesNoEmptyList = "takes no empty list";

// Whether a request may give the model an empty list. Some of ONNX Runtime's kernels crash on one, so a child
// process tries that first. A server cannot be tried without risk, and gets none.
bool SurvivesEmptyLists(const Checked& model);

}  // namespace tariff::models
