#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "tariff/net/connector.h"
#include "tariff/net/http_message.h"
#include "tariff/net/stream.h"

namespace tariff::service {

// Makes HTTP calls to one address, one at a time, on a connection that it keeps alive.
class ServiceConnection final : Stream::Handler {
 public:
  static constexpr size_t kMaxResponseBytes = 15 << 20;

  struct Response {
    int status = 0;
    std::string packed;
  };
  struct Request {
    // If empty, the call only makes a connection, and its status is 200.
    std::string bytes;
    bool is_head = false;
    // A server may close an idle connection just as a request leaves. This one is then sent again on a new
    // connection. Any other avoids the race, by using no connection that has idled for long.
    bool repeatable = true;
    // The call is abandoned then.
    Time until = kNever;
  };
  // Unavailable if no connection could be made, so that nothing was sent. Aborted if the connection broke,
  // DeadlineExceeded, InvalidArgument for a response past the limit, and Internal for one that is no HTTP.
  using Done = std::function<void(Time now, absl::StatusOr<Response> response)>;

  ServiceConnection(Loop& loop, std::string address, Done done)
      : loop_(loop), address_(std::move(address)), done_(std::move(done)) {}

  // `done` runs once, later. No call is under way.
  void Call(Time now, Request request);

 private:
  void OnReady(Time now, const Credential& peer) override;
  void OnBytes(Time now, std::string_view bytes) override;
  void OnEnd(Time now, std::string_view why) override;

  void Connect();
  void Send();
  // Whether the response is complete.
  absl::StatusOr<bool> Read(std::string_view& bytes);
  void Finish(Time now, const absl::Status& status, bool keep);

  Loop& loop_;
  const std::string address_;
  const Done done_;
  std::optional<Connector> connector_;
  std::unique_ptr<Stream> stream_;
  // The stream's.
  int socket_ = -1;
  Time idle_since_;
  // The rest is of the call that is under way.
  std::optional<Request> request_;
  // It went out on a connection that had been idle, and nothing has come back.
  bool may_be_stale_ = false;
  HttpReader reader_{HttpReader::Kind::kResponses};
  Response response_;
  Timer timeout_{loop_, [this](Time now) { Finish(now, absl::DeadlineExceededError("no response"), false); }};
};

}  // namespace tariff::service
