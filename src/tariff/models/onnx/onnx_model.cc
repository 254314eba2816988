#include "tariff/models/onnx/onnx_model.h"

#include <onnxruntime_cxx_api.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <regex>

#include "absl/functional/function_ref.h"
#include "absl/strings/match.h"
#include "tariff/models/empty_lists.h"
#include "tariff/models/invalid.h"
#include "tariff/models/onnx/division_trap.h"
#include "tariff/models/onnx/watchdog.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

// A late run that is shorter than this may end by itself, so that a stall counts as no failure of the model.
constexpr Duration kShortestStopped = FromMillis(50);

// In the order of Element.
constexpr std::array kTypes = {ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT,   ONNX_TENSOR_ELEMENT_DATA_TYPE_DOUBLE,
                               ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT16, ONNX_TENSOR_ELEMENT_DATA_TYPE_INT8,
                               ONNX_TENSOR_ELEMENT_DATA_TYPE_INT16,   ONNX_TENSOR_ELEMENT_DATA_TYPE_INT32,
                               ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64,   ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT8,
                               ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT16,  ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT32,
                               ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT64,  ONNX_TENSOR_ELEMENT_DATA_TYPE_BOOL,
                               ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING};
static_assert(kTypes.size() == static_cast<size_t>(Element::kOther));

Element ElementOf(ONNXTensorElementDataType type) {
  return static_cast<Element>(std::ranges::find(kTypes, type) - kTypes.begin());
}

// It is never destroyed, since a lane that hangs may outlive main(). Its errors are thrown, so it logs none.
Ort::Env& Environment() {
  static Ort::Env* const environment = [] {
    auto* made = new Ort::Env(ORT_LOGGING_LEVEL_FATAL, "tariff");
    made->DisableTelemetryEvents();
    return made;
  }();
  return *environment;
}

Port PortOf(const Ort::AllocatedStringPtr& name, const Ort::TypeInfo& type) {
  if (type.GetONNXType() != ONNX_TYPE_TENSOR) return {name.get()};
  const auto tensor = type.GetTensorTypeAndShapeInfo();
  std::vector<const char*> names(tensor.GetDimensionsCount());
  tensor.GetSymbolicDimensions(names.data(), names.size());
  return {name.get(), ElementOf(tensor.GetElementType()), tensor.GetShape(), {names.begin(), names.end()}};
}

// Converters of classifiers give each item's probabilities as a map from its classes, by default.
bool IsListOfMaps(const Ort::TypeInfo& type) {
  return type.GetONNXType() == ONNX_TYPE_SEQUENCE &&
         type.GetSequenceTypeInfo().GetSequenceElementType().GetONNXType() == ONNX_TYPE_MAP;
}

// Numbers stay where they are.
Ort::Value ValueOf(Tensor& tensor) {
  const ONNXTensorElementDataType type = kTypes.at(static_cast<size_t>(tensor.type));
  Ort::AllocatorWithDefaultOptions allocator;
  if (IsNumber(tensor.type)) {
    return Ort::Value::CreateTensor(allocator.GetInfo(), tensor.numbers.data(), tensor.numbers.size(),
                                    tensor.shape.data(), tensor.shape.size(), type);
  }
  Ort::Value value = Ort::Value::CreateTensor(allocator, tensor.shape.data(), tensor.shape.size(), type);
  // The calls that take a C string would cut a text at a zero byte.
  for (size_t index = 0; const std::string& text : tensor.strings)
    text.copy(value.GetResizedStringTensorElementBuffer(index++, text.size()), text.size());
  return value;
}

Tensor TensorOf(const Ort::Value& value) {
  const auto info = value.GetTensorTypeAndShapeInfo();
  Tensor tensor{ElementOf(info.GetElementType()), info.GetShape()};
  if (IsNumber(tensor.type)) {
    tensor.numbers.append(static_cast<const char*>(value.GetTensorRawData()),
                          info.GetElementCount() * SizeOf(tensor.type));
  }
  return tensor;
}

// Each map becomes a row, in the order of the model's classes.
Tensor TensorOfMaps(const Ort::Value& maps, const std::vector<size_t>& places) {
  Ort::AllocatorWithDefaultOptions allocator;
  const auto items = static_cast<int>(maps.GetCount());
  Tensor tensor{Element::kFloat, {items, std::ssize(places)}};
  for (int item = 0; item < items; ++item) {
    // A map's second part is its values, in the order of its keys.
    const std::string sorted = TensorOf(maps.GetValue(item, allocator).GetValue(1, allocator)).numbers;
    if (sorted.size() != places.size() * sizeof(float)) return {};
    for (const size_t place : places) tensor.numbers.append(sorted, place * sizeof(float), sizeof(float));
  }
  return tensor;
}

// Null if they are unknown. Converters may pass the maps on under another name.
const std::vector<size_t>* FindPlaces(const ClassPlaces& classes, const std::string& output) {
  if (const auto own = classes.find(output); own != classes.end()) return &own->second;
  const auto like_first = [&](const auto& other) { return other.second == classes.begin()->second; };
  return !classes.empty() && std::ranges::all_of(classes, like_first) ? &classes.begin()->second : nullptr;
}

