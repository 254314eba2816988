#include "tariff/matcher/visits.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"
#include "tariff/matcher/cache_odds.h"

namespace tariff {
namespace {

TEST(Visits, ForgetKeysThatStayAwayAndKeepThoseThatReturn) {
  Visits visits;
  visits.Of(1).requests = 3;
  visits.Of(2).requests = 3;
  Random random(1);
  for (size_t key = 0; key < 3 * Visits::kKeys; ++key) {
    visits.Of(random.Next());
    if (key % (Visits::kKeys / 2) == 0) visits.Of(2);
  }
  EXPECT_EQ(visits.Of(1).requests, 0);
  EXPECT_EQ(visits.Of(2).requests, 3);
}

TEST(Visits, AnAnswerReplacesItsHostsPlanButNotWhatElseIsWarm) {
  Visit visit;
  visit.Add({.link = LinkId{1}, .at = {}, .scorers = 0b011});
  visit.Add({.link = LinkId{2}, .at = {}, .scorers = 0b001});
  visit.Add({.link = LinkId{1}, .at = {}, .scorers = 0b111, .pending = true});
  visit.Add({.link = LinkId{1}, .at = {}, .scorers = 0b001});
  ASSERT_EQ(visit.runs.size(), 3);
  EXPECT_EQ(visit.runs[0].scorers, 0b010);
  EXPECT_EQ(visit.runs[1].link, LinkId{2});
  EXPECT_EQ(visit.runs[2].scorers, 0b001);
}

TEST(ReturnRates, OneBusyKeyDoesNotMakeStrangersSeemToReturn) {
  ReturnRates rates;
  for (int request = 0; request < 1000; ++request) {
    rates.OnRequest(1);
    rates.OnReturn(ReturnRates::kLongVisit, 1);
    rates.OnRequest(ReturnRates::kLongVisit);
  }
  EXPECT_EQ(rates.After(1), 0);
  EXPECT_GT(rates.After(ReturnRates::kLongVisit), 0.9);
}

}  // namespace
}  // namespace tariff
