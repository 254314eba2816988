#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/models/tensor.h"

namespace tariff::models {

// One of a model's inputs or outputs.
struct Port {
  std::string name;
  Element type = Element::kOther;
  Shape shape;
};

struct Signature {
  std::vector<Port> inputs;
  std::vector<Port> outputs;
};

// One version of a model, wherever it runs.
class Model {
 public:
  virtual ~Model() = default;

  virtual const Signature& signature() const = 0;
  // Takes a tensor for each input, in order, and gives the numbers of one output. Lanes call it, perhaps
  // several at once. InvalidArgument means that the model rejects these values.
  virtual absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output) const = 0;
};

// Where the versions of one model come from. Its calls may block, and come one at a time.
class ModelSource {
 public:
  virtual ~ModelSource() = default;

  // Changes whenever the model does. An error means that no version can run for now; it is Unavailable if
  // that may pass by itself.
  virtual absl::StatusOr<std::string> Stamp() = 0;
  // What it returns depends on no file.
  virtual absl::StatusOr<std::unique_ptr<Model>> Load() = 0;
};

}  // namespace tariff::models
