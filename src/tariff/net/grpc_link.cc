#include "tariff/net/grpc_link.h"

#include <google/protobuf/unknown_field_set.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>

#include "tariff/mesh/candidates.h"
#include "tariff/mesh/spares.h"
#include "tariff/net/coming_replies.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/log.h"
#include "tariff/net/request_parts.h"
#include "tariff/net/unread_items.h"

namespace tariff {
namespace {

constexpr const char* kUnparsable = "the message is not a RankRequest, or its text is not UTF-8";
constexpr const char* kTooManyParts =
    "the request has far more names, outcomes or fields than a sound one can";

bool IsFinal(const v1::RankResponse& response) { return !response.provisional() && !response.has_pulse(); }

// Names the request, if the fault lies only in its text or its size.
v1::RankResponse ErrorFor(std::string_view unparsable, const absl::Status& why) {
  google::protobuf::UnknownFieldSet fields;
  fields.ParseFromArray(unparsable.data(), static_cast<int>(unparsable.size()));
  v1::RankResponse response;
  for (int index = 0; index < fields.field_count(); ++index) {
    const google::protobuf::UnknownField& field = fields.field(index);
    if (field.type() != google::protobuf::UnknownField::TYPE_VARINT) continue;
    if (field.number() == v1::RankRequest::kRequestIdFieldNumber) response.set_request_id(field.varint());
    if (field.number() == v1::RankRequest::kTagFieldNumber) response.set_tag(field.varint());
  }
  response.set_error(std::string(why.message()));
  return response;
}

v1::RankResponse TooMany(const v1::RankRequest& request) {
  v1::RankResponse response;
  response.set_request_id(request.request_id());
  response.set_tag(request.tag());
  response.mutable_refusal()->set_reason(v1::Refusal::TOO_MANY_REQUESTS);
  return response;
}

void AppendFieldHead(int field, size_t length, std::string& out) {
  using google::protobuf::internal::WireFormatLite;
  std::array<uint8_t, 16> head{};
  uint8_t* end =
      WireFormatLite::WriteTagToArray(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, head.data());
  out.append(head.data(), google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(length, end));
}

// What comes before a payload of that size, if it ends the response. The answer has none of its own.
std::string SerializeUpToPayload(v1::RankResponse response, size_t size) {
  std::string answer = response.answer().SerializeAsString();
  AppendFieldHead(v1::Answer::kPayloadFieldNumber, size, answer);
  response.clear_answer();
  std::string head = response.SerializeAsString();
  AppendFieldHead(v1::RankResponse::kAnswerFieldNumber, answer.size() + size, head);
  return head + answer;
}

class ServedCall : public Link, public GrpcCall, public std::enable_shared_from_this<ServedCall> {
 public:
  ServedCall(Switchboard& board, const Credential& peer, RequestMemory::Account account)
      : board_(board), caller_{Credential::Kind::kClient, peer.name}, account_(std::move(account)) {}

  void Send(const wire::Message& message) final {
    if (message.has_response()) Respond(message.response(), {});
  }
  // Copying a long payload would hold up the thread's other requests.
  void SendOwned(wire::Message&& message) final {
    constexpr size_t kLongBytes = 1 << 20;
    if (message.response().answer().payload().size() < kLongBytes) return Send(message);
    v1::Answer& answer = *message.mutable_response()->mutable_answer();
    std::string payload = std::move(*answer.mutable_payload());
    answer.clear_payload();
    Respond(message.response(), std::move(payload));
  }
  void Close() override {
    open_ = false;
    Finish(absl::UnavailableError("the gateway closed the call"));
  }
  std::optional<Charge> ChargeFor(size_t bytes) override {
    Charge charge = account_.Branch(bytes);
    return charge ? std::optional(std::move(charge)) : std::nullopt;
  }

 protected:
  // A `payload` that is not empty has been taken out of the response's answer.
  virtual void Respond(const v1::RankResponse& response, std::string&& payload) = 0;
  void WriteWith(const v1::RankResponse& response, std::string&& payload) {
    if (payload.empty()) return Write(response);
    const std::string head = SerializeUpToPayload(response, payload.size());
    Write(head, std::make_shared<const std::string>(std::move(payload)));
  }

  void Open(Time now) {
    if (!board_.attached()) return Close();
    id_ = board_.NextId();
    open_ = true;
    board_.Add(id_, shared_from_this());
    board_.role().OnOpen(now, id_, caller_);
  }

