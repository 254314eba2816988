// Hosts that are given no number, as by an autoscaler.
#include "absl/strings/str_cat.h"
#include "failures/known.h"
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

// Six pods, where the policy expects four.
class Pods : public Reshaping {
 public:
  explicit Pods(Duration duration)
      : Reshaping(Script(duration, "regions.east = { hosts = { gen2 = 6 }, budget = 0.5, rate = 150 }"),
                  Unnumbered()) {}

  NodeId pod(int index) { return Find(Kind::kHost, index); }
  double AnswersOf(int index) { return Metric(pod(index), "tariff_host_answers_total"); }
  // Until 15 s.
  void DrainTheFirstOfTwo() {
    Until(1s);
    Kill({pod(2), pod(3), pod(4), pod(5)});
    Until(13s);
    wire::ChangeRequest change;
    change.mutable_drain()->add_names("east/gen2/0-1");
    Make(change);
    Until(15s);
  }

 private:
  static sim::Options Unnumbered() {
    sim::Options options = WithFirstPolicy([](wire::Policy& policy) { ExpectHosts(policy, kEast, 4); });
    options.parts.host = [](HostConfig config, Network& network, Ranker& ranker, tariff::Lanes& lanes,
                            Ledger*) {
      config.any_number = true;
      config.name = absl::StrCat(config.number, "-1");
      return MakeHost(std::move(config), network, ranker, lanes, nullptr);
    };
    return options;
  }
};

TEST(AnyNumber, AllHostsServeAndOneThatGoesCostsNoAnswerOrChange) {
  Pods trial(30s);
  trial.Until(13s);
  EXPECT_EQ(trial.Metric(Kind::kMatcher, "tariff_matcher_attached_hosts"), 6);
  trial.Kill({trial.pod(0)});
  trial.run().Finish();
  EXPECT_EQ(trial.newest().change().version(), 1);
  EXPECT_EQ(trial.Unanswered(13s), 0);
}

TEST(AnyNumber, AHostThatRestartsInAFullRegionServesAgainAtOnce) {
  Pods trial(17s);
  trial.Until(1s);
  trial.Kill({trial.pod(4), trial.pod(5)});
  trial.Until(13s);
  trial.Restart({trial.pod(0)});
  trial.Until(16s);
  EXPECT_TRUE(trial.Serving(trial.pod(0)));
  EXPECT_EQ(trial.Metric(Kind::kMatcher, "tariff_matcher_attached_hosts"), 4);
}

TEST(AnyNumber, StatusMissesAKilledHostUntilItIsReplaced) {
  Pods trial(40s);
  trial.Until(13s);
  for (int index = 1; index < 6; ++index) trial.Kill({trial.pod(index)});
  trial.Until(16s);
  EXPECT_EQ(trial.Status().laggard_count(), 5);
  for (int index = 1; index < 6; ++index) trial.Start({trial.pod(index)});
  trial.Until(25s);
  EXPECT_EQ(trial.Status().laggard_count(), 0);
}

// Release 0.3.0 stopped after ten seconds.
TEST(KnownBugOfStatus, KilledHostsThatAreNotReplacedStayLaggards) {
  Pods trial(40s);
  trial.Until(13s);
  for (int index = 1; index < 6; ++index) trial.Kill({trial.pod(index)});
  trial.Until(25s);
  KNOWN_TO_FAIL(EXPECT_EQ(trial.Status().laggard_count(), 0));
}

TEST(AnyNumber, ADrainedHostStaysDrainedThroughAPauseOrARestart) {
  for (const bool restart : {false, true}) {
    Pods trial(45s);
    trial.DrainTheFirstOfTwo();
    const NodeId host = trial.pod(0);
    restart ? trial.engine().Kill(host) : trial.engine().Pause(host);
    trial.Until(restart ? 16s : 27s);
    restart ? trial.engine().Start(host) : trial.engine().Resume(host);
    trial.engine().Start(trial.pod(2));
    trial.Until(32s);
    const double answers = trial.AnswersOf(0);
    trial.Until(40s);
    EXPECT_EQ(trial.AnswersOf(0), answers);
    EXPECT_GT(trial.AnswersOf(2), 0);
    EXPECT_TRUE(trial.Serving(host));
  }
}

TEST(AnyNumber, ADrainOutlastsALongAbsence) {
  Pods trial(345s);
  trial.DrainTheFirstOfTwo();
  trial.Kill({trial.pod(0)});
  trial.Until(330s);
  trial.Start({trial.pod(0)});
  trial.Until(344s);
  EXPECT_EQ(trial.AnswersOf(0), 0);
  EXPECT_TRUE(trial.Serving(trial.pod(0)));
}

TEST(AnyNumber, ADrainedHostStaysDrainedIfItRestartsWithBothMatchers) {
  Pods trial(35s);
  trial.DrainTheFirstOfTwo();
  trial.Restart({trial.pod(0), trial.cell(0).matchers[0], trial.cell(0).matchers[1]});
  trial.Until(34s);
  EXPECT_EQ(trial.AnswersOf(0), 0);
  EXPECT_TRUE(trial.Serving(trial.pod(0)));
}

}  // namespace
}  // namespace tariff::lab
