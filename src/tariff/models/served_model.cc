#include "tariff/models/served_model.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "tariff/models/warm_up.h"
#include "tariff/net/grpc_channel.h"
#include "tariff/net/grpc_headers.h"
#include "tariff/net/listening.h"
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
// A request waits for it.
constexpr Duration kLongestScoutsQuestion = FromMillis(50);
constexpr Duration kScoutPeriod = FromMillis(500);
// A check needs dozens of calls to pass, so it waits for a busy server. A request goes to another host
// instead.
constexpr Duration kFirstPause = FromMillis(10);
constexpr Duration kLastPause = FromMillis(640);

Element ElementOf(const std::string& datatype) {
  return static_cast<Element>(std::find(kDatatypes.begin(), kDatatypes.end(), datatype) - kDatatypes.begin());
}

// A model's place.
struct Server {
  ScorerSpec spec;
  LocalUsers trusted;
  // As Listening has it. Another process at the address may have other weights under the same version.
  uint64_t listener = 0;
};

// Blocking calls, on connections of the calling thread's own.
class Connections {
 public:
  // Nothing reads a connection between calls, so only a call finds out that the server has closed it. The
  // call is then made again, unless it may be sent only `once`.
  absl::StatusOr<std::string> Call(const Server& server, const char* method,
                                   const google::protobuf::MessageLite& request, Duration timeout,
                                   bool once) {
    const std::string& address = server.spec.server;
    auto& [channel, listener] = connections_.try_emplace(address, loop_, address).first->second;
    if (listener != server.listener) channel.Retire();
    absl::StatusOr<std::string> response;
    for (int tries = channel.Usable() ? 2 : 1; tries > 0; --tries) {
      if (!channel.Usable()) {
        const Listening listening = WhoListens(address, server.trusted);
        if (!listening.trusted.ok()) return absl::UnavailableError(listening.trusted.message());
        if (listening.key != server.listener) return absl::UnavailableError("the server has restarted");
        listener = listening.key;
      }
      channel.Call(absl::StrCat("/inference.GRPCInferenceService/", method), request, Now() + timeout,
                   [&](Time /*now*/, absl::StatusOr<std::string> result) {
                     response = std::move(result);
                     loop_.Stop();
                   });
      loop_.Run();
      // A server that is still connected has said so itself, and is not helped by a second call.
      if (!absl::IsUnavailable(response.status()) || channel.Usable()) break;
      if (once && response.status() != RefusedCall()) break;
    }
    return response;
  }

 private:
  struct Connection {
    Connection(Loop& loop, const std::string& address) : channel(loop, address) {}

    GrpcChannel channel;
    uint64_t listener = 0;
  };

  Loop loop_;
  std::map<std::string, Connection> connections_;
};

Connections& OwnConnections() {
  thread_local Connections connections;
  return connections;
}

// ResourceExhausted if and only if the server is busy. gRPC gives that code for a message that is too large
// as well, and Triton gives Unavailable for a full queue.
absl::StatusCode CodeOf(const absl::Status& failure) {
  const auto says = [&](const char* text) { return absl::StrContains(failure.message(), text); };
  if (absl::IsResourceExhausted(failure) && (says("larger than max") || says("exceeds maximum size")))
    return absl::StatusCode::kOutOfRange;
  if (absl::IsUnavailable(failure) && says("Exceeds maximum queue size"))
    return absl::StatusCode::kResourceExhausted;
  return failure.code();
}

