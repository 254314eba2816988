// Requests that harm whichever host they reach.
#include <gtest/gtest-spi.h>

#include "absl/strings/str_cat.h"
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

// A fleet of 30 hosts whose rankers one request makes ill.
class Outbreak {
 public:
  Outbreak(Ailment ailment, int deadline_ms, int cell_hosts)
      : ailment_(ailment),
        trial_(Script(2500ms + 1ms * deadline_ms,
                      absl::StrCat("deadline_ms = ", deadline_ms, "\ncell_hosts = ", cell_hosts,
                                   "\nregions.east = { hosts = { gen2 = 30 }, rate = 100 }")),
               Options()) {
    trial_.run().RunUntil(2s);
    for (int number = 0; number < std::ssize(patients_); ++number)
      patients_[number]->machine = &trial_.engine().machine(trial_.Find(Kind::kHost, number));
    sent_ = true;
  }

  // Each host that the request reaches stops that much later, and exits after dumping its core.
  size_t HostsTaken(std::optional<Duration> crash_after = {}, Duration dumps_for = {}) {
    size_t stopped = 0;
    size_t dead = 0;
    for (Duration now = 2s; crash_after && now < 3s; trial_.run().RunUntil(now += 500us)) {
      for (; stopped < taken_.size() && now >= taken_[stopped].at + *crash_after; ++stopped)
        trial_.engine().Pause(trial_.Find(Kind::kHost, taken_[stopped].number));
      for (; dead < stopped && now >= taken_[dead].at + *crash_after + dumps_for; ++dead)
        trial_.engine().Kill(trial_.Find(Kind::kHost, taken_[dead].number));
    }
    trial_.run().Finish();
    return taken_.size();
  }

 private:
  struct Taken {
    int number = 0;
    Duration at{};
  };

  sim::Options Options() {
    sim::Options options = Ward(patients_);
    options.wrap_ranker = FailingOn([this](const Node& host, uint64_t request) {
                            if (sent_ && !poison_) poison_ = request;
                            Ailment& ailment = patients_[host.number]->ailment;
                            if (request != poison_ || ailment != Ailment::kNone) return false;
                            ailment = ailment_;
                            taken_.push_back({host.number, trial_.run().now()});
                            return false;
                          }).wrap_ranker;
    return options;
  }

  Ailment ailment_;
  std::array<std::unique_ptr<Patient>, 30> patients_;
  bool sent_ = false;
  std::optional<uint64_t> poison_;
  std::vector<Taken> taken_;
  Trial trial_;
};

// By deadline and the hosts of a cell.
class OneRequest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  static Outbreak Of(Ailment ailment) { return {ailment, std::get<0>(GetParam()), std::get<1>(GetParam())}; }
  static auto AFew() { return testing::AllOf(testing::Ge(1), testing::Le(3)); }
};

TEST_P(OneRequest, HangsThreeRankersAtMost) { EXPECT_THAT(Of(Ailment::kHangs).HostsTaken(), AFew()); }

TEST_P(OneRequest, CrashesThreeGrpcRankersAtMost) { EXPECT_THAT(Of(Ailment::kDies).HostsTaken(), AFew()); }

TEST_P(OneRequest, LeavesThreeRankersFailingAtMost) { EXPECT_THAT(Of(Ailment::kFails).HostsTaken(), AFew()); }

// They gave no sign before, so their hosts see just what they would of a deadly request.
TEST(KnownBug, ASoundRequestThatIsTheFirstToFindThreeRankersUnavailableIsRefused) {
  std::array<std::unique_ptr<Patient>, 8> patients;
  std::optional<uint64_t> first;
  int met = 0;
  sim::Options options = Ward(patients);
  bool failing = false;
  options.wrap_ranker = FailingOn([&](const Node& host, uint64_t request) {
                          if (failing && !first) first = request;
                          if (request == first && met++ < 3) patients[host.number]->ailment = Ailment::kDies;
                          return false;
                        }).wrap_ranker;
  bool answered = false;
  options.on_response = [&](const Request& request, Duration, const v1::RankResponse& response) {
    if (request.id == first) answered = response.has_answer();
  };
  Trial trial(Script(6s, "regions.east = { hosts = { gen2 = 8 }, rate = 2 }"), options);
  trial.run().RunUntil(2s);
  for (int number = 0; number < std::ssize(patients); ++number)
    patients[number]->machine = &trial.engine().machine(trial.Find(Kind::kHost, number));
  failing = true;
  trial.run().Finish();
  ASSERT_GE(met, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answered), "answered");
}

