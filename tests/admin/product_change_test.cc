#include "tariff/admin/product_change.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "policy/sample_policy.h"
#include "tariff/admin/change.h"
#include "tariff/admin/permission.h"
#include "tariff/policy/products.h"

namespace tariff {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Request = wire::ChangeRequest;

Request Applying(const std::string& file, bool exact = false) {
  const PolicyPart part = ParsePolicyPart(file, "file").value();
  Request request;
  if (const auto* table = std::get_if<wire::Policy::Product>(&part)) {
    request.set_product(table->name());
    *request.mutable_apply_product()->mutable_table() = *table;
    request.mutable_apply_product()->set_exact(exact);
  } else {
    *request.mutable_apply()->mutable_policy() = std::get<wire::Policy>(part);
    request.mutable_apply()->set_exact(exact);
  }
  return request;
}

Request Pinning(const std::string& product, const std::string& depth) {
  Request request;
  request.set_product(product);
  request.mutable_pin()->set_depth(depth);
  return request;
}

Request Removing(const std::string& product) {
  Request request;
  request.set_product(product);
  request.mutable_remove_product();
  return request;
}

class ProductChange : public testing::Test {
 protected:
  ProductChange() { Make(Applying(kSampleProduct)); }

  wire::ChangeResult Make(const Request& request) { return Edit(request, policy).value(); }
  std::string Failure(const Request& request) {
    return std::string(Edit(request, policy).status().message());
  }
  wire::Policy::Product Table(const std::string& name) const { return FindProduct(policy, name).value(); }

  wire::Policy policy = SamplePolicy();
};

TEST_F(ProductChange, AddingAndRemovingOneLeavesTheRestAsItWas) {
  EXPECT_EQ(TableDigest(policy, "default"), TableDigest(SamplePolicy(), "default"));
  Make(
      Applying(absl::StrCat(kSamplePolicy, "[product_weights]\nads = 2\n[shares]\n\"product/ads\" = 0.5\n")));
  Make(Removing("ads"));
  EXPECT_EQ(SerializeInOrder(policy), SerializeInOrder(SamplePolicy()));
  EXPECT_EQ(Failure(Removing("default")), "no product would be left");
  EXPECT_EQ(Failure(Removing("ads")), "there is no product \"ads\"; the policy has default");
}

TEST_F(ProductChange, TheFleetsFileKeepsProductsThatItLacks) {
  EXPECT_THAT(Make(Applying(kSamplePolicy)).kept(), ElementsAre("the product ads"));
  EXPECT_THAT(Failure(Applying(absl::StrCat(kSamplePolicy, "[product_weights]\nadds = 2\n"))),
              HasSubstr("no product \"adds\""));
  Make(Applying(kSamplePolicy, /*exact=*/true));
  EXPECT_EQ(Tables(policy).size(), 1U);
}

TEST_F(ProductChange, NeitherFileFailsForASpeedInTheOther) {
  Request fleet = Applying(kSamplePolicy);
  fleet.mutable_apply()->mutable_policy()->mutable_classes()->RemoveLast();
  fleet.mutable_apply()->mutable_policy()->mutable_cells(0)->mutable_pools()->RemoveLast();
  Make(fleet);
  EXPECT_TRUE(Table("ads").scorers(1).speed().empty());
  Make(Applying(kSamplePolicy, /*exact=*/true));
  Make(
      Applying("format = 1\nproduct = 'default'\nscorers.small.item_cost_us = 1\ndepths.only.stages = [{ "
               "small = 9 }]"));
  EXPECT_TRUE(policy.classes(1).speed().empty());
}

TEST_F(ProductChange, PinsGoByProductAndOutlastAnApply) {
  Make(Pinning("ads", "quick"));
  EXPECT_EQ(policy.pinned_depth(), "");
  EXPECT_THAT(Make(Applying(kSampleProduct)).kept(), ElementsAre("the pin of ads to quick"));
  Make(Applying(kSampleProduct, /*exact=*/true));
  EXPECT_EQ(Table("ads").pinned_depth(), "");
  Make(Pinning(kEach, kEach));
  EXPECT_EQ(policy.pinned_depth(), "base");
  EXPECT_EQ(Table("ads").pinned_depth(), "quick");
  EXPECT_EQ(Failure(Pinning("ads", "base")), "products.ads.pinned_depth: there is no depth \"base\"");
}

TEST_F(ProductChange, AScorerIsDisabledInOneProductOrInAll) {
  Request request;
  request.set_product("ads");
  request.mutable_disabled()->add_names("big");
  Make(request);
  EXPECT_TRUE(Table("ads").scorers(1).disabled());
  EXPECT_FALSE(policy.scorers(1).disabled());
  request.set_product(kEach);
  Make(request);
  EXPECT_TRUE(policy.scorers(1).disabled());
}

TEST_F(ProductChange, AConditionIgnoresOtherProducts) {
  Request request = Pinning("ads", "quick");
  request.set_if_product(TableDigest(policy, "ads"));
  const auto propose = [&] {
    return Propose(*Snapshot::Make(FirstState(policy)).value(), request, "ads/ann");
  };
  Make(Pinning("", "base"));
  EXPECT_THAT(propose().value().change.products(), ElementsAre("ads"));
  Make(Pinning("ads", "full"));
  EXPECT_TRUE(absl::IsFailedPrecondition(propose().status()));
}

TEST_F(ProductChange, ATeamMayChangeOnlyItsOwnTable) {
  const auto may = [](const Request& change) {
    wire::AdminRequest request;
    *request.mutable_change() = change;
    return MayAsk({Credential::Kind::kTeam, "ads/ann"}, request).ok();
  };
  EXPECT_TRUE(may(Applying(kSampleProduct)));
  EXPECT_TRUE(may(Pinning("ads", "quick")));
  for (const char* other : {"", "default", "ad", "ads2", kEach}) EXPECT_FALSE(may(Pinning(other, "base")));
  EXPECT_FALSE(may(Removing("ads")));
  Request fleet = Applying(kSamplePolicy);
  fleet.set_product("ads");
  EXPECT_FALSE(may(fleet));
  Request mislabelled = Applying(kSampleProduct);
  mislabelled.mutable_apply_product()->mutable_table()->set_name("default");
  EXPECT_THAT(Failure(mislabelled), HasSubstr("its table is that of \"default\""));
}

}  // namespace
}  // namespace tariff