  // The request's time counts from `since`.
  void Forward(Time now, Time since, wire::Message&& message) {
    if (!message.call().has_sent_us()) board_.loop().SleepLightly();
    message.set_waited_us(std::max(now - since, Duration::zero()).count());
    message.set_unread_us(std::max(now - completed(), Duration::zero()).count());
    if (deadline() != kNever) {
      const int64_t left = std::max<int64_t>((deadline() - since).count(), 1);
      v1::RankRequest& request = *message.mutable_call();
      request.set_time_left_us(request.has_time_left_us() ? std::min(left, request.time_left_us()) : left);
    }
    if (!traceparent().empty() && message.call().traceparent().empty())
      message.mutable_call()->set_traceparent(traceparent());
    if (open_) board_.Deliver(now, id_, std::move(message));
  }

  static absl::Status Parse(std::string_view bytes, wire::Message& message) {
    if (HasTooManyParts(bytes)) return absl::InvalidArgumentError(kTooManyParts);
    message.set_allocated_call(SpareRequest().release());
    if (!ParseAroundCandidates(bytes, *message.mutable_call()))
      return absl::InvalidArgumentError(kUnparsable);
    return absl::OkStatus();
  }

  // For a refusal that the role does not see.
  void Count(v1::Refusal::Reason reason) {
    if (board_.attached()) board_.role().CountRefusals(reason, 1);
  }
  v1::RankResponse RefuseAsTooMany(const v1::RankRequest& request) {
    if (!request.refused_before()) Count(v1::Refusal::TOO_MANY_REQUESTS);
    return TooMany(request);
  }

  bool open() const { return open_; }
  bool Serving() const { return board_.attached() && board_.role().Serving(); }
  Duration LongestRequest() const { return board_.attached() ? board_.role().LongestRequest() : Duration{}; }
  RequestMemory::Account& account() { return account_; }

 private:
  void OnEnd(Time now, const absl::Status& /*status*/) override {
    if (!std::exchange(open_, false)) return;
    board_.Forget(id_);
    board_.role().OnClose(now, id_);
  }

  Switchboard& board_;
  const Credential caller_;
  RequestMemory::Account account_;
  LinkId id_{};
  bool open_ = false;
};

class UnaryCall final : public ServedCall {
 public:
  UnaryCall(Switchboard& board, const Credential& peer, RequestMemory::Account account)
      : ServedCall(board, peer, std::move(account)),
        overdue_(board.loop(), [this](Time) { RefuseUnread(v1::Refusal::NO_TIME); }) {}

 private:
  void Respond(const v1::RankResponse& response, std::string&& payload) override {
    if (!IsFinal(response)) return;
    if (response.has_error()) return Finish(absl::InvalidArgumentError(response.error()));
    // A proxy cannot read a refusal, and would go on choosing the gateway that refuses fastest.
    if (response.has_refusal() && IsForAnotherGateway(response.refusal()) &&
        SendProxyAway("this gateway is cut off from the fleet's hosts"))
      return;
    WriteWith(response, std::move(payload));
    Finish();
  }

  // If the whole fleet has no hosts, a proxy that shunned every gateway would only prolong that. And a proxy
  // gives the next gateway the call's whole time again, so a call that has waited here gets its refusal.
  bool IsForAnotherGateway(const v1::Refusal& refusal) const {
    if (Serving()) return false;
    const Duration longest = LongestRequest();
    const bool has_policy = longest > Duration::zero();
    if (!has_policy) return true;
    return refusal.gateway_cut_off() && Now() - started_ <= std::min(deadline() - started_, longest) / 4;
  }

  // A busy client sends a call's headers long before its message.
  void OnStart(Time /*now*/) override { started_ = arrived(); }
  void OnAwaited(Time now) override {
    if (!open() && !finished()) RefuseBefore(now, deadline());
  }

  // A report is not held to the policy's deadline, so a request must first show itself.
  void OnPart(Time now, std::string_view beginning) override {
    if (open() || beginning.size() <= 2 * inspected_) return;
    inspected_ = beginning.size();
    const Duration longest = LongestRequest();
    if (longest > Duration::zero() && ReachesPayload(beginning))
      RefuseBefore(now, std::min(deadline(), started_ + longest));
  }

  // An eighth of its time is the most that a gateway keeps for responding.
  void RefuseBefore(Time now, Time due) {
    if (due >= due_) return;
    due_ = due;
    overdue_.Set(std::max(now, due - (due - started_) / 8));
  }

