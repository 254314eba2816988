// Edits of every kind, restores, wrong costs, slow spells and faults come at random. Then they are all
// undone, and the fleet must be as it was.
#include <array>

#include "absl/strings/str_format.h"
#include "failures/random_edits.h"
#include "failures/reshaping.h"
#include "lab/random_faults.h"
#include "tariff/policy/succession.h"

namespace tariff::lab {
namespace {

constexpr Duration kTroubleFrom = 6s;
constexpr Duration kTroubleUntil = 21s;
// An idle host tries a scorer that no figure lets in only after 15 s.
constexpr Duration kHealedAt = 42s;
constexpr Duration kEnd = 46s;

constexpr std::array<std::string_view, 3> kFleets = {
    R"(cell_hosts = 3
       regions.east = { hosts = { gen2 = 4, gen3 = 2 }, rate = 200, rtt_ms = { west = 40, north = 30 } }
       regions.west = { hosts = { gen2 = 6 }, rate = 200, rtt_ms = { north = 50 } }
       regions.north = { hosts = { gen2 = 3 }, rate = 100 })",
    R"(cell_hosts = 4
       regions.east = { hosts = { gen1 = 4, gen2 = 4 }, rate = 250 })",
    R"(cell_hosts = 2
       classes.wide = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
       regions.east = { hosts = { wide = 4 }, rate = 250, rtt_ms = { west = 40 } }
       regions.west = { hosts = { wide = 2 }, rate = 150 })"};

Scenario Troubled(int seed, Random& random) {
  Scenario scenario = Script((kTroubleUntil - kTroubleFrom) * 4 / 3, kFleets[seed % kFleets.size()]);
  scenario.seed = seed;
  AddRandomFaults(scenario, seed);
  std::erase_if(scenario.events, [](const Event& event) { return event.IsChange(); });
  for (const Event::Kind kind : {Event::Kind::kSlow, Event::Kind::kEstimatorBias}) {
    if (random.Uniform() < 0.6) continue;
    const Duration at = FromSeconds(10 * random.Uniform());
    const double factor = std::array{0.003, 0.05, 20.0}[random.Next() % 3];
    scenario.events.push_back({.kind = kind,
                               .at = at,
                               .end = at + FromSeconds(5 * random.Uniform()),
                               .factor = kind == Event::Kind::kSlow ? 0.15 : factor,
                               .of = Event::Of::kCost,
                               .scorer = static_cast<int>(random.Next() % kScorerNames.size())});
  }
  for (Event& event : scenario.events) {
    event.at += kTroubleFrom;
    event.end += kTroubleFrom;
  }
  scenario.duration = kEnd;
  return scenario;
}

class Life : public Reshaping {
 public:
  using Reshaping::Reshaping;

  // Waits for no reply, since the control plane may be away.
  void Submit(const wire::Policy& policy, const std::string& what) {
    wire::AdminRequest request;
    request.mutable_change()->set_id(++asked_);
    request.mutable_change()->set_unix_ms(static_cast<int64_t>(Millis(run().now())));
    request.mutable_change()->mutable_apply()->set_exact(true);
    *request.mutable_change()->mutable_apply()->mutable_policy() = policy;
    run().Ask(request, [this, what, sent = run().now()](Time, const wire::AdminResponse& response) {
      ++answered_;
      absl::StrAppendFormat(&story_, "%.2f to %.2f s, %s: %d %s\n", Seconds(sent), Seconds(run().now()), what,
                            response.changed().version(), response.error());
    });
  }

  void Restore(const wire::State& backup) {
    absl::StrAppendFormat(&story_, "%.2f s, a restore\n", Seconds(run().now()));
    const std::vector<NodeId> members = run().fleet().layout().Find(Kind::kStore);
    for (const NodeId member : members) engine().Kill(member);
    run().fleet().store().Restore(Snapshot::Make(RestoredState(backup, Version{1'000'000})).value());
    Until(run().now() + 500ms);
    for (const NodeId member : members) engine().Start(member);
  }

  void AwaitReplies() {
    while (answered_ < asked_ && run().now() < kHealedAt) Until(run().now() + 10ms);
    EXPECT_EQ(answered_, asked_) << story_;
  }

  const std::string& story() const { return story_; }

 private:
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  std::string story_;
};

// Edits the policy until the trouble ends, perhaps across a restore, and waits for the replies.
void Meddle(Life& life, Random& random) {
  const wire::Policy first = life.newest().policy();
  life.Until(kTroubleFrom);
  const wire::State backup = life.newest();
  bool restores = random.Uniform() < 0.3;
  while (life.run().now() < kTroubleUntil - 2s) {
    if (restores && random.Uniform() < 0.15) {
      life.Restore(backup);
      restores = false;
    }
    wire::Policy policy = life.newest().policy();
    const std::string what = EditAnything(random, first, policy);
    life.Submit(policy, what);
    life.Until(life.run().now() + std::array{20ms, 200ms, 700ms, 2000ms}[random.Next() % 4]);
  }
  life.Until(kTroubleUntil);
  life.AwaitReplies();
}

class OrdinaryLife : public ::testing::TestWithParam<int> {};

TEST_P(OrdinaryLife, BreaksNoPromiseAndLeavesNoTrace) {
  Random random(Random::Mix(GetParam()));
  const Scenario scenario = Troubled(GetParam(), random);
  const bool divided = random.Uniform() < 0.7;
  const double budget =
      static_cast<double>(scenario.Lanes(std::nullopt)) * (divided ? 0.5 : scenario.host_budget);
  Life life(scenario, WithFirstPolicy([&](wire::Policy& policy) {
              if (divided) policy.set_fleet_budget_lanes(budget);
            }));
  const wire::Policy first = life.newest().policy();
  Meddle(life, random);
  life.Submit(first, "the first policy");
  life.Finish();

  SCOPED_TRACE(life.story() + FormatScenario(scenario));
  for (const char* figure : {"late", "lost", "host_version_reversions", "answers_with_reverted_version"})
    EXPECT_EQ(life.Figure(figure), 0) << figure;
  EXPECT_LE(life.MostLanes(2s, kEnd), 1.05 * budget);
  EXPECT_EQ(life.Unanswered(kTroubleUntil + 9s), 0);
  EXPECT_GT(life.Lanes(kHealedAt, kEnd), 0.9 * life.Lanes(3s, kTroubleFrom));
  EXPECT_GT(life.Lift(kHealedAt, kEnd), 0.85 * life.Lift(3s, kTroubleFrom));
}

INSTANTIATE_TEST_SUITE_P(, OrdinaryLife, ::testing::Range(1, 13));

}  // namespace
}  // namespace tariff::lab
