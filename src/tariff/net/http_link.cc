#include "tariff/net/http_link.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/gateway/gateway.h"
#include "tariff/mesh/cause.h"

namespace tariff {
namespace {

constexpr size_t kMaxBacklogBytes = 32 << 10;
constexpr size_t kMaxBacklogPieces = 64;
// JSON takes some 50 ns a byte, so longer texts would hold up the thread's other requests.
constexpr size_t kLongJsonBytes = 8 << 10;
// For a gateway that has no policy yet.
constexpr Duration kUsualTime = std::chrono::seconds(1);
// A response up to this size fits in the socket, and needs no memory of its own.
constexpr size_t kSmallResponseBytes = 16 << 10;
constexpr std::string_view kStartOfAnyResponse = "HTTP/1.1 ";
constexpr Duration kLinger = std::chrono::seconds(2);

size_t MostBytes(HttpRoute route) { return route == HttpRoute::kRank ? kMaxJsonBytes : kMaxPayloadBytes; }

// Stock nginx adds no header, but speaks HTTP/1.0.
bool IsFromProxy(const HttpHead& head) {
  return head.http10 || head.Find("via") || head.Find("forwarded") || head.Find("x-forwarded-for") ||
         head.Find("x-forwarded-proto");
}

}  // namespace

HttpLink::HttpLink(HttpLinkContext& context, std::unique_ptr<Stream> stream,
                   std::shared_ptr<RequestMemory::Share> share)
    : context_(context),
      board_(context.board),
      stream_(std::move(stream)),
      share_(std::move(share)),
      timer_(board_.loop(), [this](Time now) { OnTimer(now); }) {}

void HttpLink::OnReady(Time now, const Credential& peer) {
  caller_ = {Credential::Kind::kClient, peer.name};
  // Its requests carry no clock.
  board_.loop().SleepLightly();
  OnTimer(now);
}

void HttpLink::Enter(State state, Time now) {
  state_ = state;
  since_ = now;
}

// The timer is set for no request. It looks at least once in every `transfer`, which is the shortest limit.
void HttpLink::OnTimer(Time now) {
  const Duration transfer = context_.transfer_timeout;
  const bool arriving = Arriving();
  Time due = since_ + transfer;
  if (state_ == State::kHead && !arriving) due = since_ + context_.idle_timeout;
  if (state_ == State::kAwaited) due = kNever;
  if (state_ == State::kClosing && stream_->Unsent() == 0) due = std::min(due, since_ + kLinger);
  if (now < due) return timer_.Set(std::min(due, now + transfer), transfer / 10);
  if (!arriving) return End(now);
  Reject(408, absl::StrCat("the request did not arrive within ", Seconds(transfer), " s"));
}

void HttpLink::OnBytes(Time now, std::string_view bytes) {
  const auto self = shared_from_this();
  Resume(now);
  if (state_ != State::kEnded) Read(now, bytes, stream_->arrived());
}

void HttpLink::Read(Time now, std::string_view bytes, Time arrived) {
  while (state_ == State::kHead || state_ == State::kBody) {
    const bool in_head = state_ == State::kHead;
    if (in_head && !reader_.begun() && !bytes.empty()) since_ = now;
    absl::StatusOr<bool> whole =
        in_head ? reader_.ReadHead(bytes) : reader_.ReadBody(bytes, body_, MostBytes(route_));
    if (whole.ok() && !*whole) return;
    const absl::Status fault = whole.ok() && in_head ? OnHead() : whole.status();
    if (!fault.ok()) return Reject(absl::IsNotFound(fault) ? 404 : HttpStatusOf(fault), fault.message());
    if (!in_head) OnRequest(now, arrived);
  }
  if (!bytes.empty() && !overflowed_ && (state_ == State::kAwaited || state_ == State::kWritten))
    Keep(bytes, arrived);
}

void HttpLink::Keep(std::string_view bytes, Time arrived) {
  size_t size = bytes.size();
  for (const Piece& piece : backlog_) size += piece.bytes.size();
  overflowed_ = size > kMaxBacklogBytes;
  if (overflowed_) return;
  if (backlog_.size() < kMaxBacklogPieces) backlog_.push_back({arrived, ""});
  backlog_.back().bytes.append(bytes);
}

// A caller that has left looks like one that has only closed its sending side, until it is sent something. So
// the response's first bytes go ahead, and the reset from a caller that has left cancels its request.
bool HttpLink::OnInputEnd(Time /*now*/) {
  input_ended_ = true;
  if (state_ == State::kAwaited) {
    stream_->Write(kStartOfAnyResponse);
    sent_ahead_ = kStartOfAnyResponse.size();
  } else if (state_ != State::kWritten) {
    stream_->Finish();
  }
  return true;
}

bool HttpLink::Reserve(size_t bytes) { return memory_.emplace(share_).Take(bytes); }

absl::Status HttpLink::OnHead() {
  const HttpHead& head = reader_.head();
  const absl::StatusOr<HttpRoute> route = RouteOf(head);
  if (!route.ok()) return route.status();
  route_ = *route;
  request_ = std::make_unique<v1::RankRequest>();
  body_.swap(*request_->mutable_payload());
  body_.clear();
  request_->clear_payload();
  if (route_ == HttpRoute::kService) PackRequestHead(head, body_);
  const size_t most = MostBytes(route_);
  if (head.body_bytes.value_or(0) > most - body_.size())
    return absl::ResourceExhaustedError(absl::StrCat("the request is over ", most, " bytes"));
  state_ = State::kBody;
  const size_t bytes = head.body_bytes ? body_.size() + *head.body_bytes : most;
  if (!Reserve(bytes)) {
    RefuseUnseen(v1::Refusal::TOO_MANY_REQUESTS);
    return absl::OkStatus();
  }
  if (head.body_bytes) body_.reserve(bytes);
  if (head.expects_continue && !head.http10) stream_->Write("HTTP/1.1 100 Continue\r\n\r\n");
  return absl::OkStatus();
}

void HttpLink::OnRequest(Time now, Time arrived) {
  Enter(State::kAwaited, arrived);
  if (route_ == HttpRoute::kHealth) {
    const bool serving = board_.attached() && board_.role().Serving();
    const int status = serving ? 200 : 503;
    context_.head.clear();
    AppendStatusLine(status, ReasonOf(status), context_.head);
    AppendField("Content-Type", "text/plain", context_.head);
    return Write(status, serving ? "SERVING\n" : "NOT_SERVING\n");
  }
  if (route_ == HttpRoute::kService) {
    request_->mutable_payload()->swap(body_);
    request_->set_explain(true);
    request_->set_receipt(true);
    return Forward(now, arrived, false);
  }
  ConvertRequest(now, arrived);
}

void HttpLink::ConvertRequest(Time now, Time arrived) {
  struct Conversion {
    std::string json;
    std::unique_ptr<v1::RankRequest> request;
    absl::StatusOr<bool> valued{};
  };
  const auto own = std::make_shared<Conversion>(Conversion{std::exchange(body_, {}), std::move(request_)});
  const auto work = [own] { own->valued = ReadJsonRequest(own->json, *own->request); };
  const auto then = [this, own, arrived] {
    request_ = std::move(own->request);
    request_->clear_provisional();
    request_->clear_ping();
    request_->clear_sent_us();
    Forward(board_.loop().Tick(), arrived, own->valued);
  };
  const size_t bytes = own->json.size();
  if (bytes <= kLongJsonBytes) {
    work();
    return then();
  }
  v1::RankRequest skimmed;
  SkimJsonRequest(own->json, skimmed);
  const Duration time = TimeOf(skimmed);
  // Half of its time is left for the fleet. Only a request that waits for no other may take more.
  const Duration wait = context_.conversions.Wait();
  const Time ends = now + wait + context_.conversions.Forecast(Conversions::Kind::kRequest, bytes);
  if (wait > Duration::zero() && ends > arrived + time / 2) return RefuseUnseen(v1::Refusal::OVERLOADED);
  Convert(Conversions::Kind::kRequest, bytes, arrived + time * 7 / 8, work, then);
}

void HttpLink::ConvertAnswer(const v1::RankResponse& response, size_t bytes) {
  const auto own = std::make_shared<std::pair<v1::RankResponse, std::string>>(response, "");
  own->first.clear_received();
  const auto work = [own] { own->second = JsonOf(own->first); };
  const auto then = [this, own] {
    context_.head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n";
    AppendTariffHeaders(own->first, context_.head);
    Write(200, own->second);
  };
  if (bytes > kLongJsonBytes) return Convert(Conversions::Kind::kAnswer, bytes, since_ + time_, work, then);
  work();
  then();
}

Duration HttpLink::TimeOf(v1::RankRequest& stated) const {
  // Forward reports what is wrong with them.
  ReadTariffHeaders(reader_.head(), stated).IgnoreError();
  const Duration known = board_.attached() ? board_.role().LongestRequestOf(stated.product()) : Duration{};
  const Duration longest = known > Duration::zero() ? known : kUsualTime;
  return stated.time_left_us() > 0 ? std::min(Duration(stated.time_left_us()), longest) : longest;
}

void HttpLink::Convert(Conversions::Kind kind, size_t bytes, Time until, Loop::Task work, Loop::Task then) {
  conversion_due_.Set(until);
  converts_answer_ = kind == Conversions::Kind::kAnswer;
  conversion_ = context_.conversions.Add(kind, bytes, std::move(work), [this, until, then = std::move(then)] {
    const auto self = shared_from_this();
    conversion_due_.Cancel();
    if (!converts_answer_ && Now() >= until) return OnConversionOverdue();
    conversion_.reset();
    then();
  });
}

void HttpLink::OnConversionOverdue() {
  // An answer that is nearly ready is worth more than a refusal.
  if (converts_answer_ && conversion_->begun()) return;
  conversion_.reset();
  RefuseUnseen(v1::Refusal::OVERLOADED);
}

void HttpLink::Forward(Time now, Time arrived, const absl::StatusOr<bool>& valued) {
  const absl::StatusOr<bool> by_header = valued.ok() ? ReadTariffHeaders(reader_.head(), *request_) : valued;
  if (!by_header.ok()) return Reject(400, by_header.status().message());
  product_ = request_->product();
  if (route_ == HttpRoute::kRank) time_ = TimeOf(*request_);
  stated_value_ = *valued || *by_header ? std::optional(request_->value()) : std::nullopt;
  if (!stated_value_) request_->set_value(context_.values.Of(product_));
  if (!board_.attached()) return RefuseUnseen(v1::Refusal::DRAINING);
  if (id_ == LinkId{}) {
    board_.Add(id_ = board_.NextId(), shared_from_this());
    board_.role().OnOpen(now, id_, caller_);
  }
  wire::Message message;
  message.set_allocated_call(request_.release());
  message.set_waited_us(std::max(now - arrived, Duration::zero()).count());
  board_.Deliver(now, id_, std::move(message));
}

std::optional<Charge> HttpLink::ChargeFor(size_t bytes) {
  Charge charge = RequestMemory::Account(share_).Branch(bytes);
  return charge ? std::optional(std::move(charge)) : std::nullopt;
}

void HttpLink::Send(const wire::Message& message) {
  const v1::RankResponse& response = message.response();
  if (!message.has_response() || response.provisional() || response.has_pulse() || state_ != State::kAwaited)
    return;
  if (response.has_error()) return Reject(400, response.error());
  if (response.has_refusal() && IsForAnotherGateway(response.refusal())) {
    Enter(State::kClosing, Now());
    return stream_->Finish();
  }
  if (response.has_refusal()) return RespondInJson(503, response);
  if (response.has_answer() && stated_value_) context_.values.Add(product_, *stated_value_);
  const size_t bytes = response.answer().payload().size() + sizeof(uint64_t) * response.answer().items_size();
  if (bytes > kSmallResponseBytes && !Reserve(bytes)) return RefuseUnseen(v1::Refusal::TOO_MANY_REQUESTS);
  route_ == HttpRoute::kService ? PassOn(response) : ConvertAnswer(response, bytes);
}

// With its stock settings, nginx goes on choosing a gateway that only refuses, but not one that hangs up. It
// gives the next gateway the whole time again, so a request that has waited here gets its refusal.
bool HttpLink::IsForAnotherGateway(const v1::Refusal& refusal) const {
  const Role& role = board_.role();
  if (role.Serving() || !IsFromProxy(reader_.head())) return false;
  const Duration longest = role.LongestRequest();
  return longest == Duration::zero() || (refusal.gateway_cut_off() && Now() - since_ <= longest / 4);
}

void HttpLink::PassOn(const v1::RankResponse& response) {
  const absl::StatusOr<std::string_view> body = context_.answers.Unpack(response.answer().payload());
  const HttpHead& head = context_.answers.head();
  if (!body.ok() || head.status < 200) {
    v1::RankResponse error;
    error.set_error("this product's hosts stand for no HTTP service; POST to /tariff/v1/rank instead");
    return RespondInJson(502, error);
  }
  std::string& out = context_.head;
  out.clear();
  AppendStatusLine(head.status, head.reason, out);
  for (const HttpHead::Field& field : head.fields) {
    if (!IsTariffHeader(field.name)) AppendField(field.name, field.value, out);
  }
  AppendTariffHeaders(response, out);
  AppendLengthLeftOut(head, reader_.head().method == "HEAD", out);
  Write(head.status, *body, head.Find("date").has_value());
}

void HttpLink::RespondInJson(int status, const v1::RankResponse& response) {
  v1::RankResponse shown = response;
  shown.clear_received();
  std::string& out = context_.head;
  out.clear();
  AppendStatusLine(status, ReasonOf(status), out);
  AppendField("Content-Type", "application/json", out);
  AppendTariffHeaders(shown, out);
  Write(status, JsonOf(shown));
}

void HttpLink::RefuseUnseen(v1::Refusal::Reason reason) {
  if (board_.attached()) board_.role().CountRefusals(reason, 1);
  v1::RankResponse response;
  response.mutable_refusal()->set_reason(reason);
  RespondInJson(503, response);
}

void HttpLink::RefuseUnread(v1::Refusal::Reason reason) {
  if (Arriving()) RefuseUnseen(reason);
}

void HttpLink::Reject(int status, absl::string_view why) {
  ++context_.bad_requests;
  v1::RankResponse response;
  response.set_error(AsCause(why));
  RespondInJson(status, response);
}

void HttpLink::Write(int status, std::string_view body, bool dated) {
  const HttpHead& request = reader_.head();
  // Where a request was not read to its end, the next one cannot be found.
  const bool unread = state_ != State::kAwaited;
  const bool closes = unread || last_ || overflowed_ || !request.keep_alive;
  const bool bodiless = reader_.is_head_request() || status == 204 || status == 304;
  std::string& out = context_.head;
  if (!dated) context_.date.Append(out);
  if (!bodiless) absl::StrAppend(&out, "Content-Length: ", body.size(), "\r\n");
  if (closes || request.http10) AppendField("Connection", closes ? "close" : "keep-alive", out);
  stream_->Write(std::string_view(out.append("\r\n")).substr(std::exchange(sent_ahead_, 0)));
  if (!bodiless) stream_->Write(body);
  if (!closes) return Enter(State::kWritten, Now());
  Linger(Now());
  // A client that has asked for the end sends no more, and may be waiting for it.
  if (input_ended_ || (!unread && !request.keep_alive)) stream_->Finish();
}

void HttpLink::Linger(Time now) {
  Enter(State::kClosing, now);
  timer_.Set(now + std::min(kLinger, context_.transfer_timeout));
}

void HttpLink::Resume(Time now) {
  while (state_ == State::kWritten && stream_->Unsent() <= kSmallResponseBytes) {
    if (overflowed_) return Linger(now);
    memory_.reset();
    reader_.Reset();
    Enter(State::kHead, now);
    for (const Piece& piece : std::exchange(backlog_, {})) Read(now, piece.bytes, piece.arrived);
    if (input_ended_ && (state_ == State::kHead || state_ == State::kBody)) stream_->Finish();
  }
}

void HttpLink::OnFlush(Time now) {
  if (state_ != State::kWritten) return;
  const auto self = shared_from_this();
  Resume(now);
  if (state_ != State::kWritten || stream_->Sated()) return;
  // The stream sends right after this, and flushes again by itself only if the socket fills.
  board_.loop().Defer([self] {
    if (self->stream_) self->stream_->Write({});
  });
}

bool HttpLink::Idle() const {
  const bool between = state_ == State::kHead ? !reader_.begun() : state_ == State::kClosing;
  return between && stream_->Delivered();
}

void HttpLink::Close() {
  id_ = {};
  End(Now());
}

void HttpLink::End(Time now) {
  if (std::exchange(state_, State::kEnded) == State::kEnded) return;
  const auto self = shared_from_this();
  timer_.Cancel();
  conversion_due_.Cancel();
  conversion_.reset();
  stream_.reset();
  if (const LinkId id = std::exchange(id_, {}); id != LinkId{}) {
    board_.Forget(id);
    board_.role().OnClose(now, id);
  }
  context_.on_end(this);
}

}  // namespace tariff
