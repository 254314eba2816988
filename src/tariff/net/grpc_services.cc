#include "tariff/net/grpc_services.h"

#include <google/protobuf/descriptor.pb.h>

#include <array>

#include "grpc/health/v1/health.pb.h"
#include "grpc/reflection/v1/reflection.pb.h"
#include "grpc/reflection/v1alpha/reflection.pb.h"

namespace tariff {
namespace {

using google::protobuf::DescriptorPool;
using google::protobuf::FileDescriptor;
using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;
// Both versions have the same messages.
using grpc::reflection::v1::ServerReflectionRequest;
using grpc::reflection::v1::ServerReflectionResponse;

constexpr const char* kOneRequest = "the call takes one HealthCheckRequest";
constexpr Duration kWatchPeriod = std::chrono::milliseconds(50);

}  // namespace

class StandardServices::Health final : public GrpcCall {
 public:
  Health(StandardServices& services, bool watch) : services_(services), watch_(watch) {}
  ~Health() override { services_.watchers_.erase(this); }

  void Tell(bool serving) {
    const auto status = serving ? HealthCheckResponse::SERVING : HealthCheckResponse::NOT_SERVING;
    if (status == response_.status()) return;
    response_.set_status(status);
    Write(response_);
  }

 private:
  void OnMessage(Time now, std::string_view bytes) override {
    HealthCheckRequest request;
    if (std::exchange(asked_, true)) return Finish(absl::UnimplementedError(kOneRequest));
    if (!request.ParseFromString(std::string(bytes)))
      return Finish(absl::InternalError("the message is not a HealthCheckRequest"));
    if (request.service().empty() || request.service() == "tariff.v1.Ranking") return Report(now);
    if (!watch_) return Finish(absl::NotFoundError("no service " + request.service()));
    response_.set_status(HealthCheckResponse::SERVICE_UNKNOWN);
    Write(response_);
  }

  void OnHalfClose(Time /*now*/) override {
    if (!asked_) Finish(absl::UnimplementedError(kOneRequest));
  }

  void Report(Time now) {
    if (watch_) {
      services_.watchers_.insert(this);
      services_.Poll(now);
    }
    Tell(services_.serving_());
    if (!watch_) Finish();
  }

  StandardServices& services_;
  const bool watch_;
  bool asked_ = false;
  HealthCheckResponse response_;
};

namespace {

// None of them imports another file. The messages between nodes are not public, and are not shown.
std::array<const FileDescriptor*, 4> PublicFiles() {
  return {v1::RankRequest::descriptor()->file(), HealthCheckRequest::descriptor()->file(),
          ServerReflectionRequest::descriptor()->file(),
          grpc::reflection::v1alpha::ServerReflectionRequest::descriptor()->file()};
}

// The generated pool searches for each prefix of a symbol that it lacks, which takes minutes for a long one.
const DescriptorPool& PublicPool() {
  static const DescriptorPool* const pool = [] {
    auto* made = new DescriptorPool;
    for (const FileDescriptor* file : PublicFiles()) {
      google::protobuf::FileDescriptorProto proto;
      file->CopyTo(&proto);
      made->BuildFile(proto);
    }
    return made;
  }();
  return *pool;
}

class Reflection final : public GrpcCall {
  void OnMessage(Time /*now*/, std::string_view bytes) override {
    ServerReflectionResponse response;
    ServerReflectionRequest& request = *response.mutable_original_request();
    if (!request.ParseFromString(std::string(bytes))) {
      return Finish(absl::InternalError("the message is not a ServerReflectionRequest"));
    }
    response.set_valid_host(request.host());
    const DescriptorPool& pool = PublicPool();
    if (request.has_list_services()) {
      for (const FileDescriptor* file : PublicFiles()) {
        response.mutable_list_services_response()->add_service()->set_name(file->service(0)->full_name());
      }
    } else if (request.has_all_extension_numbers_of_type()) {
      response.mutable_all_extension_numbers_response()->set_base_type_name(
          request.all_extension_numbers_of_type());
    } else {
      Describe(request.has_file_by_filename()
                   ? pool.FindFileByName(request.file_by_filename())
                   : pool.FindFileContainingSymbol(request.file_containing_symbol()),
               response);
    }
    Write(response);
  }

  static void Describe(const FileDescriptor* file, ServerReflectionResponse& response) {
    if (file == nullptr) {
      response.mutable_error_response()->set_error_code(static_cast<int>(absl::StatusCode::kNotFound));
      response.mutable_error_response()->set_error_message("no such file or symbol");
      return;
    }
    google::protobuf::FileDescriptorProto proto;
    file->CopyTo(&proto);
    response.mutable_file_descriptor_response()->add_file_descriptor_proto(proto.SerializeAsString());
  }

  void OnHalfClose(Time /*now*/) override { Finish(); }
};

}  // namespace

StandardServices::StandardServices(Loop& loop, std::function<bool()> serving)
    : serving_(std::move(serving)), poll_(loop, [this](Time now) { Poll(now); }) {}

void StandardServices::Poll(Time now) {
  if (const bool serving = serving_(); std::exchange(told_, serving) != serving) {
    for (Health* watcher : watchers_) watcher->Tell(told_);
  }
  if (!watchers_.empty()) poll_.Set(now + kWatchPeriod);
}

GrpcCallPtr StandardServices::Serve(std::string_view method) {
  const bool watch = method == "/grpc.health.v1.Health/Watch";
  if (watch || method == "/grpc.health.v1.Health/Check") {
    return std::make_shared<Health>(*this, watch);
  }
  if (method == "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo" ||
      method == "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo") {
    return std::make_shared<Reflection>();
  }
  return nullptr;
}

}  // namespace tariff
