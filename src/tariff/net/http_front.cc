#include "tariff/net/http_front.h"

#include <algorithm>
#include <functional>

#include "tariff/net/http_link.h"
#include "tariff/net/networks.h"

namespace tariff {
namespace {

// A head, and the pipelined input behind it.
constexpr size_t kConnectionBytes = 2 * kMaxHttpHeadBytes;
// Until then a load balancer can see the health check fail, and loses nothing meanwhile.
constexpr Duration kListenNotice = FromMillis(400);
// A busy connection learns of a drain from a response, without a race. The rest are closed before the role
// begins to refuse.
constexpr Duration kIdleNotice = FromMillis(450);

size_t HalfOf(const HttpFrontOptions& options) { return (options.memory_mb << 20) / 2; }

StreamOptions StreamsOf(const HttpFrontOptions& options) {
  return {.tls = options.tls,
          .peers = {Credential::Kind::kClient, Credential::Kind::kOperator, Credential::Kind::kTeam},
          .protocol = "http/1.1",
          .caller = true};
}

}  // namespace

HttpFront::HttpFront(Switchboard& board, HttpFrontOptions options)
    : board_(board),
      options_(std::move(options)),
      memory_(HalfOf(options_), options_.held),
      context_(new HttpLinkContext{board, options_.transfer_timeout, options_.idle_timeout,
                                   [this](HttpLink* ended) { links_.erase(ended); },
                                   Conversions(board.loop(), options_.json_threads)}),
      listener_(std::make_unique<Listener>(board.loop(), StreamsOf(options_),
                                           std::bind_front(&HttpFront::Accept, this))) {}

HttpFront::~HttpFront() {
  for (const auto& link : Links()) link->End(board_.loop().Tick());
}

absl::StatusOr<std::unique_ptr<HttpFront>> HttpFront::Open(Switchboard& board, const std::string& address,
                                                           const HttpFrontOptions& options) {
  const absl::StatusOr<Networks> networks = Networks::Parse(options.networks);
  if (!networks.ok()) return networks.status();
  ListenLimits limits{.connections = HalfOf(options) / kConnectionBytes,
                      .for_anyone = !options.networks.empty(),
                      .local_users = options.local_users,
                      .refusal = Forbidden};
  if (limits.for_anyone) limits.admits = std::bind_front(&Networks::Contains, *networks);
  auto front = std::make_unique<HttpFront>(board, options);
  auto listener = Listener::Open(board.loop(), address, StreamsOf(options),
                                 std::bind_front(&HttpFront::Accept, front.get()), std::move(limits));
  if (!listener.ok()) return listener.status();
  front->listener_ = *std::move(listener);
  return front;
}

void HttpFront::Accept(std::unique_ptr<Stream> stream) {
  const auto link = std::make_shared<HttpLink>(*context_, std::move(stream), memory_.NewShare());
  links_.emplace(link.get(), link);
  if (draining_) link->SendAway();
  link->Start();
}

std::vector<std::shared_ptr<HttpLink>> HttpFront::Links() const {
  std::vector<std::shared_ptr<HttpLink>> links;
  links.reserve(links_.size());
  for (const auto& [key, link] : links_) links.push_back(link);
  return links;
}

void HttpFront::SendAway() {
  for (const auto& [key, link] : links_) link->SendAway();
}

void HttpFront::Drain() {
  draining_ = true;
  SendAway();
  // A further thread takes the sockets that are dealt to it for as long as they come.
  if (listener_ && !listener_->address().empty()) stop_listening_.Set(Now() + kListenNotice);
  close_idle_.Set(Now() + kIdleNotice);
}

void HttpFront::CloseIdle(Time now) {
  for (const auto& link : Links()) {
    if (link->Idle()) link->End(now);
  }
}

bool HttpFront::WindUp() {
  for (const auto& [key, link] : links_) link->RefuseUnread(v1::Refusal::DRAINING);
  return std::ranges::all_of(links_, [](const auto& entry) { return entry.second->Idle(); });
}

void HttpFront::Collect(MetricSink& sink) const {
  sink.Gauge("tariff_http_connections", "HTTP callers' open connections.",
             static_cast<double>(connections()));
  sink.Gauge("tariff_http_memory_bytes", "Memory that HTTP bodies take.",
             static_cast<double>(memory_.held()));
  sink.Counter("tariff_http_bad_requests_total",
               "HTTP requests that the gateway found malformed, or too slow.",
               static_cast<double>(context_->bad_requests));
}

}  // namespace tariff
