// What a host's scheduler, meters and emulated lanes cost for each request. It has no network, and its clock
// is simulated, so its counts repeat. The defaults are one host of scenarios/scale/one_machine.toml.
//
//     valgrind --tool=callgrind --toggle-collect='*Measure*' build/bench/scheduler-cost --requests 10000
//
// The digest covers every grant, answer, refusal and load. A change that keeps it has changed no decision.
#include <CLI/CLI.hpp>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "fennel/emulated_lanes.h"
#include "fennel/value_model.h"
#include "lab/layout.h"
#include "lab/traffic.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/host/scheduler.h"
#include "tariff/mesh/silence.h"
#include "tariff/policy/succession.h"

namespace {
uint64_t allocations = 0;
}

[[gnu::noinline]] void* operator new(size_t bytes) {
  ++allocations;
  if (void* memory = std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept { std::free(memory); }

namespace tariff {
namespace {

struct Options {
  double rate = 21'000;
  int requests = 200'000;
  int lanes = 8;
  double speed = 40;
  double allowance = 0.9;
  int deadline_ms = 50;
  double call_us = 0;
  int batch_items = 0;
  bool score = false;
};

// So few stay in the cache, as requests that were just read do.
constexpr size_t kRequests = 509;
// The share of a deadline that the routers leave a host.
constexpr double kTimeLeft = 0.8;
constexpr float kHorizon = 0.78F;
// The price moves by this share a deadline, for each horizon that the backlog is off its target.
constexpr float kPriceGain = 0.5F;

class Bench final : private Scheduler::Listener, private Ledger {
 public:
  explicit Bench(const Options& options);

  // Requests come in turns, as a matcher's writes bring them.
  void Play(int requests);
  [[gnu::noinline]] void Measure();

 private:
  static fennel::Hardware HardwareOf(const Options& options);
  const Pipeline& pipeline() const { return *snapshot_->pipelines().all().front(); }
  void RunUntil(Time until);
  void Admit();
  void MovePrice();

  void OnAnswer(Time now, Job& job, bool provisional) override {
    Absorb(digest_, Stamp(now) + job.origin().id + job.spent().count() + (provisional ? 1 : 0));
    Absorb(digest_, std::bit_cast<uint32_t>(job.cleared().amount));
    provisional_ += provisional ? 1 : 0;
  }
  void OnRefusal(Time /*now*/, const Job& /*job*/, v1::Refusal::Reason /*reason*/) override { ++refused_; }
  void OnMalformed(Time /*now*/, const Job::Origin& /*origin*/, std::string /*cause*/,
                   Duration /*spent*/) override {
    std::abort();
  }
  void OnRankerError(Time /*now*/, const absl::Status& /*error*/) override { std::abort(); }
  void OnGrant(const Grant& grant) override {
    Absorb(digest_, grant.request_id + (Stamp(grant.start) << 20) + grant.duration.count());
  }
  void OnVersion(Time /*now*/, Version /*version*/, double /*allowance*/) override {}
  void OnRefusal(Time now, const Refusal& refusal) override {
    Absorb(digest_, Stamp(now) + refusal.request_id + std::bit_cast<uint32_t>(refusal.available.amount));
  }
  void OnCut(Time now, std::span<const Compute> rooms, std::span<const Step> steps) override {
    Absorb(digest_, Stamp(now) + rooms.size() + steps.size());
  }

  Options options_;
  SnapshotPtr snapshot_;
  fennel::Ranker ranker_;
  fennel::EmulatedLanes lanes_;
  Scheduler scheduler_{lanes_, *this, this};
  struct Request {
    v1::RankRequest message;
    frame::Work work;
  };
  std::vector<Request> requests_{kRequests};
  Random random_{1};
  Time now_{std::chrono::seconds(100)};
  double next_arrival_us_ = 0;
  Duration turn_{};
  Price price_{4};
  uint64_t admitted_ = 0;
  uint64_t provisional_ = 0;
  uint64_t refused_ = 0;
  uint64_t held_ = 0;
  uint64_t digest_ = 0;
};

fennel::Hardware Bench::HardwareOf(const Options& options) {
  fennel::Hardware hardware{.lanes = options.lanes, .call_us = options.call_us};
  hardware.speed.fill(options.speed);
  hardware.batch_items = options.batch_items;
  return hardware;
}

Bench::Bench(const Options& options)
    : options_(options),
      ranker_(options.score ? fennel::Ranker::Mode::kScore : fennel::Ranker::Mode::kSkipScoring),
      lanes_(HardwareOf(options)) {
  const lab::Scenario scenario =
      lab::ParseScenario("seed = 1\nduration_s = 100\ndeadline_ms = " + std::to_string(options.deadline_ms) +
                         "\n[regions.east]\nrate = 1000\nhosts = { gen1 = 1 }")
          .value();
  snapshot_ = Snapshot::Make(FirstState(lab::FirstPolicy(scenario, lab::Layout(scenario)))).value();
  fennel::ValueModel model;
  const Catalog& catalog = pipeline().catalog();
  model.Adopt(catalog);
  lab::Traffic traffic(scenario, 0);
  for (auto& [message, work] : requests_) {
    message = lab::ToRankRequest(scenario, traffic.Next().value_or(lab::Request{}));
    message.set_receipt(!options.score);
    MakeBlind(catalog, work.bid);
    model.Estimate(message, work.bid.gain, work.bid.item_cost_us).IgnoreError();
    for (const float baseline = work.bid.gain[kBaseline]; float& gain : work.bid.gain) gain -= baseline;
    work.bid.value = static_cast<float>(message.value());
    work.terms.hold_after = Duration::zero();
  }
  scheduler_.pace(pipeline())
      .Adopt(now_, catalog, std::vector<float>(catalog.scorer_count(), static_cast<float>(options.speed)));
  scheduler_.SetTerms(now_, snapshot_->deadline(), snapshot_->deadline(), {});
  scheduler_.lanes().Open(now_ - kWindow);
  scheduler_.lanes().SetAllowance(now_ - kWindow, options.allowance);
  scheduler_.lanes().Lease(now_ + std::chrono::hours(24));
  turn_ = Rhythm::For(snapshot_->deadline()).batch;
  next_arrival_us_ = Micros(now_.time_since_epoch());
}

// As in fennel::EmulatedHost, the host sleeps while it has nothing to send.
void Bench::RunUntil(Time until) {
  do {
    const Time wake = std::clamp(std::min(lanes_.QuietUntil(), scheduler_.NextWake()), now_, until);
    while (lanes_.NextFinish() <= wake) {
      now_ = std::max(now_, lanes_.NextFinish());
      if (const auto finished = lanes_.TakeFinished(wake))
        scheduler_.OnCallDone(now_, finished->lane, finished->result);
    }
    now_ = wake;
    if (scheduler_.NextWake() <= now_) scheduler_.Advance(now_);
  } while (now_ < until);
}

void Bench::Admit() {
  auto& [message, work] = requests_[++admitted_ % kRequests];
  message.set_request_id(admitted_);
  const Time due = now_ + FromSeconds(Seconds(snapshot_->deadline()) * kTimeLeft);
  const Catalog& catalog = pipeline().catalog();
  auto job =
      MakeJob(Job::Origin{admitted_, admitted_}, due, snapshot_, pipeline(),
              ranker_.Begin(message, catalog).value(), work, catalog.enabled(), scheduler_.pace(pipeline()));
  scheduler_.Admit(now_, std::move(job), /*may_bounce=*/admitted_ % 2 == 0, /*trial=*/false);
  held_ += scheduler_.size();
}

// A stand-in for the matcher, which hears of the load once a turn.
void Bench::MovePrice() {
  frame::HostLoad load;
  scheduler_.Describe(now_, load);
  for (const float figure :
       {load.backlog.amount, load.baseline_backlog.amount, load.tight_ms, load.blocked_ms})
    Absorb(digest_, std::bit_cast<uint32_t>(figure));
  const float deadline_ms = Millis(snapshot_->deadline());
  const float horizon_ms = kHorizon * deadline_ms * static_cast<float>(options_.lanes * options_.allowance);
  const float excess = std::min(load.backlog.amount / horizon_ms, 1.F) - kBacklogTarget;
  price_ = std::min(price_ * (1 + kPriceGain * excess * Millis(turn_) / deadline_ms), Price{1e4F});
  scheduler_.SetCellPrice(price_, kHorizon);
  scheduler_.AgePace(now_, scheduler_.pace(pipeline()));
}

void Bench::Play(int requests) {
  for (const uint64_t last = admitted_ + requests; admitted_ < last;) {
    RunUntil(now_ + turn_);
    MovePrice();
    for (; next_arrival_us_ <= Micros(now_.time_since_epoch());
         next_arrival_us_ -= std::log(1 - random_.Uniform()) * 1e6 / options_.rate) {
      Admit();
    }
  }
}

void Bench::Measure() {
  provisional_ = refused_ = held_ = allocations = 0;
  const uint64_t before = admitted_;
  const Scheduler::Totals totals = scheduler_.totals();
  const Time from = now_;
  const std::clock_t started = std::clock();
  Play(options_.requests);
  const double us = 1e6 * static_cast<double>(std::clock() - started) / CLOCKS_PER_SEC;
  const auto each = [&](auto sum) {
    return static_cast<double>(sum) / static_cast<double>(admitted_ - before);
  };
  const Duration spent = scheduler_.totals().baseline_spend + scheduler_.totals().optional_spend -
                         totals.baseline_spend - totals.optional_spend;
  std::printf("a request: %.2f us, %.2f allocations, %.2f calls, %.2f baselines sent, %.4f refused; ",
              each(us), each(allocations), each(scheduler_.totals().calls - totals.calls), each(provisional_),
              each(refused_));
  std::printf("%.0f jobs held, lanes %.3f busy, price %.2f, digest %016lx\n", each(held_),
              Seconds(spent) / Seconds(now_ - from) / options_.lanes, price_.amount, digest_);
}

}  // namespace
}  // namespace tariff

int main(int argc, char** argv) try {
  tariff::Options options;
  CLI::App app("Prints what a host's scheduler costs for each request.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", options.rate, "Requests a second")->check(CLI::PositiveNumber);
  app.add_option("--requests", options.requests, "To measure")->check(CLI::PositiveNumber);
  app.add_option("--lanes", options.lanes)->check(CLI::Range(1, 256));
  app.add_option("--speed", options.speed)->check(CLI::PositiveNumber);
  app.add_option("--allowance", options.allowance)->check(CLI::Range(0.001, 1.0));
  app.add_option("--deadline-ms", options.deadline_ms)->check(CLI::Range(10, 10'000));
  app.add_option("--call-us", options.call_us, "A call's fixed cost")->check(CLI::NonNegativeNumber);
  app.add_option("--batch-items", options.batch_items, "In a shared call")->check(CLI::NonNegativeNumber);
  app.add_flag("--score", options.score, "The stand-in ranker really scores");
  CLI11_PARSE(app, argc, argv);
  // Until a process has had a second thread, its shared pointers skip their atomic instructions.
  std::thread([] {}).join();
  tariff::Bench bench(options);
  // The meters' windows fill, and the price settles.
  bench.Play(static_cast<int>(options.rate * std::max(1.2, 20e-3 * options.deadline_ms)));
  bench.Measure();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