template <class Response>
absl::StatusOr<Response> Ask(const Server& server, const char* method,
                             const google::protobuf::MessageLite& request, Duration timeout,
                             bool once = false) {
  const absl::StatusOr<std::string> bytes = OwnConnections().Call(server, method, request, timeout, once);
  if (!bytes.ok())
    return absl::Status(CodeOf(bytes.status()), absl::StrCat(method, " failed: ", bytes.status().ToString()));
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

// Only one of the lists is filled.
Tensor TensorOf(const inference::Contents& contents, Shape shape) {
  Tensor tensor{Element::kFloat, std::move(shape)};
  const auto take = [&](Element type, const auto& list) {
    if (list.empty()) return;
    tensor.type = type;
    tensor.numbers.assign(reinterpret_cast<const char*>(list.data()), list.size() * SizeOf(type));
  };
  take(Element::kFloat, contents.floats());
  take(Element::kDouble, contents.doubles());
  take(Element::kInt32, contents.ints());
  take(Element::kInt64, contents.int64s());
  take(Element::kUint32, contents.uints());
  take(Element::kUint64, contents.uint64s());
  take(Element::kBool, contents.bools());
  return tensor;
}

std::vector<Port> PortsOf(const google::protobuf::RepeatedPtrField<inference::Tensor>& tensors) {
  std::vector<Port> ports;
  for (const inference::Tensor& tensor : tensors)
    ports.push_back(
        {tensor.name(), ElementOf(tensor.datatype()), {tensor.shape().begin(), tensor.shape().end()}});
  return ports;
}

Signature SignatureOf(const inference::Metadata& metadata) {
  return {PortsOf(metadata.inputs()), PortsOf(metadata.outputs())};
}

inference::ModelName NameOf(const Server& server, const std::string& version) {
  inference::ModelName name;
  name.set_name(server.spec.model);
  name.set_version(version);
  return name;
}

// Fails unless that version is ready. An empty one is the server's choice.
absl::StatusOr<inference::Metadata> AskMetadata(const Server& server, const std::string& version,
                                                Duration timeout = kLongestQuestion) {
  const inference::ModelName name = NameOf(server, version);
  const auto readiness = Ask<inference::Readiness>(server, "ModelReady", name, timeout);
  if (!readiness.ok()) return readiness.status();
  if (!readiness->ready()) return absl::UnavailableError("the server says that the model is not ready");
  auto metadata = Ask<inference::Metadata>(server, "ModelMetadata", name, timeout);
  if (!metadata.ok()) return metadata;
  // They may hold maps, whose order changes. So may that of the versions.
  metadata->DiscardUnknownFields();
  std::sort(metadata->mutable_versions()->begin(), metadata->mutable_versions()->end());
  return metadata;
}

// How long a call may outlast its request. It doubles while calls keep timing out, since the host learns what
// a slow model costs only from a call that ends.
class Patience {
 public:
  Duration At(Time now) {
    const std::lock_guard lock(mutex_);
    return now < until_ ? length_ : kLeast;
  }
  void OnTimeout(Time now, Duration used) {
    const std::lock_guard lock(mutex_);
    length_ = std::min(2 * used, kLongestRun);
    until_ = now + kLongestRun;
  }

  // A first run may compile the model. But one thread checks all of a server's models, so one that has
  // hung gets little more than it has ever needed, until it has been seen to restart or change.
  Duration OfACheck() {
    const std::lock_guard lock(mutex_);
    return until_ == kLongAgo ? kLongestRun : std::clamp(2 * longest_, kLeast, kLongestRun);
  }
  void OnAnswer(Duration took) {
    const std::lock_guard lock(mutex_);
    longest_ = std::max(longest_, took);
  }
  void OnChange() {
    const std::lock_guard lock(mutex_);
    until_ = kLongAgo;
  }

 private:
  static constexpr Duration kLeast = FromMillis(500);

  std::mutex mutex_;
  Duration length_{};
  Duration longest_{};
  Time until_ = kLongAgo;
};

// The version that the spec names, or else the one that answers the first run. Every later run names it, and
// the scores of any other are dropped.
class ServedModel final : public Model {
 public:
  ServedModel(Server server, const inference::Metadata& metadata, std::shared_ptr<Patience> patience)
      : server_(std::move(server)),
        metadata_(metadata.SerializeAsString()),
        signature_(SignatureOf(metadata)),
        listed_(metadata.versions().begin(), metadata.versions().end()),
        patience_(std::move(patience)) {
    if (!server_.spec.version.empty()) version_ = server_.spec.version;
  }

  const Signature& signature() const override { return signature_; }

  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output, Time due) override {
    inference::InferRequest request = RequestOf(std::move(inputs), output);
    const bool scouts = due != kNever && TakeScoutsTurn();
    auto response = Infer(request, due, scouts ? Kind::kScout : Kind::kUsual);
    const auto busy = [&] { return absl::IsResourceExhausted(response.status()); };
    if (scouts && !response.ok() && !busy()) {
      response = Infer(request, due, Kind::kAfterScout);
      doubted_ = false;
    }
    for (Duration pause = kFirstPause; due == kNever && busy() && pause <= kLastPause; pause *= 2) {
      std::this_thread::sleep_for(pause);
      response = Infer(request, due, Kind::kUsual);
    }
    return OutputOf(std::move(response), output);
  }

  // A question first finds out whether the server has closed the connection.
  absl::StatusOr<Tensor> RunOnce(std::vector<Tensor> inputs, const std::string& output, Time due) override {
    Ask<inference::Readiness>(server_, "ModelReady", NameOf(server_, Version()), kLongestQuestion)
        .IgnoreError();
    inference::InferRequest request = RequestOf(std::move(inputs), output);
    return OutputOf(Infer(request, due, Kind::kOnce), output);
  }

  bool TakeAlarm() override { return alarm_.exchange(false); }
  bool Outdated() override { return outdated_; }

  bool Remains() override {
    if (gone_) return false;
    const auto metadata = AskMetadata(server_, Version());
    // One that is slow to answer may only be busy.
    const bool busy =
        absl::IsDeadlineExceeded(metadata.status()) || absl::IsResourceExhausted(metadata.status());
    if (!busy && !IsIn(metadata)) gone_ = true;
    return !gone_;
  }

  std::unique_ptr<Model> Reopen() override {
    Server server = server_;
    server.listener = WhoListens(server.spec.server, server.trusted).key;
    const auto metadata = AskMetadata(server, Version());
    if (!IsIn(metadata)) return nullptr;
    auto again = std::make_unique<ServedModel>(server, *metadata, patience_);
    again->metadata_ = metadata_;
    again->version_ = Version();
    return again;
  }

  std::string Version() override {
    const std::lock_guard lock(mutex_);
    return version_.value_or("");
  }

 private:
  // A scout names no version.
  enum class Kind { kUsual, kScout, kAfterScout, kOnce };

  inference::InferRequest RequestOf(std::vector<Tensor> inputs, const std::string& output) const {
    inference::InferRequest request;
    request.set_model_name(server_.spec.model);
    request.add_outputs()->set_name(output);
    for (size_t index = 0; index < inputs.size(); ++index) {
      inference::Tensor& input = *request.add_inputs();
      input.set_name(signature_.inputs[index].name);
      input.set_datatype(kDatatypes.at(static_cast<size_t>(inputs[index].type)));
      input.mutable_shape()->Add(inputs[index].shape.begin(), inputs[index].shape.end());
      request.add_raw_inputs(RawOf(std::move(inputs[index])));
    }
    return request;
  }

  static absl::StatusOr<Tensor> OutputOf(absl::StatusOr<inference::InferResponse> response,
                                         const std::string& output) {
    if (!response.ok()) return response.status();
    for (int index = 0; index < response->outputs_size(); ++index) {
      const inference::Tensor& given = response->outputs(index);
      if (given.name() != output) continue;
      const Shape shape(given.shape().begin(), given.shape().end());
      if (index >= response->raw_outputs_size()) return TensorOf(given.contents(), shape);
      return Tensor{ElementOf(given.datatype()), shape, std::move(*response->mutable_raw_outputs(index))};
    }
    return absl::FailedPreconditionError("the response lacks the output '" + output + "'");
  }

  bool IsIn(const absl::StatusOr<inference::Metadata>& metadata) {
    return metadata.ok() && SignatureOf(*metadata) == signature_ &&
           (metadata->versions().empty() || std::ranges::count(metadata->versions(), Version()) > 0);
  }

  // Only a run that names no version shows that the server's choice has changed, if its metadata does not.
  bool TakeScoutsTurn() {
    if (!server_.spec.version.empty() || !names_versions_ || listed_.size() == 1 || echoes_ || outdated_)
      return false;
    if (const std::lock_guard lock(mutex_); Now() >= scout_at_) {
      scout_at_ = Now() + kScoutPeriod;
    } else {
      return false;
    }
    const auto metadata = AskMetadata(server_, "", kLongestScoutsQuestion);
    return metadata.ok() && metadata->SerializeAsString() == metadata_;
  }

  // A response need not say which version ran. The server's choice is then the highest that answers the same
  // when it is named, or else the highest.
  std::string FindChoice(inference::InferRequest request, const inference::InferResponse& chosen,
                         Duration timeout) const {
    if (!chosen.model_version().empty() || listed_.empty()) return chosen.model_version();
    const auto numbers = [](const inference::InferResponse& response) {
      std::string all = absl::StrJoin(response.raw_outputs(), "");
      for (const inference::Tensor& output : response.outputs())
        all += TensorOf(output.contents(), {}).numbers;
      return all;
    };
    std::vector<std::string> versions = listed_;
    std::ranges::sort(versions, std::greater(),
                      [](const std::string& it) { return std::pair(it.size(), it); });
    for (const std::string& version : versions.size() > 1 ? versions : std::vector<std::string>()) {
      request.set_model_version(version);
      const auto named = Ask<inference::InferResponse>(server_, "ModelInfer", request, timeout);
      if (named.ok() && numbers(*named) == numbers(chosen)) return version;
    }
    return versions.front();
  }

  // Of a server that only repeats the request's version, a scout can learn nothing.
  bool IsOwn(const std::string& ran, bool scouts) {
    if (ran.empty() && scouts) echoes_ = true;
    if (!ran.empty()) names_versions_ = true;
    return ran.empty() ? !scouts : ran == Version();
  }

  absl::StatusOr<inference::InferResponse> Infer(inference::InferRequest& request, Time due, Kind kind) {
    if (gone_ || (doubted_ && kind != Kind::kAfterScout))
      return absl::UnavailableError("the version that was checked no longer serves");
    const bool scouts = kind == Kind::kScout;
    request.set_model_version(scouts ? "" : Version());
    const Time began = Now();
    const Duration patience = patience_->At(began);
    const Duration timeout =
        due == kNever ? std::clamp(2 * kTrialGrowth * longest_check_, patience_->OfACheck(), kLongestRun)
                      : std::min(std::clamp(due - began, {}, kLongestRun) + patience, kLongestRun);
    auto response =
        Ask<inference::InferResponse>(server_, "ModelInfer", request, timeout, kind == Kind::kOnce);
    if (response.ok()) patience_->OnAnswer(Now() - began);
    if (response.ok() && due == kNever) longest_check_ = std::max(longest_check_, Now() - began);
    // Until its first run, only the thread that checks it has it.
    if (response.ok() && due == kNever && !version_) {
      std::string choice = FindChoice(request, *response, timeout);
      const std::lock_guard lock(mutex_);
      version_ = std::move(choice);
    }
    if (response.ok() && IsOwn(response->model_version(), scouts)) return response;
    if (response.ok() && response->model_version().empty())
      return absl::UnavailableError("the server ran some version");
    // The server ends a call at the same deadline, by a clock that may be a little ahead.
    const bool timed_out = !response.ok() && Now() - began > timeout - patience / 10;
    if (timed_out && due != kNever && !scouts) patience_->OnTimeout(Now(), patience);
    if (timed_out || response.ok()) {
      // After a timeout the server may still be computing, so it gets no work until it has passed a check.
      // A scout may have met another version, which the call after it shows.
      if (!scouts) gone_ = true;
      if (scouts && timed_out) doubted_ = true;
      outdated_ = true;
      response =
          absl::UnavailableError(timed_out ? "the server did not answer in time"
                                           : "the server ran the version " + response->model_version());
    }
    if (!absl::IsResourceExhausted(response.status())) alarm_ = true;
    return response;
  }

  const Server server_;
  // As the server gave it when it first offered this version.
  std::string metadata_;
  const Signature signature_;
  const std::vector<std::string> listed_;
  const std::shared_ptr<Patience> patience_;
  // Only for the thread that checks it. A server that answers has not hung, and its next run may be larger.
  Duration longest_check_{};
  std::atomic<bool> names_versions_ = false;
  std::atomic<bool> echoes_ = false;
  std::atomic<bool> alarm_ = false;
  std::atomic<bool> outdated_ = false;
  std::atomic<bool> doubted_ = false;
  std::atomic<bool> gone_ = false;
  std::mutex mutex_;
  // These two are under `mutex_`. The version is empty if the server has none.
  std::optional<std::string> version_;
  Time scout_at_ = kLongAgo;
};

