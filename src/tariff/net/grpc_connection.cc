#include "tariff/net/grpc_connection.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>

#include "absl/container/inlined_vector.h"
#include "absl/strings/str_cat.h"
#include "tariff/net/log.h"

namespace tariff {
namespace {

// Input is consumed as it arrives, so windows need only keep a long path full.
constexpr int32_t kStreamWindow = 8 << 20;
constexpr int32_t kConnectionWindow = 32 << 20;
constexpr uint32_t kMaxHeaderBytes = 64 << 10;
// A call with more than that fails alone. Its headers must still be decoded, up to this many frames of 16
// KiB.
constexpr size_t kMaxContinuations = 1024;
constexpr uint8_t kUncompressed = 0;
// What an open call, or a frame that waits in libnghttp2, takes besides its messages.
constexpr size_t kCallBytes = 1024;
// So many calls that were refused as they were read are ended at once, while they are still in the cache.
constexpr size_t kManyWaitingFrames = 16;

using Fields = absl::InlinedVector<nghttp2_nv, 8>;

nghttp2_nv Field(std::string_view name, std::string_view value, uint8_t flags = NGHTTP2_NV_FLAG_NONE) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), flags};
}

// For literals, which need no copy.
nghttp2_nv Fixed(std::string_view name, std::string_view value) {
  return Field(name, value, NGHTTP2_NV_FLAG_NO_COPY_NAME | NGHTTP2_NV_FLAG_NO_COPY_VALUE);
}

Fields ResponseFields(std::string_view http_status = "200") {
  return {Fixed(":status", http_status), Fixed("content-type", "application/grpc"),
          Fixed("grpc-accept-encoding", kGrpcEncodings)};
}

// Gives `submit` the fields with the status added.
void WithStatus(Fields fields, const absl::Status& status, absl::FunctionRef<void(const Fields&)> submit) {
  if (status.ok()) {
    fields.push_back(Fixed("grpc-status", "0"));
    return submit(fields);
  }
  const std::string code = std::to_string(status.raw_code());
  const std::string message = FormatGrpcMessage(status);
  fields.push_back(Field("grpc-status", code));
  if (!message.empty()) fields.push_back(Field("grpc-message", message, NGHTTP2_NV_FLAG_NO_INDEX));
  submit(fields);
}

std::string_view Text(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nginx adds no header of its own. It turns off header compression and flow control, which gRPC's libraries
// leave on.
bool IsNginx(nghttp2_session* session) {
  return nghttp2_session_get_remote_settings(session, NGHTTP2_SETTINGS_HEADER_TABLE_SIZE) == 0 &&
         nghttp2_session_get_remote_settings(session, NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE) == INT32_MAX;
}

class Rejected final : public GrpcCall {
  void OnMessage(Time /*now*/, std::string_view /*message*/) override {}
};

}  // namespace

struct GrpcConnection::Callbacks {
  static GrpcConnection& Of(void* user) { return *static_cast<GrpcConnection*>(user); }

  static int OnHeader(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/, const uint8_t* name_bytes,
                      size_t name_size, const uint8_t* value_bytes, size_t value_size, uint8_t /*flags*/,
                      void* user) {
    GrpcConnection& self = Of(user);
    self.header_bytes_ += name_size + value_size;
    if (self.serves_ && self.header_bytes_ > kMaxHeaderBytes) return 0;
    self.headers_.Note(Text(name_bytes, name_size), Text(value_bytes, value_size));
    return 0;
  }

  static int OnBeginHeaders(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/, void* user) {
    Of(user).headers_.Clear();
    Of(user).header_bytes_ = 0;
    return 0;
  }

