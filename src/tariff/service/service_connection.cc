#include "tariff/service/service_connection.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "tariff/service/json_field.h"

namespace tariff::service {
namespace {

// A reset leaves no port in TIME_WAIT, where a few hundred calls a second would use up all. The service,
// which may be reading a next request, sees the orderly end that goes ahead of it, and so logs no error.
void ResetAtClose(int socket) {
  shutdown(socket, SHUT_WR);
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

// Whether a proxy's header tells the service that the caller used TLS.
bool StatesTls(std::string_view request) {
  HttpReader reader(HttpReader::Kind::kRequests);
  return reader.ReadHead(request).value_or(false) &&
         std::ranges::any_of(reader.head().fields, [](const HttpHead::Field& field) {
           return (IsNamed(field.name, "x-forwarded-proto") || IsNamed(field.name, "forwarded")) &&
                  field.value.find("https") != field.value.npos;
         });
}

// A service names itself by the Host that it was sent, which is no address for callers.
std::string WithoutOrigin(std::string_view url, const std::string& address, std::string_view request) {
  const size_t slashes = url.find("//");
  const absl::string_view scheme(url.data(), std::min(slashes, url.size()));
  // It may have been told that the caller used TLS.
  const bool absolute = slashes != url.npos && (scheme.empty() || absl::EqualsIgnoreCase(scheme, "http:") ||
                                                absl::EqualsIgnoreCase(scheme, "https:"));
  if (!absolute) return std::string(url);
  const size_t end = std::min(url.find_first_of("/?#", slashes + 2), url.size());
  const std::string authority(url.substr(slashes + 2, end - slashes - 2));
  const std::string own = SocketPath(address) ? "localhost:80" : address;
  // Otherwise https://NAME is port 443, to which a service at port 80 may well send its callers on.
  const bool own_by_default =
      absl::EqualsIgnoreCase(authority + ":80", own) &&
      (!absl::EqualsIgnoreCase(scheme, "https:") || SocketPath(address) || StatesTls(request));
  if (!absl::EqualsIgnoreCase(authority, own) && !own_by_default) return std::string(url);
  const std::string rest(url.substr(end));
  // A path that begins with two slashes would name another host.
  if (rest.starts_with("//") || rest.starts_with("/\\")) return "/." + rest;
  return rest.starts_with('/') ? rest : "/" + rest;
}

bool IsPlainJson(const HttpHead& head) {
  const std::string_view type = head.Find("content-type").value_or("");
  const absl::string_view essence(type.data(), std::min(type.find_first_of("; "), type.size()));
  return (absl::EndsWithIgnoreCase(essence, "/json") || absl::EndsWithIgnoreCase(essence, "+json")) &&
         !head.Find("content-encoding");
}

}  // namespace

void ServiceConnection::Call(Request request) {
  request_ = std::move(request);
  timeout_.Set(request_.until);
  if (request_.cancel_at != kNever) cancel_.Set(request_.cancel_at);
  Connect();
}

// The operator has named this address for plain HTTP, so it need not be loopback as a dialled stream's must.
void ServiceConnection::Connect() {
  const Connector::Done connected = std::bind_front(&ServiceConnection::OnConnected, this);
  request_.to ? connector_.emplace(loop_, std::vector{*request_.to}, Connector::Options{}, connected)
              : connector_.emplace(loop_, address_, Connector::Options{}, connected);
}

void ServiceConnection::OnConnected(absl::StatusOr<Descriptor> socket) {
  connector_.reset();
  if (!socket.ok() && witnessing_) return OnEnd(loop_.Tick(), std::string(socket.status().message()));
  if (!socket.ok()) return Finish(loop_.Tick(), absl::UnavailableError(socket.status().message()));
  socket_ = socket->get();
  if (!request_.to && !SocketPath(address_)) {
    auto size = static_cast<socklen_t>(request_.to.emplace().capacity());
    if (getpeername(socket_, request_.to->data(), &size) != 0)
      return Finish(loop_.Tick(), absl::UnavailableError(LastError()));
  }
  stream_ = Stream::Adopt(loop_, *std::move(socket), address_, {.reads_after_failed_write = true}, {}, {});
  stream_->Start(*this);
}

void ServiceConnection::OnReady(Time now, const Credential& /*peer*/) {
  // A live server closes a connection that brings no request. The kernel resets one that nobody will accept.
  if (witnessing_) return static_cast<void>(shutdown(socket_, SHUT_WR));
  if (request_.bytes.empty()) {
    response_.status = 200;
    return Finish(now, absl::OkStatus());
  }
  reader_.Reset(request_.is_head);
  stream_->Write(request_.bytes);
  // The service's worker idles until the request is there.
  loop_.FlushEarly();
}

absl::StatusOr<bool> ServiceConnection::Read(std::string_view& bytes) {
  while (response_.status == 0) {
    if (absl::StatusOr<bool> whole = reader_.ReadHead(bytes); !whole.value_or(false)) return whole;
    const HttpHead& head = reader_.head();
    if (head.status < 200) {
      reader_.Reset(request_.is_head);
      continue;
    }
    response_.status = head.status;
    AppendStatusLine(head.status, head.reason, response_.packed);
    for (const HttpHead::Field& field : head.fields) {
      const bool refers = IsNamed(field.name, "location") || IsNamed(field.name, "content-location");
      refers ? AppendField(field.name, WithoutOrigin(field.value, address_, request_.bytes), response_.packed)
             : AppendField(field.name, field.value, response_.packed);
    }
    AppendLengthLeftOut(head, request_.is_head, response_.packed);
    response_.packed.append("\r\n");
    response_.packed.reserve(response_.packed.size() +
                             std::min<uint64_t>(head.body_bytes.value_or(0), kMaxResponseBytes));
  }
  return reader_.ReadBody(bytes, response_.packed, kMaxResponseBytes);
}

void ServiceConnection::OnBytes(Time now, std::string_view bytes) {
  if (witnessing_) return Finish(now, absl::OkStatus());
  const absl::StatusOr<bool> whole = Read(bytes);
  if (!whole.ok()) {
    const std::string why = absl::StrCat("in the service's response, ", whole.status().message());
    return Finish(now, absl::IsResourceExhausted(whole.status()) ? absl::InvalidArgumentError(why)
                                                                 : absl::InternalError(why));
  }
  // A server that writes a head and then a body, with Nagle's algorithm on, would wait 40 ms for the
  // acknowledgement between them.
  if (!*whole) return SetSocketOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 1);
  ResetAtClose(socket_);
  Finish(now, absl::OkStatus());
}

void ServiceConnection::OnEnd(Time now, std::string_view why) {
  if (cancelled_) return Finish(now, absl::DeadlineExceededError("the service has dropped an overdue call"));
  if (witnessing_) {
    return Finish(now, why.empty()
                           ? absl::OkStatus()
                           : absl::AbortedError("the service ended as it wrote a body of no stated length"));
  }
  if (why.empty() && response_.status != 0 && reader_.EndsAtClose()) return OnBodyEndedByClose(now);
  Finish(now, absl::AbortedError(std::string(why.empty() ? "the service closed the connection" : why)));
}

void ServiceConnection::AskToDrop() {
  if (!stream_) return Finish(loop_.Tick(), absl::DeadlineExceededError("no connection"));
  cancelled_ = true;
  shutdown(socket_, SHUT_WR);
}

void ServiceConnection::OnBodyEndedByClose(Time now) {
  const std::string_view packed = response_.packed;
  const std::string_view body = packed.substr(packed.find("\r\n\r\n") + 4);
  const bool json = IsPlainJson(reader_.head());
  if (request_.is_probe || (json && IsWholeJson(body))) return Finish(now, absl::OkStatus());
  // A 200 promises content, so its handler may have thrown just after the head. Other statuses need none.
  if (json && (body.empty() ? response_.status == 200 : IsCutShort(body)))
    return Finish(now, absl::AbortedError("the service closed the connection in the middle of its JSON"));
  stream_.reset();
  witnessing_ = true;
  Connect();
}

void ServiceConnection::Cancel() {
  timeout_.Cancel();
  cancel_.Cancel();
  connector_.reset();
  stream_.reset();
  request_ = {};
  response_ = {};
  witnessing_ = cancelled_ = false;
}

void ServiceConnection::Finish(Time now, const absl::Status& status) {
  Response response = std::move(response_);
  response.from = request_.to;
  Cancel();
  status.ok() ? done_(now, std::move(response)) : done_(now, status);
}

}  // namespace tariff::service
