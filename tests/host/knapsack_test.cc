#include "tariff/host/knapsack.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

using Fate = Ledger::Step::Fate;

Price Yield(const Ledger::Step& step) { return step.worth / step.cost; }

// Whether `extra` fits beside the kept steps that are worth at least `least` per cost.
bool Fits(const Knapsack& knapsack, Price least, const Ledger::Step& extra) {
  for (int job = extra.job; job < static_cast<int>(knapsack.rooms().size()); ++job) {
    Compute used = extra.cost;
    for (const Ledger::Step& step : knapsack.steps()) {
      if (step.fate == Fate::kKept && step.job <= job && Yield(step) >= least) used += step.cost;
    }
    if (used > knapsack.rooms()[job] + Compute{1e-3F}) return false;
  }
  return true;
}

TEST(Knapsack, StatesASanePriceOnNoAllowance) {
  Knapsack knapsack;
  knapsack.Solve({Price{0.01F}, Price{}, Compute{20}, Compute{1e-3F}});
  EXPECT_GT(knapsack.cleared().amount, 0.01F);
  EXPECT_LT(knapsack.cleared().amount, 10);
}

TEST(Knapsack, KeepsWhatFitsAndNeverCutsAStepForAWorseOne) {
  Random random(3);
  const auto draw = [&](double most) { return static_cast<float>(most * random.Uniform()); };
  int cuts = 0;
  for (int round = 0; round < 2000; ++round) {
    Knapsack knapsack;
    Compute room;
    for (int job = 0; job < 6; ++job) {
      Hull hull;
      for (Price yield{draw(3)}; hull.size() < 4; yield = yield * draw(0.99)) {
        const Compute cost{1 + draw(30)};
        hull.push_back({0, yield * cost, cost});
      }
      room += {draw(50)};
      knapsack.Add(hull, room, false);
    }
    const Price floor{draw(0.1)};
    knapsack.Solve({Price{draw(0.5)}, floor, Compute{draw(20)}, Compute{160}});

    ASSERT_TRUE(Fits(knapsack, Price{}, {}));
    ASSERT_GE(knapsack.cleared(), floor);
    int cut_job = -1;
    for (const Ledger::Step& step : knapsack.steps()) {
      if (step.fate == Fate::kKept) {
        ASSERT_NE(step.job, cut_job);
        ASSERT_GE(Yield(step), knapsack.cleared());
      } else if (std::exchange(cut_job, step.job) != step.job && step.fate == Fate::kNoRoom) {
        ++cuts;
        ASSERT_FALSE(Fits(knapsack, Yield(step), {step.job, step.worth, step.cost + Compute{0.01F}}));
      }
    }
  }
  EXPECT_GT(cuts, 1000);
}

TEST(Knapsack, RoundingDoesNotAddUpOverHundredsOfSteps) {
  Knapsack knapsack;
  const Hull hull{{1, Worth{1}, Compute{1.1F}}};
  for (int job = 0; job < 400; ++job) knapsack.Add(hull, Compute{1000}, true);
  knapsack.Solve({Price{}, Price{}, Compute{}, Compute{1000}});
  EXPECT_NEAR(knapsack.left(399).amount, 1000 - 400 * 1.1, 1e-4);
}

TEST(Knapsack, ExtendsASolutionOnlyToAJobThatLeavesItStanding) {
  Knapsack knapsack;
  const Hull hull{{1, Worth{30}, Compute{10}}, {2, Worth{1}, Compute{10}}};
  knapsack.Add(hull, Compute{100}, false);
  const Knapsack::Terms terms{Price{1}, Price{}, Compute{24}, Compute{160}};
  knapsack.Solve(terms);
  const Compute bought = knapsack.bought();
  const std::optional<Knapsack::Choice> choice = knapsack.Extend(hull, Compute{100}, false, terms, bought);
  ASSERT_TRUE(choice);
  EXPECT_EQ(choice.value_or(Knapsack::Choice{}).steps, knapsack.choice(0).steps);
  EXPECT_EQ(choice.value_or(Knapsack::Choice{}).spare, Compute{80});
  EXPECT_FALSE(knapsack.Extend(hull, Compute{15}, false, terms, bought));
  EXPECT_FALSE(knapsack.Extend(hull, Compute{100}, false, terms, bought * 4));
}

TEST(Knapsack, AFixedJobIgnoresThePriceButNotTheDeadline) {
  Knapsack knapsack;
  const Hull hull{{1, Worth{2}, Compute{10}}, {2, Worth{1}, Compute{10}}};
  knapsack.Add(hull, Compute{15}, true);
  knapsack.Solve({Price{100}, Price{100}, Compute{}, Compute{160}});
  EXPECT_EQ(knapsack.choice(0).steps, 1);
  EXPECT_EQ(knapsack.choice(0).next, Fate::kNoRoom);
}

}  // namespace
}  // namespace tariff
