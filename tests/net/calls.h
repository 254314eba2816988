#pragma once

#include "tariff/net/grpc_connection.h"

namespace tariff {

inline v1::RankRequest Request(uint64_t id, size_t payload = 0) {
  v1::RankRequest request;
  request.set_request_id(id);
  request.set_payload(std::string(payload, 'x'));
  return request;
}

inline wire::Message Answer(const v1::RankRequest& request, bool provisional = false) {
  wire::Message message;
  message.mutable_response()->set_request_id(request.request_id());
  message.mutable_response()->set_provisional(provisional);
  message.mutable_response()->mutable_answer()->set_payload(request.payload());
  return message;
}

struct ClientCall : GrpcCall {
  void OnMessage(Time /*now*/, std::string_view message) override {
    ++responses;
    last.ParseFromString(std::string(message));
  }
  void OnEnd(Time /*now*/, const absl::Status& ended) override { status = ended; }
  int responses = 0;
  v1::RankResponse last;
  std::optional<absl::Status> status;
};

inline std::shared_ptr<ClientCall> Start(GrpcConnection& connection, std::string_view method) {
  auto call = std::make_shared<ClientCall>();
  connection.Call(method, kNever, call);
  return call;
}

}  // namespace tariff
