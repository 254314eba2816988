// Requests that harm whichever host they reach.
#include <gtest/gtest-spi.h>

#include "failures/ward.h"

namespace tariff::lab {
namespace {

class PickyRanker final : public Ranker {
 public:
  PickyRanker(Ranker& ranker, std::function<bool(uint64_t request)> fails)
      : ranker_(ranker), fails_(std::move(fails)) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (fails_(request.request_id())) return absl::InternalError("odd data");
    return ranker_.Begin(request, catalog);
  }

 private:
  Ranker& ranker_;
  std::function<bool(uint64_t)> fails_;
};

sim::Options FailingOn(const std::function<bool(const Node& host, uint64_t request)>& fails) {
  sim::Options options;
  options.wrap_ranker = [fails](const Node& host, Ranker& ranker) {
    return std::make_unique<PickyRanker>(ranker,
                                         [fails, host](uint64_t request) { return fails(host, request); });
  };
  return options;
}

TEST(Poison, RequestsThatFailEverywhereCostNoOtherItsAnswer) {
  const auto odd = [](uint64_t request) { return Random::Mix(request) % 10 == 0; };
  sim::Options options = FailingOn([&](const Node&, uint64_t request) { return odd(request); });
  int refused = 0;
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    refused += !odd(request.id) && !response.has_answer() ? 1 : 0;
  };
  Trial trial(Script(8s, "regions.east = { hosts = { gen2 = 4 }, rate = 800 }"), options);
  trial.run().Finish();
  EXPECT_EQ(refused, 0);
}

TEST(Poison, ManyHostsThatFailAtOnceDoNotHideTheSoundOnes) {
  bool ill = false;
  Trial trial(Script(6s, "regions.east = { hosts = { gen2 = 24 }, rate = 1200 }"),
              FailingOn([&](const Node& host, uint64_t) { return ill && host.number < 10; }));
  trial.run().RunUntil(2s);
  ill = true;
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2100ms), 0);
}

TEST(Poison, ARequestThatCrashesRankersTakesThreeHostsOfTheFleet) {
  bool sent = false;
  std::optional<uint64_t> poison;
  std::vector<Node> dying;
  Trial trial(Script(5s, kThreeRegions), FailingOn([&](const Node& host, uint64_t request) {
                if (sent && !poison) poison = request;
                if (request == poison) dying.push_back(host);
                return false;
              }));
  trial.run().RunUntil(2s);
  sent = true;
  const std::vector<Node>& nodes = trial.run().fleet().layout().nodes;
  for (size_t dead = 0; trial.run().now() < 2200ms; trial.run().RunUntil(trial.run().now() + 200us)) {
    for (; dead < dying.size(); ++dead) {
      const auto host = std::ranges::find(nodes, dying[dead].name, &Node::name);
      trial.engine().Kill(static_cast<NodeId>(host - nodes.begin()));
    }
  }
  trial.run().Finish();
  EXPECT_EQ(dying.size(), 3);
  EXPECT_EQ(trial.Unanswered(2200ms), 0);
}

TEST(Poison, NoRequestIsTakenForItWhenARacksHostsDieOneByOne) {
  for (const Duration gap : {4ms, 8ms, 15ms}) {
    sim::Options options;
    int condemned = 0;
    options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
      condemned += response.refusal().reason() == v1::Refusal::RANKER_FAILED ? 1 : 0;
    };
    Trial trial(Script(3s, R"(
        classes.slow = { lanes = 4, speed = { light = 0.03, medium = 0.03, large = 0.03, rerank = 0.03 } }
        regions.east = { hosts = { slow = 8 }, rate = 150, rtt_ms = { west = 10 } }
        regions.west = { hosts = { slow = 16 }, rate = 10 })"),
                options);
    for (int host = 0; host < 8; ++host) {
      trial.run().RunUntil(2s + host * gap);
      trial.engine().Kill(trial.Find(Kind::kHost, host));
    }
    trial.run().Finish();
    EXPECT_EQ(condemned, 0) << Millis(gap);
  }
}

// Of 30 hosts, those whose ranker one request leaves with this ailment.
int64_t HostsTakenBy(Ailment ailment) {
  std::array<std::unique_ptr<Patient>, 30> patients;
  bool sent = false;
  std::optional<uint64_t> poison;
  const sim::Options picky = FailingOn([&](const Node& host, uint64_t request) {
    if (sent && !poison) poison = request;
    if (request == poison) patients[host.number]->ailment = ailment;
    return false;
  });
  sim::Options options = Ward(patients);
  options.wrap_ranker = picky.wrap_ranker;
  Trial trial(Script(3s, "deadline_ms = 500\nregions.east = { hosts = { gen2 = 30 }, rate = 100 }"), options);
  trial.run().RunUntil(2s);
  for (int number = 0; number < std::ssize(patients); ++number)
    patients[number]->machine = &trial.engine().machine(trial.Find(Kind::kHost, number));
  sent = true;
  trial.run().Finish();
  return std::ranges::count(patients, ailment, [](const auto& patient) { return patient->ailment; });
}

TEST(KnownBug, ARequestThatHangsRankersTakesEveryHostThatItIsTriedOn) {
  const int64_t hung = HostsTakenBy(Ailment::kHangs);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(hung, 3), "hung");
}

// The host outlives such a ranker, and its calls fail from then on.
TEST(KnownBug, ARequestThatCrashesGrpcRankersTakesEveryOneThatItIsTriedOn) {
  const int64_t crashed = HostsTakenBy(Ailment::kFails);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(crashed, 3), "crashed");
}

}  // namespace
}  // namespace tariff::lab