// A guard says so, or Reshape tells of a size of 0.
bool FailedOnEmpty(const absl::Status& failure) {
  static const std::regex kEmptyShape(R"(Input shape:\{(\d+,)*0[,}]|dimension with value zero)");
  const std::string text(failure.message());
  return absl::StrContains(text, kTakesNoEmptyList) || std::regex_search(text, kEmptyShape);
}

class OnnxModel final : public Model {
 public:
  OnnxModel(Ort::Session session, const ClassPlaces& classes) : session_(std::move(session)) {
    Ort::AllocatorWithDefaultOptions allocator;
    for (size_t index = 0; index < session_.GetInputCount(); ++index) {
      signature_.inputs.push_back(
          PortOf(session_.GetInputNameAllocated(index, allocator), session_.GetInputTypeInfo(index)));
    }
    for (const Port& input : signature_.inputs) input_names_.push_back(input.name.c_str());
    for (size_t index = 0; index < session_.GetOutputCount(); ++index) {
      const Ort::TypeInfo type = session_.GetOutputTypeInfo(index);
      Port& output =
          signature_.outputs.emplace_back(PortOf(session_.GetOutputNameAllocated(index, allocator), type));
      if (const auto* places = IsListOfMaps(type) ? FindPlaces(classes, output.name) : nullptr) {
        maps_[output.name] = *places;
        output = {output.name, Element::kFloat, {-1, std::ssize(*places)}};
      }
    }
  }

  const Signature& signature() const override { return signature_; }

  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output, Time due) override {
    Ort::RunOptions options;
    std::atomic<bool> stopped = false;
    std::optional<Watchdog> watchdog;
    // ONNX Runtime looks at the flag between two operators, also in a loop's body.
    if (due != kNever) {
      watchdog.emplace(std::max(due, Now() + kShortestStopped), [&] {
        stopped = true;
        options.SetTerminate();
      });
    }
    absl::StatusOr<Tensor> result = RunWith(options, inputs, output);
    if (!result.ok() && stopped)
      return absl::DeadlineExceededError("a run was stopped when its request was due");
    if (!result.ok() && FailedOnEmpty(result.status()))
      return Invalid(kUnsupportedEmptyList, ": ", result.status().message());
    return result;
  }

 private:
  absl::StatusOr<Tensor> RunWith(const Ort::RunOptions& options, std::vector<Tensor>& inputs,
                                 const std::string& output) try {
    std::vector<Ort::Value> values;
    values.reserve(inputs.size());
    for (Tensor& input : inputs) values.push_back(ValueOf(input));
    const char* output_name = output.c_str();
    Ort::Value result(nullptr);
    const DivisionTrap trap;
    session_.Run(options, input_names_.data(), values.data(), values.size(), &output_name, &result, 1);
    return result.IsTensor() ? TensorOf(result) : TensorOfMaps(result, maps_.at(output));
  } catch (const Ort::Exception& error) {
    const bool rejected = error.GetOrtErrorCode() == ORT_INVALID_ARGUMENT;
    return rejected ? absl::InvalidArgumentError(error.what()) : absl::InternalError(error.what());
  }

  // Several threads may run it at once.
  Ort::Session session_;
  Signature signature_;
  ClassPlaces maps_;
  std::vector<const char*> input_names_;
};

Ort::Session OpenSession(const OnnxSource& source, absl::FunctionRef<void(Ort::SessionOptions&)> adjust) {
  const Ort::Env& environment = Environment();
  Ort::SessionOptions options;
  options.SetIntraOpNumThreads(1);
  // It would keep a plan of memory for each number of items that a run has ever had.
  options.DisableMemPattern();
  // That gives a wrong product of a transposed matrix and a vector.
  options.AddConfigEntry("optimization.disable_specified_optimizers", "MatmulTransposeFusion");
  adjust(options);
  // Loading computes the graph's constant parts.
  const DivisionTrap trap;
  if (const auto* bytes = std::get_if<std::string_view>(&source))
    return {environment, bytes->data(), bytes->size(), options};
  return {environment, std::get<std::filesystem::path>(source).c_str(), options};
}

}  // namespace

absl::StatusOr<std::unique_ptr<Model>> LoadOnnx(const OnnxSource& source, const ClassPlaces& classes,
                                                bool optimized) try {
  const auto adjust = [&](Ort::SessionOptions& options) {
    if (optimized) options.SetGraphOptimizationLevel(ORT_DISABLE_ALL);
  };
  return std::make_unique<OnnxModel>(OpenSession(source, adjust), classes);
} catch (const Ort::Exception& error) {
  return absl::InvalidArgumentError(error.what());
}

absl::Status OptimizeOnnx(const OnnxSource& source, const std::filesystem::path& to) try {
  OpenSession(source, [&](Ort::SessionOptions& options) {
    options.SetOptimizedModelFilePath(to.c_str());
    options.AddConfigEntry("session.disable_prepacking", "1");
    if (std::holds_alternative<std::filesystem::path>(source)) {
      options.AddConfigEntry("session.optimized_model_external_initializers_file_name",
                             (to.filename().string() + ".data").c_str());
    }
  });
  return absl::OkStatus();
} catch (const Ort::Exception& error) {
  if (std::holds_alternative<std::string_view>(source) &&
      absl::StrContains(error.what(), "serialization failed"))
    return absl::OutOfRangeError(error.what());
  return absl::InvalidArgumentError(error.what());
}

}  // namespace tariff::models
