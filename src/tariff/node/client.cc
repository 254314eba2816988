#include "tariff/node/client.h"

#include <future>
#include <system_error>

#include "tariff/client/request_size.h"
#include "tariff/net/errands.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/grpc_link.h"
#include "tariff/node/seed.h"

namespace tariff {
namespace {

static_assert(kMaxRequestBytes == kMaxGrpcRequestBytes);

// Of the client's thread. It owes more than `kBurst` only in a burst, and a longer beginning met a stall.
constexpr Duration kRefusalTime{1};
constexpr Duration kBurst = FromMillis(2);
constexpr Duration kLongestBeginning{50};
constexpr int kSparePerOwed = 4;

v1::RankResponse ResponseTo(const v1::RankRequest& request) {
  v1::RankResponse response;
  response.set_request_id(request.request_id());
  response.set_tag(request.tag());
  return response;
}

absl::Status Check(const ClientOptions& options) {
  if (options.gateways.empty()) return absl::InvalidArgumentError("no gateways are listed");
  for (const std::vector<std::string>& region : options.gateways) {
    if (region.empty()) return absl::InvalidArgumentError("a region lists no gateways");
    for (const std::string& address : region) {
      if (const absl::StatusOr<HostPort> parsed = ParseAddress(address); !parsed.ok()) return parsed.status();
      if (options.certs.empty() && !IsLoopback(address)) {
        return absl::InvalidArgumentError(address + " is beyond loopback, so `certs` is required");
      }
    }
  }
  return CheckSource(options.bind);
}

}  // namespace

LoopClient::LoopClient(Loop& loop, const ClientOptions& options, TlsPtr tls)
    : network_(loop,
               RankStreamDialler(
                   {.tls = std::move(tls), .peers = {Credential::Kind::kRouter}, .bind = options.bind})),
      caller_(MakeCaller({options.gateways, SeedOrRandom(options.seed), options.discover}, network_)) {
  network_.Attach(*caller_);
}

LoopClient::~LoopClient() { network_.Detach(); }

absl::StatusOr<std::unique_ptr<LoopClient>> LoopClient::Make(Loop& loop, const ClientOptions& options) {
  if (absl::Status status = Check(options); !status.ok()) return status;
  ReserveErrandThreads();
  absl::StatusOr<TlsPtr> tls = options.certs.empty() ? TlsPtr() : Tls::Load(options.certs, "client");
  if (!tls.ok()) return tls.status();
  return std::unique_ptr<LoopClient>(new LoopClient(loop, options, *std::move(tls)));
}

template <class Request>
uint64_t LoopClient::Send(Request&& request, Time deadline, Caller::Done&& done) {
  if (request.has_report()) {
    v1::RankRequest report = std::forward<Request>(request);
    SerializeReport(report);
    return caller_->Rank(network_.loop().Tick(), std::move(report), deadline, std::move(done));
  }
  return caller_->Rank(network_.loop().Tick(), std::forward<Request>(request), deadline, std::move(done));
}

void LoopClient::Rank(const v1::RankRequest& request, Time deadline, Caller::Done done) {
  Send(request, deadline, std::move(done));
}

void LoopClient::Rank(v1::RankRequest&& request, Time deadline, Caller::Done done) {
  Send(std::move(request), deadline, std::move(done));
}

uint64_t LoopClient::Begin(v1::RankRequest request, Time deadline, Caller::Done done) {
  return Send(std::move(request), deadline, std::move(done));
}

absl::StatusOr<std::unique_ptr<Client>> Client::Make(const ClientOptions& options) try {
  std::unique_ptr<Client> client(new Client);
  absl::StatusOr<std::unique_ptr<LoopClient>> inner = LoopClient::Make(client->loop_, options);
  if (!inner.ok()) return inner.status();
  client->client_ = *std::move(inner);
  client->thread_ = std::thread([&loop = client->loop_] { loop.Run(); });
  return client;
} catch (const std::system_error& error) {
  return absl::ResourceExhaustedError(error.what());
}

Client::~Client() {
  if (!thread_.joinable()) return;
  closing_ = true;
  if (in_flight_ == 0) loop_.Stop();
  thread_.join();
}

bool Client::AwaitServing(Duration timeout) {
  for (const Time began = Now();; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
    const auto serving = std::make_shared<std::promise<bool>>();
    loop_.Post([this, serving] { serving->set_value(client_->Serving()); });
    if (serving->get_future().get()) return true;
    if (Now() - began >= timeout) return false;
  }
}

void Client::Rank(v1::RankRequest request, Duration timeout, std::function<void(v1::RankResponse&&)> done) {
  if (++in_flight_ > kMaxInFlight) {
    --in_flight_;
    if (too_many_++ == 0)
      loop_.Post([this] { client_->CountRefusals(v1::Refusal::TOO_MANY_REQUESTS, too_many_.exchange(0)); });
    v1::RankResponse refusal = ResponseTo(request);
    refusal.mutable_refusal()->set_reason(v1::Refusal::TOO_MANY_REQUESTS);
    return done(std::move(refusal));
  }
  const Time called = Now();
  // On the caller's thread, where it holds up no other request.
  SerializeReport(request);
  timeout = std::clamp<Duration>(timeout, {}, std::chrono::hours(1));
  if (request.has_time_left_us()) timeout = std::clamp(Duration(request.time_left_us()), {}, timeout);
  request.set_time_left_us(timeout.count());
  ++waiting_;
  loop_.Post([this, request = std::move(request), called, timeout, done = std::move(done)]() mutable {
    Begin(std::move(request), called, timeout,
          [this, done = std::move(done)](Time, v1::RankResponse&& response) {
            done(std::move(response));
            if (--in_flight_ == 0 && closing_) loop_.Stop();
          });
  });
}

// Requests that come together fall due together, and cannot all be ended in the last moment. Ending one takes
// no longer than beginning it, so each is due earlier by what those before it took to begin. A thread that
// is so busy also loses its processor for longer, so a burst ends with time to spare.
void Client::Begin(v1::RankRequest&& request, Time called, Duration timeout, Caller::Done done) {
  const Time now = Now();
  timeout = std::min(timeout, client_->caller().LongestWait(request));
  if (called > last_called_) ending_ -= std::min(ending_, called - std::exchange(last_called_, called));
  const Duration owed = ending_ + kRefusalTime * static_cast<int64_t>(--waiting_);
  const Duration spare = std::clamp(kSparePerOwed * (owed - kBurst), Duration::zero(), timeout / 4);
  if (owed > kBurst && now - called + owed + spare > timeout * 3 / 4) {
    v1::RankResponse refusal = ResponseTo(request);
    refusal.mutable_refusal()->set_reason(v1::Refusal::OVERLOADED);
    client_->CountRefusals(v1::Refusal::OVERLOADED, 1);
    return done(now, std::move(refusal));
  }
  client_->Rank(std::move(request), called + timeout - ending_ - spare, std::move(done));
  ending_ += std::min(Now() - now, kLongestBeginning);
}

v1::RankResponse Client::Rank(v1::RankRequest request, Duration timeout) {
  const auto result = std::make_shared<std::promise<v1::RankResponse>>();
  std::future<v1::RankResponse> response = result->get_future();
  Rank(std::move(request), timeout,
       [result](v1::RankResponse&& done) { result->set_value(std::move(done)); });
  return response.get();
}

}  // namespace tariff