class ServerSource final : public ModelSource {
 public:
  explicit ServerSource(Server server) : server_(std::move(server)) {}

  // Servers give all kinds of codes for a model that they have yet to load.
  absl::StatusOr<std::string> Stamp() override {
    server_.listener = WhoListens(server_.spec.server, server_.trusted).key;
    auto metadata = AskMetadata(server_, server_.spec.version);
    if (metadata.ok() ? metadata->SerializeAsString() != metadata_.SerializeAsString()
                      : !absl::IsDeadlineExceeded(metadata.status()))
      patience_->OnChange();
    if (!metadata.ok()) return absl::UnavailableError(metadata.status().message());
    metadata_ = *std::move(metadata);
    return absl::StrCat(server_.listener, " ", metadata_.SerializeAsString());
  }

  absl::StatusOr<std::unique_ptr<Model>> Load() override {
    return std::make_unique<ServedModel>(server_, metadata_, patience_);
  }

 private:
  Server server_;
  const std::shared_ptr<Patience> patience_ = std::make_shared<Patience>();
  // As last heard.
  inference::Metadata metadata_;
};

}  // namespace

std::unique_ptr<ModelSource> OpenServedModel(const ScorerSpec& spec, const LocalUsers& trusted) {
  return std::make_unique<ServerSource>(Server{spec, trusted});
}

}  // namespace tariff::models
