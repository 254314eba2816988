#include "tariff/models/served_model.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>

#include "absl/strings/str_cat.h"
#include "tariff/net/grpc_channel.h"
#include "tariff/net/loop.h"
#include "tariff/wire/inference.pb.h"

namespace tariff::models {
namespace {

namespace inference = wire::inference;

static_assert(std::endian::native == std::endian::little, "the protocol's raw tensors are little-endian");

// In the order of Element.
constexpr std::array<const char*, static_cast<size_t>(Element::kOther)> kDatatypes = {
    "FP32",  "FP64",   "FP16",   "INT8",   "INT16", "INT32", "INT64",
    "UINT8", "UINT16", "UINT32", "UINT64", "BOOL",  "BYTES"};
// A first run may compile the model. The host deals with a call that is late, and would restart after 30 s.
constexpr Duration kLongestRun = std::chrono::seconds(20);
constexpr Duration kLongestQuestion = std::chrono::seconds(2);

Element ElementOf(const std::string& datatype) {
  return static_cast<Element>(std::find(kDatatypes.begin(), kDatatypes.end(), datatype) - kDatatypes.begin());
}

// Blocking calls, on connections of the calling thread's own.
class Connections {
 public:
  // Nothing reads a connection between calls, so only a call finds out that the server has closed it.
  absl::StatusOr<std::string> Call(const std::string& server, const char* method,
                                   const google::protobuf::MessageLite& request, Duration timeout) {
    GrpcChannel& channel = channels_.try_emplace(server, loop_, server).first->second;
    absl::StatusOr<std::string> response;
    for (int tries = channel.Usable() ? 2 : 1; tries > 0; --tries) {
      channel.Call(absl::StrCat("/inference.GRPCInferenceService/", method), request, Now() + timeout,
                   [&](Time /*now*/, absl::StatusOr<std::string> result) {
                     response = std::move(result);
                     loop_.Stop();
                   });
      loop_.Run();
      if (!absl::IsUnavailable(response.status())) break;
    }
    return response;
  }

 private:
  Loop loop_;
  std::map<std::string, GrpcChannel> channels_;
};

template <class Response>
absl::StatusOr<Response> Ask(const ScorerSpec& spec, const char* method,
                             const google::protobuf::MessageLite& request, Duration timeout) {
  thread_local Connections connections;
  const absl::StatusOr<std::string> bytes = connections.Call(spec.server, method, request, timeout);
  if (!bytes.ok())
    return absl::Status(bytes.status().code(), absl::StrCat(method, " failed: ", bytes.status().ToString()));
  Response response;
  if (!response.ParseFromString(*bytes)) return absl::InternalError(absl::StrCat(method, " gave nonsense"));
  return response;
}

std::string RawOf(Tensor&& tensor) {
  for (const std::string& text : tensor.strings) {
    const auto length = std::bit_cast<std::array<char, 4>>(static_cast<uint32_t>(text.size()));
    tensor.numbers.append(length.begin(), length.end()).append(text);
  }
  return std::move(tensor.numbers);
}

// Only one of the lists is filled. Scores are floats in the end, so all become that.
std::string FloatsOf(const inference::Contents& contents) {
  std::vector<float> floats;
  const auto add = [&](const auto&... lists) {
    (floats.insert(floats.end(), lists.begin(), lists.end()), ...);
  };
  add(contents.floats(), contents.doubles(), contents.ints(), contents.int64s(), contents.uints(),
      contents.uint64s(), contents.bools());
  return {reinterpret_cast<const char*>(floats.data()), floats.size() * sizeof(float)};
}

std::vector<Port> PortsOf(const google::protobuf::RepeatedPtrField<inference::Tensor>& tensors) {
  std::vector<Port> ports;
  for (const inference::Tensor& tensor : tensors)
    ports.push_back(
        {tensor.name(), ElementOf(tensor.datatype()), {tensor.shape().begin(), tensor.shape().end()}});
  return ports;
}

class ServedModel final : public Model {
 public:
  ServedModel(ScorerSpec spec, const inference::Metadata& metadata)
      : spec_(std::move(spec)), signature_{PortsOf(metadata.inputs()), PortsOf(metadata.outputs())} {}

  const Signature& signature() const override { return signature_; }

  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output) const override {
    inference::InferRequest request;
    request.set_model_name(spec_.model);
    request.set_model_version(spec_.version);
    request.add_outputs()->set_name(output);
    for (size_t index = 0; index < inputs.size(); ++index) {
      inference::Tensor& input = *request.add_inputs();
      input.set_name(signature_.inputs[index].name);
      input.set_datatype(kDatatypes.at(static_cast<size_t>(inputs[index].type)));
      input.mutable_shape()->Add(inputs[index].shape.begin(), inputs[index].shape.end());
      request.add_raw_inputs(RawOf(std::move(inputs[index])));
    }
    auto response = Ask<inference::InferResponse>(spec_, "ModelInfer", request, kLongestRun);
    if (!response.ok()) return response.status();
    for (int index = 0; index < response->outputs_size(); ++index) {
      const inference::Tensor& given = response->outputs(index);
      if (given.name() != output) continue;
      const Shape shape(given.shape().begin(), given.shape().end());
      if (index >= response->raw_outputs_size())
        return Tensor{Element::kFloat, shape, FloatsOf(given.contents())};
      return Tensor{ElementOf(given.datatype()), shape, std::move(*response->mutable_raw_outputs(index))};
    }
    return absl::FailedPreconditionError("the response lacks the output '" + output + "'");
  }

 private:
  const ScorerSpec spec_;
  const Signature signature_;
};

class ServerSource final : public ModelSource {
 public:
  explicit ServerSource(ScorerSpec spec) : spec_(std::move(spec)) {}

  absl::StatusOr<std::string> Stamp() override {
    const absl::Status asked = AskMetadata();
    const bool slow = absl::IsDeadlineExceeded(asked);
    // One that is slow to answer may only be busy.
    if (metadata_ && (asked.ok() || slow)) return metadata_->SerializeAsString();
    metadata_.reset();
    return slow ? absl::UnavailableError(asked.message()) : asked;
  }

  absl::StatusOr<std::unique_ptr<Model>> Load() override {
    return std::make_unique<ServedModel>(spec_, metadata_.value_or(inference::Metadata()));
  }

 private:
  absl::Status AskMetadata() {
    inference::ModelName name;
    name.set_name(spec_.model);
    name.set_version(spec_.version);
    const auto readiness = Ask<inference::Readiness>(spec_, "ModelReady", name, kLongestQuestion);
    if (!readiness.ok()) return readiness.status();
    if (!readiness->ready()) return absl::UnavailableError("the server says that the model is not ready");
    auto metadata = Ask<inference::Metadata>(spec_, "ModelMetadata", name, kLongestQuestion);
    if (metadata.ok()) metadata_ = *metadata;
    return metadata.status();
  }

  const ScorerSpec spec_;
  // As last heard. Its unknown fields hold the model's versions.
  std::optional<inference::Metadata> metadata_;
};

}  // namespace

std::unique_ptr<ModelSource> OpenServedModel(const ScorerSpec& spec) {
  return std::make_unique<ServerSource>(spec);
}

}  // namespace tariff::models
