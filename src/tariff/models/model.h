#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/units.h"
#include "tariff/models/tensor.h"

namespace tariff::models {

// One of a model's inputs or outputs.
struct Port {
  std::string name;
  Element type = Element::kOther;
  Shape shape;
  // By dimension, if the model gives any.
  std::vector<std::string> dimension_names{};

  bool operator==(const Port&) const = default;
};

// Empty if the dimension has no name.
inline std::string NameOf(const Port& port, size_t axis) {
  return axis < port.dimension_names.size() ? port.dimension_names[axis] : "";
}

inline std::string Describe(const Port& port) { return "'" + port.name + "' " + FormatShape(port.shape); }

struct Signature {
  std::vector<Port> inputs;
  std::vector<Port> outputs;

  bool operator==(const Signature&) const = default;
};

// Whether a run failed for a reason that says nothing of its values: the version is gone, its server is busy,
// or time ran out.
inline bool DidNotRun(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsResourceExhausted(status) || absl::IsDeadlineExceeded(status);
}

// Starts the error of a request that is not at fault.
inline constexpr const char* kUnsupportedEmptyList = "an empty list is valid, but unsupported by this model";

// One version of a model, wherever it runs.
class Model {
 public:
  virtual ~Model() = default;

  virtual const Signature& signature() const = 0;
  // Takes a tensor for each input, in order, and gives the numbers of one output. Lanes call it, perhaps
  // several at once. The result is of no use after `due`. Unavailable means that this version is gone, and
  // ResourceExhausted that it is busy.
  virtual absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output, Time due) = 0;
  // As Run, but no failure makes it send the inputs again.
  virtual absl::StatusOr<Tensor> RunOnce(std::vector<Tensor> inputs, const std::string& output, Time due) {
    return Run(std::move(inputs), output, due);
  }

  // The rest is for a version that can be lost, as a server's can, and is asked by the thread that asks its
  // source. Whether a run since the last call gives reason to look at the source at once.
  virtual bool TakeAlarm() { return false; }
  // Whether a run has shown that the source must be loaded anew, whatever its stamp.
  virtual bool Outdated() { return false; }
  // Whether this version can still run, though its source offers another or none. It may block.
  virtual bool Remains() { return true; }
  // The same version, to be checked anew after it has ceased to run. Null if its source does not offer it
  // now. It may block.
  virtual std::unique_ptr<Model> Reopen() { return nullptr; }
  // Empty if the server has no versions.
  virtual std::string Version() { return ""; }
};

// Where the versions of one model come from. Its calls may block, and come one at a time.
class ModelSource {
 public:
  virtual ~ModelSource() = default;

  // Changes whenever the model does. An error means that it offers none for now.
  virtual absl::StatusOr<std::string> Stamp() = 0;
  // What it returns depends on no file.
  virtual absl::StatusOr<std::unique_ptr<Model>> Load() = 0;
};

}  // namespace tariff::models
