#include "tariff/join/call.h"

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "tariff/join/refusal.h"

namespace tariff::join {
namespace {

// Twice the largest registry.
constexpr size_t kMaxBodyBytes = 2 << 20;

absl::StatusOr<Answer> AnswerIn(const std::string& address, const absl::StatusOr<std::string>& body) {
  if (!body.ok()) return absl::UnavailableError(absl::StrCat(address, ": ", body.status().message()));
  Answer answer;
  if (!answer.ParseFromString(*body)) return absl::UnavailableError(address + " does not answer as a server");
  const absl::Status failure(static_cast<absl::StatusCode>(answer.code()), answer.error());
  if (!failure.ok()) return absl::IsPermissionDenied(failure) ? Refusal(answer.error()) : failure;
  return answer;
}

}  // namespace

Exchange::Exchange(Loop& loop, std::unique_ptr<Stream> stream, std::string request, Duration timeout,
                   Done done)
    : stream_(std::move(stream)),
      request_(std::move(request)),
      done_(std::move(done)),
      timeout_(loop, [this](Time now) { OnEnd(now, absl::StrCat(kNoAnswer, " in time")); }),
      reader_(request_.empty() ? HttpReader::Kind::kRequests : HttpReader::Kind::kResponses) {
  timeout_.Set(Now() + timeout);
  stream_->Start(*this);
}

void Exchange::Reply(const absl::StatusOr<Answer>& answer) {
  if (!stream_) return;
  Answer whole = answer.value_or(Answer());
  whole.set_code(static_cast<int>(DeniedOnlyIfRefused(answer.status()).code()));
  whole.set_error(std::string(answer.status().message()));
  stream_->Output() += LastResponse(200, "application/protobuf", whole.SerializeAsString());
  stream_->Finish();
}

void Exchange::OnReady(Time /*now*/, const Credential& /*peer*/) {
  if (request_.empty()) return;
  absl::StrAppend(&stream_->Output(), "POST /tariff/join/1 HTTP/1.1\r\nHost: coordinator.tariff\r\n",
                  "Content-Length: ", request_.size(), "\r\n\r\n", request_);
}

void Exchange::OnBytes(Time now, std::string_view bytes) {
  if (has_body_) return;
  absl::StatusOr<bool> whole = has_head_ ? true : reader_.ReadHead(bytes);
  has_head_ = whole.value_or(false);
  if (has_head_) whole = reader_.ReadBody(bytes, body_, kMaxBodyBytes);
  if (!whole.ok()) return OnEnd(now, std::string(whole.status().message()));
  if (!*whole) return;
  has_body_ = true;
  if (!request_.empty()) {
    stream_.reset();
    timeout_.Cancel();
  }
  const Done done = done_;
  done(std::move(body_));
}

void Exchange::OnEnd(Time /*now*/, std::string_view why) {
  const absl::Status failure =
      absl::UnavailableError(why.empty() ? absl::StrCat("closed with ", kNoAnswer) : std::string(why));
  stream_.reset();
  timeout_.Cancel();
  const Done done = done_;
  done(failure);
}

std::unique_ptr<Exchange> Call(Loop& loop, const std::string& address, const TlsPtr& trust,
                               const Request& request, Duration timeout,
                               std::function<void(absl::StatusOr<Answer>)> done) {
  const StreamOptions options{
      .tls = trust, .peers = {Credential::Kind::kCoordinator}, .any_peer = request.has_authority()};
  return std::make_unique<Exchange>(
      loop, Stream::Dial(loop, address, options), request.SerializeAsString(), timeout,
      [address, done = std::move(done)](const auto& body) { done(AnswerIn(address, body)); });
}

absl::StatusOr<Answer> CallAndWait(const std::string& address, const TlsPtr& trust, const Request& request,
                                   Duration timeout) {
  Loop loop;
  absl::StatusOr<Answer> result;
  const auto call = Call(loop, address, trust, request, timeout, [&](absl::StatusOr<Answer> answer) {
    result = std::move(answer);
    loop.Stop();
  });
  loop.Run();
  return result;
}

SealedPart SealedPartIn(const Answer& answer) {
  SealedPart part;
  part.set_registry(answer.registry().SerializeAsString());
  part.set_seal(answer.seal());
  return part;
}

bool IsOfAnotherFleet(const absl::Status& failure) {
  return absl::StrContains(failure.message(), "unable to get local issuer") ||
         absl::StrContains(failure.message(), "certificate signature failure");
}

}  // namespace tariff::join
