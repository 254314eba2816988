// What a request costs the gateway's role, with its part of the beats and reports. Callers, matchers and the
// coordinator are played, and sockets, TLS and encoding are left out. The defaults are a busy gateway of
// scenarios/scale/one_machine.toml.
//
//     valgrind --tool=callgrind --toggle-collect='*Measured*' build/bench/gateway-role --requests 50000
//
// The digest covers every work and response. A change that keeps it has changed no decision.
#include <CLI/CLI.hpp>
#include <array>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <deque>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "fennel/catalog.h"
#include "fennel/value_model.h"
#include "tariff/economy/demand.h"
#include "tariff/economy/stable_hash.h"
#include "tariff/frame/codec.h"
#include "tariff/gateway/gateway.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/products.h"
#include "tariff/policy/succession.h"
#include "tariff/wire/learning.pb.h"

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
  int64_t requests = 1'000'000;
  double rate = 160'000;
  double turn_ms = 0.25;
  double answer_ms = 12;
  size_t payload = 0;
  bool plain = false;
  bool learning = true;
  bool digest = false;
};

constexpr int kRegions = 6;
constexpr int kMatchers = 2 * kRegions;
constexpr int kCallers = 2;
// A peer's link is its number. Matchers come first, from 1.
constexpr LinkId kCoordinator{kMatchers + 1};
constexpr uint64_t kFirstCaller = kMatchers + 2;
// One in so many gets its baseline first.
constexpr uint64_t kBaselineEvery = 4;

// Every region's plan has shares for a few hundred segments, and keeps them at home.
wire::State StateOfFleet() {
  std::string text =
      "format = 1\ndeadline_ms = 50\nclasses.cpu.lanes = 1\nscorers.light.item_cost_us = 1\n"
      "depths.base.stages = [{ light = 1 }]\n";
  for (int region = 0; region < kRegions; ++region) {
    absl::StrAppend(&text, "[regions.r", region, "]\nhosts.cpu = 4\n");
    for (int other = 0; other < region; ++other) absl::StrAppend(&text, "rtt_ms.r", other, " = 0\n");
  }
  wire::Policy policy = ParsePolicy(text, "fleet.toml").value();
  wire::Policy fennels;
  fennel::FillCatalog(fennels);
  SetTable(TopLevelProduct(fennels), policy);
  wire::State state = FirstState(policy);
  wire::ProductRoutes& routes = *state.mutable_plan()->add_products();
  routes.set_product(static_cast<uint64_t>(IdOfProduct(kDefaultProduct)));
  for (int region = 0; region < kRegions; ++region) {
    for (uint32_t segment = 0; segment < 0x10000; segment += 0x100) {
      routes.add_keys(DemandKey::Of(region, segment).bits);
      for (int to = 0; to < kRegions; ++to) routes.add_shares(to == region ? 1000 : 0);
    }
  }
  return state;
}

class Fleet final : private Network {
 public:
  explicit Fleet(const Options& options)
      : options_(options), payload_(frame::MakeBulk(std::string(options.payload, 'p'))) {
    for (Asked& asked : asked_) {
      asked = {std::exp(4 * random_.Uniform()),
               {std::floor(random_.Uniform() * 255), std::floor(random_.Uniform() * 255), 1}};
    }
    gateway_->Start(now_);
    for (uint64_t caller = 0; caller < kCallers; ++caller)
      gateway_->OnOpen(now_, LinkId{kFirstCaller + caller}, {.name = "feed-service"});
    Wait(FromMillis(5));
    gateway_->OnState(now_, kCoordinator, snapshot_);
    wire::Message message;
    for (int matcher = 0; matcher < kMatchers; ++matcher) {
      auto& lists = *message.mutable_matcher_lists()->mutable_regions();
      if (matcher % 2 == 0) lists.Add()->set_name(absl::StrCat("r", matcher / 2));
      wire::MatcherLists::Matcher& listed = *lists.rbegin()->add_matchers();
      listed.set_name(absl::StrCat("m:", matcher + 1));
      listed.set_address(listed.name());
    }
    gateway_->OnMessage(now_, kCoordinator, std::move(message));
    Wait(std::chrono::seconds(2));
  }

  void Play(int64_t requests) {
    for (double due = 0; requests > 0;) {
      due += options_.rate * options_.turn_ms * 1e-3;
      const int64_t count = std::min(static_cast<int64_t>(due), requests);
      Turn(count);
      due -= static_cast<double>(count);
      requests -= count;
    }
  }
  void Wait(Duration length) {
    for (const Time end = now_ + length; now_ < end;) Turn(0);
  }
  bool AllAnsweredAtFirstTry() const { return answers_ == calls_ && works_ == calls_; }
  uint64_t digest() const { return digest_; }

