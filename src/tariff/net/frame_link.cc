#include "tariff/net/frame_link.h"

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/frame/codec.h"
#include "tariff/frame/messages.h"
#include "tariff/net/coming_replies.h"
#include "tariff/net/frames.h"
#include "tariff/net/log.h"
#include "tariff/net/long_answers.h"
#include "tariff/net/payload_cipher.h"
#include "tariff/net/state_frames.h"
#include "tariff/wire/notice.pb.h"

namespace tariff {
namespace {

// From this size, a payload is encrypted only once on its way.
constexpr size_t kEncryptedBytes = 16 << 10;
constexpr Duration kNewsPeriod = std::chrono::seconds(1);

constexpr size_t kLargeAnswerBytes = 64 << 10;

void RefuseInstead(frame::Reply& reply) {
  reply.outcome = {.refusal = frame::Refusal{.reason = v1::Refusal::TOO_MANY_REQUESTS}};
  reply.provisional = false;
}

class FrameLink final : public Link, Stream::Handler {
 public:
  FrameLink(Switchboard& board, LinkId id, std::unique_ptr<Stream> stream, TlsPtr tls, bool dialled)
      : board_(board), id_(id), stream_(std::move(stream)), tls_(std::move(tls)), dialled_(dialled) {
    stream_->Start(*this);
  }

  void Send(const wire::Message& message) override {
    if (!open_ || frame::AsFrame(message, [this](frame::Any frame) { SendFrame(frame::AsConst(frame)); }))
      return;
    if (message.has_hello()) {
      board_.roll().SetOwnName(message.hello().name());
      at_host_ = message.hello().kind() == wire::Hello::HOST;
      SendNotice("");
    }
    if (message.has_beat()) long_answers_.Note(message.beat());
    AppendFrame(stream_->Output(), kMessageFrame, message);
  }

  void SendFrame(frame::AnyConst frame) override {
    if (open_) std::visit([this](const auto* one) { this->Put(*one); }, frame);
  }

  void SendState(const SnapshotPtr& snapshot) override {
    if (!open_) return;
    board_.states().Append(stream_->Output(), snapshot, peer_tables_);
  }

  float Loss() const override { return stream_ ? stream_->Loss() : 0; }
  Time ReceivedAt() const override { return received_at_; }

  void Close() override {
    if (frames_read_ == 1 && !greeted_.empty()) {
      Warn(absl::StrCat("refused ", greeted_, ": its protocol, kind or name does not fit the policy"));
    }
    if (std::exchange(open_, false)) long_answers_.Write(Now(), *stream_, /*all=*/true);
    stream_.reset();
  }

  void Refuse(const std::string& why) override {
    Warn(absl::StrCat("refused ", std::exchange(greeted_, ""), ": ", why));
    Close();
  }

 private:
  // Only callers' links carry these.
  void Put(const frame::Call& /*call*/) {}
  void Put(const frame::Response& /*response*/) {}
  void Put(const frame::Cancel& cancel) { writer_.Append(stream_->Output(), cancel); }

  void Put(const frame::Work& work) {
    answers_ = true;
    const size_t bytes = work.request.payload.size() + work.request.candidates.value_or("").size();
    if (tls_ && (bytes >= kEncryptedBytes || !work.payload_key.empty())) return PutBeside(work);
    writer_.Append(stream_->Output(), work);
  }

  [[gnu::noinline]] void PutBeside(const frame::Work& whole) {
    frame::Work work = whole;
    frame::Request& request = work.request;
    const std::string_view candidates = request.candidates.value_or("");
    std::string encrypted;
    const std::string key = work.payload_key.empty() ? EncryptPayload(request.payload, candidates, encrypted)
                                                     : std::string(work.payload_key);
    if (key.empty()) return writer_.Append(stream_->Output(), work);
    const size_t bytes = request.payload.size() + candidates.size();
    AppendFrame(stream_->Output(), kBesideFrame,
                writer_.fixed() ? absl::StrCat(bytes, " ", candidates.size()) : absl::StrCat(bytes));
    stream_->WriteBeside(encrypted.empty() ? request.payload : encrypted);
    if (encrypted.empty() && !candidates.empty()) stream_->WriteBeside(candidates);
    work.payload_key = key;
    request.payload = {};
    if (request.candidates) request.candidates = "";
    writer_.Append(stream_->Output(), work, candidates.size());
  }

