#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/net/byte_queue.h"
#include "tariff/net/frame_filter.h"
#include "tariff/net/frames.h"
#include "tariff/net/grpc_encoding.h"
#include "tariff/net/grpc_headers.h"
#include "tariff/net/stream.h"

struct nghttp2_session;

namespace tariff {

inline constexpr size_t kMaxGrpcRequestBytes = 1 << 20;
inline constexpr size_t kMaxGrpcResponseBytes = 16 << 20;
inline constexpr uint32_t kMaxCallsPerConnection = 10'000;
// A client's unfinished and unsent messages together, on one connection.
inline constexpr size_t kMaxGrpcHeldBytes = 64 << 20;
// A response of this size is written only if there is memory for it, and a call with as much to send is
// behind.
inline constexpr size_t kLargeGrpcBytes = 64 << 10;

class GrpcConnection;

// One call, at either end. None of its actions calls back, and all do nothing once it has ended.
class GrpcCall {
 public:
  virtual ~GrpcCall() = default;

  void Write(const google::protobuf::MessageLite& message);
  // One message, already serialized. Its `tail` is not copied.
  void Write(std::string_view head, std::shared_ptr<const std::string> tail);
  // Adds one message of this size, which is to be written in place at once. Null if the call has ended.
  char* Extend(size_t size);
  // Follows what was written. A server ends the call with `status`; a client only stops sending.
  void Finish(absl::Status status = absl::OkStatus());
  void Cancel();
  // Bytes that were written, and wait for the other end or the socket.
  size_t queued() const { return output_.size(); }

 protected:
  // At a server, the call has arrived. At a client that dialled for it, the server has spoken.
  virtual void OnStart(Time /*now*/) {}
  virtual void OnMessage(Time now, std::string_view message) = 0;
  // As Deframer::LookAhead.
  virtual size_t LookAhead(std::string_view /*frames*/) { return SIZE_MAX; }
  // At a server: a read has ended, and the call that began in it has had no whole message.
  virtual void OnAwaited(Time /*now*/) {}
  // The beginning of an uncompressed message that has yet to arrive whole.
  virtual void OnPart(Time /*now*/, std::string_view /*beginning*/) {}
  // At a client: the server is stopping, and wants no more than what it has been sent.
  virtual void OnGoAway() {}
  // At a server: the client will send no more.
  virtual void OnHalfClose(Time /*now*/) {}
  // At a server: the client has sent what cannot be read, and nothing after it will be.
  virtual void OnUnreadable(const absl::Status& status) { Finish(status); }
  // At a server that has drained, again and again until the call has ended.
  virtual void OnWindUp(const absl::Status& status) { Finish(status); }
  // The last callback. At a client, `status` is the call's.
  virtual void OnEnd(Time /*now*/, const absl::Status& /*status*/) {}

  // At a server: when the client gives up, by its grpc-timeout.
  Time deadline() const { return deadline_; }
  const std::string& traceparent() const { return traceparent_; }
  // At a server, in OnStart and OnMessage: the earliest that the call or the message can have begun to
  // arrive.
  Time arrived() const { return arrived_; }
  // In OnMessage: the same for its last bytes. Until then it was on its way, and since then it has lain here.
  Time completed() const { return completed_; }
  bool finished() const { return finished_; }
  // Part of a message has come, and its first bytes as early as `arrived`.
  bool mid_message() const { return deframer_.held() > 0; }
  // In OnPart: OnMessage is to get only so many bytes of that message, fewer than have come.
  void TruncateMessage(size_t kept) { deframer_.Truncate(kept); }
  // At a server: whether it has the memory to write this many bytes. Once a call has asked, what it has yet
  // to send counts as a backlog.
  bool AskRoomFor(size_t bytes);
  // At a server: drops what was written, and ends the call with RESOURCE_EXHAUSTED.
  void Shed();
  // At a server: the call's later messages may be this much over the limit, unless they are compressed.
  void AllowOverLimit(size_t bytes) { deframer_.set_max_body(kMaxGrpcRequestBytes + bytes); }
  // At a server that has written nothing: if the call came through a proxy, fails it in the way that turns
  // the proxy to another server. Returns whether it did.
  bool SendProxyAway(std::string_view why);

 private:
  friend class GrpcConnection;

  void Queue(auto append);

