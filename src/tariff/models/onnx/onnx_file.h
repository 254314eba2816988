#pragma once

#include <memory>

#include "tariff/models/manifest.h"
#include "tariff/models/model.h"

namespace tariff::models {

// An ONNX file with its external data. Its models run in ONNX Runtime, on the thread that calls them.
std::unique_ptr<ModelSource> OpenOnnxFile(const ScorerSpec& spec);

}  // namespace tariff::models
