#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "sample_policy.h"
#include "tariff/policy/products.h"

namespace tariff {
namespace {

using ::testing::HasSubstr;

std::string Listing(const std::string& name, const std::string& more = "") {
  return absl::StrCat("[products.", name, "]\nscorers.s.item_cost_us = 1\ndepths.d.stages = [{ s = 5 }]\n",
                      more);
}

std::string FaultIn(const std::string& file) {
  return std::string(ParsePolicyPart(file, "f").status().message());
}

TEST(ProductFile, WhatIsShownReadsBack) {
  wire::Policy::Product ads = SampleProduct();
  ads.set_name("ads.v2");
  ads.set_pinned_depth("quick");
  ads.mutable_scorers(1)->set_disabled(true);
  ads.mutable_learning()->set_frozen_model(3);
  EXPECT_EQ(
      SerializeInOrder(std::get<wire::Policy::Product>(ParsePolicyPart(FormatProduct(ads), "f").value())),
      SerializeInOrder(ads));
  wire::Policy policy = SamplePolicy();
  SetTable(ads, policy);
  (*policy.mutable_product_weights())["ads.v2"] = 2.5;
  EXPECT_EQ(SerializeInOrder(ParsePolicy(FormatPolicy(policy), "f").value()), SerializeInOrder(policy));
  RemoveTable("default", policy);
  EXPECT_EQ(SerializeInOrder(ParsePolicy(FormatPolicy(policy), "f").value()), SerializeInOrder(policy));
}

TEST(ProductFile, NamesEachFaultAndItsLine) {
  EXPECT_EQ(FaultIn(absl::StrReplaceAll(kSampleProduct, {{"{ big = 20 }", "{ bog = 20 }"}})),
            "f:9: depths.full.stages: there is no scorer \"bog\"");
  EXPECT_THAT(FaultIn(absl::StrCat("host_budget = 1\n", kSampleProduct)),
              HasSubstr("f:1: host_budget: unknown key"));
  EXPECT_THAT(FaultIn(absl::StrReplaceAll(kSampleProduct, {{"\"ads\"", "\"a/b\""}})),
              HasSubstr("f:2: product: a name is"));
  EXPECT_THAT(FaultIn(kSamplePolicy + Listing("ads", "deadline_ms = 121")),
              HasSubstr("products.ads.deadline_ms: is 121, and can be at most the fleet's"));
  EXPECT_THAT(FaultIn(kSamplePolicy + Listing("default")), HasSubstr("is also given at the top level"));
  EXPECT_THAT(ParsePolicy(kSampleProduct, "f").status().ToString(), HasSubstr("the fleet's is needed here"));
}

TEST(ProductFile, RefusesOneProductTooMany) {
  std::string file = kSamplePolicy;
  for (int product = 1; product < kMaxProducts; ++product) file += Listing(absl::StrCat("p", product));
  EXPECT_EQ(FaultIn(file), "");
  EXPECT_THAT(FaultIn(file + Listing("more")), HasSubstr("at most 1024, not 1025"));
}

}  // namespace
}  // namespace tariff
