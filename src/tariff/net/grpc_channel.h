#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/stream.h"

namespace tariff {

class GrpcCall;
class GrpcConnection;

// How a call ends if its server said that it was stopping, and then did. Unlike a RefusedCall, it may have
// run.
inline absl::Status CutOffCall() { return absl::UnavailableError("the server stopped before it answered"); }

// gRPC calls to one server. It connects when it is first used, and again after a failure.
class GrpcChannel {
 public:
  // Gets the serialized response. Runs once, later, on the loop, unless the channel is dropped first.
  using Done = std::function<void(Time now, absl::StatusOr<std::string> response)>;

  GrpcChannel(Loop& loop, std::string address, StreamOptions options = {});
  ~GrpcChannel();

  // `method` is /PACKAGE.SERVICE/METHOD.
  void Call(std::string_view method, const google::protobuf::MessageLite& request, Time deadline, Done done);
  // Starts a call of any kind.
  void Open(std::string_view method, const std::shared_ptr<GrpcCall>& call, Time deadline = kNever);
  // Whether the latest call's connection was up, and has ended. A server that was gone already breaks none.
  bool Broken() const;
  // Whether it still takes calls.
  bool Usable() const;
  // The next call gets a new connection.
  void Retire() { retired_ = true; }

 private:
  class Unary;

  Loop& loop_;
  std::string address_;
  StreamOptions options_;
  std::vector<std::shared_ptr<GrpcConnection>> connections_;
  bool retired_ = false;
  // Calls hold it weakly, to fall silent with the channel.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);
};

}  // namespace tariff
