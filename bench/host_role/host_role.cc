// What a whole host costs for each request, from the frame that it is given to those that it sends. It has no
// socket, and its clock is simulated, so its counts repeat. The defaults are one host of
// scenarios/scale/one_machine.toml.
//
//     valgrind --tool=callgrind --toggle-collect='*Measure*' build/bench/host-role --requests 10000
//
// The digest covers every reply. A change that keeps it has changed no decision.
#include <CLI/CLI.hpp>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "fennel/emulated_host.h"
#include "fennel/value_model.h"
#include "lab/layout.h"
#include "lab/traffic.h"
#include "tariff/economy/congestion.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/frame/public_api.h"
#include "tariff/mesh/mesh_role.h"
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
  int deadline_ms = 50;
  int turn_us = 0;
  double budget = 0.9;
  float price = 0;
  bool score = false;
  size_t payload_bytes = 0;
  size_t answer_bytes = 0;
};

// So few stay in the cache, as requests that were just read do.
constexpr size_t kWorks = 127;
// The share of a deadline that the routers leave a host. It varies, so requests do not come in the order of
// their deadlines.
constexpr double kTimeLeft = 0.8;
constexpr double kTimeLeftSpread = 0.02;
constexpr float kHorizon = 0.78F;
// The price moves by this share a deadline, for each horizon that the backlog is off its target.
constexpr float kPriceGain = 0.5F;
constexpr LinkId kLink{1};

// Scores nothing, and allocates twice: a ranking, and an answer's items.
class IdleRanker final : public Ranker {
 public:
  explicit IdleRanker(size_t answer_bytes) : answer_bytes_(answer_bytes) {}

  std::vector<std::string> Scorers() const override { return {}; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    const fennel::Subject subject{
        request.request_id(), request.user_id(), fennel::ReadFeatures(request).value().history, {}};
    return std::make_unique<Idle>(subject, catalog, answer_bytes_);
  }

 private:
  struct Idle final : fennel::Ranking {
    Idle(const fennel::Subject& subject, const Catalog& catalog, size_t bytes)
        : Ranking(subject, catalog), answer_bytes(bytes) {}
    void Open(const Depth& /*depth*/, int /*stage*/) override {}
    absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }
    Ranked Conclude(const Depth& /*depth*/) override {
      Ranked ranked;
      ranked.items.resize(fennel::kAnswerItems);
      ranked.payload.resize(answer_bytes);
      return ranked;
    }

    size_t answer_bytes;
  };

  size_t answer_bytes_;
};

// Stands in for the host's one matcher, and the link to it.
class Bench final : private Network {
 public:
  explicit Bench(const Options& options);

  // Requests come in turns, as a matcher's writes bring them.
  void Play(int requests);
  [[gnu::noinline]] void Measure();

 private:
  static fennel::Hardware HardwareOf(const Options& options);
  void MakeWorks(const lab::Scenario& scenario);
  void Greet();
  void SendBeat();
  void SendWork();
  void RunUntil(Time until);

  LinkId Dial(const std::string& /*address*/) override { return kLink; }
  void Send(LinkId /*link*/, wire::Message&& /*message*/) override { wrote_at_ = now_; }
  void SendFrame(LinkId link, frame::AnyConst frame) override;
  bool Writing(LinkId /*link*/) const override { return wrote_at_ == now_; }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override { throw std::runtime_error("the host has closed its link"); }

  Options options_;
  SnapshotPtr snapshot_;
  IdleRanker idle_ranker_;
  fennel::Ranker scoring_ranker_;
  fennel::EmulatedHost host_;
  std::vector<v1::RankRequest> requests_{kWorks};
  std::vector<frame::Work> works_{kWorks};
  Random random_{1};
  Time now_{std::chrono::seconds(100)};
  Time beat_at_ = kLongAgo;
  Time wrote_at_ = kLongAgo;
  double next_arrival_us_ = 0;
  Price price_{4};
  Compute backlog_;
  uint64_t sent_ = 0;
  uint64_t ended_ = 0;
  uint64_t digest_ = 0;
  struct {
    uint64_t replies = 0;
    uint64_t loads = 0;
    uint64_t refused = 0;
    uint64_t open = 0;
  } counts_;
};