  static int OnFrame(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* user) {
    GrpcConnection& self = Of(user);
    const nghttp2_frame_hd& head = frame->hd;
    if (head.type == NGHTTP2_SETTINGS) self.OnSettings();
    if (head.type == NGHTTP2_GOAWAY && !self.serves_) {
      for (const auto& [id, call] : decltype(calls_)(self.calls_)) call->OnGoAway();
    }
    if (head.type != NGHTTP2_HEADERS && head.type != NGHTTP2_DATA) return 0;
    if (head.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST)
      self.Accept(head.stream_id);
    GrpcCall* call = self.Find(head.stream_id);
    if (call == nullptr || call->cancelled_) return 0;
    if (!self.serves_ && head.type == NGHTTP2_HEADERS) self.OnResponseHeaders(*call);
    if ((head.flags & NGHTTP2_FLAG_END_STREAM) == 0) return 0;
    if (!call->deaf_ && call->deframer_.held() > 0) {
      self.Fail(*call, absl::InternalError("the last message is cut short"));
    }
    if (!self.serves_) {
      if (!call->status_) call->status_ = StatusOfHttp("200");
      call->Finish();
    } else if (!call->finished_) {
      call->OnHalfClose(self.now_);
    }
    return 0;
  }

  static int OnData(nghttp2_session* /*session*/, uint8_t /*flags*/, int32_t id, const uint8_t* data,
                    size_t size, void* user) {
    if (GrpcCall* call = Of(user).Find(id)) Of(user).OnData(*call, Text(data, size));
    return 0;
  }

  // A server that has finished tells a client that has not to stop sending.
  static int OnSent(nghttp2_session* session, const nghttp2_frame* frame, void* user) {
    const nghttp2_frame_hd& head = frame->hd;
    if (Of(user).serves_ && head.type == NGHTTP2_HEADERS && (head.flags & NGHTTP2_FLAG_END_STREAM) != 0 &&
        nghttp2_session_get_stream_remote_close(session, head.stream_id) == 0) {
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, head.stream_id, NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static int OnClosed(nghttp2_session* /*session*/, int32_t id, uint32_t error, void* user) {
    Of(user).OnCallClosed(id, error);
    return 0;
  }

  static ssize_t Pull(nghttp2_session* session, int32_t id, uint8_t* into, size_t most, uint32_t* flags,
                      nghttp2_data_source* /*source*/, void* user) {
    GrpcConnection& self = Of(user);
    GrpcCall* call = self.Find(id);
    if (call == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    if (call->cancelled_) return NGHTTP2_ERR_DEFERRED;
    const size_t size = call->output_.Take({reinterpret_cast<char*>(into), most});
    self.Account(*call);
    if (!call->output_.empty() || !call->finished_) {
      return size > 0 ? static_cast<ssize_t>(size) : ssize_t{NGHTTP2_ERR_DEFERRED};
    }
    *flags |= NGHTTP2_DATA_FLAG_EOF;
    if (self.serves_) {
      *flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
      WithStatus({}, *call->status_, [&](const Fields& fields) {
        nghttp2_submit_trailer(session, id, fields.data(), fields.size());
      });
    }
    return static_cast<ssize_t>(size);
  }

  static constexpr nghttp2_data_provider kProvider{{}, Pull};

  static nghttp2_session* NewSession(GrpcConnection& connection) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, OnBeginHeaders);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, OnHeader);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, OnFrame);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, OnData);
    nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, OnSent);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, OnClosed);
    nghttp2_option* option = nullptr;
    nghttp2_option_new(&option);
    nghttp2_option_set_no_closed_streams(option, 1);
    // Callers that hedge cancel often. What their calls can hold is bounded, so the rate needs no limit.
    nghttp2_option_set_stream_reset_rate_limit(option, INT64_MAX, 0);
    // gRPC allows a space at either end of a value.
    nghttp2_option_set_no_rfc9113_leading_and_trailing_ws_validation(option, 1);
    nghttp2_option_set_max_continuations(option, kMaxContinuations);
    nghttp2_session* session = nullptr;
    const auto make = connection.serves_ ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
    make(&session, callbacks, &connection, option);
    nghttp2_option_del(option);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

