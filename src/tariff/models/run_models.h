#pragma once

#include <filesystem>

#include "tariff/models/manifest.h"
#include "tariff/models/model.h"
#include "tariff/node/host/run_host.h"

namespace tariff::models {

using FileOpener = std::unique_ptr<ModelSource> (*)(const ScorerSpec& spec);

// Serves the models that the folder's manifest lists, as RunHost serves a ranker, and follows their changes.
//
// Only the program tariff-host-onnx links ONNX Runtime, which is large and may bring a C++ library of its
// own, and only that passes `open_file`. Any other program gives way to it, if it lies in the same folder.
absl::Status RunModelHost(HostOptions options, const std::filesystem::path& folder, FileOpener open_file);

}  // namespace tariff::models
