#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <string>

#include "absl/status/statusor.h"

namespace tariff::models {

// The files of a graph's external data, by their paths from its folder. Each has the SHA-1 that the graph
// states for it in hex, or nothing.
using DataFiles = std::map<std::filesystem::path, std::string>;

// Only that checksum ties a graph to one version of its data, and exporters write none. A copy that pauses
// between the two files, in either order, would pair one version's graph with the other's weights. These two
// give Unavailable for such a pair, since the copy may yet end.

// For data with a checksum, which has been copied to `copy`.
absl::Status CheckDigest(const std::filesystem::path& location, const std::filesystem::path& copy,
                         const std::string& checksum);
// The other data must have been written when the graph in `file` was, give or take the time of a copy.
absl::Status CheckWrittenTogether(const std::filesystem::path& file, const DataFiles& data);

// Times cannot tell versions apart that follow each other closely. So for as long as this process runs, a
// name of external data stays with the contents and the graph that it was first loaded with.
//
// That first load may itself have come in the middle of a copy. If a file is then replaced by one that was
// written nearer in time to its counterpart, the name is in doubt, and neither pairing may serve.
class DataNames {
 public:
  // When a graph and one file of its data were last written.
  struct Written {
    std::chrono::nanoseconds graph{};
    std::chrono::nanoseconds data{};
  };

  // `graph` is the contents of `file`.
  DataNames(const std::filesystem::path& file, const std::string& graph);

  // Fails if `location` was loaded with other contents than those of `copy`, or with another graph, or is in
  // doubt.
  absl::Status Add(const std::filesystem::path& location, const std::filesystem::path& copy);
  // The model has loaded.
  void Remember() const;
  // Whether a later load has put one of these names in doubt.
  bool InDoubt() const;

 private:
  // Links are resolved, so another folder that is swapped in has names of its own.
  std::string folder_;
  std::filesystem::path file_;
  size_t graph_hash_;
  std::map<std::string, size_t> hashes_;
  std::map<std::string, Written> written_;
};

}  // namespace tariff::models
