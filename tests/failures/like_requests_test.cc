// A real ranker's ladder of depths, with a baseline of 0.4 ms in two stages, and requests that are all alike.
// Every request's steps then have the same few prices, so demand leaps as the price passes one.
#include <algorithm>
#include <map>

#include "failures/trial.h"
#include "fennel/fixtures.h"

namespace tariff::lab {
namespace {

struct Rung {
  std::string name;
  int small = 0;
  int large = 0;
  double quality = 0;

  double cost_us() const { return 1682 * 0.02 + small * 6 + large * 100; }
};

const std::vector<Rung>& Ladder() {
  static const std::vector<Rung> ladder = {{"base", 60, 0, 0.1641},       {"s60_l20", 60, 20, 0.179},
                                           {"s150_l20", 150, 20, 0.1827}, {"s150_l50", 150, 50, 0.1845},
                                           {"s400_l50", 400, 50, 0.1853}, {"s400_l120", 400, 120, 0.1859},
                                           {"s400_l250", 400, 250, 0.186}};
  return ladder;
}

void UseLadder(wire::Policy& policy) {
  policy.clear_depths();
  for (const Rung& rung : Ladder()) {
    std::vector<std::pair<std::string, int>> stages = {{"light", 1682}, {"medium", rung.small}};
    if (rung.large > 0) stages.emplace_back("large", rung.large);
    fennel::AddDepth(policy, rung.name, stages);
    policy.mutable_depths()->rbegin()->set_quality(rung.quality);
  }
}

// The lift of the best mix of two rungs at this rate. No pinned depth has more.
double BestLift(double rate) {
  const double each_us = 4 * 0.9e6 / rate;
  const auto& ladder = Ladder();
  const auto above = std::ranges::upper_bound(ladder, each_us, {}, &Rung::cost_us);
  const Rung& below = *std::prev(above);
  const double part = (each_us - below.cost_us()) / (above->cost_us() - below.cost_us());
  return std::lerp(below.quality, above->quality, part) - ladder.front().quality;
}

double Lift(int rate, const std::string& pinned = "") {
  double quality = 0;
  int requests = 0;
  sim::Options options;
  options.score = false;
  options.machines = sim::Machines::kSeparate;
  options.edit_policy = [&](wire::Policy& policy) {
    UseLadder(policy);
    policy.set_pinned_depth(pinned);
  };
  options.parts.gateway = [](GatewayConfig config, Network& network, ValueModel* /*model*/) {
    return MakeGateway(std::move(config), network, nullptr);
  };
  options.on_response = [&](const Request& request, Duration /*received*/, const v1::RankResponse& response) {
    if (request.due < 2s) return;
    ++requests;
    const auto rung = std::ranges::find(Ladder(), response.answer().depth(), &Rung::name);
    if (rung != Ladder().end()) quality += rung->quality;
  };
  sim::Simulation(Script(10s, R"(
      classes.own = { speed = { light = 750, medium = 10, large = 2.4, rerank = 1 } }
      surfaces.feed = { share = 1, value_median = 1, value_sigma = 0, history_sigma = 0 }
      regions.east = { hosts = { own = 4 }, rate = )" +
                                  std::to_string(rate) + " }"),
                  options)
      .Finish();
  return quality / requests - Ladder().front().quality;
}

TEST(LikeRequests, GetNearlyTheBestMixOfDepthsAtAnyLoad) {
  for (const int rate : {300, 600, 1000, 1500, 2240, 4500})
    EXPECT_GT(Lift(rate), 0.97 * BestLift(rate)) << rate;
}

TEST(LikeRequests, LoseNothingToAPinnedDepthThatJustFits) {
  for (const auto& [rate, depth] : {std::pair{1220, "s150_l20"}, {1225, "s150_l20"}, {600, "s150_l50"}}) {
    EXPECT_GT(Lift(rate), Lift(rate, depth) - 0.005 * BestLift(rate)) << rate;
  }
}

}  // namespace
}  // namespace tariff::lab
