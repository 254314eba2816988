// The time that is kept for a second host is never the baseline's.
#include <map>
#include <set>

#include "absl/strings/str_cat.h"
#include "failures/ward.h"

namespace tariff::lab {
namespace {

// Shows a test each request that a host begins.
class Carrier final : public Ranker {
 public:
  Carrier(Ranker& ranker, std::function<void(const v1::RankRequest&)> on_request)
      : ranker_(ranker), on_request_(std::move(on_request)) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  bool Resumes() const noexcept override { return true; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    on_request_(request);
    return ranker_.Begin(request, catalog);
  }

 private:
  Ranker& ranker_;
  std::function<void(const v1::RankRequest&)> on_request_;
};

// One request for a product with a short deadline hangs each ranker that it reaches.
size_t HostsHung(int deadline_ms, uint64_t seed, bool remote) {
  Scenario scenario = Script(3s, absl::StrCat(R"(
      handoffs = true
      classes.cpu = { lanes = 1, speed = { light = 3, medium = 3, large = 0, rerank = 0 } }
      classes.gpu = { lanes = 1, speed = { light = 0, medium = 0, large = 9, rerank = 9 } }
      products.feed = { salt = 1 }
      products.ads = { salt = 2, deadline_ms = )",
                                              deadline_ms, R"( }
      surfaces.home = { product = "feed", share = 0.5, value_median = 1, value_sigma = 0.1 }
      surfaces.ads = { product = "ads", share = 0.5, value_median = 20, value_sigma = 0.1 }
      regions.east = { hosts = { cpu = 4, gpu = 1 }, rate = 20, rtt_ms = { west = 10 } }
      regions.west = { hosts = { cpu = 4, gpu = 1 }, rate = 20 })"));
  scenario.seed = seed;
  std::map<std::string, std::unique_ptr<Patient>> patients;
  std::set<std::string> hung;
  bool sent = false;
  std::optional<uint64_t> poison;
  sim::Options options;
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    auto& patient = patients[HostName(config.region, config.hardware, config.number)];
    patient = std::make_unique<Patient>(ranker, lanes);
    patient->remote = remote;
    return MakeHost(std::move(config), network, *patient, *patient, ledger);
  };
  options.wrap_ranker = [&](const Node& host, Ranker& ranker) {
    return std::make_unique<Carrier>(ranker, [&, name = host.name](const v1::RankRequest& request) {
      if (sent && !poison && request.product() == "ads") poison = request.request_id();
      if (request.request_id() != poison) return;
      patients.at(name)->ailment = Ailment::kHangs;
      hung.insert(name);
    });
  };
  Trial trial(scenario, options);
  trial.run().RunUntil(2s);
  sent = true;
  trial.run().Finish();
  return hung.size();
}

TEST(FirstHosts, AShortRequestThatHangsRankersTakesThreeAtMost) {
  for (const int deadline_ms : {30, 50, 80}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      EXPECT_THAT(HostsHung(deadline_ms, seed, seed % 2 == 0), testing::AllOf(testing::Ge(1), testing::Le(3)))
          << deadline_ms << " " << seed;
    }
  }
}

}  // namespace
}  // namespace tariff::lab