  GrpcConnection* connection_ = nullptr;
  int32_t id_ = 0;
  Time deadline_ = kNever;
  std::string traceparent_;
  Time arrived_;
  Time completed_;
  Deframer deframer_{0};
  GrpcEncoding encoding_ = GrpcEncoding::kIdentity;
  ByteQueue output_;
  // Its parts of the connection's held bytes and backlog.
  size_t held_ = 0;
  size_t backlog_ = 0;
  bool asks_for_room_ = false;
  // What a server is to send, or what a client has been told.
  std::optional<absl::Status> status_;
  // As in GrpcHeaders.
  bool forwarded_ = false;
  bool responding_ = false;
  bool finished_ = false;
  bool cancelled_ = false;
  // Its input is thrown away.
  bool deaf_ = false;
};

using GrpcCallPtr = std::shared_ptr<GrpcCall>;

// gRPC's use of one HTTP/2 connection, on libnghttp2. If it is dropped, its calls fall silent.
class GrpcConnection final : public std::enable_shared_from_this<GrpcConnection>, Stream::Handler {
 public:
  // Makes the server's side of a call to /PACKAGE.SERVICE/METHOD; null if there is no such method.
  using Router = std::function<GrpcCallPtr(std::string_view method, const Credential& peer)>;

  // What a server needs. `on_held` and `on_end` may shed or drop any connection.
  struct Server {
    Router router{};
    // held() has changed by this much, and its calls' backlogs, which are part of that, by so much.
    std::function<void(ptrdiff_t change, ptrdiff_t in_backlogs)> on_held{};
    std::function<void(GrpcConnection*)> on_end{};
    // Whether a connection that `holds` so much may take `more`. It is `behind` if its call has a backlog.
    std::function<bool(size_t holds, size_t more, bool behind)> has_room{};
  };

  // A server if there is a router, and a client otherwise.
  GrpcConnection(std::unique_ptr<Stream> stream, Server server);
  ~GrpcConnection() override;

  static std::shared_ptr<GrpcConnection> Dial(Loop& loop, const std::string& address, StreamOptions options);

  // Whether a client may start another call.
  bool Usable() const;
  // Whether a client's connection has ended, after the server had spoken on it.
  bool Broken() const { return heard_ && !stream_; }
  bool idle() const { return calls_.empty(); }
  void Call(std::string_view method, Time deadline, const GrpcCallPtr& call);
  // A server tells the client to make new calls elsewhere. Those already on their way are still served.
  void GoAway();
  // A server has each call end, after what was written to it.
  void WindUp(const absl::Status& status);
  // Whether every call has ended, and the other end has all that was written.
  bool Sent() const { return calls_.empty() && (!stream_ || stream_->Delivered()); }
  float Loss() const { return stream_ ? stream_->Loss() : 0; }

  // The memory in its calls and their unfinished and unread messages.
  size_t held() const { return reported_; }
  // A server frees at least half of that, by ending the calls that hold the most with RESOURCE_EXHAUSTED. If
  // the client does not read its socket, the connection ends.
  void Shed(Time now);

 private:
  friend class GrpcCall;
  struct Callbacks;

  void OnReady(Time now, const Credential& peer) override;
  void OnBytes(Time now, std::string_view bytes) override;
  void OnFlush(Time now) override;
  void OnEnd(Time now, std::string_view why) override;

  void Accept(int32_t id);
  void OnResponseHeaders(GrpcCall& call) const;
  void OnData(GrpcCall& call, std::string_view bytes);
  void OnCallClosed(int32_t id, uint32_t error);
  void OnSettings();
  // Tells libnghttp2 that the call has something to send.
  void Push(GrpcCall& call);
  void Fail(GrpcCall& call, const absl::Status& status);
  void Reset(GrpcCall& call, uint32_t error);
  void Account(GrpcCall& call);
  void Report();
  void FlushSoon();
  GrpcCall* Find(int32_t id) const;

  std::unique_ptr<Stream> stream_;
  const Server server_;
  const bool serves_ = server_.router != nullptr;
  nghttp2_session* session_ = nullptr;
  Credential peer_;
  absl::flat_hash_map<int32_t, GrpcCallPtr> calls_;
  // The calls that have begun in this read, and have had no whole message since.
  std::vector<int32_t> awaited_;
  // Of the block that is being read.
  GrpcHeaders headers_;
  size_t header_bytes_ = 0;
  FrameFilter filter_;
  Time now_ = Now();
  // The sums of its calls', and what the server has been told of each.
  size_t held_ = 0;
  size_t backlog_ = 0;
  size_t reported_ = 0;
  size_t reported_backlog_ = 0;
  bool ready_ = false;
  bool heard_ = false;
  // OnFlush is sure to be called.
  bool flush_due_ = false;
};

}  // namespace tariff