// Each host that it reaches stops at once, as for a core dump.
size_t HostsStoppedInTwoRegions(int deadline_ms, int cell_hosts) {
  bool sent = false;
  std::optional<uint64_t> poison;
  std::vector<std::string> taken;
  Trial trial(Script(3s, absl::StrCat("deadline_ms = ", deadline_ms, "\ncell_hosts = ", cell_hosts, R"(
      regions.east = { hosts = { gen2 = 15 }, rate = 100, rtt_ms = { west = 20 } }
      regions.west = { hosts = { gen2 = 15 }, rate = 1 })")),
              FailingOn([&](const Node& host, uint64_t request) {
                if (sent && !poison) poison = request;
                if (request == poison) taken.push_back(host.name);
                return false;
              }));
  trial.run().RunUntil(2s);
  sent = true;
  const std::vector<Node>& nodes = trial.run().fleet().layout().nodes;
  for (size_t stopped = 0; trial.run().now() < 2600ms; trial.run().RunUntil(trial.run().now() + 200us)) {
    for (; stopped < taken.size(); ++stopped) {
      const auto host = std::ranges::find(nodes, taken[stopped], &Node::name);
      trial.engine().Pause(static_cast<NodeId>(host - nodes.begin()));
    }
  }
  return taken.size();
}

TEST(Poison, ARequestThatTwoCellsTryAtOnceTakesThreeHostsAtMost) {
  for (const int deadline_ms : {60, 100, 180}) {
    for (const int cell_hosts : {1, 2, 3})
      EXPECT_LE(HostsStoppedInTwoRegions(deadline_ms, cell_hosts), 3) << deadline_ms << " " << cell_hosts;
  }
}

TEST_P(OneRequest, CrashesThreeHostsAtMostHoweverSlowly) {
  for (const Duration after : {0ms, 25ms, 60ms, 100ms}) {
    for (const Duration dump : {0ms, 50ms, 400ms})
      EXPECT_THAT(Of(Ailment::kHangs).HostsTaken(after, dump), AFew())
          << Millis(after) << " " << Millis(dump);
  }
}

INSTANTIATE_TEST_SUITE_P(Poison, OneRequest,
                         testing::Combine(testing::Values(180, 500, 2000), testing::Values(5, 100)));

// Each cell has hardly a host to spare that could excuse the others.
TEST(Poison, NoRequestIsTakenForItWhenARegionOfSmallCellsPauses) {
  for (const int cell_hosts : {1, 2, 3, 4}) {
    Trial trial(Script(3s, absl::StrCat("cell_hosts = ", cell_hosts, R"(
        regions.east = { hosts = { gen2 = 12 }, rate = 600, rtt_ms = { west = 20 } }
        regions.west = { hosts = { gen2 = 12 }, rate = 100 })"),
                       R"({ at_s = 2, do = "pause", role = "host", region = "east" })"));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(1s), 0) << cell_hosts;
  }
}

// Whatever befalls a whole cell's hosts or rankers, at once or in turn, is not the fault of their requests.
TEST(Poison, NoRequestIsTakenForItWhenACellFails) {
  for (const std::string fault : {"pause", "hang", "die", "fail"}) {
    for (const Duration gap : {0ms, 4ms, 15ms}) {
      std::array<std::unique_ptr<Patient>, 24> patients;
      Trial trial(Script(3s, "cell_hosts = 8\nregions.east = { hosts = { gen2 = 24 }, rate = 600 }"),
                  Ward(patients));
      for (int number = 0; number < 8; ++number) {
        trial.run().RunUntil(2s + number * gap);
        const NodeId host = trial.Find(Kind::kHost, number);
        patients[number]->machine = &trial.engine().machine(host);
        if (fault == "pause") trial.engine().Pause(host);
        if (fault != "pause") patients[number]->ailment = fault == "hang" ? Ailment::kHangs : Ailment::kDies;
        if (fault == "fail") patients[number]->ailment = Ailment::kFails;
      }
      trial.run().Finish();
      EXPECT_EQ(trial.Unanswered(1s), 0) << fault << " " << Millis(gap);
    }
  }
}

}  // namespace
}  // namespace tariff::lab
