// Nodes of the last release run beside this one. Those of earlier ones, which state no release, are refused.
#include <deque>

#include "failures/liar.h"
#include "failures/trial.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff::lab {
namespace {

class EarlierRelease : public testing::TestWithParam<Kind> {
 protected:
  // The version of a node that restarts as one of that release, a few seconds later.
  double VersionAs(uint32_t release) {
    bool restarted = false;
    const auto as_old = [&](Network& network) -> Network& {
      if (!restarted) return network;
      return liars_.emplace_back(network, [release](wire::Message& message) {
        if (message.has_hello()) message.mutable_hello()->set_release(release);
      });
    };
    sim::Options options;
    options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                             Ledger* ledger) {
      return MakeHost(std::move(config), as_old(network), ranker, lanes, ledger);
    };
    options.parts.matcher = [&](MatcherConfig config, Network& network) {
      return MakeMatcher(std::move(config), as_old(network));
    };
    options.parts.gateway = [&](GatewayConfig config, Network& network, ValueModel* model) {
      return MakeGateway(std::move(config), as_old(network), model);
    };
    Trial trial(Script(8s, kOneRegion), options);
    trial.run().RunUntil(2s);
    const NodeId node = trial.Find(GetParam());
    restarted = true;
    trial.engine().Kill(node);
    trial.engine().Start(node);
    trial.run().RunUntil(7s);
    return trial.Metric(node, "tariff_version");
  }

  std::deque<Liar> liars_;
};
INSTANTIATE_TEST_SUITE_P(, EarlierRelease, testing::Values(Kind::kHost, Kind::kMatcher, Kind::kGateway));

TEST_P(EarlierRelease, GetsNoVersion) { EXPECT_EQ(VersionAs(0), 0); }

TEST_P(EarlierRelease, UnlessItIsTheLast) { EXPECT_GT(VersionAs(kOldestRelease), 0); }

}  // namespace
}  // namespace tariff::lab
