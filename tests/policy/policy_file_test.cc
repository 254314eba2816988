#include "tariff/policy/file/policy_file.h"

#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>

#include "absl/strings/str_replace.h"
#include "policy/sample_policy.h"
#include "tariff/economy/random.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using google::protobuf::util::MessageDifferencer;
using testing::HasSubstr;
using testing::StartsWith;

std::string Edited(const std::string& from, const std::string& to) {
  std::string text = kSamplePolicy;
  return text.replace(text.find(from), from.size(), to);
}

TEST(PolicyFile, KeepsTheFilesOrderAndFillsDefaults) {
  const wire::Policy policy = SamplePolicy();
  EXPECT_EQ(policy.scorers(0).name(), "small");
  EXPECT_EQ(policy.depths(1).name(), "wide");
  EXPECT_EQ(policy.regions(0).name(), "west");
  EXPECT_EQ(policy.regions(0).budget(), 0.9);
  EXPECT_EQ(policy.regions(1).budget(), 0.5);
  EXPECT_EQ(policy.classes(0).lanes(), 1);
  EXPECT_EQ(policy.fleet_budget(), 1);
  EXPECT_FALSE(policy.has_max_abroad_share());
  EXPECT_EQ(policy.cells(1).pools(0).first(), 4);
}

TEST(PolicyFile, ReadsAFileAsWindowsSavesIt) {
  const std::string saved = "\xEF\xBB\xBF" + absl::StrReplaceAll(kSamplePolicy, {{"\n", " \r\n\r\n"}});
  EXPECT_TRUE(MessageDifferencer::Equals(ParsePolicy(saved, "f").value(), SamplePolicy()));
}

TEST(PolicyFile, WritesLearningsSettingsAsItReadsThem) {
  for (const std::string table :
       {"enabled = false\nfrozen_model = 0", "judge = { scorer = 'big', items = 5 }",
        "explore_share = 0\nholdout = { depth = 'wide', share = 0.01 }"}) {
    const wire::Policy policy = ParsePolicy(kSamplePolicy + ("[learning]\n" + table), "f").value();
    EXPECT_TRUE(policy.has_learning());
    EXPECT_TRUE(MessageDifferencer::Equals(ParsePolicy(FormatPolicy(policy), "f").value(), policy)) << table;
  }
}

TEST(PolicyFile, TakesOneCallOnlyForALoneScorerWithOneStage) {
  const auto with = [](const std::string& keys, const std::string& more = "") {
    return ParsePolicy(absl::StrCat("format = 1\nclasses.a.lanes = 1\nregions.r.hosts = { a = 1 }\n",
                                    "scorers.s = { item_cost_us = 1, ", keys, " }\n",
                                    "depths.quick = { stages = [{ s = 10 }] }\n", more),
                       "f");
  };
  const wire::Policy policy = with("one_call = true, second_calls = false").value();
  EXPECT_TRUE(policy.scorers(0).one_call() && policy.scorers(0).no_second_calls());
  EXPECT_TRUE(MessageDifferencer::Equals(ParsePolicy(FormatPolicy(policy), "f").value(), policy));
  EXPECT_THAT(with("second_calls = false").status().ToString(), HasSubstr("needs one_call"));
  EXPECT_THAT(with("one_call = true", "scorers.t = { item_cost_us = 1 }").status().ToString(),
              HasSubstr("only scorer"));
  EXPECT_THAT(
      with("one_call = true", "depths.two = { stages = [{ s = 10 }, { s = 5 }] }").status().ToString(),
      HasSubstr("more than one stage"));
}

TEST(PolicyFile, ReadsTheShippedExample) {
  EXPECT_EQ(LoadPolicyFile(TARIFF_SOURCE_DIR "/deploy/policy.toml").value().depths_size(), 25);
}

TEST(PolicyFile, NamesWhyAFileCannotBeRead) {
  EXPECT_EQ(LoadPolicyFile("/no/such.toml").status().message(),
            "cannot read /no/such.toml: No such file or directory");
  EXPECT_EQ(LoadPolicyFile("/").status().message(), "cannot read /: Is a directory");
  EXPECT_THAT(LoadPolicyFile("/dev/zero").status().ToString(), HasSubstr("is over"));
}

