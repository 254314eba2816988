// Products learn apart: what is done to one drops nothing of another's.
#include "absl/strings/str_cat.h"
#include "control/small_fleet.h"
#include "tariff/policy/products.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {
namespace {

using testing::HasSubstr;

class ProductEdits : public SmallFleet {
 protected:
  explicit ProductEdits(int idle_products = 0) : SmallFleet(Settings(idle_products)) { RunFor(25s); }

  static std::string Settings(int idle_products) {
    std::string text = R"(value_model = "none"
      outcomes = { share = 1, delay_s = 1, noise = 0.2 }
      surfaces.feed = { product = "default", share = 0.5, value_median = 1, value_sigma = 0.9 }
      surfaces.ads = { product = "ads", share = 0.5, value_median = 1, value_sigma = 0.9 }
      products.default = { salt = 1 }
      products.ads = { salt = 2, without = ["rerank"] }
    )";
    for (int number = 0; number < idle_products; ++number)
      absl::StrAppend(&text, "products.idle", number, " = { salt = ", 3 + number, " }\n");
    return text;
  }

  wire::AdminResponse Edit(const std::string& product, absl::FunctionRef<void(wire::Policy::Product&)> edit) {
    wire::AdminRequest request;
    request.mutable_change()->set_product(product);
    edit(*request.mutable_change()->mutable_apply_product()->mutable_table() =
             TableOf(store().newest()->policy(), product).value_or(wire::Policy::Product()));
    return Ask(request);
  }
  wire::AdminResponse Freeze(const std::string& product, uint64_t model) {
    wire::AdminRequest request;
    request.mutable_change()->set_product(product);
    request.mutable_change()->mutable_freeze()->set_model(model);
    return Ask(request);
  }
  // The mean over the gateways.
  double InForce(const std::string& product) {
    return run_.fleet().Scrape(Kind::kGateway).Sum("tariff_gateway_product_model", product) /
           static_cast<double>(All(Kind::kGateway).size());
  }
  wire::Model NewestStored(const std::string& product) {
    wire::AdminRequest request;
    request.mutable_models()->set_product(product);
    const wire::StoredModels stored = Ask(request).models();
    wire::Model model;
    EXPECT_TRUE(!stored.models().empty() && model.ParseFromString(stored.models(0)));
    return model;
  }
  // Of `default`.
  uint64_t Outcomes() { return StatusAt(coordinators_[0]).learning().outcomes(); }
};

TEST_F(ProductEdits, AChangeOfDepthsDropsOnlyThatProductsSamples) {
  const auto drop_depth = [](auto& table) { table.mutable_depths()->RemoveLast(); };
  const uint64_t before = Outcomes();
  ASSERT_GT(before, 2000);
  ASSERT_TRUE(Edit("ads", drop_depth).has_changed());
  RunFor(3s);
  EXPECT_GT(Outcomes(), before + 200);
  ASSERT_TRUE(Edit("default", drop_depth).has_changed());
  RunFor(3s);
  EXPECT_LT(Outcomes(), 300);
}

TEST_F(ProductEdits, EachHasItsOwnStoredModelsAndFreeze) {
  EXPECT_EQ(NewestStored("ads").product(), "ads");
  EXPECT_EQ(NewestStored("ads").scorers_size(), 3);
  EXPECT_EQ(NewestStored("default").scorers_size(), 4);
  EXPECT_THAT(Freeze("ads", 1000).error(), HasSubstr("no model 1000 of ads"));
  ASSERT_TRUE(Freeze("default", 0).has_changed());
  RunFor(3s);
  EXPECT_EQ(InForce("default"), 0);
  EXPECT_GT(InForce("ads"), 0);
}

TEST_F(ProductEdits, OneThatIsRemovedAndReturnsTakesUpItsModel) {
  const wire::Policy::Product table = TableOf(store().newest()->policy(), "ads").value();
  const double before = InForce("ads");
  ASSERT_GT(before, 1);
  wire::AdminRequest request;
  request.mutable_change()->set_product("ads");
  request.mutable_change()->mutable_remove_product();
  ASSERT_TRUE(Ask(request).has_changed());
  RunFor(2s);
  ASSERT_EQ(InForce("ads"), 0);
  ASSERT_TRUE(Edit("ads", [&](auto& none) { none = table; }).has_changed());
  RunFor(2s);
  EXPECT_GE(InForce("ads"), before);
}

class AmongManyProducts : public ProductEdits {
 protected:
  AmongManyProducts() : ProductEdits(148) {}
};

TEST_F(AmongManyProducts, OneLearnsInItsTurnsAndItsFreezeWaitsForNone) {
  ASSERT_GT(InForce("ads"), 0);
  ASSERT_TRUE(Freeze("ads", 0).has_changed());
  RunFor(1500ms);
  EXPECT_EQ(InForce("ads"), 0);
  EXPECT_GT(InForce("default"), 0);
}

}  // namespace
}  // namespace tariff
