#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "tariff/net/connector.h"
#include "tariff/net/http_message.h"
#include "tariff/net/stream.h"

namespace tariff::service {

// Makes HTTP calls to one address, one at a time, each on a new connection. Nothing in HTTP/1 ties a response
// to its request, so on a kept connection whatever a service sent late for one caller would pass for the next
// one's response (journal/http-service-host.md).
//
// A body that ends with the connection looks the same when its service dies. So unless it is whole JSON,
// it counts only once the service has shown, on a second connection, that it lives.
class ServiceConnection final : Stream::Handler {
 public:
  static constexpr size_t kMaxResponseBytes = 15 << 20;

  struct Response {
    int status = 0;
    std::string packed;
    // Empty for a Unix socket.
    std::optional<Endpoint> from;
  };
  struct Request {
    // If empty, any that the address stands for.
    std::optional<Endpoint> to;
    // If empty, the call only makes a connection, and its status is 200.
    std::string bytes;
    bool is_head = false;
    // Only the status matters, so a body that ends with the connection is not doubted.
    bool is_probe = false;
    // The host then closes its sending side, which asks the service to drop the call and close.
    Time cancel_at = kNever;
    // The call is abandoned then.
    Time until = kNever;
  };
  // Unavailable if no connection could be made, so that nothing was sent. Aborted if the connection broke,
  // DeadlineExceeded, InvalidArgument for a response past the limit, and Internal for one that is no HTTP.
  using Done = std::function<void(Time now, absl::StatusOr<Response> response)>;

  ServiceConnection(Loop& loop, std::string address, Done done)
      : loop_(loop), address_(std::move(address)), done_(std::move(done)) {}

  // `done` runs once, later. No call is under way.
  void Call(Request request);
  // Ends any call, without `done`.
  void Cancel();

 private:
  void OnReady(Time now, const Credential& peer) override;
  void OnBytes(Time now, std::string_view bytes) override;
  void OnEnd(Time now, std::string_view why) override;

  void Connect();
  void OnConnected(absl::StatusOr<Descriptor> socket);
  // Whether the response is complete.
  absl::StatusOr<bool> Read(std::string_view& bytes);
  void AskToDrop();
  void OnBodyEndedByClose(Time now);
  void Finish(Time now, const absl::Status& status);

  Loop& loop_;
  const std::string address_;
  const Done done_;
  // The rest is of the call that is under way.
  Request request_;
  std::optional<Connector> connector_;
  std::unique_ptr<Stream> stream_;
  // The stream's.
  int socket_ = -1;
  HttpReader reader_{HttpReader::Kind::kResponses};
  Response response_;
  // The connection is the second, which only shows that the service lives.
  bool witnessing_ = false;
  bool cancelled_ = false;
  Timer cancel_{loop_, [this](Time /*now*/) { AskToDrop(); }};
  Timer timeout_{loop_, [this](Time now) { Finish(now, absl::DeadlineExceededError("no response")); }};
};

}  // namespace tariff::service
