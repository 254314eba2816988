#include "tariff/net/grpc_link.h"

#include <google/protobuf/unknown_field_set.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "absl/strings/str_cat.h"
#include "tariff/frame/codec.h"
#include "tariff/frame/messages.h"
#include "tariff/frame/public_api.h"
#include "tariff/mesh/candidates.h"
#include "tariff/net/coming_replies.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/log.h"
#include "tariff/net/request_parts.h"

namespace tariff {
namespace {

constexpr const char* kUnparsable = "the message is not a RankRequest, or its text is not UTF-8";
constexpr const char* kTooManyParts =
    "the request has far more names, outcomes or fields than a sound one can";

// Messages that each of a thread's calls uses in turn, for the room in their lists. One that has grown past
// this is freed.
constexpr size_t kMostReusedBytes = 8 << 10;
thread_local v1::RankRequest reused_request;
thread_local v1::RankResponse reused_response;

template <class Message>
void Shrink(Message& reused, size_t bytes) {
  if (bytes > kMostReusedBytes) Message().Swap(&reused);
}

// False, with nothing written, if the frame is over a limit.
template <class Frame>
bool WriteFixed(GrpcCall& call, const Frame& frame, size_t max_bytes = SIZE_MAX) {
  const absl::StatusOr<size_t> size = frame::Measure(frame);
  if (!size.ok() || 1 + *size > max_bytes) return false;
  if (char* room = call.Extend(1 + *size)) {
    room[0] = kFrameMark;
    frame::Write(frame, {room + 1, *size});
  }
  return true;
}

bool IsAllOf(const frame::Bulk& bulk, std::string_view payload) {
  return bulk && bulk->size() == payload.size() && bulk.Holds(payload);
}

// The same for a call, whose large payload is sent from where it lies.
bool WriteCall(GrpcCall& stream, const frame::Call& call) {
  constexpr size_t kLargeBytes = 16 << 10;
  const frame::Request& request = call.request;
  if (request.payload.size() < kLargeBytes || !IsAllOf(request.bulk, request.payload))
    return WriteFixed(stream, call, kMaxGrpcRequestBytes);
  const absl::StatusOr<size_t> size = frame::Measure(call);
  if (!size.ok() || 1 + *size > kMaxGrpcRequestBytes) return false;
  stream.Write(kFrameMark + frame::WriteUpToPayload(call, *size), request.bulk);
  return true;
}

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

frame::Response RefusalOf(uint64_t tag, uint64_t request_id, v1::Refusal::Reason reason) {
  return {.tag = tag, .request_id = request_id, .outcome = {.refusal = frame::Refusal{.reason = reason}}};
}

// From its first bytes. Either encoding has the tag before the answer.
uint64_t TagOfResponse(std::string_view beginning) {
  using google::protobuf::internal::WireFormatLite;
  uint64_t tag = 0;
  if (beginning.starts_with(kFrameMark)) {
    std::memcpy(&tag, beginning.data() + 1, sizeof tag);
    return tag;
  }
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(beginning.data()),
                                               static_cast<int>(beginning.size()));
  uint32_t field = input.ReadTag();
  while (WireFormatLite::GetTagFieldNumber(field) == v1::RankResponse::kRequestIdFieldNumber &&
         WireFormatLite::SkipField(&input, field))
    field = input.ReadTag();
  const bool tagged = WireFormatLite::GetTagFieldNumber(field) == v1::RankResponse::kTagFieldNumber;
  return tagged && input.ReadVarint64(&tag) ? tag : 0;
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