  // This also stops the upload, so a backlog need not be read to be refused.
  void RefuseUnread(v1::Refusal::Reason reason) {
    v1::RankResponse response;
    response.mutable_refusal()->set_reason(reason);
    Count(reason);
    Write(response);
    Finish();
  }

  void OnWindUp(const absl::Status& status) override {
    open() ? Finish(status) : RefuseUnread(v1::Refusal::DRAINING);
  }

  void OnMessage(Time now, std::string_view bytes) override {
    overdue_.Cancel();
    if (open()) return Finish(absl::UnimplementedError("Rank takes one request"));
    wire::Message message;
    if (const absl::Status parsed = Parse(bytes, message); !parsed.ok()) return Finish(parsed);
    v1::RankRequest& request = *message.mutable_call();
    if (!account().Take(Footprint(bytes, request))) {
      Write(RefuseAsTooMany(request));
      return Finish();
    }
    request.clear_provisional();
    request.clear_ping();
    request.clear_sent_us();
    Open(now);
    Forward(now, started_, std::move(message));
  }

  void OnHalfClose(Time /*now*/) override {
    if (!open()) Finish(absl::UnimplementedError("Rank takes one request"));
  }

  Time started_;
  Time due_ = kNever;
  size_t inspected_ = 0;
  Timer overdue_;
};

class StreamCall final : public ServedCall {
 public:
  StreamCall(Switchboard& board, const Credential& peer, RequestMemory::Account account)
      : ServedCall(board, peer, std::move(account)), unread_(board.loop(), [this](Time) { EndIfUnread(); }) {}

 private:
  void Respond(const v1::RankResponse& response, std::string&& payload) override {
    received_ = response.received();
    if (response.has_answer() && !Admits(response.answer(), payload.size())) {
      Withhold(response);
    } else if (unseen_ == 0) {
      WriteWith(response, std::move(payload));
    } else {
      v1::RankResponse counted = response;
      counted.set_received(received_ + unseen_);
      WriteWith(counted, std::move(payload));
    }
    if (IsFinal(response)) Settle(response);
    FinishIfDone();
  }

  // A stream that holds too much is shed, which would end every request on it.
  bool Admits(const v1::Answer& answer, size_t detached_bytes) {
    const size_t bytes = ItemBytes(answer) + answer.payload().size() + detached_bytes;
    if (bytes < kLargeGrpcBytes) return true;
    const bool was_full = withheld_bytes_ > 0;
    const bool fits = AskRoomFor(bytes);
    withheld_bytes_ = fits ? 0 : bytes;
    if (fits) unread_.Cancel();
    if (!fits && !was_full) {
      unread_.Set(Now() + kTimeToRead);
      queued_when_full_ = queued();
    }
    return fits;
  }

  // A baseline needs no refusal, since a final response follows it.
  void Withhold(const v1::RankResponse& response) {
    if (response.provisional()) return;
    v1::RankResponse refusal = response;
    refusal.mutable_refusal()->set_reason(v1::Refusal::TOO_MANY_REQUESTS);
    refusal.set_received(received_ + unseen_);
    Count(v1::Refusal::TOO_MANY_REQUESTS);
    Write(refusal);
  }

  void EndIfUnread() {
    // An answer that is longer than the whole backlog says nothing against that.
    const size_t wanted = std::min(std::exchange(withheld_bytes_, 0), queued());
    const bool reads = queued() < kLargeGrpcBytes || queued() + kLargeGrpcBytes <= queued_when_full_;
    if (reads || AskRoomFor(wanted)) return;
    WarnRarely("a stream is ended, since its caller does not keep up and memory is short");
    Shed();
  }

  void OnStart(Time now) override { Open(now); }

  void OnMessage(Time now, std::string_view bytes) override {
    ++messages_;
    wire::Message message;
    if (const absl::Status parsed = Parse(bytes, message); !parsed.ok())
      return Answer(ErrorFor(bytes, parsed));
    if (const v1::RankRequest& request = message.call(); !request.ping()) {
      const size_t footprint = std::max(Footprint(bytes, request), kSmallBytes);
      if (!account().Take(footprint)) return Answer(RefuseAsTooMany(request));
      Owed& owed = footprint == kSmallBytes ? small_ : large_[{request.tag(), request.request_id()}];
      ++owed.requests;
      owed.bytes += footprint;
    }
    Forward(now, arrived(), std::move(message));
  }

  // For a request that the role does not see.
  void Answer(v1::RankResponse response) {
    response.set_received(received_ + ++unseen_);
    Write(response);
  }