TEST(PolicyFile, TakesOnlyMatchersThatCanBeDialled) {
  const auto with = [](const std::string& address) {
    return ParsePolicy(Edited("a:1", address), "f").status();
  };
  for (const char* good :
       {"10.0.0.1:7100", "m_0.East-1.example.:7100", "[::1]:7100", "[fe80::1%eth0]:7100"}) {
    EXPECT_EQ(with(good), absl::OkStatus());
  }
  for (const char* bad :
       {"https://10.0.0.1:7100", "dns:///a:7100", "a/b:7100", "::1:7100", "[a]:7100", "a:1:7100",
        "10.0.0.256:7100", "10.0.0.010:7100", "10.0.1:7100", "a..b:7100", "7100", "a:0"}) {
    EXPECT_THAT(with(bad).ToString(), HasSubstr("cells.west-0.matchers: ")) << bad;
  }
}

TEST(PolicyFile, AStoredPolicyWithSuchAMatcherStillOpens) {
  wire::Policy policy = SamplePolicy();
  policy.mutable_cells(0)->set_matchers(0, "https://10.0.0.1:7100");
  EXPECT_TRUE(Snapshot::Make(FirstState(policy)).ok());
}

TEST(PolicyFile, RejectsWithFileLineAndCause) {
  struct Case {
    const char* from;
    const char* to;
    const char* error;
  };
  const auto cases = std::to_array<Case>({
      {"format = 1", "", "f:1: format: is missing"},
      {"format = 1", "format = 2", "f:1: format: this release reads only format 1"},
      {"120", "", "f:2: "},
      {"120", "nan", "f:2: deadline_ms: must be from 1 to 60000, not nan"},
      {"120", "\"120\"", "f:2: deadline_ms: must be a number"},
      {"120", "true", "f:2: deadline_ms: must be a number"},
      {"deadline_ms", "deadline", "f:2: deadline: unknown key"},
      {"deadline_ms = 120", "disabled = [\"small\"]", "f:2: disabled: the baseline needs small"},
      {"deadline_ms = 120", "disabled = [\"huge\"]", "f:2: disabled: there is no scorer \"huge\""},
      {"deadline_ms = 120", "disabled = \"big\"", "f:2: disabled: must be a list"},
      {"deadline_ms = 120", "drained = [\"west/odd/6\"]", "f:2: drained: there is no region, cell or host"},
      {"deadline_ms = 120", "drained = [\"north/old/5\"]", "f:2: drained: there is no region, cell or host"},
      {"deadline_ms = 120", "retired = [\"west-0\"]", "f:2: retired: west-0 is still among the cells"},
      {"deadline_ms = 120", "learning.explore_share = 2",
       "f:2: learning.explore_share: must be from 0 to 0.5"},
      {"deadline_ms = 120", "learning.holdout = { depth = 'odd', share = 0.1 }",
       "f:2: learning.holdout.depth: there is no"},
      {"deadline_ms = 120", "learning.judge = { scorer = 'odd', items = 5 }",
       "f:2: learning.judge: no depth has a scorer"},
      {"deadline_ms = 120", "shadow = true", "f:2: shadow: needs a pinned depth"},
      {"deadline_ms = 120", "pinned_depth = 'deep'\ndisabled = ['big']", "f:2: pinned_depth: deep needs big"},
      {"deadline_ms = 120", "price_floors = { west = 1 }", "f:2: price_floors.west: the key must be"},
      {"deadline_ms = 120", "price_floors = { '*/odd' = 1 }",
       "f:2: price_floors.\"*/odd\": there is no class"},
      {"deadline_ms = 120", "price_floors = { '*/*' = -1 }", "f:2: price_floors.\"*/*\": must be from 0"},
      {"deadline_ms = 120", "surface_weights = { ads = inf }", "f:2: surface_weights.ads: must be from 0"},
      {"item_cost_us = 200", "", "f:5: scorers.big.item_cost_us: is missing"},
      {"item_cost_us = 200", "item_cost_us = 200, max_item_cost_us = 199",
       "f:5: scorers.big.max_item_cost_us: is an upper bound, so it must be at least item_cost_us, which is "
       "200"},
      {"item_cost_us = 200", "item_cost_us = 0", "f:5: scorers.big.item_cost_us: must be from"},
      {"100 }]", "100 }], quality = 2", "f:8: depths.wide.quality: is missing"},
      {"400 }] }", "400 }], quality = 2 }", "f:7: depths.base.quality: is missing"},
      {"400 }] }", "100 }] }", "f:8: depths.wide: has the same stages as base"},
      {"400 }] }", "50 }] }", "f:8: depths.wide: must begin with the work of the baseline"},
      {"big = 50", "big = 500", "f:9: depths.deep.stages: big can score 1 to 400 items here, not 500"},
      {"big = 50", "huge = 50", "f:9: depths.deep.stages: there is no scorer \"huge\""},
      {"{ big = 50 }", "50", "f:9: depths.deep.stages: each must be { SCORER = ITEMS }"},
      {"[classes.old]", "[classes.\"o/ld\"]", "f:10: classes.\"o/ld\": a name is"},
      {"lanes = 2", "lanes = 1.5", "f:12: classes.new.lanes: must be a whole number"},
      {"lanes = 2", "lanes = 0", "f:12: classes.new.lanes: must be from 1"},
      {"big = 3", "big = 0", "f:13: classes.new.speed.big: must be from"},
      {"rtt_ms = { east = 60 }", "", "f:16: regions.east.rtt_ms.west: the round trip is given by neither"},
      {"budget = 0.5", "rtt_ms = { west = 50 }", "f:17: regions.east.rtt_ms.west: is 50, but west says 60"},
      {"budget = 0.5", "budget = 50", "f:17: regions.east.budget: must be above 0 and at most 1, not 50"},
      {"[cells.west-0]", "[cells.west]", "f:18: cells.west: a region has the same name"},
      {"region = \"west\"", "region = \"north\"", "f:19: cells.west-0.region: there is no region \"north\""},
      {", \"a:2\"", "", "f:20: cells.west-0.matchers: there must be 2"},
      {"a:2", "a", "f:20: cells.west-0.matchers: \"a\" is not HOST:PORT"},
      {"a:2", "a'b:2", R"(f:20: cells.west-0.matchers: "a\'b:2" is not HOST:PORT)"},
      {"a:2", "a:65536", "f:20: cells.west-0.matchers: \"a:65536\" is not HOST:PORT"},
      {"b:1", "a:1", "f:24: cells.west-1.matchers: another matcher has the address"},
      {"first = 4", "first = 3", "f:25: cells.west-1.hosts.old: west/old/3 is also in the cell west-0"},
      {"first = 4", "first = 4294967295", "f:25: cells.west-1.hosts.old: host numbers end at"},
      {"old = 10", "old = 5000", "f:29: cells.east-0.hosts: there must be 1 to 4096"},
  });
  for (const Case& bad : cases) {
    const absl::Status status = ParsePolicy(Edited(bad.from, bad.to), "f").status();
    EXPECT_THAT(std::string(status.message()), StartsWith(bad.error));
  }
}

TEST(PolicyFile, WhatIsWrittenReadsBackTheSame) {
  Random random(7);
  const auto coin = [&] { return random.Uniform() < 0.5; };
  for (int round = 0; round < 200; ++round) {
    wire::Policy policy = SamplePolicy();
    policy.set_host_budget(1 - random.Uniform());
    policy.set_sample_share(random.Uniform() * 1e-9);
    policy.mutable_scorers(1)->set_disabled(coin());
    if (coin()) policy.set_max_abroad_share(coin() ? 0 : random.Uniform());
    if (coin()) (*policy.mutable_surface_weights())["v1.ads"] = random.Uniform() * 1e6;
    if (coin()) policy.add_drained("west/old/5");
    if (coin()) policy.add_retired("gone");
    if (coin()) policy.set_pinned_depth("wide");
    policy.set_shadow(!policy.pinned_depth().empty() && coin());
    for (auto& depth : *policy.mutable_depths()) depth.set_quality(coin() ? 0 : random.Uniform());
    wire::Policy::PriceFloor& floor = *policy.add_price_floors();
    floor.set_region(coin() ? "" : "east");
    floor.set_hardware(coin() ? "" : "new");
    floor.set_price(random.Uniform() * 1e12);
    const absl::StatusOr<wire::Policy> read = ParsePolicy(FormatPolicy(policy), "written");
    ASSERT_TRUE(read.ok()) << read.status();
    ASSERT_TRUE(MessageDifferencer::Equals(*read, policy)) << FormatPolicy(policy);
  }
}

}  // namespace
}  // namespace tariff