  void Put(const frame::Reply& reply) {
    if (reply.outcome.answer && Overflows(*reply.outcome.answer)) return PutRefusal(reply);
    if (long_answers_.Wants(reply) && notice_.reads_parts()) {
      long_answers_.Add(reply);
      stream_->Output();
      return;
    }
    long_answers_.Note(reply);
    writer_.Append(stream_->Output(), reply);
  }

  [[gnu::noinline]] void PutRefusal(const frame::Reply& reply) {
    frame::Reply refusal = reply;
    RefuseInstead(refusal);
    Put(refusal);
  }

  // A stream that holds too much is closed, which would end every request on it.
  bool Overflows(const frame::Answer& answer) const {
    const size_t bytes = answer.payload.size() + answer.items.bytes().size();
    return bytes >= kLargeAnswerBytes &&
           stream_->Unsent() + long_answers_.bytes() + bytes > kMaxUnsentBytes - kMaxFrameBytes;
  }

  void AttachPayload(frame::Work& work) {
    std::string bytes = std::exchange(payload_, {});
    if (at_host_ && !work.payload_key.empty() &&
        !DecryptPayload(bytes, std::exchange(work.payload_key, {}))) {
      // The harm may have been done on the link before, so this one stays. Without time, it is refused.
      Warn("a payload was changed on its way from the gateway");
      work.attempt.time_left = {};
      return;
    }
    frame::Request& request = work.request;
    request.bulk = frame::MakeBulk(std::move(bytes));
    const std::string_view both = *request.bulk;
    request.payload =
        both.substr(0, both.size() - (request.candidates ? std::min(candidates_bytes_, both.size()) : 0));
    if (request.candidates) request.candidates = both.substr(request.payload.size());
  }

  void OnReady(Time now, const Credential& peer) override {
    open_ = true;
    from_host_ = peer.kind == Credential::Kind::kHost;
    board_.role().OnOpen(now, id_, peer);
  }

  void OnFlush(Time now) override {
    long_answers_.Write(now, *stream_);
    unsent_memory_.Set(stream_->Blocked() ? stream_->Unsent() : 0);
    if (unsent_memory_.OverLimit() && unsent_memory_.AtLeastAverage())
      OnEnd(now, "the peer does not keep up, and memory is short");
  }

  void OnBytes(Time now, std::string_view bytes) override {
    received_at_ = now;
    const auto deliver = [&](uint8_t type, std::string_view body) {
      type >= static_cast<uint8_t>(frame::Type::kCall) ? DeliverFixed(now, type, body, /*after_parts=*/false)
                                                       : DeliverOther(now, type, body);
      return open_;
    };
    const absl::Status status = deframer_.Feed(bytes, deliver, [&](std::string_view frames) {
      return open_ && answers_ ? ExpectReplies(frames, board_.role()) : SIZE_MAX;
    });
    if (!status.ok()) OnEnd(now, std::string(status.message()));
  }

  [[gnu::noinline]] void DeliverOther(Time now, uint8_t type, std::string_view body) {
    if (type == kReplyAfterPartsFrame)
      return DeliverFixed(now, static_cast<uint8_t>(frame::Type::kReply), body, /*after_parts=*/true);
    if (type == kNoticeFrame) return OnNotice(now, body);
    if (type == kBesideFrame) return OnBeside(now, body);
    if (type == kPartFrame) return OnPart(now, body);
    ++frames_read_;
    if (type == kStateFrame || type == kSliceFrame) {
      absl::StatusOr<SnapshotPtr> snapshot = board_.states().Read(type, body, peer_tables_);
      if (!snapshot.ok()) return OnEnd(now, absl::StrCat("bad state: ", snapshot.status().message()));
      board_.role().OnState(now, id_, *snapshot);
      if (open_) board_.states().Remember(*snapshot);
      return;
    }
    if (type != kMessageFrame && type != kAfterPartsFrame)
      return OnEnd(now, absl::StrCat("unknown frame type ", int{type}));
    wire::Message message;
    if (!message.ParseFromArray(body.data(), static_cast<int>(body.size())))
      return OnEnd(now, "malformed message");
    if (message.has_work()) candidates_bytes_ = message.work().candidates_bytes();
    if (frame::AsFrame(message, [&](frame::Any frame) { Deliver(now, frame, type == kAfterPartsFrame); }))
      return;
    if (!payload_.empty()) return OnEnd(now, "a payload without a request");
    if (message.has_hello()) {
      greeted_ = message.hello().name().substr(0, 100);
      process_ = board_.roll().Enter(now, message.hello().name(), notice_.instance(), stream_->address());
    }
    if (process_) OnHeard(now);
    board_.Deliver(now, id_, std::move(message));
  }