  void Send(const wire::Message& message) final { SendOwned(wire::Message(message)); }
  void SendOwned(wire::Message&& message) final {
    if (!message.has_response()) return;
    v1::RankResponse& response = *message.mutable_response();
    response.has_pulse() || response.has_reported() ? Tell(response) : Respond(frame::TakeResponse(response));
  }
  void SendFrame(frame::AnyConst frame) final {
    if (const auto* response = std::get_if<const frame::Response*>(&frame)) Respond(**response);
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
  virtual void Respond(const frame::Response& response) = 0;
  // For a pulse, and for the response to a report.
  virtual void Tell(const v1::RankResponse& response) = 0;

  void WriteResponse(const frame::Response& response) {
    // Copying a long payload would hold up the thread's other requests.
    constexpr size_t kLongBytes = 1 << 20;
    const std::optional<frame::Answer>& answer = response.outcome.answer;
    if (answer && answer->payload.size() >= kLongBytes && IsAllOf(answer->bulk, answer->payload)) {
      frame::Response bare = response;
      bare.outcome.answer->payload = {};
      v1::RankResponse head;
      Fill(bare, head);
      return Write(SerializeUpToPayload(std::move(head), answer->payload.size()), answer->bulk);
    }
    if (fixed_ && WriteFixed(*this, response)) return;
    Fill(response, reused_response);
    Write(reused_response);
    Shrink(reused_response, reused_response.GetCachedSize());
  }

  void Open(Time now) {
    if (!board_.attached()) return Close();
    id_ = board_.NextId();
    open_ = true;
    board_.Add(id_, shared_from_this());
    board_.role().OnOpen(now, id_, caller_);
  }

  // The request's time counts from `since`.
  void Forward(Time now, Time since, frame::Call& call) {
    if (!call.stamped) board_.loop().SleepLightly();
    call.waited = std::max(now - since, Duration::zero());
    call.unread = std::max(now - completed(), Duration::zero());
    if (deadline() != kNever) {
      const Duration left = std::max(deadline() - since, Duration(1));
      call.attempt.time_left =
          std::exchange(call.timed, true) ? std::min(left, call.attempt.time_left) : left;
    }
    if (call.request.traceparent.empty()) call.request.traceparent = traceparent();
    if (open_) board_.Deliver(now, id_, &call);
  }

  void Forward(Time now, Time since, v1::RankRequest& request) {
    if (!request.ping() && !request.has_report()) {
      std::string scratch;
      frame::Call call = frame::TakeCall(request, scratch);
      return Forward(now, since, call);
    }
    if (!request.has_sent_us()) board_.loop().SleepLightly();
    wire::Message message;
    message.set_waited_us(std::max(now - since, Duration::zero()).count());
    message.set_unread_us(std::max(now - completed(), Duration::zero()).count());
    if (deadline() != kNever) {
      const int64_t left = std::max<int64_t>((deadline() - since).count(), 1);
      request.set_time_left_us(request.has_time_left_us() ? std::min(left, request.time_left_us()) : left);
    }
    message.mutable_call()->Swap(&request);
    if (open_) board_.Deliver(now, id_, std::move(message));
  }

  // Shows `use` the request, unless it cannot be parsed.
  static absl::Status Parse(std::string_view bytes, absl::FunctionRef<void(v1::RankRequest&)> use) {
    if (HasTooManyParts(bytes)) return absl::InvalidArgumentError(kTooManyParts);
    const bool parsed = ParseAroundCandidates(bytes, reused_request);
    if (parsed) use(reused_request);
    Shrink(reused_request, bytes.size());
    return parsed ? absl::OkStatus() : absl::InvalidArgumentError(kUnparsable);
  }

  // For a refusal that the role does not see.
  void Count(v1::Refusal::Reason reason) {
    if (board_.attached()) board_.role().CountRefusals(reason, 1);
  }
  frame::Response RefuseAsTooMany(uint64_t tag, uint64_t request_id, bool refused_before) {
    if (!refused_before) Count(v1::Refusal::TOO_MANY_REQUESTS);
    return RefusalOf(tag, request_id, v1::Refusal::TOO_MANY_REQUESTS);
  }

  void AnswerInFrames() { fixed_ = true; }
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
  bool fixed_ = false;
};

class UnaryCall final : public ServedCall {
 public:
  UnaryCall(Switchboard& board, const Credential& peer, RequestMemory::Account account)
      : ServedCall(board, peer, std::move(account)),
        overdue_(board.loop(), [this](Time) { RefuseUnread(v1::Refusal::NO_TIME); }) {}

