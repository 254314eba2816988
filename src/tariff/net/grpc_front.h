#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/grpc_services.h"
#include "tariff/net/listener.h"
#include "tariff/net/request_memory.h"
#include "tariff/net/switchboard.h"

namespace tariff {

inline constexpr size_t kDefaultCallerMemoryMb = 1536;

// Serves the public API for the role on a switchboard, within one cap on the memory that callers take:
//
//   a half     for connections; those past it are closed at once
//   a quarter  for requests in flight; see RequestMemory
//   a quarter  for calls, and their unfinished and unread messages; past it, whoever holds the most loses
//   half
//
// Streams' backlogs of long answers borrow up to a quarter from what connections leave unused, and the
// switchboard's links may take the rest, up to a half; see LinkMemory. The fronts of a process's threads
// share the cap.
class GrpcFront {
 public:
  // What they have in common. Any thread may hold it.
  struct Shared;

  // With `tls`, callers need a client's or an operator's credential. Without, `address` must be loopback, and
  // callers must be root, this process's user or among `local_users`.
  static absl::StatusOr<std::unique_ptr<GrpcFront>> Open(Switchboard& board, const std::string& address,
                                                         TlsPtr tls,
                                                         size_t memory_mb = kDefaultCallerMemoryMb,
                                                         const LocalUsers& local_users = {});
  // One that does not listen.
  GrpcFront(Switchboard& board, size_t memory_mb, TlsPtr tls = nullptr);
  // One for another thread. Its listener takes the sockets that are dealt to it.
  GrpcFront(Switchboard& board, std::shared_ptr<Shared> shared);
  ~GrpcFront();

  const std::shared_ptr<Shared>& shared() const { return shared_; }
  // Null once it drains.
  Listener* listener() { return listener_.get(); }

  void Accept(std::unique_ptr<Stream> stream);
  // For a node that starts: accepts nobody until the role serves, or has had half a second to. A client with
  // other addresses stays with those meanwhile.
  void AwaitRole();
  // Tells clients to make new calls on a new connection.
  void SendAway();
  // Stops listening, and tells clients to make new calls elsewhere.
  void Drain();
  // For when the role owes no response. Refuses the requests that are still arriving, ends the other calls
  // with UNAVAILABLE, and says whether all that was written to them has arrived.
  bool WindUp();
  void Collect(MetricSink& sink) const;
  const std::string& address() const { return address_; }
  size_t connections() const { return connections_.size(); }
  size_t buffered() const { return buffered_.own(); }
  size_t in_flight() const { return requests_.held(); }

 private:
  bool HasRoom(size_t holds, size_t more, bool behind) const;
  size_t BufferLimit() const;
  void OnHeld(ptrdiff_t change, ptrdiff_t in_backlogs);
  // Without `alarm`, it leaves the other threads alone.
  void ShedExcess(bool alarm);
  void SendSomeAway(Time now);
  void AcceptOnceServing(Time now);

  Switchboard& board_;
  const std::shared_ptr<Shared> shared_;
  SharedSum buffered_;
  // A part of that.
  SharedSum backlogs_;
  // A call of ShedExcess has been posted. Its task holds this weakly.
  const std::shared_ptr<std::atomic<bool>> alarmed_ = std::make_shared<std::atomic<bool>>();
  bool shedding_ = false;
  size_t sheddings_ = 0;
  RequestMemory requests_;
  StandardServices services_;
  std::string address_;
  absl::flat_hash_map<GrpcConnection*, std::shared_ptr<GrpcConnection>> connections_;
  std::unique_ptr<Listener> listener_;
  // Those that have yet to hear of the drain.
  std::vector<std::weak_ptr<GrpcConnection>> staying_;
  Time accepts_by_;
  Timer await_role_{board_.loop(), [this](Time now) { AcceptOnceServing(now); }};
  Timer send_away_{board_.loop(), [this](Time now) { SendSomeAway(now); }};
};

}  // namespace tariff