void GrpcCall::Queue(auto append) {
  if (connection_ == nullptr || finished_) return;
  const bool pushed = responding_ && !output_.empty();
  append();
  connection_->Account(*this);
  pushed ? connection_->FlushSoon() : connection_->Push(*this);
}

void GrpcCall::Write(const google::protobuf::MessageLite& message) {
  Queue([&] {
    WriteFrame(output_.Extend(kFrameHeaderBytes + message.ByteSizeLong()), kUncompressed, message);
  });
}

void GrpcCall::Write(std::string_view head, std::shared_ptr<const std::string> tail) {
  Queue([&] {
    std::string beginning;
    AppendFrameHeader(beginning, kUncompressed, head.size() + tail->size());
    output_.Append(beginning.append(head));
    output_.Adopt(std::move(tail));
  });
}

char* GrpcCall::Extend(size_t size) {
  char* body = nullptr;
  Queue([&] {
    char* header = output_.Extend(kFrameHeaderBytes + size).data();
    WriteFrameHeader(header, kUncompressed, size);
    body = header + kFrameHeaderBytes;
  });
  return body;
}

void GrpcCall::Finish(absl::Status status) {
  if (connection_ == nullptr || std::exchange(finished_, true)) return;
  if (connection_->serves_) status_ = std::move(status);
  connection_->Push(*this);
}

void GrpcCall::Cancel() {
  if (connection_ != nullptr) connection_->Reset(*this, NGHTTP2_CANCEL);
}

bool GrpcCall::AskRoomFor(size_t bytes) {
  asks_for_room_ = true;
  if (connection_ == nullptr || !connection_->server_.has_room) return true;
  const size_t told = connection_->reported_;
  const size_t untold = std::max(connection_->held_, told) - told;
  return connection_->server_.has_room(told, untold + bytes, queued() >= kLargeGrpcBytes);
}

// gRPC reads this error as RESOURCE_EXHAUSTED.
void GrpcCall::Shed() {
  if (connection_ != nullptr) connection_->Reset(*this, NGHTTP2_ENHANCE_YOUR_CALM);
}

bool GrpcCall::SendProxyAway(std::string_view why) {
  if (connection_ == nullptr) return false;
  // nginx counts no status against a server once it has sent the call on, but it does count a reset.
  if (IsNginx(connection_->session_)) {
    connection_->Reset(*this, NGHTTP2_REFUSED_STREAM);
    return true;
  }
  if (forwarded_) Finish(absl::UnavailableError(std::string(why)));
  return forwarded_;
}