 private:
  struct Asked {
    double value = 0;
    std::array<double, 3> features{};
  };
  struct Owed {
    Time at;
    LinkId matcher{};
    uint64_t id = 0;
  };

  void Turn(int64_t requests) {
    now_ += FromMillis(options_.turn_ms);
    for (const LinkId link : std::exchange(dialled_, {})) Greet(link);
    for (int64_t request = 0; request < requests; ++request)
      Ask(LinkId{kFirstCaller + request * kCallers / requests});
    Answer(baselines_, /*provisional=*/true);
    Answer(finals_, /*provisional=*/false);
    // A matcher that owes answers is never quiet for long.
    if (now_ >= replied_at_ + FromMillis(2) && !finals_.empty()) Beats(/*only_home=*/true);
    if (now_ >= beat_at_) Beats(/*only_home=*/false);
    if (gateway_->NextWake() <= now_) gateway_->OnWake(now_);
  }

  void Ask(LinkId caller) {
    const Asked& asked = asked_[++calls_ % asked_.size()];
    call_.attempt = {.id = calls_, .key = calls_, .sent_at = now_, .time_left = FromMillis(46)};
    call_.provisional = call_.stamped = call_.timed = !options_.plain;
    call_.request.request_id = call_.request.user_id = calls_;
    call_.request.value = asked.value;
    call_.request.surface = "feed";
    call_.request.features = frame::Packed<double>::Of(asked.features);
    call_.request.payload = *payload_;
    // As links do.
    if (options_.payload >= 4 << 10) call_.request.bulk = payload_;
    gateway_->OnFrame(now_, caller, &call_);
  }

  void Answer(std::deque<Owed>& owed, bool provisional) {
    ids_.clear();
    for (auto next = owed.begin(); next != owed.end() && next->at <= now_; ++next) ids_.push_back(next->id);
    if (ids_.empty()) return;
    replied_at_ = now_;
    gateway_->Expect(ids_);
    for (const uint64_t id : ids_) {
      const LinkId matcher = owed.front().matcher;
      owed.pop_front();
      reply_.id = id;
      reply_.sent_at = now_;
      reply_.received = received_[static_cast<size_t>(matcher)];
      reply_.provisional = provisional;
      reply_.lane_time = Duration(100);
      reply_.depth = provisional ? kBaseline : id % names_.size();
      frame::Answer& answer = reply_.outcome.answer.emplace();
      answer.depth = names_[reply_.depth].name;
      answer.host = "r0/cpu/host-1";
      answer.items = frame::Packed<uint64_t>::Of(items_);
      answer.scores = frame::Packed<float>::Of(scores_);
      gateway_->OnFrame(now_, matcher, &reply_);
    }
  }

  void Greet(LinkId link) {
    const bool matches = link != kCoordinator;
    const auto number = static_cast<uint64_t>(link);
    gateway_->OnOpen(now_, link, {matches ? Credential::Kind::kRouter : Credential::Kind::kCoordinator, ""});
    wire::Message message;
    wire::Hello& hello = *message.mutable_hello();
    hello.set_protocol(kProtocol);
    hello.set_release(kRelease);
    hello.set_kind(matches ? wire::Hello::MATCHER : wire::Hello::COORDINATOR);
    hello.set_name(absl::StrCat("m:", number));
    hello.set_region(absl::StrCat("r", matches ? (number - 1) / 2 : 0));
    hello.set_sent_us(Stamp(now_));
    gateway_->OnMessage(now_, link, std::move(message));
    greeted_.push_back(link);
  }

  void Beats(bool only_home) {
    replied_at_ = now_;
    for (const LinkId link : greeted_) {
      if (only_home && link > LinkId{2}) continue;
      wire::Message message;
      wire::Beat& beat = *message.mutable_beat();
      beat.set_sent_us(Stamp(now_));
      beat.set_echo_us(Stamp(now_) - 200);
      beat.set_received(received_[static_cast<size_t>(link)]);
      beat.set_serving(true);
      beat.mutable_cell()->set_capacity(100);
      beat.mutable_cell()->set_price(1);
      gateway_->OnMessage(now_, link, std::move(message));
    }
    if (only_home) return;
    beat_at_ = now_ + kBeatPeriod;
    if (options_.learning && gateway_->Serving()) Guide();
  }

