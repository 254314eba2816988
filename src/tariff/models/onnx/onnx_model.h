#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "tariff/models/model.h"

namespace tariff::models {

// A session of ONNX Runtime that uses no threads of its own, since a lane's time is what is metered.
absl::StatusOr<std::unique_ptr<Model>> LoadOnnxBytes(const std::string& bytes);
absl::StatusOr<std::unique_ptr<Model>> LoadOnnxFile(const std::filesystem::path& file);

}  // namespace tariff::models
