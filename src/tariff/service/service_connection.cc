#include "tariff/service/service_connection.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tariff::service {

void ServiceConnection::Call(Request request) {
  request_ = std::move(request);
  timeout_.Set(request_.until);
  Connect();
}

// The operator has named this address for plain HTTP, so it need not be loopback as a dialled stream's must.
void ServiceConnection::Connect() {
  const Connector::Done connected = std::bind_front(&ServiceConnection::OnConnected, this);
  reached_ ? connector_.emplace(loop_, std::vector{*reached_}, Connector::Options{}, connected)
           : connector_.emplace(loop_, address_, Connector::Options{}, connected);
}

void ServiceConnection::OnConnected(absl::StatusOr<Descriptor> socket) {
  connector_.reset();
  if (!socket.ok() && std::exchange(reached_, std::nullopt)) return Connect();
  if (!socket.ok()) return Finish(loop_.Tick(), absl::UnavailableError(socket.status().message()));
  socket_ = socket->get();
  if (!reached_ && !SocketPath(address_)) {
    auto size = static_cast<socklen_t>(reached_.emplace().capacity());
    if (getpeername(socket_, reached_->data(), &size) != 0) reached_.reset();
  }
  stream_ = Stream::Adopt(loop_, *std::move(socket), address_, {}, {}, {});
  stream_->Start(*this);
}

void ServiceConnection::OnReady(Time now, const Credential& /*peer*/) {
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
    for (const HttpHead::Field& field : head.fields) AppendField(field.name, field.value, response_.packed);
    AppendLengthLeftOut(head, request_.is_head, response_.packed);
    response_.packed.append("\r\n");
    response_.packed.reserve(response_.packed.size() +
                             std::min<uint64_t>(head.body_bytes.value_or(0), kMaxResponseBytes));
  }
  return reader_.ReadBody(bytes, response_.packed, kMaxResponseBytes);
}

void ServiceConnection::OnBytes(Time now, std::string_view bytes) {
  const absl::StatusOr<bool> whole = Read(bytes);
  if (!whole.ok()) {
    const std::string why = absl::StrCat("in the service's response, ", whole.status().message());
    return Finish(now, absl::IsResourceExhausted(whole.status()) ? absl::InvalidArgumentError(why)
                                                                 : absl::InternalError(why));
  }
  // A server that writes a head and then a body, with Nagle's algorithm on, would wait 40 ms for the
  // acknowledgement between them.
  if (!*whole) return SetSocketOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 1);
  // To close with a reset leaves no port in TIME_WAIT, where a few hundred calls a second would use up all.
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  Finish(now, absl::OkStatus());
}

void ServiceConnection::OnEnd(Time now, std::string_view why) {
  const std::string cause(why.empty() ? "the service closed the connection" : why);
  const bool complete = why.empty() && response_.status != 0 && reader_.EndsAtClose();
  Finish(now, complete ? absl::OkStatus() : absl::AbortedError(cause));
}

void ServiceConnection::Finish(Time now, const absl::Status& status) {
  timeout_.Cancel();
  connector_.reset();
  stream_.reset();
  request_ = {};
  if (absl::IsDeadlineExceeded(status)) reached_.reset();
  Response response = std::exchange(response_, {});
  status.ok() ? done_(now, std::move(response)) : done_(now, status);
}

}  // namespace tariff::service
