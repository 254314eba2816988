#include "tariff/economy/pipelines.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "tariff/economy/inventory.h"

namespace tariff {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

wire::Policy ThreeProducts() {
  wire::Policy policy;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
    deadline_ms: 180
    scorers { name: "light" item_cost_us: 1 }
    scorers { name: "heavy" item_cost_us: 50 }
    depths { name: "base" stages { scorer: "light" items: 100 } }
    depths { name: "deep" stages { scorer: "light" items: 100 } stages { scorer: "heavy" items: 20 } }
    classes { name: "card" speed { key: "heavy" value: 9 } })",
                                                            &policy));
  for (const char* name : {"ads", "search"})
    (*policy.add_products() = TopLevelProduct(policy)).set_name(name);
  policy.mutable_products(0)->set_deadline_ms(40);
  (*policy.mutable_products(0)->mutable_scorers(1)->mutable_speed())["card"] = 24;
  return policy;
}

TEST(Pipelines, TellLikeLaddersApart) {
  const Pipelines pipelines(ThreeProducts(), nullptr);
  ASSERT_EQ(pipelines.all().size(), 3U);
  for (const PipelinePtr& pipeline : pipelines.all()) {
    EXPECT_EQ(pipelines.WithLayout(pipeline->id()), pipeline);
    EXPECT_EQ(pipelines.WithId(IdOfProduct(pipeline->name())), pipeline);
  }
  EXPECT_EQ(pipelines.Named("")->name(), "default");
  EXPECT_EQ(pipelines.Named("feed"), nullptr);
  EXPECT_EQ(pipelines.shortest_deadline(), FromMillis(40));
  EXPECT_EQ(pipelines.Named("search")->deadline(), FromMillis(180));
  EXPECT_EQ(pipelines.Named("ads")->Speed(0, 1), 24);
  EXPECT_EQ(pipelines.Named("search")->Speed(0, 1), 9);
}

TEST(Pipelines, AnEditChangesOnlyWhatItTouches) {
  wire::Policy policy = ThreeProducts();
  auto pipelines = std::make_unique<Pipelines>(policy, nullptr);
  ByProduct<int> adoptions;
  const auto changed = [&] {
    pipelines = std::make_unique<Pipelines>(policy, pipelines.get());
    std::vector<std::string> names;
    adoptions.Adopt(
        *pipelines, [](const PipelinePtr&) { return 0; },
        [&](int& count, const PipelinePtr& pipeline) {
          ++count;
          names.push_back(pipeline->name());
        });
    return names;
  };
  EXPECT_THAT(changed(), ElementsAre("ads", "default", "search"));
  policy.set_host_budget(0.5);
  EXPECT_THAT(changed(), ElementsAre());
  policy.mutable_products(1)->set_pinned_depth("base");
  EXPECT_THAT(changed(), ElementsAre("search"));
  (*policy.mutable_product_weights())["ads"] = 2;
  EXPECT_THAT(changed(), ElementsAre("ads"));
  policy.set_deadline_ms(100);
  EXPECT_THAT(changed(), ElementsAre("default", "search"));
  policy.mutable_products()->RemoveLast();
  EXPECT_THAT(changed(), ElementsAre());
  EXPECT_EQ(adoptions.Find(IdOfProduct("search")), nullptr);
  EXPECT_EQ(*adoptions.Find(IdOfProduct("ads")), 2);
}

// By product, in the order of names.
std::vector<ScorerSet> Held(const std::vector<std::string>& names, std::string_view own = kDefaultProduct) {
  const Inventory inventory = Inventory::Parse(names, own).value();
  EXPECT_EQ(Inventory::Parse(inventory.names()).value(), inventory);
  const Pipelines pipelines(ThreeProducts(), nullptr);
  std::vector<ScorerSet> held;
  for (const PipelinePtr& pipeline : pipelines.all()) held.push_back(inventory.Of(pipeline->catalog()));
  return held;
}

TEST(Inventory, BareNamesAreOfOneProduct) {
  EXPECT_THAT(Held({}), ElementsAre(0, 3, 0));
  EXPECT_THAT(Held({}, "ads"), ElementsAre(3, 0, 0));
  EXPECT_THAT(Held({"heavy"}), ElementsAre(0, 2, 0));
  EXPECT_THAT(Held({"heavy", "default/light"}, "ads"), ElementsAre(2, 1, 0));
  EXPECT_THAT(Held({"*/light", "search/*"}), ElementsAre(1, 1, 3));
  EXPECT_THAT(Held({"*/*"}), ElementsAre(3, 3, 3));
}

TEST(Inventory, APoolIsTheSameHoweverItIsSpelled) {
  const auto key = [](const std::vector<std::string>& names, const char* hardware) {
    return Inventory::Parse(names).value().KeyOn(hardware);
  };
  EXPECT_EQ(key({"light", "heavy"}, "cpu"), key({"default/heavy", "light", "light"}, "cpu"));
  EXPECT_EQ(key({}, "cpu"), key({"default/*"}, "cpu"));
  EXPECT_NE(key({"light"}, "cpu"), key({"light"}, "gpu"));
  EXPECT_NE(key({"light"}, "cpu"), key({"ads/light"}, "cpu"));
}

TEST(Inventory, NamesWhatItCannotRead) {
  for (const std::string name : {"ads/", "/light", "a/b/c"}) {
    EXPECT_THAT(Inventory::Parse(std::vector{name}).status().ToString(), HasSubstr(name));
  }
  EXPECT_THAT(Inventory::Parse(std::vector<std::string>(kMaxInventory + 1, "x")).status().ToString(),
              HasSubstr("4096"));
}

TEST(Pipelines, TellDefaultFromAProductThatIsNamedLikeItsFirstScorer) {
  wire::Policy policy;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
    deadline_ms: 180
    scorers { name: "light" item_cost_us: 1 }
    scorers { name: "medium" item_cost_us: 5 }
    depths { name: "base" stages { scorer: "light" items: 200 } }
    products {
      name: "light"
      scorers { name: "medium" item_cost_us: 5 }
      depths { name: "base" stages { scorer: "medium" items: 200 } }
    })",
                                                            &policy));
  const Pipelines alike(policy, nullptr);
  for (const PipelinePtr& pipeline : alike.all()) EXPECT_EQ(alike.WithLayout(pipeline->id()), pipeline);
  // A node that has seen that version and one that has not must agree on the next.
  policy.mutable_depths(0)->set_name("renamed");
  EXPECT_EQ(Pipelines(policy, &alike).Named("light")->id(), Pipelines(policy, nullptr).Named("light")->id());
}

}  // namespace
}  // namespace tariff
