#pragma once

#include <functional>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/join/registry.h"
#include "tariff/net/http_message.h"
#include "tariff/net/stream.h"
#include "tariff/wire/joining.pb.h"

namespace tariff::join {

using wire::joining::Answer;
using wire::joining::Request;

// Part of the error of a call that the server may have carried out.
inline constexpr const char* kNoAnswer = "no answer";

// One end of a connection that carries a request and its answer, each the body of an HTTP message.
class Exchange final : Stream::Handler {
 public:
  // Gets the other end's body, or why there is none. It may destroy the exchange.
  using Done = std::function<void(absl::StatusOr<std::string>)>;

  // With a `request`, this end sends that and reads the answer. Without, it reads a request, and calls `done`
  // once more, with an error, when the connection is over.
  Exchange(Loop& loop, std::unique_ptr<Stream> stream, std::string request, Duration timeout, Done done);

  void Reply(const absl::StatusOr<Answer>& answer);

 private:
  void OnReady(Time now, const Credential& peer) override;
  void OnBytes(Time now, std::string_view bytes) override;
  void OnEnd(Time now, std::string_view why) override;

  std::unique_ptr<Stream> stream_;
  const std::string request_;
  const Done done_;
  Timer timeout_;
  HttpReader reader_;
  bool has_head_ = false;
  bool has_body_ = false;
  std::string body_;
};

// Asks the server at `address`, whose certificate must be a coordinator's from the authority of `trust`.
// Only a request for that authority goes to any other. Unavailable means that no answer came, or that the
// server said so. Dropping the result ends the call.
std::unique_ptr<Exchange> Call(Loop& loop, const std::string& address, const TlsPtr& trust,
                               const Request& request, Duration timeout,
                               std::function<void(absl::StatusOr<Answer>)> done);
absl::StatusOr<Answer> CallAndWait(const std::string& address, const TlsPtr& trust, const Request& request,
                                   Duration timeout);

SealedPart SealedPartIn(const Answer& answer);

// Whether a call failed because another authority signed the server's certificate.
bool IsOfAnotherFleet(const absl::Status& failure);

}  // namespace tariff::join
