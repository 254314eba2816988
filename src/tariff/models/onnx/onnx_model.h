#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "tariff/models/model.h"

namespace tariff::models {

// By the output of each ZipMap: where each of its classes comes when they are sorted, as a map has them.
using ClassPlaces = std::map<std::string, std::vector<size_t>>;

// A session of ONNX Runtime that uses no threads of its own, since a lane's time is what is metered.
absl::StatusOr<std::unique_ptr<Model>> LoadOnnxBytes(const std::string& bytes, const ClassPlaces& classes);
absl::StatusOr<std::unique_ptr<Model>> LoadOnnxFile(const std::filesystem::path& file,
                                                    const ClassPlaces& classes);

}  // namespace tariff::models