fennel::Hardware Bench::HardwareOf(const Options& options) {
  fennel::Hardware hardware{.lanes = options.lanes};
  hardware.speed.fill(options.speed);
  return hardware;
}

Bench::Bench(const Options& options)
    : options_(options),
      idle_ranker_(options.answer_bytes),
      host_({.region = "east", .hardware = "card", .matchers = {"matcher:1"}}, HardwareOf(options), *this,
            options.score ? static_cast<Ranker&>(scoring_ranker_) : idle_ranker_, nullptr) {
  const std::string speed = std::to_string(options.speed);
  const lab::Scenario scenario =
      lab::ParseScenario("seed = 1\nduration_s = 100\ndeadline_ms = " + std::to_string(options.deadline_ms) +
                         "\nhost_budget = " + std::to_string(options.budget) +
                         "\n[classes.card]\nlanes = " + std::to_string(options.lanes) +
                         "\nspeed = { light = " + speed + ", medium = " + speed + ", large = " + speed +
                         ", rerank = " + speed + " }\n[regions.east]\nrate = 1000\nhosts = { card = 1 }")
          .value();
  snapshot_ = Snapshot::Make(FirstState(lab::FirstPolicy(scenario, lab::Layout(scenario)))).value();
  MakeWorks(scenario);
  Greet();
  next_arrival_us_ = Micros(now_.time_since_epoch());
}

void Bench::MakeWorks(const lab::Scenario& scenario) {
  const Catalog& catalog = snapshot_->pipelines().first().catalog();
  fennel::ValueModel model;
  model.Adopt(catalog);
  lab::Traffic traffic(scenario, 0);
  std::string scratch;
  for (size_t index = 0; index < kWorks; ++index) {
    v1::RankRequest& request = requests_[index];
    request = lab::ToRankRequest(scenario, traffic.Next().value_or(lab::Request{}));
    request.mutable_payload()->resize(options_.payload_bytes);
    frame::Work& work = works_[index];
    work.request = frame::ViewOf(request, scratch);
    MakeBlind(catalog, work.bid);
    model.Estimate(request, work.bid.gain, work.bid.item_cost_us).IgnoreError();
    for (const float baseline = work.bid.gain[kBaseline]; float& gain : work.bid.gain) gain -= baseline;
    work.bid.value = static_cast<float>(request.value());
    work.attempt.time_left =
        FromSeconds(Seconds(snapshot_->deadline()) * (kTimeLeft - kTimeLeftSpread * random_.Uniform()));
    work.terms.horizon = kHorizon;
    work.terms.hold_after = Duration::zero();
  }
}

void Bench::Greet() {
  host_.Start(now_);
  while (host_.NextWake() <= now_) host_.OnWake(now_);
  host_.OnOpen(now_, kLink, {Credential::Kind::kRouter, ""});
  wire::Message message;
  wire::Hello& hello = *message.mutable_hello();
  hello.set_kind(wire::Hello::MATCHER);
  hello.set_name("matcher");
  hello.set_address("matcher:1");
  hello.set_region("east");
  hello.set_protocol(kProtocol);
  hello.set_release(kRelease);
  hello.set_version(Number(snapshot_->version()));
  hello.set_sent_us(Stamp(now_));
  host_.OnMessage(now_, kLink, std::move(message));
  host_.OnState(now_, kLink, snapshot_->SliceFor(0));
  wire::Message read;
  read.mutable_read_reply()->mutable_proof()->set_fleet(snapshot_->state().fleet());
  host_.OnMessage(now_, kLink, std::move(read));
  for (const Time until = now_ + kWindow * 2; now_ < until;) RunUntil(now_ + FromMillis(10));
  if (!host_.Serving()) throw std::runtime_error("the host does not serve");
}

void Bench::SendBeat() {
  wire::Message message;
  message.mutable_beat()->set_version(Number(snapshot_->version()));
  message.mutable_beat()->set_sent_us(Stamp(now_));
  message.mutable_beat()->set_takes_hosts(true);
  host_.OnMessage(now_, kLink, std::move(message));
  beat_at_ = now_;
}

void Bench::SendWork() {
  frame::Work& work = works_[++sent_ % kWorks];
  work.attempt.id = work.request.request_id = sent_;
  work.attempt.key = Random::Mix(sent_);
  work.attempt.sent_at = now_;
  work.attempt.may_bounce = sent_ % 2 == 0;
  work.terms.price = options_.price > 0 ? Price{options_.price} : price_;
  host_.OnFrame(now_, kLink, &work);
  counts_.open += sent_ - ended_;
}