  void DeliverFixed(Time now, uint8_t type, std::string_view body, bool after_parts) {
    ++frames_read_;
    const absl::Status parsed =
        frame::ParseAny(type, body, [&](frame::Any frame) { Deliver(now, frame, after_parts); });
    if (!parsed.ok()) OnEnd(now, absl::StrCat("malformed frame: ", parsed.message()));
  }

  void Deliver(Time now, frame::Any frame, bool after_parts) {
    frame::Work** work = std::get_if<frame::Work*>(&frame);
    if (after_parts || !payload_.empty() || (work != nullptr && !(*work)->payload_key.empty()))
      return DeliverLarge(now, frame, after_parts);
    Pass(now, frame);
  }

  [[gnu::noinline]] void DeliverLarge(Time now, frame::Any frame, bool after_parts) {
    if (after_parts && (!parts_.empty() || parts_dropped_)) {
      frame::Reply** reply = std::get_if<frame::Reply*>(&frame);
      if (reply == nullptr || !(*reply)->outcome.answer) return OnEnd(now, "parts without an answer");
      frame::Answer& answer = *(*reply)->outcome.answer;
      answer.bulk = frame::MakeBulk(TakeParts());
      answer.payload = *answer.bulk;
      if (std::exchange(parts_dropped_, false)) RefuseInstead(**reply);
    }
    frame::Work** work = std::get_if<frame::Work*>(&frame);
    if (work == nullptr && !payload_.empty()) return OnEnd(now, "a payload without a request");
    if (work != nullptr && payload_.empty() && !(*work)->payload_key.empty())
      return OnEnd(now, "a key without a payload");
    if (!payload_.empty()) AttachPayload(**work);
    Pass(now, frame);
  }

  void Pass(Time now, frame::Any frame) {
    if (process_) OnHeard(now);
    board_.Deliver(now, id_, frame);
  }

  void OnBeside(Time now, std::string_view body) {
    const std::pair<std::string, std::string> sizes = absl::StrSplit(std::string(body), ' ');
    size_t size = 0;
    if (!tls_ || !absl::SimpleAtoi(sizes.first, &size) || size > kMaxFrameBytes ||
        !(sizes.second.empty() || absl::SimpleAtoi(sizes.second, &candidates_bytes_)))
      return OnEnd(now, "malformed size of a payload");
    payload_.clear();
    stream_->ReadBeside(size, payload_);
  }

  void OnPart(Time now, std::string_view part) {
    if (parts_dropped_) return;
    if (parts_.size() + part.size() > kMaxFrameBytes) return OnEnd(now, "an answer's parts are too large");
    // Pages that stay unused cost nothing, and growing would copy.
    parts_.reserve(kMaxFrameBytes);
    parts_.append(part);
    parts_memory_.Set(parts_.size());
    parts_dropped_ = parts_memory_.OverLimit();
    if (parts_dropped_) TakeParts();
  }

  std::string TakeParts() {
    parts_memory_.Set(0);
    return std::exchange(parts_, {});
  }

  void OnNotice(Time now, std::string_view body) {
    if (!notice_.ParseFromArray(body.data(), static_cast<int>(body.size())))
      return OnEnd(now, "malformed notice");
    writer_.SetPeerLayout(notice_.frame_layout());
    if (peer_tables_ == 0) peer_tables_ = notice_.cells();
    if (!notice_.namesake().empty()) board_.roll().OnNamesake(now, notice_.namesake());
  }