 private:
  void Respond(const frame::Response& response) override {
    if (response.provisional) return;
    const frame::Outcome& outcome = response.outcome;
    if (outcome.error) return Finish(absl::InvalidArgumentError(std::string(*outcome.error)));
    // A proxy cannot read a refusal, and would go on choosing the gateway that refuses fastest.
    if (outcome.refusal && IsForAnotherGateway(*outcome.refusal) &&
        SendProxyAway("this gateway is cut off from the fleet's hosts"))
      return;
    WriteResponse(response);
    Finish();
  }

  void Tell(const v1::RankResponse& response) override {
    if (response.has_pulse()) return;
    Write(response);
    Finish();
  }

  // If the whole fleet has no hosts, a proxy that shunned every gateway would only prolong that. And a proxy
  // gives the next gateway the call's whole time again, so a call that has waited here gets its refusal.
  bool IsForAnotherGateway(const frame::Refusal& refusal) const {
    if (Serving()) return false;
    const Duration longest = LongestRequest();
    const bool has_policy = longest > Duration::zero();
    if (!has_policy) return true;
    return refusal.gateway_cut_off && Now() - started_ <= std::min(deadline() - started_, longest) / 4;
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
    Count(reason);
    WriteResponse(RefusalOf(0, 0, reason));
    Finish();
  }

  void OnWindUp(const absl::Status& status) override {
    open() ? Finish(status) : RefuseUnread(v1::Refusal::DRAINING);
  }

