#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/models/dims.h"

namespace tariff::models {

inline constexpr const char* kManifestName = "models.toml";
// The most items in a call that requests share. A call's fixed cost is negligible long before that.
inline constexpr int kMostBatchItems = 4096;

// One item's values for an input, or one request's if it has no items. Only one list is filled.
struct Sample {
  std::vector<double> numbers;
  std::vector<std::string> strings;

  bool operator==(const Sample&) const = default;
};

// One `[scorers.NAME]` of the manifest. docs/models.md describes each key.
struct ScorerSpec {
  // Either a file, or a server with its name and version of the model.
  std::string file;
  std::string server;
  std::string model;
  std::string version;
  // How many calls the server runs at once, over all of its models.
  int server_calls = 1;
  // By input: the features that fill it, side by side. An input that is absent takes the one of its own name.
  std::map<std::string, std::vector<std::string>> inputs;
  // By input: what to warm up with, in place of made-up values.
  std::map<std::string, Sample> samples;
  // By input, and for the output. Each has at most one dimension of items, and one length.
  std::map<std::string, Dims> dims;
  std::string output;
  std::optional<int> column;
  // Only `false` lets requests share a run, since no test can show that items are independent.
  std::optional<bool> listwise;
  std::optional<int> batch_items;
  // A listwise model of a fixed length needs no `$mask`.
  bool zero_padding = false;
  // The inputs of a listwise model that may get the same context for each item.
  std::vector<std::string> repeated;

  bool operator==(const ScorerSpec&) const = default;
};

struct Manifest {
  int answer_items = 10;
  // Of the products that state their own.
  std::map<std::string, int> products_answer_items;
  // Never empty. Those under `[products.NAME]` are keyed PRODUCT/SCORER.
  std::map<std::string, ScorerSpec> scorers;
};

// An error starts with `path` and the line.
absl::StatusOr<Manifest> ParseManifest(const std::string& text, const std::string& path);

}  // namespace tariff::models
