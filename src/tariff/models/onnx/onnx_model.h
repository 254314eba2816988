#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "tariff/models/model.h"

namespace tariff::models {

// By the output of each ZipMap: where each of its classes comes when they are sorted, as a map has them.
using ClassPlaces = std::map<std::string, std::vector<size_t>>;

// A model's bytes, or its file if it has external data.
using OnnxSource = std::variant<std::string_view, std::filesystem::path>;

// A session of ONNX Runtime that uses no threads of its own, since a lane's time is what is metered. A model
// that is `optimized` runs node for node as it is.
absl::StatusOr<std::unique_ptr<Model>> LoadOnnx(const OnnxSource& source, const ClassPlaces& classes,
                                                bool optimized);
// Writes the model as a session would run it on this machine. If it comes from a file, its weights go
// beside it. If not, fails as out of range when they outgrow one file.
absl::Status OptimizeOnnx(const OnnxSource& source, const std::filesystem::path& to);

}  // namespace tariff::models