  void Settle(const v1::RankResponse& response) {
    const auto found =
        large_.empty() ? large_.end() : large_.find(std::pair(response.tag(), response.request_id()));
    Owed& owed = found != large_.end() ? found->second : small_;
    if (owed.requests == 0) return;
    const size_t bytes = owed.bytes / owed.requests;
    account().Return(bytes);
    owed.bytes -= bytes;
    if (--owed.requests == 0 && found != large_.end()) large_.erase(found);
  }

  void OnHalfClose(Time /*now*/) override { EndOnceAnswered(absl::OkStatus()); }
  void OnUnreadable(const absl::Status& status) override { EndOnceAnswered(status); }

  // A response must name its request, so the one that is arriving is read to its end, or to its deadline.
  void OnWindUp(const absl::Status& status) override {
    if (!awaited_) awaited_ = messages_ + (mid_message() ? 1 : 0);
    if (messages_ >= *awaited_ || Now() >= arrived() + LongestRequest()) Finish(status);
  }

  void EndOnceAnswered(const absl::Status& status) {
    if (!ending_) ending_ = status;
    FinishIfDone();
  }

  void FinishIfDone() {
    if (ending_ && small_.requests == 0 && large_.empty()) Finish(*ending_);
  }

  // Requests up to this size all count as that, so nothing need be remembered of each.
  static constexpr size_t kSmallBytes = 512;
  static constexpr Duration kTimeToRead = std::chrono::seconds(1);

  struct Owed {
    size_t requests = 0;
    size_t bytes = 0;
  };

  // Requests that the role has counted, and those that it never saw.
  uint64_t received_ = 0;
  uint64_t unseen_ = 0;
  // Those without a final response. Large ones go by tag and id, which a caller need not make unique.
  Owed small_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Owed> large_;
  std::optional<absl::Status> ending_;
  // Those read whole, and those that had begun to arrive when the server had drained.
  uint64_t messages_ = 0;
  std::optional<uint64_t> awaited_;
  // Of the last large answer, if it found no room. The timer runs from the first of those in a row.
  size_t withheld_bytes_ = 0;
  size_t queued_when_full_ = 0;
  Timer unread_;
};

class DialledCall final : public GrpcCall, public Link {
 public:
  DialledCall(Switchboard& board, LinkId id, std::shared_ptr<GrpcConnection> connection)
      : board_(board), id_(id), connection_(std::move(connection)) {}

  void Send(const wire::Message& message) override {
    if (message.has_call()) Write(message.call());
  }

  size_t Unsent() const override { return queued(); }
  float Loss() const override { return connection_ ? connection_->Loss() : 0; }
  void Close() override { connection_.reset(); }

 private:
  void OnStart(Time now) override {
    if (connection_) board_.role().OnOpen(now, id_, {Credential::Kind::kRouter, "router"});
  }

  size_t LookAhead(std::string_view frames) override {
    return connection_ ? ExpectResponses(frames, board_.role()) : SIZE_MAX;
  }

  void OnMessage(Time now, std::string_view bytes) override {
    if (!connection_) return;
    wire::Message message;
    if (!message.mutable_response()->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      return Cancel();
    board_.Deliver(now, id_, std::move(message));
  }

  void OnEnd(Time now, const absl::Status& /*status*/) override {
    if (!std::exchange(connection_, nullptr)) return;
    board_.Remove(id_);
    board_.role().OnClose(now, id_);
  }

  Switchboard& board_;
  const LinkId id_;
  // Null once the link is closed, which also frees this call.
  std::shared_ptr<GrpcConnection> connection_;
};

}  // namespace

GrpcCallPtr ServeRank(Switchboard& board, const Credential& peer, RequestMemory::Account account) {
  return std::make_shared<UnaryCall>(board, peer, std::move(account));
}

GrpcCallPtr ServeRankStream(Switchboard& board, const Credential& peer, RequestMemory::Account account) {
  return std::make_shared<StreamCall>(board, peer, std::move(account));
}

Switchboard::Dialler RankStreamDialler(StreamOptions options) {
  options.replaceable = true;
  return [options = std::move(options)](Switchboard& board, LinkId id, const std::string& address) {
    const auto connection = GrpcConnection::Dial(board.loop(), address, options);
    auto call = std::make_shared<DialledCall>(board, id, connection);
    connection->Call(kRankStreamMethod, kNever, call);
    return call;
  };
}

}  // namespace tariff
