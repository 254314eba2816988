// A model that is broken for one product harms no other, and is found however little traffic that product
// has.
#include "absl/strings/str_format.h"
#include "failures/clinic.h"

namespace tariff::lab {
namespace {

std::string Products(double rare_share) {
  return absl::StrFormat(R"(
    products.feed = { salt = 1 }
    products.rare = { salt = 2 }
    surfaces.feed = { product = "feed", share = %f, value_median = 1, value_sigma = 0.9 }
    surfaces.rare = { product = "rare", share = %f, value_median = 1, value_sigma = 0.9 }
  )",
                         1 - rare_share, rare_share);
}

class BrokenModel : public testing::TestWithParam<Symptom> {};

TEST_P(BrokenModel, LeavesItsHostToAProductThatHasNoOther) {
  for (const char* budget : {"1", "0.7"}) {
    Clinic clinic(
        Products(0.04) + absl::StrFormat(R"(
      classes.both = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      classes.feed = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
      regions.east = { hosts = { both = 1, feed = 4 }, budget = %s, rate = 200 }
    )",
                                         budget),
        [](const Node& host, uint64_t) { return host.name == "east/both/0" ? GetParam() : Symptom::kNone; },
        "feed");
    EXPECT_EQ(clinic.Spoilt(), 0) << budget;
  }
}

INSTANTIATE_TEST_SUITE_P(, BrokenModel,
                         testing::Values(Symptom::kFails, Symptom::kBusy, Symptom::kRejects,
                                         Symptom::kEmpty));

TEST(BrokenModelOfABusyProduct, LeavesItsHostsOtherProductsThere) {
  Clinic clinic(
      Products(0.2) + "regions.east = { hosts = { gen2 = 2 }, rate = 100 }",
      [](const Node& host, uint64_t) { return host.number == 0 ? Symptom::kRejects : Symptom::kNone; },
      "feed");
  EXPECT_EQ(clinic.Spoilt(), 0);
  EXPECT_GT(clinic.ShareOfCalls(0), 0.12);
}

// Its deeper scorers drop every item of one request in five, on every host that has them.
TEST(SoundModel, ThatFiltersEjectsNoHostForTheSakeOfShallowerOnes) {
  Clinic clinic(
      Products(0.1) + R"(
      classes.deep = { lanes = 1, speed = { light = 4, medium = 4, large = 4, rerank = 4 } }
      classes.shallow = { lanes = 1, speed = { light = 1, medium = 0, large = 0, rerank = 0 } }
      regions.east = { hosts = { deep = 2, shallow = 3 }, rate = 100 }
    )",
      [](const Node&, uint64_t request) {
        return Drawn(0.2, request) ? Symptom::kEmptyWhenDeep : Symptom::kNone;
      },
      "feed");
  EXPECT_EQ(clinic.most_ejected(), 0);
}

TEST(BrokenModelOfASecondHost, CostsNoAnswer) {
  Clinic clinic(R"(
      handoffs = true
      classes.first = { lanes = 1, speed = { light = 1, medium = 0, large = 0, rerank = 0 } }
      classes.second = { lanes = 1, speed = { light = 0, medium = 4, large = 4, rerank = 4 } }
      regions.east = { hosts = { first = 4, second = 3 }, rate = 100 }
    )",
                [](const Node& host, uint64_t) {
                  return host.name == "east/second/0" ? Symptom::kEmptyWhenDeep : Symptom::kNone;
                });
  EXPECT_EQ(clinic.Spoilt(), 0);
  EXPECT_GT(clinic.trial().Metric(Kind::kMatcher, "tariff_matcher_handoff_answers_total"), 100);
}

TEST(BrokenModelOfARareProduct, CostsNoAnswerAndIsNamed) {
  for (const Symptom symptom : {Symptom::kRejects, Symptom::kEmpty}) {
    Clinic clinic(
        Products(0.03) + "regions.east = { hosts = { gen2 = 4 }, rate = 600 }",
        [symptom](const Node& host, uint64_t) { return host.number == 0 ? symptom : Symptom::kNone; },
        "rare");
    EXPECT_EQ(clinic.Spoilt(), 0);
    EXPECT_EQ(clinic.most_ejected(), 1);
    EXPECT_GT(clinic.ShareOfCalls(0), 0.2);
  }
}

TEST(BrokenModelOfARareProduct, IsNotWhatItsBadRequestsMakeOfAnyHost) {
  const auto bad = [](uint64_t request) { return Drawn(0.5, request); };
  Clinic clinic(
      Products(0.1) + "regions.east = { hosts = { gen2 = 4 }, rate = 400 }",
      [&](const Node&, uint64_t request) { return bad(request) ? Symptom::kRejects : Symptom::kNone; },
      "rare");
  EXPECT_EQ(clinic.most_ejected(), 0);
  EXPECT_EQ(clinic.Spoilt(bad), 0);
  EXPECT_EQ(clinic.errors(), clinic.Spoilt());
  EXPECT_LT(clinic.CallsARequest(), 1.02);
}

}  // namespace
}  // namespace tariff::lab
