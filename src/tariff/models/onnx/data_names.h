#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "absl/status/statusor.h"

namespace tariff::models {

// Nothing in an ONNX file ties it to one version of its external data. A copy that pauses between the two
// files, in either order, would pair one version's graph with the other's weights. So for as long as this
// process runs, a name of external data stays with the contents and the graph that it was first loaded with.
class DataNames {
 public:
  // `graph` is the contents of `file`.
  DataNames(const std::filesystem::path& file, const std::string& graph);

  // Fails if `location` was loaded with other contents than those of `copy`, or with another graph.
  absl::Status Add(const std::filesystem::path& location, const std::filesystem::path& copy);
  // The model has loaded.
  void Remember() const;

 private:
  // Links are resolved, so another folder that is swapped in has names of its own.
  std::string folder_;
  std::string file_name_;
  size_t graph_hash_;
  std::map<std::string, size_t> hashes_;
};

}  // namespace tariff::models
