// Requests that no allowance would let run draw no budget and raise no price.
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>
#include <set>

#include "failures/liar.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr int kFlood = 1;

class Rejecting final : public Ranker {
 public:
  Rejecting(Ranker& ranker, absl::Status status) : ranker_(ranker), status_(std::move(status)) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (request.surface() == "flood") return status_;
    return ranker_.Begin(request, catalog);
  }

 private:
  Ranker& ranker_;
  absl::Status status_;
};

sim::Options RejectingTheFlood(const absl::Status& status = absl::InvalidArgumentError("bad")) {
  sim::Options options;
  options.wrap_ranker = [status](const Node&, Ranker& ranker) {
    return std::make_unique<Rejecting>(ranker, status);
  };
  return options;
}

// Rejects the flood from its baseline's call, once that has taken its time.
class RejectingLate final : public Ranker, public Lanes {
 public:
  RejectingLate(Ranker& ranker, Lanes& lanes) : ranker_(ranker), lanes_(lanes) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    absl::StatusOr<std::unique_ptr<Ranking>> ranking = ranker_.Begin(request, catalog);
    flood_.erase(ranking->get());
    if (request.surface() == "flood") flood_.insert(ranking->get());
    return ranking;
  }

  int count() const override { return lanes_.count(); }
  bool interruptible() const override { return false; }
  void Interrupt(Time /*now*/, int /*lane*/) override {}
  void Run(Time now, int lane, Call call) override {
    const Duration took = call.batches.front().expected;
    if (!flood_.contains(call.batches.front().ranking.get())) return lanes_.Run(now, lane, std::move(call));
    machine->After(took, [=, this](Time then) {
      host->OnCallDone(then, lane, {{.started = now, .took = took, .failed = true, .malformed = "bad"}});
    });
  }

  Host* host = nullptr;
  sim::Machine* machine = nullptr;

 private:
  Ranker& ranker_;
  Lanes& lanes_;
  std::set<const Ranking*> flood_;
};

// Follows each request of the flood with its cancel.
class Cancelling final : public Liar {
 public:
  explicit Cancelling(Network& network) : Liar(network, [](wire::Message& /*message*/) {}) {}

  void Send(LinkId link, wire::Message&& message) override {
    const bool flood = message.call().surface() == "flood";
    wire::Message cancel;
    cancel.mutable_call()->set_ping(true);
    cancel.mutable_call()->set_cancel(true);
    cancel.mutable_call()->set_tag(message.call().tag());
    Liar::Send(link, std::move(message));
    if (flood) Liar::Send(link, std::move(cancel));
  }
};

// At a gateway, stands in for callers of the flood that cancel once they hold the baseline.
class ContentWithBaselines final : public Liar {
 public:
  explicit ContentWithBaselines(Network& network) : Liar(network, [](wire::Message& /*message*/) {}) {}

  void Send(LinkId link, wire::Message&& message) override {
    const wire::Work& work = message.work();
    if (work.request().surface() == "flood") flood_[work.request().request_id()] = {link, work.id()};
    const auto found = flood_.find(message.response().request_id());
    if (message.response().provisional() && found != flood_.end()) {
      wire::Message cancel;
      cancel.mutable_cancel()->set_id(found->second.second);
      Liar::Send(found->second.first, std::move(cancel));
    }
    Liar::Send(link, std::move(message));
  }

 private:
  // By request: its matcher, and its id there.
  std::map<uint64_t, std::pair<LinkId, uint64_t>> flood_;
};

template <class Wrapper, class... Arguments>
sim::Options WithCallers(Arguments... arguments) {
  sim::Options options;
  options.parts.caller = [=, wrappers = std::make_shared<std::deque<Wrapper>>()](CallerConfig config,
                                                                                 Network& network) {
    return MakeCaller(std::move(config), wrappers->emplace_back(network, arguments...));
  };
  return options;
}

sim::Options GivingTheFlood(Duration time) {
  return WithCallers<Liar>([time](wire::Message& message) {
    if (message.call().surface() == "flood") message.mutable_call()->set_time_left_us(time.count());
  });
}

