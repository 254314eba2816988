#include "tariff/node/node.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <list>

#include "tariff/net/errands.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/log.h"
#include "tariff/net/metrics.h"
#include "tariff/net/signal_watch.h"
#include "tariff/net/tls_notary.h"
#include "tariff/node/seed.h"
#include "tariff/node/stagger.h"

namespace tariff {
namespace {

using Kind = Credential::Kind;
using std::chrono_literals::operator""ms;

constexpr Duration kWatchPeriod = 20ms;
constexpr Duration kRefreshPeriod = 1000ms;
constexpr Duration kMaxDrain = 10'000ms;

void RaiseFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Coordinators dial only each other.
std::vector<Kind> DialledBy(Kind kind) {
  if (kind == Kind::kRouter || kind == Kind::kHost) return {Kind::kRouter, Kind::kCoordinator};
  return {Kind::kCoordinator};
}

}  // namespace

Node::Node(const NodeOptions& options, Kind kind, TlsPtr tls)
    : tls_(std::move(tls)),
      seed_(SeedOrRandom(options.seed)),
      batch_us_(options.batch_us),
      stop_(options.stop),
      on_ready_(options.on_ready),
      dialling_{.tls = tls_, .peers = DialledBy(kind), .bind = options.bind},
      network_(loop_, FrameDialler(dialling_), tls_ ? std::make_unique<TlsNotary>(tls_) : nullptr),
      http_(loop_) {
  if (tls_) Follow(tls_);
  if (kind == Kind::kHost) loop_.FavourTimers();
  if (options.batch_us) loop_.Batch(Duration(*options.batch_us));
  http_.Get("/metrics", [this](Time now) {
    Scrape scrape;
    MetricSink& sink = scrape;
    CollectProcess(sink);
    sink.Gauge("tariff_connections", "Links and calls that are open or being dialled.",
               static_cast<double>(network_.size()));
    sink.Counter("tariff_log_lines_lost_total", "Lines that the log's reader or disk did not take.",
                 static_cast<double>(LostLogLines()));
    for (const TlsPtr& credential : credentials_)
      CollectExpiry(sink, credential->name(), credential->expires_at());
    network_.roll().Collect(now, sink);
    if (network_.attached()) network_.role().Collect(sink);
    if (collect) collect(sink);
    if (second) {
      Scrape own;
      second->board->roll().Collect(now, own);
      second->role->Collect(own);
      if (second->collect) second->collect(own);
      scrape.Merge(own, "role", second->name);
    }
    if (merge_threads) merge_threads(scrape);
    return HttpServer::Page{Scrape::kContentType, scrape.Text()};
  });
}

void SetUpProcess(const std::string& log_level) {
  HeedSignalsAsInit();
  SetUpLog(log_level);
  RaiseFileLimit();
  ReserveErrandThreads();
  // A closed pipe, a rotated log or a file at its size limit must not end the node.
  for (const int signal : {SIGPIPE, SIGHUP, SIGXFSZ}) std::signal(signal, SIG_IGN);
}

absl::StatusOr<std::unique_ptr<Node>> Node::Make(const NodeOptions& options, Kind kind) {
  const bool alone = !options.stop.stop_possible();
  if (alone) SetUpProcess(options.log_level);
  if (absl::Status status = CheckSource(options.bind); !status.ok()) return status;
  if (alone) StaggerStart();
  const bool plaintext = kind == Kind::kClient && options.certs.empty();
  absl::StatusOr<TlsPtr> tls = plaintext ? TlsPtr() : Tls::Load(options.certs, KindName(kind));
  if (!tls.ok()) return tls.status();
  const absl::StatusOr<LocalUsers> local_users = LocalUsers::Named(options.local_users, options.local_group);
  if (!local_users.ok()) return local_users.status();
  std::unique_ptr<Node> node(new Node(options, kind, *tls));
  node->local_users_ = *local_users;
  if (!options.http.empty()) {
    const absl::Status status = node->http_.Listen(options.http,
                                                   {.tls = IsLoopback(options.http) ? nullptr : *tls,
                                                    .peers = {Kind::kClient, Kind::kOperator, Kind::kTeam}},
                                                   {.local_users = *local_users});
    if (!status.ok()) return status;
    spdlog::info("pages are at {}", node->http_.address());
  }
  if (absl::Status status = node->probes_.Listen(options.probes); !status.ok()) return status;
  return node;
}

std::unique_ptr<Switchboard> Node::NetworkOn(Loop& loop) {
  if (batch_us_) loop.Batch(Duration(*batch_us_));
  auto board = std::make_unique<Switchboard>(loop, FrameDialler(dialling_),
                                             tls_ ? std::make_unique<TlsNotary>(tls_) : nullptr);
  board->roll().SetInstance(network_.roll().instance());
  return board;
}

absl::Status Node::Listen(const std::string& address, std::vector<Kind> peers) {
  auto listener = ListenOn(network_, address, std::move(peers));
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<Listener>> Node::ListenOn(Switchboard& board, const std::string& address,
                                                         std::vector<Kind> peers) const {
  auto listener = ListenForFrames(board, address, {.tls = tls_, .peers = std::move(peers)});
  if (listener.ok()) spdlog::info("listening on {}", (*listener)->address());
  return listener;
}

void Node::Run(Role& role) {
  Time give_up_at = kNever;
  // A rolling restart stops the next node once this one is ready, so that must cover both roles.
  Timer await_serving(loop_, [&](Time now) {
    if (!role.Serving() || (second && !second->role->Serving())) return await_serving.Set(now + kWatchPeriod);
    if (give_up_at == kNever) running_ = &role;
    on_ready_ ? on_ready_() : Print("ready");
  });
  Timer await_drained(loop_, [&](Time now) {
    const bool drained = role.Drained() && (!second || second->role->Drained()) && (!wind_up || wind_up());
    if (!drained && now < give_up_at) return await_drained.Set(now + kWatchPeriod);
    if (!drained) spdlog::warn("stopping before the drain is complete");
    loop_.Stop();
  });
  const auto drain = [&] {
    if (give_up_at != kNever) return loop_.Stop();
    spdlog::info("draining");
    running_ = nullptr;
    const Time now = loop_.Tick();
    give_up_at = now + std::max(role.LongestRequest(), second ? second->role->LongestRequest() : Duration{}) +
                 kMaxDrain;
    role.Drain(now);
    if (second) second->role->Drain(now);
    if (on_drain) on_drain();
    await_drained.Set(now);
  };
  Timer refresh(loop_, [&](Time now) {
    for (const TlsPtr& credential : credentials_) credential->RefreshAside(now);
    refresh.Set(now + kRefreshPeriod);
  });
  refresh.Set(Now());
  const std::stop_callback told_to_stop(stop_, [&] { loop_.Post(drain); });
  std::list<SignalWatch> signals;
  for (const int signal : {SIGTERM, SIGINT}) {
    if (!stop_.stop_possible()) signals.emplace_back(loop_, signal, drain);
  }
  if (second) second->board->Attach(*second->role);
  network_.Attach(role);
  await_serving.Set(Now());
  loop_.Run();
  running_ = nullptr;
  network_.Detach();
  if (second) second->board->Detach();
}

}  // namespace tariff