  void OnHeard(Time now) {
    process_->last_heard = now;
    if (now >= news_at_) TellNews(now);
  }

  [[gnu::noinline]] void TellNews(Time now) {
    news_at_ = now + kNewsPeriod;
    if (from_host_) process_->expires_at = notice_.expires_at();
    const std::optional<std::string> namesake = board_.roll().NamesakeOf(now, *process_);
    if (namesake || OwnExpiry() != told_expiry_) SendNotice(namesake.value_or(""));
  }

  int64_t OwnExpiry() const { return tls_ ? tls_->expires_at() : 0; }

  void SendNotice(const std::string& namesake) {
    wire::Notice notice;
    notice.set_instance(board_.roll().instance());
    notice.set_expires_at(told_expiry_ = OwnExpiry());
    notice.set_reads_parts(true);
    notice.set_frame_layout(frame::kLayout);
    notice.set_namesake(namesake);
    notice.set_cells(board_.states().own_tables());
    AppendFrame(stream_->Output(), kNoticeFrame, notice);
  }

  void OnEnd(Time now, std::string_view why) override {
    if (frames_read_ == 1 && !greeted_.empty()) {
      Warn(absl::StrCat(greeted_, " closed it right after hello; its log says why"));
    } else if (!why.empty()) {
      Warn(std::string(why));
    } else if (dialled_ && frames_read_ == 0) {
      Warn("closed before any message: is this node's kind of certificate accepted there?");
    }
    const bool known = open_ || dialled_;
    open_ = false;
    stream_.reset();
    board_.Remove(id_);
    if (known) board_.role().OnClose(now, id_);
  }

  void Warn(const std::string& why) const {
    WarnRarely(absl::StrCat(dialled_ ? "link to " : "link from ", stream_->address(), ": ", why));
  }

  Switchboard& board_;
  const LinkId id_;
  std::unique_ptr<Stream> stream_;
  const TlsPtr tls_;
  const bool dialled_;
  bool from_host_ = false;
  bool at_host_ = false;
  // The peer has been sent work.
  bool answers_ = false;
  bool open_ = false;
  Deframer deframer_{kMaxFrameBytes};
  // The next work's payload and candidates, and the size of the second.
  std::string payload_;
  size_t candidates_bytes_ = 0;
  FrameWriter writer_;
  LongAnswers long_answers_{writer_};
  std::string parts_;
  // There was no memory for the answer that is arriving.
  bool parts_dropped_ = false;
  LinkMemory::Account parts_memory_{board_.link_memory()};
  LinkMemory::Account unsent_memory_{board_.link_memory()};
  uint64_t frames_read_ = 0;
  Time received_at_ = kLongAgo;
  uint64_t peer_tables_ = 0;
  // The name in the peer's hello.
  std::string greeted_;
  // Its latest, and its entry once it has said hello.
  wire::Notice notice_;
  std::shared_ptr<Roll::Process> process_;
  Time news_at_ = kLongAgo;
  int64_t told_expiry_ = 0;
};

}  // namespace

Switchboard::Dialler FrameDialler(StreamOptions options) {
  options.replaceable = true;
  return [options = std::move(options)](Switchboard& board, LinkId id, const std::string& address) {
    return std::make_shared<FrameLink>(board, id, Stream::Dial(board.loop(), address, options), options.tls,
                                       true);
  };
}

absl::StatusOr<std::unique_ptr<Listener>> ListenForFrames(Switchboard& board, const std::string& address,
                                                          StreamOptions options, ListenLimits limits) {
  options.replaceable = true;
  const auto accept = [&board, tls = options.tls](std::unique_ptr<Stream> stream) {
    if (!board.attached()) return;
    const LinkId id = board.NextId();
    board.Add(id, std::make_shared<FrameLink>(board, id, std::move(stream), tls, false));
  };
  return Listener::Open(board.loop(), address, std::move(options), accept, std::move(limits));
}

}  // namespace tariff