// The regions are out of each other's reach, and their sound baselines take a third of the budget. The
// flood's would take all of it twice over, on the hardware where they cost least.
std::unique_ptr<Reshaping> FloodEast(sim::Options options, bool flood_alone = false) {
  const Scenario scenario = Script(16s, R"(
      fleet_budget = 0.3
      surfaces.feed = { share = 0.06, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { share = 0.94, value_median = 1, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 2500, rtt_ms = { west = 200 } }
      regions.west = { hosts = { gen1 = 4 }, rate = 2500 })");
  options.traffic = [&](int region, int shard, int shards) {
    return [region, flood_alone, traffic = std::make_shared<Traffic>(scenario, region, shard, shards)] {
      std::optional<Request> next = traffic->Next();
      while (next && (next->surface == kFlood ? region == kWest : region == kEast && flood_alone))
        next = traffic->Next();
      return next;
    };
  };
  auto trial = std::make_unique<Reshaping>(scenario, options);
  trial->run().Finish();
  return trial;
}

int64_t RefusedFarFromAFlood(const sim::Options& options) {
  return FloodEast(options)->Sum(8s, 16s, kWest).refused;
}

// Of the cell's allowance.
double SpentBesideAValuableFlood(const sim::Options& options) {
  Reshaping trial(Script(8s, R"(
      surfaces.feed = { share = 0.5, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { share = 0.5, value_median = 100, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 600 })"),
                  options);
  trial.run().Finish();
  return trial.Lanes(4s, 8s) / 5.4;
}

TEST(UnrunRequests, ThatTheRankerRejectsTakeNoOtherRegionsBudget) {
  EXPECT_EQ(RefusedFarFromAFlood(RejectingTheFlood()), 0);
}

TEST(UnrunRequests, ThatTheRankerRejectsLeaveLittleOfACapIdle) {
  const std::unique_ptr<Reshaping> trial = FloodEast(RejectingTheFlood());
  EXPECT_GT(trial->Lanes(10s, 16s), 0.8 * 3);
}

TEST(UnrunRequests, ThatTheRankerFailsBenchNoHostAndTakeNoOtherRegionsBudget) {
  const std::unique_ptr<Reshaping> trial = FloodEast(RejectingTheFlood(absl::InternalError("failed")));
  EXPECT_EQ(trial->Sum(8s, 16s, kWest).refused, 0);
  const auto sound_and_refused = [](const RecordRow& row) {
    return row.request.surface != kFlood && row.outcome != RecordRow::Outcome::kAnswered;
  };
  // Of 4,800.
  EXPECT_LT(std::ranges::count_if(trial->records(), sound_and_refused), 24);
}

TEST(UnrunRequests, ThatAreCancelledTakeNoOtherRegionsBudget) {
  EXPECT_EQ(RefusedFarFromAFlood(WithCallers<Cancelling>()), 0);
}

TEST(UnrunRequests, WithTooLittleTimeTakeNoOtherRegionsBudget) {
  // A baseline fits no host, and then only an idle one.
  for (const Duration time : {5ms, 8ms}) EXPECT_EQ(RefusedFarFromAFlood(GivingTheFlood(time)), 0);
}

// A matcher that answers nothing cannot tell such a flood from a fault of its own.
TEST(KnownBug, AFloodThatNeverRunsDrawsBudgetWhereNothingElseIsAsked) {
  int64_t refused = 0;
  for (const sim::Options& options :
       {RejectingTheFlood(absl::InternalError("failed")), GivingTheFlood(8ms)}) {
    refused += FloodEast(options, /*flood_alone=*/true)->Sum(8s, 16s, kWest).refused;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

TEST(UnrunRequests, BeyondTheirShareTakeNoOtherRegionsBudget) {
  EXPECT_EQ(RefusedFarFromAFlood(WithFirstPolicy(
                [](wire::Policy& policy) { (*policy.mutable_shares())["surface/flood"] = 0.1; })),
            0);
}

// Each product has its own hosts. The feed's baselines take a third of the cap, and the flood's would take
// over all.
int64_t RefusedBesideTheFlood(Trial& trial) {
  trial.run().Finish();
  return std::ranges::count_if(trial.records(), [](const RecordRow& row) {
    return row.request.due > 4s && row.request.surface != kFlood &&
           row.outcome != RecordRow::Outcome::kAnswered;
  });
}

int64_t RefusedBesideAFloodedProduct(const sim::Options& options, double value = 1) {
  Trial trial(Script(10s, absl::StrCat(R"(
      fleet_budget = 0.3
      products.feed = { salt = 1 }
      products.ads = { salt = 2 }
      surfaces.feed = { product = "feed", share = 0.12, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { product = "ads", share = 0.88, value_sigma = 0.9, value_median = )",
                                       value, R"( }
      classes.one = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
      classes.two = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["ads"] }
      regions.east = { hosts = { one = 1, two = 2 }, rate = 2500 })")),
              options);
  return RefusedBesideTheFlood(trial);
}

TEST(UnrunRequests, TakeNoOtherProductsBudget) {
  EXPECT_EQ(RefusedBesideAFloodedProduct(RejectingTheFlood()), 0);
  EXPECT_EQ(RefusedBesideAFloodedProduct(GivingTheFlood(3ms)), 0);
}

TEST(CheapRequests, TakeNoBudgetFromAnotherProductsBaselines) {
  // Of 1,800.
  EXPECT_LT(RefusedBesideAFloodedProduct({}, 0.001), 18);
}

// The idle hosts make two shards, and each small pool keeps to one of them.
constexpr const char* kTwoShards = R"(
    fleet_budget = 0.028
    cell_hosts = 32
    products = { feed = { salt = 1 }, ads = { salt = 2 }, idle = { salt = 3 } }
    classes.two = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
    classes.one = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["ads"] }
    classes.rest = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["idle"] }
    regions.east.hosts = { one = 4, two = 4, rest = 24 })";

TEST(CheapRequests, TakeNoBudgetFromAProductAtAnotherMatcher) {
  Trial trial(Script(8s, absl::StrCat(kTwoShards, R"(
      surfaces.feed = { product = "feed", share = 0.06, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { product = "ads", share = 0.94, value_median = 0.001, value_sigma = 0.9 }
      regions.east.rate = 5000)")));
  // Of 1,200.
  EXPECT_LT(RefusedBesideTheFlood(trial), 12);
}

// The planner divides by need, and not by value.
TEST(KnownBugOfCheapRequests, AreServedWhileAnotherMatcherRefusesValuableOnes) {
  Trial trial(Script(8s, absl::StrCat(kTwoShards, R"(
      surfaces.feed = { product = "feed", share = 0.63, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { product = "ads", share = 0.37, value_median = 0.001, value_sigma = 0.9 }
      regions.east.rate = 1500)")));
  // Of 3,780.
  const int64_t refused = RefusedBesideTheFlood(trial);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(refused, 38), "refused");
}

// West's requests are worth more, and East's baselines take a third of the budget.
TEST(LateRejections, KeepTheAllowanceThatTheyUse) {
  const Scenario scenario = Script(16s, R"(
      fleet_budget = 0.5
      surfaces.feed = { share = 0.1, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { share = 0.6, value_median = 1, value_sigma = 0.9 }
      surfaces.paid = { share = 0.3, value_median = 50, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 800, rtt_ms = { west = 200 } }
      regions.west = { hosts = { gen2 = 6 }, rate = 800 })");
  std::map<int, RejectingLate> east;
  sim::Options options;
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    if (config.region != "east") return MakeHost(std::move(config), network, ranker, lanes, ledger);
    RejectingLate& late = east.try_emplace(static_cast<int>(config.number), ranker, lanes).first->second;
    std::unique_ptr<Host> host = MakeHost(std::move(config), network, late, late, ledger);
    late.host = host.get();
    return host;
  };
  options.traffic = [&](int region, int shard, int shards) {
    return [region, traffic = std::make_shared<Traffic>(scenario, region, shard, shards)] {
      std::optional<Request> next = traffic->Next();
      while (next && (next->surface > kFlood) != (region == kWest)) next = traffic->Next();
      return next;
    };
  };
  Trial trial(scenario, options);
  for (auto& [number, late] : east) late.machine = &trial.engine().machine(trial.Find(Kind::kHost, number));
  trial.run().Finish();
  EXPECT_LT(trial.Sum(6s, 16s).refused, trial.Sum(6s, 16s).offered / 100);
}

// The budget has room for the surge, but East starts with too little of it.
TEST(ASurge, DrawsBudgetThoughItsCallersAreShortOfTime) {
  const Scenario scenario = Script(18s, R"(
      fleet_budget = 0.4
      surfaces.feed = { share = 0.06, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { share = 0.94, value_median = 1, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 800, rtt_ms = { west = 200 } }
      regions.west = { hosts = { gen2 = 8 }, rate = 1500 })");
  sim::Options options = GivingTheFlood(25ms);
  options.traffic = [&](int region, int shard, int shards) {
    return [region, traffic = std::make_shared<Traffic>(scenario, region, shard, shards)] {
      std::optional<Request> next = traffic->Next();
      while (next && next->surface == kFlood && (region == kWest || next->due < 8s)) next = traffic->Next();
      return next;
    };
  };
  Trial trial(scenario, options);
  trial.run().Finish();
  EXPECT_LT(trial.Sum(12s, 18s).refused, trial.Sum(12s, 18s).offered / 100);
}

TEST(UnrunRequests, OfGreatValueLeaveTheOthersTheirDepth) {
  EXPECT_GT(SpentBesideAValuableFlood(RejectingTheFlood()), 0.9);
}

TEST(UnrunRequests, OfGreatValueThatFailLeaveTheOthersTheirDepth) {
  EXPECT_GT(SpentBesideAValuableFlood(RejectingTheFlood(absl::InternalError("failed"))), 0.9);
}

TEST(UnrunRequests, OfGreatValueThatAreCancelledLeaveTheOthersTheirDepth) {
  EXPECT_GT(SpentBesideAValuableFlood(WithCallers<Cancelling>()), 0.9);
}

TEST(UnrunRequests, OfGreatValueThatAreCancelledAtTheirBaselineLeaveTheOthersTheirDepth) {
  std::deque<ContentWithBaselines> gateways;
  sim::Options options;
  options.parts.gateway = [&](GatewayConfig config, Network& network, ValueModel* model) {
    return MakeGateway(std::move(config), gateways.emplace_back(network), model);
  };
  EXPECT_GT(SpentBesideAValuableFlood(options), 0.8);
}

}  // namespace
}  // namespace tariff::lab
