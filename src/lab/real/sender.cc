#include "lab/real/sender.h"

#include <sys/prctl.h>

#include <deque>
#include <thread>

#include "lab/outcomes.h"
#include "lab/real/firewall.h"
#include "lab/real/stall_meter.h"
#include "lab/real/usage.h"
#include "tariff/mesh/prefetch.h"
#include "tariff/net/log.h"
#include "tariff/node/client.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

// The loop runs at least this often, so that a stall shows even when no request is due.
constexpr Duration kHeartbeat = 2ms;
// Reading the thread's processor time is a system call, so it is done no more often than this.
constexpr Duration kWatchEvery = 500us;
constexpr size_t kLargePayloadBytes = 4 << 10;
// How many requests or rows ahead are fetched into the cache.
constexpr size_t kAhead = 8;

class Sender {
 public:
  Sender(const Scenario& scenario, const LoadShare& share, SenderDesk& desk)
      : scenario_(scenario), desk_(desk), traffic_(scenario, share.region, share.shard, share.shards) {}

  absl::Status Run(const ClientOptions& options);

 private:
  void OnTimer(Time now);
  void Send(const Request& request);
  void Finish(uint64_t serial, Time now, v1::RankResponse&& response);
  bool Give(const RecordRow& row);
  // The lab sees no row before this.
  void GiveRows();
  void WatchForStall(Time now);

  const Scenario& scenario_;
  SenderDesk& desk_;
  Traffic traffic_;
  OutcomeReporter outcomes_{scenario_};
  std::optional<Request> next_;
  Time zero_ = kNever;
  Time due_ = Now();
  Time watched_ = kLongAgo;
  StallMeter stalls_{2 * scenario_.deadline};
  std::deque<std::optional<Request>> open_;
  uint64_t first_open_ = 0;  // the serial number of the front
  // Rows that were put on the desk, and those for which it has had no room.
  size_t given_ = 0;
  std::deque<RecordRow> rows_;
  v1::RankRequest message_;

  Loop loop_;
  Timer timer_{loop_, [this](Time now) { OnTimer(now); }};
  std::unique_ptr<LoopClient> client_;
};

absl::Status Sender::Run(const ClientOptions& options) {
  absl::StatusOr<std::unique_ptr<LoopClient>> client = LoopClient::Make(loop_, options);
  if (!client.ok()) return client.status();
  client_ = *std::move(client);
  timer_.Set(Now());
  loop_.Run();
  while (!open_.empty()) Finish(first_open_, Now(), {});
  for (GiveRows(); !rows_.empty(); GiveRows()) std::this_thread::sleep_for(1ms);
  return absl::OkStatus();
}

bool Sender::Give(const RecordRow& row) {
  if (given_ == desk_.rows_taken + desk_.rows.size()) return false;
  desk_.rows[given_++ % desk_.rows.size()] = row;
  // The lab's core has read this place last, and a write would wait for it.
  Prefetch(desk_.rows[(given_ + kAhead) % desk_.rows.size()]);
  return true;
}

void Sender::GiveRows() {
  while (!rows_.empty() && Give(rows_.front())) rows_.pop_front();
  desk_.rows_given.store(given_, std::memory_order_release);
}

void Sender::WatchForStall(Time now) {
  if (now - watched_ < kWatchEvery) return;
  watched_ = now;
  stalls_.Observe(now, CpuTime(CLOCK_THREAD_CPUTIME_ID), due_);
}

void Sender::OnTimer(Time now) {
  WatchForStall(now);
  desk_.serving.store(client_->Serving(), std::memory_order_relaxed);
  if (desk_.stop) return loop_.Stop();
  if (zero_ != desk_.zero.load()) {
    zero_ = desk_.zero;
    next_ = traffic_.Next();
  }
  if (desk_.quiet) next_.reset();
  GiveRows();
  for (; next_ && zero_ + next_->due <= now; next_ = traffic_.Next()) Send(*next_);
  if (std::optional<v1::RankRequest> report = outcomes_.TakeDue(now)) {
    client_->Rank(*std::move(report), now + scenario_.deadline, [](Time, v1::RankResponse&&) {});
  }
  due_ = next_ ? std::min(zero_ + next_->due, now + kHeartbeat) : now + kHeartbeat;
  // As with requests that a user's threads hand to the library, those of a busy loop wait for its next turn.
  due_ = std::max(due_, loop_.turns().After(now));
  timer_.Set(due_);
}

void Sender::Send(const Request& request) {
  const uint64_t serial = first_open_ + open_.size();
  open_.emplace_back(request);
  const Time deadline = zero_ + request.due + DeadlineOf(scenario_, request);
  Refill(scenario_, request, message_);
  auto done = [this, serial](Time, v1::RankResponse&& response) {
    const Time now = Now();
    WatchForStall(now);
    Finish(serial, now, std::move(response));
  };
  // The library takes a large payload, which it would otherwise copy.
  message_.payload().size() < kLargePayloadBytes ? client_->Rank(message_, deadline, done)
                                                 : client_->Rank(std::exchange(message_, {}), deadline, done);
}

void Sender::Finish(uint64_t serial, Time now, v1::RankResponse&& response) {
  if (serial < first_open_) return;  // Run() has given it up
  std::optional<Request>& request = open_[serial - first_open_];
  // Responses come roughly in order.
  if (serial + kAhead - first_open_ < open_.size()) Prefetch(open_[serial + kAhead - first_open_]);
  if (response.has_error()) {
    WarnRarely(response.error());
    // The library calls it an error to ask after the deadline, which only a stall of this thread leads to.
    if (now >= zero_ + request->due + DeadlineOf(scenario_, *request))
      response.mutable_refusal()->set_reason(v1::Refusal::NO_TIME);
  }
  outcomes_.OnResponse(now, *request, response);
  RecordRow row = MakeRecordRow(scenario_, *request, now - zero_, response);
  row.client_stall = stalls_.LongestSince(zero_ + request->due);
  request.reset();
  for (; !open_.empty() && !open_.front(); ++first_open_) open_.pop_front();
  if (!rows_.empty() || !Give(row)) rows_.push_back(row);
}

}  // namespace

void RunSender(const Launch& launch, const LoadShare& share, SenderDesk& desk) {
  const NodeId users = launch.layout.users[share.region];
  const Site& site = launch.placement.sites[users];
  prctl(PR_SET_NAME, "load");
  SpeakAs(site);
  const absl::Status status =
      Sender(launch.scenario, share, desk)
          .Run({.gateways = launch.layout.GatewaysFor(launch.scenario, share.region),
                .certs = launch.options.plaintext ? std::filesystem::path() : launch.options.certs,
                .bind = site.ip,
                .seed = launch.layout.nodes[users].seed + share.shard});
  status.message().copy(desk.failure.data(), desk.failure.size() - 1);
  desk.finished = status.ok();
}

}  // namespace tariff::lab
