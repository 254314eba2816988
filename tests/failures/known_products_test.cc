// Open bugs of fleets whose hosts hold different products.
#include <optional>
#include <string>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "failures/clinic.h"
#include "failures/known.h"

namespace tariff::lab {
namespace {

// A product, and a surface of the same name and number.
std::string ProductAndSurface(int number, const std::string& name, double share, double value = 1) {
  return absl::StrFormat(R"(
      products.%1$s = { salt = %2$d }
      surfaces.%1$s = { product = "%1$s", share = %3$f, value_median = %4$f, value_sigma = 0.3 }
  )",
                         name, number, share, value);
}

// At a speed of 1 a baseline takes 3 ms.
std::string Class(const std::string& name, const std::string& products, double speed = 1) {
  return absl::StrFormat(
      "classes.%1$s = { lanes = 1, speed = { light = %3$f, medium = %3$f, large = %3$f, rerank = %3$f }, "
      "products = [%2$s] }\n",
      name, products, speed);
}

// Of a surface's requests from `from` on.
double ShareOf(const Trial& trial, int surface, Duration from, bool (*counts)(const RecordRow&)) {
  double all = 0;
  double counted = 0;
  for (const RecordRow& row : trial.records()) {
    if (row.request.surface != surface || row.request.due < from) continue;
    ++all;
    counted += counts(row) ? 1 : 0;
  }
  EXPECT_GT(all, 0);
  return counted / all;
}

bool IsUnanswered(const RecordRow& row) { return row.outcome != RecordRow::Outcome::kAnswered; }
bool HasAModel(const RecordRow& row) { return row.model > 0; }

// Ten products on 40 hosts. If they are `apart`, each has four of its own, and lies in one shard.
std::string TenProducts(bool apart) {
  std::string fleet;
  std::string hosts;
  for (int number = 0; number < 10; ++number) {
    const std::string name = absl::StrCat("p", number);
    fleet += ProductAndSurface(number, name, 0.1);
    if (!apart) continue;
    fleet += Class(name, absl::StrCat("\"", name, "\""));
    absl::StrAppend(&hosts, number > 0 ? ", " : "", name, " = 4");
  }
  return absl::StrCat(fleet, "disabled = [\"medium\", \"large\", \"rerank\"]\nregions.east = { hosts = { ",
                      apart ? hosts : "gen2 = 40", " }, rate = 300 }");
}

// Callers reach only the first gateway, as plain ones do, and at 12 s that loses its link to a matcher.
int64_t RefusedThroughACutLink(bool apart) {
  Trial trial(Script(20s, TenProducts(apart)));
  const NodeId gateway = trial.Find(Kind::kGateway);
  const NodeId other = trial.Find(Kind::kGateway, 1);
  const Layout& layout = trial.run().fleet().layout();
  std::optional<NodeId> matcher;
  const auto lost = [&](sim::MachineId from, sim::MachineId to) {
    const bool caller = from >= layout.size() || !layout.nodes[from].IsProcess();
    return (caller && to == other) || (from == gateway && to == matcher);
  };
  const auto loss = [&](sim::MachineId from, sim::MachineId to) {
    return lost(from, to) || lost(to, from) ? 1.0 : 0.0;
  };
  trial.engine().paths().SetLoss(loss);
  trial.run().RunUntil(12s);
  matcher = trial.WorkingMatcher();
  trial.engine().paths().SetLoss(loss);
  trial.run().RunUntil(19s);
  const bool healthy = trial.Serving(gateway);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(8s, 11s), 0);
  // A balancer would avoid an unhealthy one.
  return healthy ? trial.Unanswered(15s) : 0;
}

TEST(KnownBugOfProductsInOneShard, AHealthyGatewayRefusesThemOverOneCutLink) {
  EXPECT_EQ(RefusedThroughACutLink(/*apart=*/false), 0);
  const int64_t refused = RefusedThroughACutLink(/*apart=*/true);
  KNOWN_TO_FAIL(EXPECT_EQ(refused, 0));
}

