#include "tariff/service/service_connection.h"

#include <netinet/tcp.h>

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tariff::service {
namespace {

// Common servers keep an idle connection for 2 s or more.
constexpr Duration kSurelyKept = std::chrono::seconds(1);

}  // namespace

void ServiceConnection::Call(Time now, Request request) {
  request_ = std::move(request);
  timeout_.Set(request_->until);
  if (request_->bytes.empty() || (!request_->repeatable && now > idle_since_ + kSurelyKept)) stream_.reset();
  may_be_stale_ = stream_ != nullptr;
  stream_ ? Send() : Connect();
}

// The operator has named this address for plain HTTP, so it need not be loopback as a dialled stream's must.
void ServiceConnection::Connect() {
  connector_.emplace(loop_, address_, Connector::Options{}, [this](absl::StatusOr<Descriptor> socket) {
    connector_.reset();
    if (!socket.ok()) return Finish(loop_.Tick(), absl::UnavailableError(socket.status().message()), false);
    socket_ = socket->get();
    stream_ = Stream::Adopt(loop_, *std::move(socket), address_, {}, {}, {});
    stream_->Start(*this);
  });
}

void ServiceConnection::OnReady(Time now, const Credential& /*peer*/) {
  if (!request_->bytes.empty()) return Send();
  response_.status = 200;
  Finish(now, absl::OkStatus(), false);
}

void ServiceConnection::Send() {
  reader_.Reset(request_->is_head);
  stream_->Write(request_->bytes);
  // The service's worker idles until the request is there.
  loop_.FlushEarly();
}

absl::StatusOr<bool> ServiceConnection::Read(std::string_view& bytes) {
  while (response_.status == 0) {
    if (absl::StatusOr<bool> whole = reader_.ReadHead(bytes); !whole.value_or(false)) return whole;
    const HttpHead& head = reader_.head();
    if (head.status < 200) {
      reader_.Reset(request_->is_head);
      continue;
    }
    response_.status = head.status;
    AppendStatusLine(head.status, head.reason, response_.packed);
    for (const HttpHead::Field& field : head.fields) AppendField(field.name, field.value, response_.packed);
    response_.packed.append("\r\n");
    response_.packed.reserve(response_.packed.size() +
                             std::min<uint64_t>(head.body_bytes.value_or(0), kMaxResponseBytes));
  }
  return reader_.ReadBody(bytes, response_.packed, kMaxResponseBytes);
}

void ServiceConnection::OnBytes(Time now, std::string_view bytes) {
  // Bytes that nothing asked for must never be taken for the next call's response.
  if (!request_) return stream_.reset();
  may_be_stale_ = false;
  const absl::StatusOr<bool> whole = Read(bytes);
  if (!whole.ok()) {
    const std::string why = absl::StrCat("in the service's response, ", whole.status().message());
    return Finish(now,
                  absl::IsResourceExhausted(whole.status()) ? absl::InvalidArgumentError(why)
                                                            : absl::InternalError(why),
                  false);
  }
  // A server that writes a head and then a body, with Nagle's algorithm on, would wait 40 ms for the
  // acknowledgement between them.
  if (!*whole) return SetSocketOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 1);
  // Some services send a body after a response that can have none, which the next call would take for its
  // own.
  const bool bodiless = request_->is_head || reader_.head().status == 204 || reader_.head().status == 304;
  const bool ended = bytes.empty() && !bodiless;
  Finish(now, absl::OkStatus(), reader_.head().keep_alive && ended && stream_->Unsent() == 0);
}

void ServiceConnection::OnEnd(Time now, std::string_view why) {
  const std::string cause(why.empty() ? "the service closed the connection" : why);
  const bool complete = why.empty() && response_.status != 0 && reader_.EndsAtClose();
  stream_.reset();
  if (!request_) return;
  if (std::exchange(may_be_stale_, false) && request_->repeatable) return Connect();
  Finish(now, complete ? absl::OkStatus() : absl::AbortedError(cause), false);
}

void ServiceConnection::Finish(Time now, const absl::Status& status, bool keep) {
  timeout_.Cancel();
  connector_.reset();
  if (!keep) stream_.reset();
  request_.reset();
  idle_since_ = now;
  Response response = std::exchange(response_, {});
  status.ok() ? done_(now, std::move(response)) : done_(now, status);
}

}  // namespace tariff::service