  // As a learner that has had no outcomes: it samples a few answers, and has a few requests explore.
  void Guide() {
    wire::Learning learning;
    wire::Guidance& guidance = *learning.mutable_guidance();
    guidance.set_layout(snapshot_->pipelines().first().id());
    guidance.set_answer_share(0.002F);
    guidance.mutable_explore()->Resize(static_cast<int>(names_.size()), 0.0002F);
    wire::Message message;
    message.set_learning(learning.SerializeAsString());
    gateway_->OnMessage(now_, kCoordinator, std::move(message));
  }

  LinkId Dial(const std::string& address) override {
    return dialled_.emplace_back(address == "c:1" ? kCoordinator : LinkId{std::stoull(address.substr(2))});
  }
  void SendFrame(LinkId link, frame::AnyConst sent) override {
    if (options_.digest) Digest(link, sent);
    if (const auto* response = std::get_if<const frame::Response*>(&sent)) {
      answers_ += (*response)->outcome.answer && !(*response)->provisional ? 1 : 0;
    } else if (const auto* work = std::get_if<const frame::Work*>(&sent)) {
      const uint64_t id = (*work)->attempt.id;
      ++works_;
      ++received_[static_cast<size_t>(link)];
      if (id % kBaselineEvery == 0)
        baselines_.push_back({now_ + FromMillis(options_.answer_ms / 2), link, id});
      finals_.push_back({now_ + FromMillis(options_.answer_ms), link, id});
    }
  }
  void Digest(LinkId link, frame::AnyConst sent) {
    std::visit(
        [&](const auto* one) {
          std::string body(frame::Measure(*one).value(), 0);
          frame::Write(*one, body);
          Absorb(digest_, absl::StrCat(static_cast<uint64_t>(link), body));
        },
        sent);
  }
  void Send(LinkId /*link*/, wire::Message&& /*message*/) override {}
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId link) override { std::erase(greeted_, link); }

  Options options_;
  frame::Bulk payload_;
  SnapshotPtr snapshot_ = Snapshot::Make(StateOfFleet()).value();
  const std::vector<Depth>& names_ = snapshot_->pipelines().first().catalog().depths();
  Random random_{1};
  std::array<Asked, 1024> asked_;
  std::array<uint64_t, 10> items_{};
  std::array<float, 10> scores_{};
  frame::Call call_;
  frame::Reply reply_;
  Time now_{std::chrono::seconds(10)};
  Time beat_at_;
  Time replied_at_;
  std::vector<LinkId> dialled_;
  std::vector<LinkId> greeted_;
  std::array<uint64_t, kFirstCaller> received_{};
  std::deque<Owed> baselines_;
  std::deque<Owed> finals_;
  std::vector<uint64_t> ids_;
  uint64_t calls_ = 0;
  uint64_t works_ = 0;
  uint64_t answers_ = 0;
  uint64_t digest_ = 0;
  fennel::ValueModel model_;
  std::unique_ptr<Role> gateway_ = MakeGateway({.region = "r0", .coordinators = {"c:1"}}, *this, &model_);
};

[[gnu::noinline]] void Measured(Fleet& fleet, int64_t requests) { fleet.Play(requests); }

int Run(const Options& options) {
  Fleet fleet(options);
  fleet.Play(std::min<int64_t>(options.requests, 20'000));
  const uint64_t allocated = allocations;
  const std::clock_t began = std::clock();
  Measured(fleet, options.requests);
  const auto each = [&](auto total) {
    return static_cast<double>(total) / static_cast<double>(options.requests);
  };
  std::printf("a request: %.3f µs, %.3f allocations\n", each(std::clock() - began) * 1e6 / CLOCKS_PER_SEC,
              each(allocations - allocated));
  fleet.Wait(FromMillis(100));
  if (options.digest) std::printf("digest %s\n", absl::StrCat(absl::Hex(fleet.digest())).c_str());
  if (fleet.AllAnsweredAtFirstTry()) return 0;
  std::puts("not all were answered at the first try");
  return 1;
}

}  // namespace
}  // namespace tariff

int main(int argc, char** argv) try {
  tariff::Options options;
  CLI::App app("What a request costs the gateway's role");
  app.add_option("--requests", options.requests)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Requests a second")->check(CLI::PositiveNumber);
  app.add_option("--turn-ms", options.turn_ms, "How often input comes")->check(CLI::Range(0.01, 2.0));
  app.add_option("--answer-ms", options.answer_ms, "How long a matcher takes")->check(CLI::Range(0.0, 30.0));
  app.add_option("--payload", options.payload, "Bytes");
  app.add_flag("--plain", options.plain, "Callers without the library");
  app.add_flag("!--no-learning", options.learning, "No learner guides the gateway");
  app.add_flag("--digest", options.digest, "Costs time and allocations of its own");
  CLI11_PARSE(app, argc, argv);
  return tariff::Run(options);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