void Bench::SendFrame(LinkId /*link*/, frame::AnyConst frame) {
  const frame::Reply& reply = *std::get<const frame::Reply*>(frame);
  wrote_at_ = now_;
  if (reply.load) backlog_ = reply.load->backlog;
  ++counts_.replies;
  counts_.loads += reply.load ? 1 : 0;
  counts_.refused += reply.outcome.answer ? 0 : 1;
  ended_ += reply.provisional ? 0 : 1;
  if (options_.score && reply.outcome.answer) {
    for (size_t rank = 0; rank < reply.outcome.answer->items.size(); ++rank)
      Absorb(digest_, reply.outcome.answer->items[rank]);
  }
  Absorb(digest_, Stamp(now_) + (reply.id << 24) + reply.depth + std::bit_cast<uint32_t>(backlog_.amount));
}

void Bench::RunUntil(Time until) {
  for (Time wake = host_.NextWake(); wake <= until; wake = host_.NextWake()) {
    now_ = std::max(now_, wake);
    host_.OnWake(now_);
  }
  now_ = until;
  if (now_ >= beat_at_ + kBeatPeriod) SendBeat();
}

void Bench::Play(int requests) {
  const Duration turn =
      options_.turn_us > 0 ? Duration(options_.turn_us) : Rhythm::For(snapshot_->deadline()).batch;
  const float deadline_ms = Millis(snapshot_->deadline());
  const double lanes = options_.lanes * snapshot_->policy().host_budget();
  const Compute horizon{kHorizon * deadline_ms * static_cast<float>(lanes)};
  for (const uint64_t last = sent_ + requests; sent_ < last;) {
    RunUntil(now_ + turn);
    const float excess = std::min(backlog_ / horizon, 1.F) - kBacklogTarget;
    price_ = std::clamp(price_ * (1 + kPriceGain * excess * Millis(turn) / deadline_ms), {1e-4F}, {1e4F});
    for (; next_arrival_us_ <= Micros(now_.time_since_epoch());
         next_arrival_us_ -= std::log(1 - random_.Uniform()) * 1e6 / options_.rate) {
      SendWork();
    }
  }
}

void Bench::Measure() {
  counts_ = {};
  allocations = 0;
  const uint64_t before = sent_;
  const std::clock_t started = std::clock();
  Play(options_.requests);
  const double us = 1e6 * static_cast<double>(std::clock() - started) / CLOCKS_PER_SEC;
  const auto each = [&](auto sum) { return static_cast<double>(sum) / static_cast<double>(sent_ - before); };
  std::printf("a request: %.2f us, %.2f allocations, %.2f replies, %.2f loads, %.4f refused; ", each(us),
              each(allocations), each(counts_.replies), each(counts_.loads), each(counts_.refused));
  std::printf("%.0f open, price %.2f, digest %016lx\n", each(counts_.open), works_.front().terms.price.amount,
              digest_);
}

}  // namespace
}  // namespace tariff

int main(int argc, char** argv) try {
  tariff::Options options;
  CLI::App app("Prints what a whole host costs for each request.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", options.rate, "Requests a second")->check(CLI::PositiveNumber);
  app.add_option("--requests", options.requests, "To measure")->check(CLI::PositiveNumber);
  app.add_option("--lanes", options.lanes)->check(CLI::Range(1, 256));
  app.add_option("--speed", options.speed)->check(CLI::PositiveNumber);
  app.add_option("--deadline-ms", options.deadline_ms)->check(CLI::Range(10, 10'000));
  app.add_option("--turn-us", options.turn_us, "Between a matcher's writes; 0 for the longest that it waits");
  app.add_option("--budget", options.budget, "At 1 the backlog is all queue")->check(CLI::Range(0.1, 1.0));
  app.add_option("--price", options.price, "A low one makes it longer; 0 for the one that clears");
  app.add_flag("--score", options.score, "With the stand-in ranker, in place of one that does nothing");
  app.add_option("--payload-bytes", options.payload_bytes, "Of a request");
  app.add_option("--answer-bytes", options.answer_bytes, "Of an answer's payload");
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
