#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tariff/net/conversions.h"
#include "tariff/net/http_api.h"
#include "tariff/net/request_memory.h"
#include "tariff/net/stream.h"
#include "tariff/net/switchboard.h"

namespace tariff {

class HttpLink;

// What the links of one thread have in common.
struct HttpLinkContext {
  Switchboard& board;
  // As in HttpFrontOptions.
  Duration transfer_timeout;
  Duration idle_timeout;
  // The link has ended, and may be dropped.
  std::function<void(HttpLink*)> on_end;
  Conversions conversions;
  MeanValues values{};
  DateField date{};
  HttpReader answers{HttpReader::Kind::kResponses};
  // For the head of the response that is being written.
  std::string head{};
  uint64_t bad_requests = 0;
};

// One caller's HTTP/1 connection, as a link of the role. It has one request open at a time, and every request
// gets one response, in order.
class HttpLink final : public Link, public std::enable_shared_from_this<HttpLink>, Stream::Handler {
 public:
  HttpLink(HttpLinkContext& context, std::unique_ptr<Stream> stream,
           std::shared_ptr<RequestMemory::Share> share);

  void Start() { stream_->Start(*this); }
  // Its next response is its last.
  void SendAway() { last_ = true; }
  // Whether no request has begun, and all that was written has arrived.
  bool Idle() const;
  // Refuses a request that is still arriving.
  void RefuseUnread(v1::Refusal::Reason reason);
  // Closes the connection, and tells the role.
  void End(Time now);

  void Send(const wire::Message& message) override;
  std::optional<Charge> ChargeFor(size_t bytes) override;
  void Close() override;

 private:
  enum class State {
    kHead,
    kBody,
    kAwaited,
    // The response is written, and no request is taken until the socket has it.
    kWritten,
    // After the last response. Input is read and dropped, since to close on it could reset the response.
    kClosing,
    kEnded,
  };

  void OnReady(Time now, const Credential& peer) override;
  void OnBytes(Time now, std::string_view bytes) override;
  void OnFlush(Time now) override;
  bool OnInputEnd(Time now) override;
  void OnEnd(Time now, std::string_view /*why*/) override { End(now); }
  void OnTimer(Time now);
  bool Arriving() const { return state_ == State::kBody || (state_ == State::kHead && reader_.begun()); }

  void Keep(std::string_view bytes, Time arrived);
  // Reads requests from `bytes` while it may, and keeps the rest for later.
  void Read(Time now, std::string_view bytes, Time arrived);
  absl::Status OnHead();
  void OnRequest(Time now, Time arrived);
  void Forward(Time now, Time arrived, const absl::StatusOr<bool>& valued);
  void ConvertRequest(Time now, Time arrived);
  void ConvertAnswer(const v1::RankResponse& response, size_t bytes);
  // The time that the present request has, by its headers and what is `stated` so far.
  Duration TimeOf(v1::RankRequest& stated) const;
  // Queues `work`, and refuses the request if `then` has not run by `until`.
  void Convert(Conversions::Kind kind, size_t bytes, Time until, Loop::Task work, Loop::Task then);
  void OnConversionOverdue();
  bool Reserve(size_t bytes);

  bool IsForAnotherGateway(const v1::Refusal& refusal) const;
  void PassOn(const v1::RankResponse& response);
  void RespondInJson(int status, const v1::RankResponse& response);
  // For a refusal that the role does not see.
  void RefuseUnseen(v1::Refusal::Reason reason);
  void Reject(int status, absl::string_view why);
  // The context's `head` has the first line and the end-to-end fields, and any length of a body left out.
  void Write(int status, std::string_view body, bool dated = false);
  void Linger(Time now);
  // Goes on to the next request, if the last response has all but left.
  void Resume(Time now);
  void Enter(State state, Time now);

  HttpLinkContext& context_;
  Switchboard& board_;
  std::unique_ptr<Stream> stream_;
  const std::shared_ptr<RequestMemory::Share> share_;
  Credential caller_;
  // 0 while the role does not know it.
  LinkId id_{};
  State state_ = State::kHead;
  // When it entered that state. For kHead, that is when the request began, if one has.
  Time since_ = Now();
  Timer timer_;
  HttpReader reader_{HttpReader::Kind::kRequests};
  // Pipelined input, which waits for the response before it.
  struct Piece {
    Time arrived;
    std::string bytes;
  };
  std::vector<Piece> backlog_;
  // Some was dropped, so the connection must close. The client then sends again what has no response.
  bool overflowed_ = false;
  bool last_ = false;
  bool input_ended_ = false;
  // So much of the next response has been sent ahead.
  size_t sent_ahead_ = 0;

  // These are of the present request.
  HttpRoute route_ = HttpRoute::kRank;
  // For a service, after its packed head.
  std::string body_;
  std::unique_ptr<v1::RankRequest> request_;
  std::optional<RequestMemory::Account> memory_;
  std::optional<double> stated_value_;
  std::string product_;
  // For JSON: its time, from its arrival.
  Duration time_{};
  std::unique_ptr<Conversions::Ticket> conversion_;
  bool converts_answer_ = false;
  Timer conversion_due_{board_.loop(), [this](Time /*now*/) { OnConversionOverdue(); }};
};

}  // namespace tariff
