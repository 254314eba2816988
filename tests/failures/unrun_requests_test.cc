// Requests that no allowance would let run draw no budget and raise no price.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

constexpr int kFlood = 1;

class Rejecting final : public Ranker {
 public:
  explicit Rejecting(Ranker& ranker) : ranker_(ranker) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (request.surface() == "flood") return absl::InvalidArgumentError("bad");
    return ranker_.Begin(request, catalog);
  }

 private:
  Ranker& ranker_;
};

sim::Options RejectingTheFlood() {
  sim::Options options;
  options.wrap_ranker = [](const Node&, Ranker& ranker) { return std::make_unique<Rejecting>(ranker); };
  return options;
}

// The regions are out of each other's reach, and their sound baselines take a third of the budget. The
// flood's would take all of it twice over, on the hardware where they cost least.
int64_t RefusedFarFromAFlood(sim::Options options) {
  const Scenario scenario = Script(16s, R"(
      fleet_budget = 0.3
      surfaces.feed = { share = 0.06, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { share = 0.94, value_median = 1, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 2500, rtt_ms = { west = 200 } }
      regions.west = { hosts = { gen1 = 4 }, rate = 2500 })");
  options.traffic = [&](int region, int shard, int shards) {
    return [region, traffic = std::make_shared<Traffic>(scenario, region, shard, shards)] {
      std::optional<Request> next = traffic->Next();
      while (next && region == kWest && next->surface == kFlood) next = traffic->Next();
      return next;
    };
  };
  Trial trial(scenario, options);
  trial.run().Finish();
  return trial.Sum(8s, 16s, kWest).refused;
}

TEST(UnrunRequests, ThatTheRankerRejectsTakeNoOtherRegionsBudget) {
  EXPECT_EQ(RefusedFarFromAFlood(RejectingTheFlood()), 0);
}

TEST(UnrunRequests, BeyondTheirShareTakeNoOtherRegionsBudget) {
  EXPECT_EQ(RefusedFarFromAFlood(WithFirstPolicy(
                [](wire::Policy& policy) { (*policy.mutable_shares())["surface/flood"] = 0.1; })),
            0);
}

TEST(UnrunRequests, OfGreatValueLeaveTheOthersTheirDepth) {
  Reshaping trial(Script(8s, R"(
      surfaces.feed = { share = 0.5, value_median = 1, value_sigma = 0.9 }
      surfaces.flood = { share = 0.5, value_median = 100, value_sigma = 0.9 }
      regions.east = { hosts = { gen2 = 6 }, rate = 600 })"),
                  RejectingTheFlood());
  trial.run().Finish();
  EXPECT_GT(trial.Lanes(4s, 8s), 0.9 * 5.4);
}

}  // namespace
}  // namespace tariff::lab
