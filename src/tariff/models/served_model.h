#pragma once

#include <memory>

#include "tariff/models/manifest.h"
#include "tariff/models/model.h"
#include "tariff/net/local_users.h"

namespace tariff::models {

// The spec's model on its server, which speaks the Open Inference Protocol, version 2, over gRPC. At a
// port, only a `trusted` user's server is called.
std::unique_ptr<ModelSource> OpenServedModel(const ScorerSpec& spec, const LocalUsers& trusted);

}  // namespace tariff::models
