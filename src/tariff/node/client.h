#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/client/caller.h"
#include "tariff/net/switchboard.h"
#include "tariff/net/tls.h"

namespace tariff {

struct ClientOptions {
  // HOST:PORT of some gateways, a list for each region. The nearest region that answers gets the requests.
  std::vector<std::vector<std::string>> gateways;
  // A folder with ca.crt, client.crt and client.key. If empty, calls are plaintext and stay on loopback.
  std::filesystem::path certs;
  // The source IP address; the system chooses if empty.
  std::string bind;
  // Drawn at random if 0.
  uint64_t seed = 0;
  // It links to eight gateways of each region, which the listed ones tell it of. Without this, it links to
  // all that are listed, and to no others.
  bool discover = true;
};

// The client library on a loop of your own. Use it only from that loop's thread.
class LoopClient {
 public:
  static absl::StatusOr<std::unique_ptr<LoopClient>> Make(Loop& loop, const ClientOptions& options);
  ~LoopClient();

  // Calls `done` once, with an answer, refusal or error, before `deadline`; perhaps from inside this call.
  // One message that is changed for each request spares a busy caller all allocation.
  void Rank(const v1::RankRequest& request, Time deadline, Caller::Done done);
  void Rank(v1::RankRequest&& request, Time deadline, Caller::Done done);
  // The same, and returns a name for Cancel, after which `done` is not called.
  uint64_t Begin(v1::RankRequest request, Time deadline, Caller::Done done);
  void Cancel(uint64_t request) { caller_->Cancel(request); }
  // As in Caller.
  void ChargeWith(uint64_t request, Caller::Charger charger) {
    caller_->ChargeWith(request, std::move(charger));
  }
  // Long answers count against it while they arrive. Past it, they become TOO_MANY_REQUESTS.
  void set_link_memory(std::shared_ptr<LinkMemory> memory) { network_.set_link_memory(std::move(memory)); }
  // For requests that you refuse instead of sending them, so that the fleet's figures have them.
  void CountRefusals(v1::Refusal::Reason reason, uint32_t count) { caller_->CountRefusals(reason, count); }
  // Whether some gateway takes requests.
  bool Serving() const { return caller_->Serving(); }
  const Caller& caller() const { return *caller_; }

 private:
  LoopClient(Loop& loop, const ClientOptions& options, TlsPtr tls);
  template <class Request>
  uint64_t Send(Request&& request, Time deadline, Caller::Done&& done);

  Switchboard network_;
  std::unique_ptr<Caller> caller_;
};

// The client library with a thread of its own. Any thread may call it.
class Client {
 public:
  // Requests past this many in flight are refused at once, with TOO_MANY_REQUESTS.
  static constexpr size_t kMaxInFlight = 100'000;

  static absl::StatusOr<std::unique_ptr<Client>> Make(const ClientOptions& options);
  // Waits for the requests in flight.
  ~Client();

  // Blocks until some gateway takes requests, and says whether one did in time.
  bool AwaitServing(Duration timeout);
  // Calls `done` once, within the least of `timeout`, `time_left_us` and Caller::LongestWait. It runs on
  // the client's thread, so it must be quick and must not call the blocking Rank. A refusal for too many
  // requests comes from inside this call. What a burst has beyond that thread's strength is OVERLOADED.
  void Rank(v1::RankRequest request, Duration timeout, std::function<void(v1::RankResponse&&)> done);
  // Blocks for at most `timeout`.
  v1::RankResponse Rank(v1::RankRequest request, Duration timeout);

 private:
  Client() = default;
  // On the client's thread.
  void Begin(v1::RankRequest&& request, Time called, Duration timeout, Caller::Done done);

  Loop loop_;
  std::unique_ptr<LoopClient> client_;
  std::atomic<size_t> in_flight_ = 0;
  // Of those, the ones that the client's thread has yet to begin.
  std::atomic<size_t> waiting_ = 0;
  // Refusals past kMaxInFlight that the client's thread has yet to count.
  std::atomic<uint32_t> too_many_ = 0;
  // How long it would take to end the requests that fall due together with the last one.
  Duration ending_{};
  Time last_called_ = kLongAgo;
  std::atomic<bool> closing_ = false;
  std::thread thread_;
};

}  // namespace tariff
