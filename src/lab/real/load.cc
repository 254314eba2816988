#include "lab/real/load.h"

#include <sys/prctl.h>

#include <future>

#include "lab/real/firewall.h"
#include "lab/real/try.h"
#include "lab/real/usage.h"
#include "tariff/net/log.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

// The loop runs at least this often, so that a stall shows even when no request is due.
constexpr Duration kHeartbeat = 2ms;
// Reading the thread's processor time is a system call, so it is done no more often than this.
constexpr Duration kWatchEvery = 500us;

}  // namespace

Load::Load(const Scenario& scenario, const LoadShare& share)
    : scenario_(scenario),
      traffic_(scenario, share.region, share.shard, share.shards),
      stalls_(2 * scenario.deadline),
      timer_(loop_, [this](Time now) { OnTimer(now); }) {}

absl::StatusOr<std::unique_ptr<Load>> Load::Make(const Launch& launch, const LoadShare& share) {
  const NodeId users = launch.layout.users[share.region];
  const Site& site = launch.placement.sites[users];
  ClientOptions options{.gateways = launch.layout.GatewaysFor(launch.scenario, share.region),
                        .certs = launch.options.plaintext ? std::filesystem::path() : launch.options.certs,
                        .bind = site.ip,
                        .seed = launch.layout.nodes[users].seed + share.shard};
  std::unique_ptr<Load> load(new Load(launch.scenario, share));
  std::promise<absl::Status> made;
  std::future<absl::Status> outcome = made.get_future();
  load->thread_ = std::thread([&self = *load, &site, options, made = std::move(made)]() mutable {
    prctl(PR_SET_NAME, "load");
    SpeakAs(site);
    absl::StatusOr<std::unique_ptr<LoopClient>> client = LoopClient::Make(self.loop_, options);
    made.set_value(client.status());
    if (!client.ok()) return;
    self.client_ = *std::move(client);
    self.timer_.Set(Now());
    self.loop_.Run();
  });
  LAB_TRY(outcome.get());
  return load;
}

void Load::Begin(Time zero) {
  loop_.Post([this, zero] {
    zero_ = zero;
    next_ = traffic_.Next();
  });
}

void Load::Quiet() {
  loop_.Post([this] { next_.reset(); });
}

void Load::Stop() {
  if (!thread_.joinable()) return;
  loop_.Post([this] { loop_.Stop(); });
  thread_.join();
  while (!open_.empty()) Finish(first_open_, Now(), {});
}

std::vector<RecordRow> Load::TakeRows() {
  const std::lock_guard lock(mutex_);
  return std::exchange(rows_, {});
}

void Load::WatchForStall(Time now) {
  if (now - watched_ < kWatchEvery) return;
  watched_ = now;
  stalls_.Observe(now, CpuTime(CLOCK_THREAD_CPUTIME_ID), due_);
}

void Load::OnTimer(Time now) {
  WatchForStall(now);
  serving_ = client_->Serving();
  for (; next_ && zero_ + next_->due <= now; next_ = traffic_.Next()) Send(*next_);
  if (std::optional<v1::RankRequest> report = outcomes_.TakeDue(now)) {
    client_->Rank(*std::move(report), now + scenario_.deadline, [](Time, v1::RankResponse&&) {});
  }
  due_ = next_ ? std::min(zero_ + next_->due, now + kHeartbeat) : now + kHeartbeat;
  // As with requests that a user's threads hand to the library, those of a busy loop wait for its next turn.
  due_ = std::max(due_, loop_.turns().After(now));
  timer_.Set(due_);
}

void Load::Send(const Request& request) {
  const uint64_t serial = first_open_ + open_.size();
  open_.emplace_back(request);
  const Time deadline = zero_ + request.due + scenario_.deadline;
  client_->Rank(ToRankRequest(scenario_, request), deadline,
                [this, serial](Time, v1::RankResponse&& response) {
                  const Time now = Now();
                  WatchForStall(now);
                  Finish(serial, now, std::move(response));
                });
}

void Load::Finish(uint64_t serial, Time now, v1::RankResponse response) {
  if (serial < first_open_) return;  // Stop() has given it up
  std::optional<Request>& request = open_[serial - first_open_];
  if (response.has_error()) {
    WarnRarely(response.error());
    // The library calls it an error to ask after the deadline, which only a stall of this thread leads to.
    if (now >= zero_ + request->due + scenario_.deadline)
      response.mutable_refusal()->set_reason(v1::Refusal::NO_TIME);
  }
  outcomes_.OnResponse(now, *request, response);
  RecordRow row = MakeRecordRow(scenario_, *request, now - zero_, response);
  row.client_stall = stalls_.LongestSince(zero_ + request->due);
  request.reset();
  for (; !open_.empty() && !open_.front(); ++first_open_) open_.pop_front();
  const std::lock_guard lock(mutex_);
  rows_.push_back(row);
}

absl::StatusOr<std::vector<std::unique_ptr<Load>>> ConnectLoads(const Launch& launch, Time deadline,
                                                                Interrupts& interrupts) {
  std::vector<std::unique_ptr<Load>> loads;
  for (const LoadShare& share : launch.placement.loads) {
    if (share.machine != launch.placement.self) continue;
    absl::StatusOr<std::unique_ptr<Load>> load = Load::Make(launch, share);
    if (!load.ok()) return load.status();
    loads.push_back(*std::move(load));
  }
  while (!std::ranges::all_of(loads, &Load::Serving)) {
    if (Now() > deadline) return absl::DeadlineExceededError("the clients reached no gateway in time");
    LAB_TRY(interrupts.SleepUntil(Now() + 10ms));
  }
  return loads;
}

}  // namespace tariff::lab
