// Groups change while products come and go, the store is restored and nodes fail. No promise may notice.
#include <array>
#include <cstdlib>

#include "absl/strings/substitute.h"
#include "failures/reshaping.h"
#include "lab/random_faults.h"
#include "tariff/membership/groups.h"
#include "tariff/policy/products.h"

namespace tariff::lab {
namespace {

constexpr Duration kTroubleFrom = 5s;
constexpr Duration kTroubleUntil = 14s;
constexpr Duration kHealedAt = 30s;
constexpr Duration kEnd = 33s;

// TARIFF_SEEDS asks for a longer sweep.
int Seeds() {
  const char* asked = std::getenv("TARIFF_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked != nullptr ? std::stoi(asked) : 2;
}

// Four products have three accelerators each. The last has processors of its own, and the others share
// theirs.
std::string FourProducts() {
  std::string fleet = R"(
      handoffs = true
      zipf = 0
      cell_hosts = 20
      classes.common = { lanes = 1, speed = { light = 1, medium = 1, large = 0, rerank = 0 }, products = ["p0", "p1", "p2"] }
      classes.own = { lanes = 1, speed = { light = 1, medium = 1, large = 0, rerank = 0 }, products = ["p3"] }
      regions.east.rate = 300
      regions.east.hosts.common = 24
      regions.east.hosts.own = 4)";
  for (int product = 0; product < 4; ++product) {
    absl::SubstituteAndAppend(&fleet, R"(
        products.p$0 = { salt = $0, cost = { medium = 3, large = 12, rerank = 12 } }
        surfaces.p$0 = { product = "p$0", share = 1, value_median = 1, value_sigma = 0.9 }
        classes.gpu$0 = { lanes = 1, speed = { light = $1, medium = 8, large = 14, rerank = 16 }, products = ["p$0"] }
        regions.east.hosts.gpu$0 = 3)",
                              product, product % 2);
  }
  return fleet;
}

class Regrouping : public ::testing::TestWithParam<int> {};

TEST_P(Regrouping, BreaksNoPromiseAndLeavesNoTrace) {
  Random random(Random::Mix(GetParam()));
  const bool faults = GetParam() % 2 == 1;
  Scenario scenario = Script((kTroubleUntil - kTroubleFrom) * 4 / 3, FourProducts());
  scenario.seed = GetParam();
  if (faults) AddRandomFaults(scenario, GetParam());
  std::erase_if(scenario.events, [](const Event& event) { return event.IsChange(); });
  for (Event& event : scenario.events) {
    event.at += kTroubleFrom;
    event.end += kTroubleFrom;
  }
  scenario.duration = kEnd;
  scenario.warmup = kHealedAt;
  scenario.fleet_budget = GetParam() % 3 == 2 ? 1 : 0.6;
  Reshaping trial(scenario);
  trial.Until(kTroubleFrom);
  const wire::State first = trial.newest();
  const auto groups = [&] { return membership::GroupsOf(*trial.run().fleet().store().newest(), kEast); };
  ASSERT_GT(groups().size(), 1);

  // It waits for no reply, since the control plane may be away.
  uint64_t asked = 0;
  uint64_t answered = 0;
  const auto submit = [&](const wire::ChangeRequest& change) {
    wire::AdminRequest request;
    *request.mutable_change() = change;
    request.mutable_change()->set_id(++asked);
    trial.run().Ask(request, [&](Time, const wire::AdminResponse&) { ++answered; });
  };
  // Nobody removes `p0`.
  while (trial.run().now() < kTroubleUntil) {
    wire::ChangeRequest change;
    change.set_product(std::array{"p1", "p2", "p3"}[random.Next() % 3]);
    if (random.Uniform() < 0.7) {
      change.mutable_remove_product();
    } else {
      *change.mutable_apply_product()->mutable_table() = TableOf(first.policy(), change.product()).value();
    }
    submit(change);
    trial.Until(trial.run().now() + std::array{200ms, 1500ms, 3500ms}[random.Next() % 3]);
  }
  while (answered < asked && trial.run().now() < kHealedAt) trial.Until(trial.run().now() + 10ms);
  if (faults) {
    wire::ChangeRequest undo;
    undo.mutable_apply()->set_exact(true);
    *undo.mutable_apply()->mutable_policy() = first.policy();
    submit(undo);
  } else {
    trial.Restore(first, Version{trial.newest().version() + 1000});
  }
  trial.Finish();

  SCOPED_TRACE(FormatScenario(scenario));
  ASSERT_EQ(trial.newest().policy().products_size(), 4);
  EXPECT_GT(groups().size(), 1);
  for (const char* figure :
       {"late", "host_version_reversions", "answers_with_reverted_version",
        "stages_on_hosts_without_the_model", "calls_that_mix_products", "wrong_rankings_in_sample"})
    EXPECT_EQ(trial.Figure(figure), 0) << figure;
  EXPECT_LE(trial.Figure("fleet_spend_peak"), 1.05);
  int unanswered = 0;
  int lost = 0;
  for (const RecordRow& row : trial.records()) {
    const bool owed = row.request.due >= kHealedAt || (!faults && row.request.surface == 0);
    unanswered += owed && row.outcome != RecordRow::Outcome::kAnswered ? 1 : 0;
    // The error for a product that has been removed is recorded as lost, but with its time.
    const bool excused = row.request.surface != 0 && row.received > row.request.due;
    lost += row.outcome == RecordRow::Outcome::kLost && !excused ? 1 : 0;
  }
  EXPECT_EQ(lost, 0);
  EXPECT_EQ(unanswered, 0);
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.9);
}

INSTANTIATE_TEST_SUITE_P(, Regrouping, ::testing::Range(0, Seeds()));

}  // namespace
}  // namespace tariff::lab