GrpcConnection::GrpcConnection(std::unique_ptr<Stream> stream, Server server)
    : stream_(std::move(stream)), server_(std::move(server)) {
  session_ = Callbacks::NewSession(*this);
  const std::array<nghttp2_settings_entry, 5> settings = {{
      {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxCallsPerConnection},
      {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow},
      {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeaderBytes},
      {NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
      {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1},
  }};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
  stream_->Start(*this);
}

GrpcConnection::~GrpcConnection() {
  for (const auto& [id, call] : calls_) call->connection_ = nullptr;
  nghttp2_session_del(session_);
}

std::shared_ptr<GrpcConnection> GrpcConnection::Dial(Loop& loop, const std::string& address,
                                                     StreamOptions options) {
  options.protocol = "h2";
  return std::make_shared<GrpcConnection>(Stream::Dial(loop, address, options), Server{});
}

bool GrpcConnection::Usable() const {
  return stream_ && nghttp2_session_check_request_allowed(session_) != 0;
}

void GrpcConnection::Call(std::string_view method, Time deadline, const GrpcCallPtr& call) {
  const std::string authority = SocketPath(stream_->address()) ? "localhost" : stream_->address();
  Fields fields = {Fixed(":method", "POST"),
                   Fixed(":scheme", stream_->secure() ? "https" : "http"),
                   Field(":path", method),
                   Field(":authority", authority),
                   Fixed("content-type", "application/grpc"),
                   Fixed("grpc-accept-encoding", kGrpcEncodings),
                   Fixed("te", "trailers")};
  const std::string timeout = deadline == kNever ? "" : FormatGrpcTimeout(deadline - Now());
  if (!timeout.empty()) fields.push_back(Field("grpc-timeout", timeout, NGHTTP2_NV_FLAG_NO_INDEX));
  call->id_ =
      nghttp2_submit_request(session_, nullptr, fields.data(), fields.size(), &Callbacks::kProvider, nullptr);
  call->connection_ = this;
  call->deframer_ = Deframer(kMaxGrpcResponseBytes);
  call->responding_ = true;
  calls_[call->id_] = call;
  FlushSoon();
}

void GrpcConnection::GoAway() {
  nghttp2_submit_shutdown_notice(session_);
  FlushSoon();
}

void GrpcConnection::WindUp(const absl::Status& status) {
  for (const auto& [id, call] : calls_) call->OnWindUp(status);
}

void GrpcConnection::OnReady(Time /*now*/, const Credential& peer) {
  peer_ = peer;
  ready_ = true;
  FlushSoon();
}

void GrpcConnection::OnBytes(Time now, std::string_view bytes) {
  const auto self = shared_from_this();
  now_ = now;
  ssize_t read = 0;
  const auto receive = [&](std::string_view some) {
    read = nghttp2_session_mem_recv(session_, reinterpret_cast<const uint8_t*>(some.data()), some.size());
    return read >= 0;
  };
  serves_ ? filter_.Filter(bytes, receive) : receive(bytes);
  if (read < 0) return OnEnd(now, absl::StrCat("HTTP/2: ", nghttp2_strerror(static_cast<int>(read))));
  for (const int32_t id : awaited_) {
    if (GrpcCall* call = Find(id)) call->OnAwaited(now);
  }
  awaited_.clear();
  FlushSoon();
  if (serves_ && stream_ && nghttp2_session_get_outbound_queue_size(session_) >= kManyWaitingFrames)
    return OnFlush(now);
  Report();
}

void GrpcConnection::OnFlush(Time now) {
  const auto self = shared_from_this();
  now_ = now;
  const uint8_t* bytes = nullptr;
  ssize_t size = 0;
  // Behind a full socket messages stay with their calls, where each is charged for its own.
  while (!stream_->Sated() && (size = nghttp2_session_mem_send(session_, &bytes)) > 0) {
    stream_->Write(Text(bytes, size));
  }
  if (size < 0) return OnEnd(now, absl::StrCat("HTTP/2: ", nghttp2_strerror(static_cast<int>(size))));
  if (!serves_ && held_ > kMaxGrpcHeldBytes) return OnEnd(now, "too many unsent or unfinished messages");
  if (nghttp2_session_want_read(session_) == 0 && nghttp2_session_want_write(session_) == 0)
    stream_->Finish();
  Report();
  flush_due_ = false;
}

void GrpcConnection::Shed(Time now) {
  if (!stream_) return;
  std::vector<GrpcCall*> calls;
  for (const auto& [id, call] : calls_) {
    if (!call->cancelled_) calls.push_back(call.get());
  }
  if (stream_->Blocked() || calls.empty()) return OnEnd(now, "it does not read, and memory is short");
  std::ranges::sort(calls, std::greater(), &GrpcCall::held_);
  const size_t goal = held_ / 2;
  WarnRarely(
      absl::StrCat("gRPC from ", stream_->address(), ": memory is short, so its largest calls are ended"));
  for (auto call = calls.begin(); call != calls.end() && held_ > goal; ++call) (*call)->Shed();
  Report();
}

void GrpcConnection::OnEnd(Time now, std::string_view why) {
  const auto self = shared_from_this();
  const std::string text = absl::StrCat(serves_ ? "gRPC from " : "gRPC to ", stream_->address(), ": ",
                                        why.empty() ? "connection closed" : std::string(why));
  if (!why.empty()) WarnRarely(text);
  stream_.reset();
  const auto calls = std::exchange(calls_, {});
  for (const auto& [id, call] : calls) call->connection_ = nullptr;
  for (const auto& [id, call] : calls) call->OnEnd(now, absl::UnavailableError(text));
  Report();
  if (server_.on_end) server_.on_end(this);
}

void GrpcConnection::Accept(int32_t id) {
  if (header_bytes_ > kMaxHeaderBytes) {
    const absl::Status status = absl::ResourceExhaustedError(
        absl::StrCat("the metadata is over the limit of ", kMaxHeaderBytes, " bytes"));
    return WithStatus(ResponseFields(), status, [&](const Fields& fields) {
      nghttp2_submit_response(session_, id, fields.data(), fields.size(), nullptr);
    });
  }
  if (!headers_.is_post || !headers_.is_grpc) {
    const nghttp2_nv status = Fixed(":status", headers_.is_post ? "415" : "405");
    nghttp2_submit_response(session_, id, &status, 1, nullptr);
    return;
  }
  const std::optional<Duration> timeout = ParseGrpcTimeout(headers_.timeout);
  GrpcCallPtr routed = server_.router(headers_.path, peer_);
  const bool known = routed != nullptr;
  GrpcCall& call = *(calls_[id] = known ? std::move(routed) : std::make_shared<Rejected>());
  call.connection_ = this;
  call.id_ = id;
  call.deframer_ = Deframer(kMaxGrpcRequestBytes);
  call.encoding_ = ParseGrpcEncoding(headers_.encoding);
  Account(call);
  call.arrived_ = stream_->arrived();
  call.forwarded_ = headers_.forwarded;
  if (!headers_.traceparent.empty()) call.traceparent_ = headers_.traceparent;
  if (timeout) call.deadline_ = call.arrived_ + *timeout;
  if (!known) return call.Finish(absl::UnimplementedError("no method " + headers_.path));
  if (!timeout && !headers_.timeout.empty())
    return call.Finish(absl::InternalError("malformed grpc-timeout"));
  awaited_.push_back(id);
  call.OnStart(now_);
}

void GrpcConnection::OnResponseHeaders(GrpcCall& call) const {
  if (!headers_.encoding.empty()) call.encoding_ = ParseGrpcEncoding(headers_.encoding);
  if (!headers_.grpc_status.empty()) {
    call.status_ = ParseGrpcStatus(headers_.grpc_status, headers_.grpc_message);
  } else if (!headers_.http_status.empty() && !headers_.http_status.starts_with('1') &&
             (headers_.http_status != "200" || !headers_.is_grpc)) {
    call.status_ = StatusOfHttp(headers_.http_status);
    call.Cancel();
  }
}

void GrpcConnection::OnData(GrpcCall& call, std::string_view bytes) {
  const auto listening = [&] { return !call.deaf_ && !(serves_ && call.finished_); };
  if (!listening()) return;
  const Time arrived = stream_->arrived();
  if (call.deframer_.held() == 0) call.arrived_ = arrived;
  call.completed_ = arrived;
  const auto deliver = [&](uint8_t type, std::string_view message) {
    if (!awaited_.empty() && awaited_.back() == call.id_) awaited_.pop_back();
    if (type == kUncompressed) {
      call.OnMessage(now_, message);
    } else {
      const absl::StatusOr<std::string> plain =
          Decompress(call.encoding_, message, serves_ ? kMaxGrpcRequestBytes : kMaxGrpcResponseBytes);
      // At a client, UNIMPLEMENTED would blame the method.
      const bool misleads = !serves_ && absl::IsUnimplemented(plain.status());
      plain.ok() ? call.OnMessage(now_, *plain)
                 : Fail(call, misleads ? absl::InternalError(plain.status().message()) : plain.status());
    }
    call.arrived_ = arrived;
    return listening();
  };
  const absl::Status status =
      call.deframer_.Feed(bytes, deliver, [&](std::string_view frames) { return call.LookAhead(frames); });
  if (!status.ok()) Fail(call, status);
  if (listening()) call.OnPart(now_, call.deframer_.Unfinished(kUncompressed));
  Account(call);
}

void GrpcConnection::OnCallClosed(int32_t id, uint32_t error) {
  const auto node = calls_.extract(id);
  if (!node) return;
  GrpcCall& call = *node.mapped();
  call.connection_ = nullptr;
  held_ -= call.held_;
  backlog_ -= call.backlog_;
  if (!call.status_ && error == NGHTTP2_REFUSED_STREAM) call.status_ = RefusedCall();
  // gRPC has other codes for some resets. But a host must take each for a call that its ranker lost.
  if (!call.status_)
    call.status_ = absl::UnavailableError(absl::StrCat("call reset: ", nghttp2_http2_strerror(error)));
  call.OnEnd(now_, *call.status_);
}

void GrpcConnection::OnSettings() {
  if (serves_ || std::exchange(heard_, true)) return;
  for (const auto& [id, call] : decltype(calls_)(calls_)) call->OnStart(now_);
}

[[gnu::noinline]] void GrpcConnection::Push(GrpcCall& call) {
  FlushSoon();
  if (std::exchange(call.responding_, true)) {
    nghttp2_session_resume_data(session_, call.id_);
  } else if (call.output_.empty()) {
    // Some proxies read no grpc-status.
    const bool try_another = call.forwarded_ && absl::IsUnavailable(*call.status_);
    WithStatus(ResponseFields(try_another ? "503" : "200"), *call.status_, [&](const Fields& fields) {
      nghttp2_submit_response(session_, call.id_, fields.data(), fields.size(), nullptr);
    });
  } else {
    const Fields fields = ResponseFields();
    nghttp2_submit_response(session_, call.id_, fields.data(), fields.size(), &Callbacks::kProvider);
  }
}

void GrpcConnection::Fail(GrpcCall& call, const absl::Status& status) {
  call.deaf_ = true;
  if (serves_) return call.OnUnreadable(status);
  call.status_ = status;
  call.Cancel();
}

void GrpcConnection::Reset(GrpcCall& call, uint32_t error) {
  if (std::exchange(call.cancelled_, true)) return;
  call.finished_ = call.deaf_ = true;
  call.output_ = {};
  // A client's call may be cancelled from inside its deframer.
  if (error != NGHTTP2_CANCEL) call.deframer_.Abandon();
  Account(call);
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, call.id_, error);
  FlushSoon();
}

