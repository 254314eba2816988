#pragma once

#include <memory>

#include "tariff/models/manifest.h"
#include "tariff/models/model.h"

namespace tariff::models {

// The spec's model on its server, which speaks the Open Inference Protocol, version 2, over gRPC.
std::unique_ptr<ModelSource> OpenServedModel(const ScorerSpec& spec);

}  // namespace tariff::models
