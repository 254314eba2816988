#include "tariff/models/onnx/onnx_model.h"

#include <onnxruntime_cxx_api.h>

#include <algorithm>
#include <array>

namespace tariff::models {
namespace {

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
  return {name.get(), ElementOf(tensor.GetElementType()), tensor.GetShape()};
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
  for (size_t index = 0; index < tensor.strings.size(); ++index)
    value.FillStringTensorElement(tensor.strings[index].c_str(), index);
  return value;
}

void AppendNumbers(const Ort::Value& value, Tensor& tensor) {
  const auto info = value.GetTensorTypeAndShapeInfo();
  tensor.type = ElementOf(info.GetElementType());
  tensor.shape = info.GetShape();
  if (!IsNumber(tensor.type)) return;
  tensor.numbers.append(static_cast<const char*>(value.GetTensorRawData()),
                        info.GetElementCount() * SizeOf(tensor.type));
}

Tensor TensorOf(const Ort::Value& value) {
  Tensor tensor;
  if (value.IsTensor()) {
    AppendNumbers(value, tensor);
    return tensor;
  }
  Ort::AllocatorWithDefaultOptions allocator;
  const auto items = static_cast<int>(value.GetCount());
  // A map's second part is its values, in the order of its keys.
  for (int item = 0; item < items; ++item)
    AppendNumbers(value.GetValue(item, allocator).GetValue(1, allocator), tensor);
  tensor.shape.insert(tensor.shape.begin(), items);
  return tensor;
}

class OnnxModel final : public Model {
 public:
  explicit OnnxModel(Ort::Session session) : session_(std::move(session)) {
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
      if (IsListOfMaps(type)) output = {output.name, Element::kFloat, {-1, -1}};
    }
  }

  const Signature& signature() const override { return signature_; }

  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output) const override try {
    std::vector<Ort::Value> values;
    values.reserve(inputs.size());
    for (Tensor& input : inputs) values.push_back(ValueOf(input));
    const char* output_name = output.c_str();
    Ort::Value result(nullptr);
    session_.Run(Ort::RunOptions(nullptr), input_names_.data(), values.data(), values.size(), &output_name,
                 &result, 1);
    return TensorOf(result);
  } catch (const Ort::Exception& error) {
    const bool rejected = error.GetOrtErrorCode() == ORT_INVALID_ARGUMENT;
    return rejected ? absl::InvalidArgumentError(error.what()) : absl::InternalError(error.what());
  }

 private:
  // Several threads may run it at once.
  mutable Ort::Session session_;
  Signature signature_;
  std::vector<const char*> input_names_;
};

template <class... Where>
absl::StatusOr<std::unique_ptr<Model>> LoadSession(const Where&... where) try {
  const Ort::Env& environment = Environment();
  Ort::SessionOptions options;
  options.SetIntraOpNumThreads(1);
  // It would keep a plan of memory for each number of items that a run has ever had.
  options.DisableMemPattern();
  return std::make_unique<OnnxModel>(Ort::Session(environment, where..., options));
} catch (const Ort::Exception& error) {
  return absl::InvalidArgumentError(error.what());
}

}  // namespace

absl::StatusOr<std::unique_ptr<Model>> LoadOnnxBytes(const std::string& bytes) {
  return LoadSession(bytes.data(), bytes.size());
}

absl::StatusOr<std::unique_ptr<Model>> LoadOnnxFile(const std::filesystem::path& file) {
  return LoadSession(file.c_str());
}

}  // namespace tariff::models