int64_t RefusedByAMatchersPause(bool apart) {
  Trial trial(Script(16s, TenProducts(apart)));
  trial.run().RunUntil(12s);
  const NodeId matcher = trial.WorkingMatcher();
  trial.engine().Pause(matcher);
  trial.run().RunUntil(15s);
  trial.engine().Resume(matcher);
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(8s, 11s), 0);
  return trial.Unanswered(11s);
}

TEST(KnownBugOfProductsInOneShard, AMatchersPauseRefusesThem) {
  EXPECT_LE(RefusedByAMatchersPause(/*apart=*/false), 2);
  const int64_t refused = RefusedByAMatchersPause(/*apart=*/true);
  KNOWN_TO_FAIL(EXPECT_LE(refused, 2));
}

// `batch` has a share of 0.1, overstates its values, and floods the two hosts of `feed`.
double RefusedBesideATenant(bool idle_pool) {
  std::string fleet = ProductAndSurface(0, "feed", 0.12) +
                      ProductAndSurface(1, "batch", idle_pool ? 0.85 : 0.88, 50) +
                      Class("shared", R"("feed", "batch")", 0.3);
  if (idle_pool) fleet += ProductAndSurface(2, "ads", 0.03) + Class("idle", R"("ads")", 0.3);
  sim::Options options;
  options.edit_policy = [](wire::Policy& policy) { (*policy.mutable_shares())["product/batch"] = 0.1; };
  Trial trial(
      Script(12s, absl::StrCat(
                      fleet,
                      "disabled = [\"medium\", \"large\", \"rerank\"]\nregions.east = { hosts = { shared = 2",
                      idle_pool ? ", idle = 4" : "", " }, rate = 350 }")),
      options);
  trial.Finish();
  return ShareOf(trial, 0, 5s, IsUnanswered);
}

TEST(KnownBugOfProducts, ATenantBorrowsLanesThatItCannotUse) {
  EXPECT_LT(RefusedBesideATenant(/*idle_pool=*/false), 0.05);
  const double refused = RefusedBesideATenant(/*idle_pool=*/true);
  KNOWN_TO_FAIL(EXPECT_LT(refused, 0.05));
}

// `feed` has three hosts to itself, and `batch` floods three others.
double DeepBesideAFlood(const std::string& flooded_products) {
  Trial trial(Script(12s, ProductAndSurface(0, "feed", 0.01) + ProductAndSurface(1, "batch", 0.99, 20) +
                              Class("own", R"("feed")") + Class("flooded", flooded_products) +
                              "regions.east = { hosts = { own = 3, flooded = 3 }, rate = 2000 }"));
  trial.Finish();
  return ShareOf(trial, 0, 5s, HasAModel);
}

TEST(KnownBugOfProducts, AFloodTakesTheDepthFromAnothersIdleHosts) {
  EXPECT_GT(DeepBesideAFlood(R"("batch")"), 0.5);
  const double deep = DeepBesideAFlood(R"("batch", "feed")");
  KNOWN_TO_FAIL(EXPECT_GT(deep, 0.5));
}

// From 6 s on, each of the four hosts of `feed` in turn fails for 2 s.
double RefusedBeside(Symptom of_ads) {
  std::optional<Trial> trial;
  bool begun = false;
  sim::Options options;
  options.wrap_ranker = [&](const Node& host, Ranker& ranker) {
    return std::make_unique<SickRanker>(
        ranker, [&, turn = 6s + host.number * 4s](const v1::RankRequest& request) {
          const Duration now = begun ? trial->run().now() : 0s;
          if (request.product() == "ads") return now > 2s ? of_ads : Symptom::kNone;
          return now >= turn && now < turn + 2s ? Symptom::kFails : Symptom::kNone;
        });
  };
  trial.emplace(Script(20s, ProductAndSurface(0, "feed", 0.3) + ProductAndSurface(1, "ads", 0.7) +
                                Class("feed", R"("feed")") + Class("ads", R"("ads")") +
                                "regions.east = { hosts = { feed = 4, ads = 4 }, rate = 370 }"),
                options);
  begun = true;
  trial->Finish();
  return ShareOf(*trial, 0, 6s, IsUnanswered);
}

