// Teams add, edit and remove products at random. The others must not notice, and once it is all undone, the
// fleet must be as it was.
#include <gtest/gtest-spi.h>

#include <array>
#include <cstdlib>

#include "absl/strings/str_format.h"
#include "failures/reshaping.h"
#include "lab/random_faults.h"
#include "tariff/admin/change.h"
#include "tariff/admin/response.h"
#include "tariff/policy/products.h"

namespace tariff::lab {
namespace {

constexpr Duration kTroubleFrom = 5s;
constexpr Duration kTroubleUntil = 15s;
constexpr Duration kHealedAt = 25s;
constexpr Duration kEnd = 29s;

// Nobody edits `feed`.
constexpr std::string_view kFleet = R"(
  zipf = 0
  products.feed = { salt = 1 }
  products.ads = { salt = 2, deadline_ms = 90, cost = { light = 0.5 }, without = ["rerank"] }
  products.video = { salt = 3, deadline_ms = 150, cost = { large = 2 } }
  surfaces.feed = { product = "feed", share = 0.5, value_median = 1, value_sigma = 0.5 }
  surfaces.ads = { product = "ads", share = 0.25, value_median = 2, value_sigma = 0.5 }
  surfaces.video = { product = "video", share = 0.25, value_median = 1.5, value_sigma = 0.5 }
  classes.common = { lanes = 2, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed", "ads"] }
  classes.fast = { lanes = 1, speed = { light = 1, medium = 2, large = 3, rerank = 3 }, products = ["feed", "video"] }
  regions.east = { hosts = { common = 3, fast = 2 }, rate = 350, rtt_ms = { west = 20 } }
  regions.west = { hosts = { common = 2, fast = 2 }, rate = 250 }
)";

// TARIFF_SEEDS asks for a longer sweep.
int Seeds() {
  const char* asked = std::getenv("TARIFF_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked != nullptr ? std::stoi(asked) : 6;
}

// Returns what it did.
std::string EditTable(Random& random, wire::Policy::Product& table) {
  const auto optional_depth = [&] { return 1 + static_cast<int>(random.Next() % (table.depths_size() - 1)); };
  switch (random.Next() % 7) {
    case 0:
      table.mutable_depths()->DeleteSubrange(optional_depth(), 1);
      return "a depth less";
    case 1:
      table.mutable_depths()->SwapElements(1, optional_depth());
      table.mutable_scorers()->SwapElements(0, 1);
      return "another order";
    case 2:
      table.set_deadline_ms(std::array{40, 100, 180}[random.Next() % 3]);
      return absl::StrFormat("a deadline of %g ms", table.deadline_ms());
    case 3:
      table.mutable_scorers(2)->set_disabled(true);
      return "a scorer disabled";
    case 4:
      table.set_pinned_depth(table.depths(optional_depth()).name());
      return "pinned to " + table.pinned_depth();
    case 5:
      table.mutable_scorers(1)->set_item_cost_us(std::array{6, 600}[random.Next() % 2]);
      return "a wrong cost";
    default:
      return "as at first";
  }
}

class Teams : public Reshaping {
 public:
  using Reshaping::Reshaping;

  void Meddle(Random& random) {
    // No host holds `search`.
    const std::string name = std::array{"ads", "video", "search"}[random.Next() % 3];
    wire::ChangeRequest change;
    change.set_product(name);
    if (random.Uniform() < 0.25) {
      change.mutable_remove_product();
      return Submit(change, "removed");
    }
    wire::Policy::Product& table = *change.mutable_apply_product()->mutable_table() =
        TableOf(first_, name).value_or(first_.products(0));
    table.set_name(name);
    change.mutable_apply_product()->set_exact(true);
    const std::string what = EditTable(random, table);
    Submit(change, what);
  }

  void Undo() {
    while (answered_ < asked_ && run().now() < kHealedAt) Until(run().now() + 10ms);
    wire::ChangeRequest change;
    change.mutable_apply()->set_exact(true);
    *change.mutable_apply()->mutable_policy() = first_;
    Submit(change, "the first policy");
  }

  // Of one surface's requests.
  struct Service {
    int unanswered = 0;
    double deep_share = 0;
  };
  Service Of(std::string_view surface, Duration from, Duration to) {
    Service service;
    double all = 0;
    for (const RecordRow& row : records()) {
      if (row.request.surface != run().scenario().FindSurface(surface) || row.request.due < from ||
          row.request.due >= to)
        continue;
      const bool answered = row.outcome == RecordRow::Outcome::kAnswered;
      service.unanswered += answered ? 0 : 1;
      service.deep_share += ((answered && row.Depth() > 0 ? 1 : 0) - service.deep_share) / ++all;
    }
    return service;
  }

  const std::string& story() const { return story_; }
  int stored() const { return stored_; }

 private:
  // Waits for no reply, since the control plane may be away.
  void Submit(const wire::ChangeRequest& change, const std::string& what) {
    wire::AdminRequest request;
    *request.mutable_change() = change;
    request.mutable_change()->set_id(++asked_);
    request.mutable_change()->set_unix_ms(static_cast<int64_t>(Millis(run().now())));
    run().Ask(request, [this, what, name = change.product()](Time, const wire::AdminResponse& response) {
      ++answered_;
      stored_ += response.has_changed() ? 1 : 0;
      absl::StrAppendFormat(&story_, "%.2f s, %s %s: %d %s\n", Seconds(run().now()), name, what,
                            response.changed().version(), response.error());
    });
  }

  wire::Policy first_ = run().fleet().store().newest()->policy();
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  int stored_ = 0;
  std::string story_;
};

class ProductLife : public ::testing::TestWithParam<int> {};

TEST_P(ProductLife, DisturbsNoOtherProductAndLeavesNoTrace) {
  Random random(Random::Mix(GetParam()));
  const bool faults = GetParam() % 2 == 1;
  Scenario scenario = Script((kTroubleUntil - kTroubleFrom) * 4 / 3, kFleet);
  scenario.seed = GetParam();
  if (faults) AddRandomFaults(scenario, GetParam());
  std::erase_if(scenario.events, [](const Event& event) { return event.IsChange(); });
  for (Event& event : scenario.events) {
    event.at += kTroubleFrom;
    event.end += kTroubleFrom;
  }
  scenario.duration = kEnd;
  scenario.fleet_budget = random.Uniform() < 0.5 ? 0.6 : 1;
  Teams teams(scenario);
  for (teams.Until(kTroubleFrom); teams.run().now() < kTroubleUntil;) {
    teams.Meddle(random);
    teams.Until(teams.run().now() + std::array{20ms, 200ms, 700ms, 1500ms}[random.Next() % 4]);
  }
  teams.Undo();
  teams.Finish();

  SCOPED_TRACE(teams.story() + FormatScenario(scenario));
  EXPECT_GT(teams.stored(), 2);
  ASSERT_EQ(teams.newest().policy().products_size(), 3) << teams.newest().change().ShortDebugString();
  for (const char* figure : {"late", "host_version_reversions", "answers_with_reverted_version",
                             "stages_on_hosts_without_the_model", "wrong_rankings_in_sample"})
    EXPECT_EQ(teams.Figure(figure), 0) << figure;
  EXPECT_LE(teams.Figure("fleet_spend_peak"), 1.05);
  EXPECT_EQ(teams.Of("feed", faults ? kHealedAt : 1s, kEnd).unanswered, 0);
  for (const char* surface : {"feed", "ads", "video"}) {
    const Teams::Service after = teams.Of(surface, kHealedAt, kEnd);
    EXPECT_EQ(after.unanswered, 0) << surface;
    EXPECT_GT(after.deep_share, 0.8 * teams.Of(surface, 2s, kTroubleFrom).deep_share) << surface;
  }
  EXPECT_GT(teams.Lift(kHealedAt, kEnd), 0.85 * teams.Lift(2s, kTroubleFrom));
}

INSTANTIATE_TEST_SUITE_P(, ProductLife, ::testing::Range(0, Seeds()));

// The second copy stands for one that lay in a paused coordinator's socket.
TEST(ARejectedChange, IsNotAppliedByALateCopy) {
  Reshaping trial(Script(4s, kFleet));
  wire::AdminRequest removal;
  removal.mutable_change()->set_id(1);
  removal.mutable_change()->set_product("search");
  removal.mutable_change()->mutable_remove_product();
  wire::AdminRequest retry = removal;
  retry.mutable_change()->set_in_doubt(true);
  bool rejected = false;
  trial.run().Ask(retry,
                  [&](Time, const wire::AdminResponse& response) { rejected = !response.has_changed(); });
  trial.Until(1s);
  ASSERT_TRUE(rejected);
  trial.Edit([](wire::Policy& policy) {
    wire::Policy::Product table = policy.products(0);
    table.set_name("search");
    SetTable(table, policy);
  });
  ASSERT_TRUE(TableOf(trial.newest().policy(), "search"));
  trial.run().Ask(removal, [](Time, const wire::AdminResponse&) {});
  trial.Until(3s);
  EXPECT_TRUE(TableOf(trial.newest().policy(), "search"));
}

// Its first copy may lie in a paused coordinator's socket, and be stored once the product exists.
TEST(ARejectedChange, IsStoredOnlyIfAnEarlierAttemptGotNoReply) {
  for (const bool pauses : {false, true}) {
    Reshaping trial(Script(4s, kFleet));
    wire::AdminRequest removal;
    removal.mutable_change()->set_id(1);
    removal.mutable_change()->set_product("search");
    removal.mutable_change()->mutable_remove_product();
    trial.Until(1s);
    // A rejection waits for a read, so the operator meanwhile asks another coordinator.
    const std::vector<NodeId> members =
        pauses ? trial.run().fleet().layout().Find(Kind::kStore) : std::vector<NodeId>();
    for (const NodeId member : members) trial.engine().Pause(member);
    absl::Status outcome;
    trial.run().Ask(removal,
                    [&](Time, const wire::AdminResponse& response) { outcome = StatusOf(response); });
    trial.Until(2s);
    for (const NodeId member : members) trial.engine().Resume(member);
    trial.run().Finish();
    EXPECT_TRUE(absl::IsInvalidArgument(outcome)) << outcome;
    EXPECT_EQ(IsRejected(trial.newest(), removal.change()), pauses);
  }
}

}  // namespace
}  // namespace tariff::lab
