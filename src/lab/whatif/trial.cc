#include "lab/whatif/trial.h"

#include <algorithm>
#include <cmath>

#include "fennel/catalog.h"
#include "fennel/quality_table.h"
#include "lab/sim/simulation.h"

namespace tariff::lab::whatif {
namespace {

// Scores nothing, and reports the quality that its depth is expected to have.
class ExpectedRanking final : public fennel::Ranking {
 public:
  ExpectedRanking(const v1::RankRequest& request, double history, const Catalog& catalog,
                  const fennel::Qualities& qualities)
      : fennel::Ranking({.request_id = request.request_id(), .history = history}, catalog),
        qualities_(qualities) {}

  void Open(const Depth& /*depth*/, int /*stage*/) override {}
  absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }
  Ranked Conclude(const Depth& depth) override {
    return {{}, {}, qualities_[&depth - catalog().depths().data()]};
  }

 private:
  fennel::Qualities qualities_;
};

// A ranker that is as good as a value model says, for a model that does not exist yet.
class ImaginedRanker final : public Ranker {
 public:
  explicit ImaginedRanker(const fennel::Bias& bias) { model_.SetBias(bias); }

  std::vector<std::string> Scorers() const override { return {}; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (std::exchange(layout_, catalog.layout()) != catalog.layout()) model_.Adopt(catalog);
    fennel::Qualities qualities{};
    std::array<float, fennel::kScorerCount> costs{};
    if (const absl::Status status = model_.Estimate(request, qualities, costs); !status.ok()) return status;
    return std::make_unique<ExpectedRanking>(request, fennel::ReadFeatures(request)->history, catalog,
                                             qualities);
  }

 private:
  fennel::ValueModel model_;
  uint64_t layout_ = 0;
};

sim::Options OptionsFor(const Subject& subject, const Case& what) {
  const fennel::Bias bias{.gain = what.gain};
  sim::Options options;
  // A study is about lanes. How many cores the routers have is not known here.
  options.machines = sim::Machines::kFree;
  options.wrap_ranker = [bias](const Node&, Ranker&) { return std::make_unique<ImaginedRanker>(bias); };
  options.wrap_value_model = [bias](const Node&, ValueModel&) {
    auto model = std::make_unique<fennel::ValueModel>();
    model->SetBias(bias);
    return model;
  };
  if (subject.requests) {
    options.traffic = [&subject](int region, int shard, int shards) {
      return subject.Replay(region, shard, shards);
    };
  }
  return options;
}

void AddPrices(const wire::Plan& plan, double weight, std::vector<std::vector<double>>& prices) {
  for (int region = 0; region < plan.regions_size(); ++region) {
    const auto& published = plan.regions(region).class_prices();
    for (int hardware = 0; hardware < published.size(); ++hardware)
      prices[region][hardware] += weight * published[hardware];
  }
}

}  // namespace

void Try(const Subject& subject, Case& what, sim::Progress& progress) {
  const Scenario& scenario = what.scenario;
  const auto seconds = static_cast<size_t>(std::ceil(Seconds(scenario.duration)));
  // The series takes worth from Fennel's table, and an imagined model does better than that.
  std::vector<double> worth(seconds + 1);
  double measured_worth = 0;
  sim::Options options = OptionsFor(subject, what);
  options.on_response = [&](const Request& request, Duration received, const v1::RankResponse& response) {
    if (!response.has_answer() || received - request.due > scenario.deadline) return;
    worth[request.due / kWindow] += request.value * response.answer().quality();
    if (request.due < scenario.warmup) return;
    measured_worth += request.value * response.answer().quality();
    what.depth_shares[response.answer().depth()] += 1;
  };

  sim::Simulation run(scenario, options);
  what.prices.assign(scenario.regions.size(), std::vector<double>(scenario.classes.size()));
  while (run.now() < scenario.duration) {
    const Duration step =
        std::min(kWindow, (run.now() < scenario.warmup ? scenario.warmup : scenario.duration) - run.now());
    run.RunUntil(run.now() + step);
    progress.Add(step);
    const SnapshotPtr newest = run.fleet().store().newest();
    if (!newest || run.now() <= scenario.warmup) continue;
    AddPrices(newest->plan(), Seconds(step) / Seconds(scenario.duration - scenario.warmup), what.prices);
  }
  run.Finish();

  const auto outcome = [&](Duration from, Duration to, double delivered) {
    Series::Point sum = run.series().Sum(from, to);
    sum.worth = delivered;
    return sim::Outcome(scenario, sum);
  };
  what.outcome = outcome(scenario.warmup, scenario.duration, measured_worth);
  for (int second = 0; (second + 1) * kWindow <= scenario.duration; ++second) {
    what.course.push_back(outcome(second * kWindow, (second + 1) * kWindow, worth[second]));
  }
  for (auto& [depth, share] : what.depth_shares) share /= std::max(what.outcome.requests, 1.0);
}

}  // namespace tariff::lab::whatif