TEST(KnownBugOfProducts, OnesErrorsUseUpAnothersResends) {
  EXPECT_EQ(RefusedBeside(Symptom::kNone), 0);
  const double refused = RefusedBeside(Symptom::kFails);
  KNOWN_TO_FAIL(EXPECT_EQ(refused, 0));
}

// Ten products have processors of their own, and share one accelerator. Counts those that seldom reach it.
int ProductsWithoutDepth(int hosts_each) {
  std::string fleet = R"(
      handoffs = true
      cell_hosts = 25
      classes.card = { lanes = 1, speed = { light = 0, medium = 40, large = 40, rerank = 40 } }
  )";
  std::string hosts = "card = 1";
  for (int number = 0; number < 10; ++number) {
    const std::string name = absl::StrCat("p", number);
    fleet += ProductAndSurface(number, name, 0.1);
    absl::StrAppendFormat(&fleet, R"(
        classes.%1$s = { lanes = 1, speed = { light = 1, medium = 0, large = 0, rerank = 0 }, products = ["%1$s"] }
    )",
                          name);
    absl::StrAppend(&hosts, ", ", name, " = ", hosts_each);
  }
  Trial trial(Script(25s, absl::StrCat(fleet, "regions.east = { hosts = { ", hosts, " }, rate = 60 }")));
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(15s), 0);
  int without = 0;
  for (int surface = 0; surface < 10; ++surface)
    without += ShareOf(trial, surface, 15s, HasAModel) < 0.5 ? 1 : 0;
  return without;
}

TEST(KnownBugOfProducts, GroupsKeepThemFromAnIdleAccelerator) {
  EXPECT_EQ(ProductsWithoutDepth(3), 0);
  const int without = ProductsWithoutDepth(4);
  KNOWN_TO_FAIL(EXPECT_EQ(without, 0));
}

// Two hosts hold `ads`. One is sick from 4 s to 12 s, and the other turns busy at 14 s. A third pauses
// meanwhile.
double RefusedBesideAMendedHost(double budget) {
  std::optional<Trial> trial;
  bool begun = false;
  sim::Options options;
  options.wrap_ranker = [&](const Node& host, Ranker& ranker) {
    return std::make_unique<SickRanker>(ranker, [&, name = host.name](const v1::RankRequest&) {
      const Duration now = begun ? trial->run().now() : 0s;
      if (name == "east/both/0" && now >= 14s) return Symptom::kBusy;
      if (name != "east/both/1" || now < 4s || now >= 12s) return Symptom::kNone;
      return now < 6s ? Symptom::kRejects : Symptom::kFails;
    });
  };
  Scenario scenario = Script(
      26s,
      absl::StrCat(ProductAndSurface(0, "feed", 0.7, 10), ProductAndSurface(1, "ads", 0.3, 10),
                   Class("both", R"("feed", "ads")"), Class("feed", R"("feed")"),
                   "deadline_ms = 800\ndisabled = [\"medium\", \"large\", \"rerank\"]\nfleet_budget = ",
                   budget, "\nregions.east = { hosts = { both = 2, feed = 2 }, rate = 70 }"),
      R"({ at_s = 9, do = "pause", class = "feed", fraction = 0.5, for_s = 1 })");
  trial.emplace(scenario, options);
  begun = true;
  trial->Finish();
  return ShareOf(*trial, 1, 16s, IsUnanswered);
}

TEST(KnownBugOfProducts, AMendedHostRestsUnderACapWhileItsProductIsRefused) {
  EXPECT_LT(RefusedBesideAMendedHost(/*budget=*/1), 0.05);
  const double refused = RefusedBesideAMendedHost(/*budget=*/0.6);
  KNOWN_TO_FAIL(EXPECT_LT(refused, 0.05));
}

}  // namespace
}  // namespace tariff::lab