  void OnMessage(Time now, std::string_view bytes) override {
    overdue_.Cancel();
    if (open()) return Finish(absl::UnimplementedError("Rank takes one request"));
    const absl::Status parsed = Parse(bytes, [&](v1::RankRequest& request) {
      if (!account().Take(Footprint(bytes, request))) {
        WriteResponse(RefuseAsTooMany(request.tag(), request.request_id(), request.refused_before()));
        return Finish();
      }
      request.clear_provisional();
      request.clear_ping();
      request.clear_sent_us();
      Open(now);
      Forward(now, started_, request);
    });
    if (!parsed.ok()) Finish(parsed);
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
  void Respond(const frame::Response& response) override {
    received_ = response.received;
    if (response.outcome.answer && !Admits(*response.outcome.answer)) {
      Withhold(response);
    } else if (unseen_ == 0) {
      WriteResponse(response);
    } else {
      frame::Response counted = response;
      counted.received += unseen_;
      WriteResponse(counted);
    }
    if (!response.provisional) Settle(response.tag, response.request_id);
    FinishIfDone();
  }

  void Tell(const v1::RankResponse& response) override {
    received_ = response.received();
    v1::RankResponse counted = response;
    counted.set_received(received_ + unseen_);
    if (counted.has_pulse() && counted.tag() != 0) {
      counted.mutable_pulse()->set_frame_layout(frame::kLayout);
      counted.mutable_pulse()->set_envelope_room(from_library_ ? kEnvelopeRoom : 0);
    }
    Write(counted);
    if (!response.has_pulse()) Settle(response.tag(), response.request_id());
    FinishIfDone();
  }

  // A stream that holds too much is shed, which would end every request on it.
  bool Admits(const frame::Answer& answer) {
    const size_t bytes = answer.items.bytes().size() + answer.payload.size();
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
  void Withhold(frame::Response response) {
    if (response.provisional) return;
    response.outcome = RefusalOf(0, 0, v1::Refusal::TOO_MANY_REQUESTS).outcome;
    response.received += unseen_;
    Count(v1::Refusal::TOO_MANY_REQUESTS);
    WriteResponse(response);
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
    if (bytes.starts_with(kFrameMark)) return OnFixed(now, bytes.substr(1));
    const absl::Status parsed = Parse(bytes, [&](v1::RankRequest& request) {
      if (request.ping() && request.has_sent_us() && !std::exchange(from_library_, true))
        AllowOverLimit(kEnvelopeRoom);
      if (request.ping() || Owe(request.tag(), request.request_id(), Footprint(bytes, request)))
        return Forward(now, arrived(), request);
      Answer(RefuseAsTooMany(request.tag(), request.request_id(), request.refused_before()));
    });
    if (!parsed.ok()) Answer(frame::ResponseOf(ErrorFor(bytes, parsed)));
  }

  void OnFixed(Time now, std::string_view bytes) {
    frame::Call call;
    if (const absl::Status parsed = frame::Parse(bytes, call); !parsed.ok())
      return Answer({.outcome = {.error = absl::StrCat(kUnparsable, "; as a frame, ", parsed.message())}});
    AnswerInFrames();
    const uint64_t tag = call.attempt.id;
    const uint64_t request_id = call.request.request_id;
    if (HasTooManyParts(call.request))
      return Answer({.tag = tag, .request_id = request_id, .outcome = {.error = kTooManyParts}});
    if (!Owe(tag, request_id, bytes.size()))
      return Answer(RefuseAsTooMany(tag, request_id, call.refused_before));
    Forward(now, arrived(), call);
  }

  // False if there is no memory for the request.
  bool Owe(uint64_t tag, uint64_t request_id, size_t footprint) {
    footprint = std::max(footprint, kSmallBytes);
    if (!account().Take(footprint)) return false;
    Owed& owed = footprint == kSmallBytes ? small_ : large_[{tag, request_id}];
    ++owed.requests;
    owed.bytes += footprint;
    return true;
  }

  // For a request that the role does not see.
  void Answer(frame::Response response) {
    response.received = received_ + ++unseen_;
    WriteResponse(response);
  }

  void Settle(uint64_t tag, uint64_t request_id) {
    const auto found = large_.empty() ? large_.end() : large_.find(std::pair(tag, request_id));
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
  // For what the library adds to a request, in either encoding.
  static constexpr size_t kEnvelopeRoom = 256;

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
  // Its caller has sent a ping with a reading of its clock.
  bool from_library_ = false;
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
  // The gateway tells what is wrong with a request that is over a limit.
  void SendFrame(frame::AnyConst frame) override {
    const auto* call = std::get_if<const frame::Call*>(&frame);
    if (call != nullptr && !(fixed_ && WriteCall(*this, **call))) Send(frame::ToMessage(frame));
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

  void OnPart(Time /*now*/, std::string_view beginning) override {
    if (beginning.size() < kLargeGrpcBytes) return;
    if (!arriving_) arriving_.emplace(board_.link_memory());
    arriving_->Set(beginning.size());
    truncated_ = arriving_->OverLimit();
    if (!truncated_) return;
    TruncateMessage(kBytesWithTag);
    arriving_.reset();
  }

  void OnMessage(Time now, std::string_view bytes) override {
    if (!connection_) return;
    arriving_.reset();
    if (std::exchange(truncated_, false)) {
      frame::Response refusal = RefusalOf(TagOfResponse(bytes), 0, v1::Refusal::TOO_MANY_REQUESTS);
      refusal.received = received_;
      return board_.Deliver(now, id_, &refusal);
    }
    if (bytes.starts_with(kFrameMark)) {
      frame::Response response;
      if (!frame::Parse(bytes.substr(1), response).ok()) return Cancel();
      received_ = response.received;
      return board_.Deliver(now, id_, &response);
    }
    wire::Message message;
    if (!message.mutable_response()->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      return Cancel();
    received_ = message.response().received();
    fixed_ = fixed_ || message.response().pulse().frame_layout() == frame::kLayout;
    board_.Deliver(now, id_, std::move(message));
  }

  void OnEnd(Time now, const absl::Status& /*status*/) override {
    if (!std::exchange(connection_, nullptr)) return;
    board_.Remove(id_);
    board_.role().OnClose(now, id_);
  }

  static constexpr size_t kBytesWithTag = 32;

  Switchboard& board_;
  const LinkId id_;
  // Null once the link is closed, which also frees this call.
  std::shared_ptr<GrpcConnection> connection_;
  bool fixed_ = false;
  // As the last response stated it.
  uint64_t received_ = 0;
  // For a long answer that is arriving. One for which there is no memory is truncated, and then refused.
  std::optional<LinkMemory::Account> arriving_;
  bool truncated_ = false;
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
