#include "tariff/models/manifest.h"

#include <toml++/toml.h>

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/mesh/candidates.h"
#include "tariff/net/address.h"

namespace tariff::models {
namespace {

// Faults are thrown in toml++'s own form, which carries the line.
[[noreturn]] void Reject(const toml::node& node, const std::string& cause) {
  throw toml::parse_error(cause.c_str(), node.source());
}

std::string TextOf(const toml::node& node, const std::string& key) {
  std::string text = node.value_exact<std::string>().value_or("");
  if (text.empty()) Reject(node, key + " must be a text in quotes");
  return text;
}

int NumberOf(const toml::node& node, const std::string& key, int least, int most) {
  const int64_t number = node.value_exact<int64_t>().value_or(least - 1);
  if (number < least || number > most)
    Reject(node, absl::StrCat(key, " must be a whole number from ", least, " to ", most));
  return static_cast<int>(number);
}

const toml::table& TableOf(const toml::node& node, const std::string& key) {
  if (!node.is_table()) Reject(node, key + " must be a table");
  return *node.as_table();
}

bool TruthOf(const toml::node& node, const std::string& key) {
  if (!node.is_boolean()) Reject(node, key + " must be true or false");
  return node.value_or(false);
}

std::vector<std::string> TextsOf(const toml::node& node, const std::string& key) {
  if (!node.is_array() || node.as_array()->empty()) return {TextOf(node, key)};
  std::vector<std::string> texts;
  for (const toml::node& text : *node.as_array()) texts.push_back(TextOf(text, key));
  return texts;
}

Sample SampleOf(const toml::node& node, const std::string& input) {
  Sample sample;
  const auto add = [&](const toml::node& value) {
    if (value.is_number()) sample.numbers.push_back(value.value_or(0.0));
    if (value.is_string()) sample.strings.push_back(value.value_or(std::string()));
    if (!(value.is_number() ? sample.strings.empty() : value.is_string() && sample.numbers.empty()))
      Reject(node, "the sample of the input " + input + " must be all numbers or all texts");
  };
  if (!node.is_array() || node.as_array()->empty()) {
    add(node);
  } else {
    for (const toml::node& value : *node.as_array()) add(value);
  }
  return sample;
}

Dims DimsOf(const toml::node& node, const std::string& key) {
  if (node.is_table()) Reject(node, key + R"( is a table. Put a name with a dot in quotes: dims."input.1")");
  if (!node.is_array()) Reject(node, key + R"( must be a list, such as ["items", "width"])");
  Dims dims;
  for (const toml::node& dim : *node.as_array()) {
    const auto axis = std::ranges::find(kAxisNames, dim.value_exact<std::string>().value_or(""));
    if (dim.is_integer()) {
      dims.push_back({Axis::kWidth, NumberOf(dim, "a size in " + key, 1, INT32_MAX)});
    } else if (axis != kAxisNames.end()) {
      dims.push_back({static_cast<Axis>(axis - kAxisNames.begin())});
    } else {
      Reject(dim, "each of " + key + R"( must be "items", "batch", "length", "width", or a width's size)");
    }
  }
  if (std::ranges::count(dims, Axis::kItems, &Dim::axis) > 1 ||
      std::ranges::count(dims, Axis::kLength, &Dim::axis) > 1) {
    Reject(node, key + R"( can have only one "items" and one "length")");
  }
  return dims;
}

void ReadKey(const std::string& key, const toml::node& node, ScorerSpec& spec) {
  if (key == "file") {
    spec.file = TextOf(node, key);
  } else if (key == "server") {
    spec.server = TextOf(node, key);
    if (!IsLoopback(spec.server)) Reject(node, "server must be HOST:PORT on loopback, or unix:PATH");
  } else if (key == "model") {
    spec.model = TextOf(node, key);
  } else if (key == "version") {
    spec.version = TextOf(node, key);
  } else if (key == "server_calls") {
    spec.server_calls = NumberOf(node, key, 1, INT32_MAX);
  } else if (key == "inputs") {
    for (const auto& [input, features] : TableOf(node, key)) {
      const std::string name(input.str());
      spec.inputs[name] = TextsOf(features, "a feature of the input " + name);
    }
  } else if (key == "sample") {
    for (const auto& [input, values] : TableOf(node, key))
      spec.samples[std::string(input.str())] = SampleOf(values, std::string(input.str()));
  } else if (key == "dims") {
    for (const auto& [port, dims] : TableOf(node, key))
      spec.dims[std::string(port.str())] = DimsOf(dims, "dims." + std::string(port.str()));
  } else if (key == "output") {
    spec.output = TextOf(node, key);
  } else if (key == "column") {
    spec.column = NumberOf(node, key, 0, INT32_MAX);
  } else if (key == "listwise") {
    spec.listwise = TruthOf(node, key);
  } else if (key == "zero_padding") {
    spec.zero_padding = TruthOf(node, key);
  } else if (key == "repeated") {
    spec.repeated = TextsOf(node, "each input of repeated");
  } else if (key == "batch_items") {
    spec.batch_items = NumberOf(node, key, 1, kMostBatchItems);
  } else {
    Reject(node, "a scorer has no key " + key +
                     ", only file, server, model, version, server_calls, inputs, dims, sample, output, "
                     "column, listwise, zero_padding, repeated and batch_items");
  }
}

ScorerSpec ReadScorer(const std::string& name, const toml::node& node) {
  ScorerSpec spec;
  for (const auto& [key, value] : TableOf(node, "scorers." + name))
    ReadKey(std::string(key.str()), value, spec);
  if (spec.file.empty() == spec.server.empty())
    Reject(node, "the scorer " + name + " needs either a file or a server");
  if (spec.server.empty() && !(spec.model.empty() && spec.version.empty()))
    Reject(node, "the scorer " + name + " has a model or a version, which are for a server");
  if (!spec.server.empty() && spec.model.empty()) spec.model = name.substr(name.find('/') + 1);
  return spec;
}

std::string NameOf(const toml::key& key, const toml::node& node) {
  std::string name(key.str());
  if (name.empty() || name.find_first_of("/*") != std::string::npos)
    Reject(node, "\"" + name + "\" is no name: it is empty, or has a / or a *");
  return name;
}

void ReadScorers(const std::string& prefix, const toml::node& node, Manifest& manifest) {
  for (const auto& [key, scorer] : TableOf(node, "scorers")) {
    const std::string name = prefix + NameOf(key, scorer);
    manifest.scorers[name] = ReadScorer(name, scorer);
  }
}

void ReadProduct(const std::string& name, const toml::node& product, Manifest& manifest) {
  for (const auto& [key, node] : TableOf(product, "products." + name)) {
    if (key == "answer_items") {
      manifest.products_answer_items[name] = NumberOf(node, "answer_items", 1, kMaxCandidates);
    } else if (key == "scorers") {
      ReadScorers(name + "/", node, manifest);
    } else {
      Reject(node, "a product has answer_items and scorers, not " + std::string(key.str()));
    }
  }
}

}  // namespace

absl::StatusOr<Manifest> ParseManifest(const std::string& text, const std::string& path) try {
  Manifest manifest;
  const toml::table table = toml::parse(text);
  for (const auto& [key, node] : table) {
    if (key == "answer_items") {
      manifest.answer_items = NumberOf(node, "answer_items", 1, kMaxCandidates);
    } else if (key == "scorers") {
      ReadScorers("", node, manifest);
    } else if (key == "products") {
      for (const auto& [name, product] : TableOf(node, "products"))
        ReadProduct(NameOf(name, product), product, manifest);
    } else {
      Reject(node, "expected [products.NAME], answer_items or [scorers.NAME], not " + std::string(key.str()));
    }
  }
  if (manifest.scorers.empty()) Reject(table, "there is no [scorers.NAME]");
  return manifest;
} catch (const toml::parse_error& error) {
  return absl::InvalidArgumentError(
      absl::StrCat(path, ":", error.source().begin.line, ": ", std::string(error.description())));
}

}  // namespace tariff::models