inline void GrpcConnection::Account(GrpcCall& call) {
  held_ -= call.held_;
  call.held_ = call.output_.held() + call.deframer_.held() + (call.cancelled_ ? 0 : kCallBytes);
  held_ += call.held_;
  backlog_ -= call.backlog_;
  call.backlog_ = call.asks_for_room_ ? call.output_.held() : 0;
  backlog_ += call.backlog_;
}

void GrpcConnection::Report() {
  if (!server_.on_held) return;
  const bool stuck = stream_ && stream_->Blocked();
  const size_t queued =
      stuck ? stream_->Unsent() + nghttp2_session_get_outbound_queue_size(session_) * kCallBytes : 0;
  const size_t held = stream_ ? held_ + queued : 0;
  const size_t backlog = stream_ ? backlog_ : 0;
  if (held == reported_ && backlog == reported_backlog_) return;
  server_.on_held(static_cast<ptrdiff_t>(held - std::exchange(reported_, held)),
                  static_cast<ptrdiff_t>(backlog - std::exchange(reported_backlog_, backlog)));
}

void GrpcConnection::FlushSoon() {
  if (flush_due_ || !ready_ || !stream_) return;
  flush_due_ = true;
  stream_->Output();
}

GrpcCall* GrpcConnection::Find(int32_t id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : found->second.get();
}

}  // namespace tariff
