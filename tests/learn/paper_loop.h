#pragma once

#include "learn/paper_market.h"
#include "tariff/frame/public_api.h"
#include "tariff/learn/learner.h"
#include "tariff/learn/model.h"

namespace tariff {

// A learner in a loop with a paper market: what it has learned decides the depths that it next sees.
class PaperLoop {
 public:
  // Changes a sample on its way, or adds more.
  using Tamper = std::function<void(wire::Sample& sample, wire::Observations& batch)>;

  explicit PaperLoop(PaperMarket& market) : market_(market) {
    learner_.Adopt(market.snapshot()->pipelines().all().front());
  }

  // One second, and one round if that is due.
  void Step(int outcomes, double noise, const Tamper& tamper = {}) {
    Observe(outcomes, noise, tamper);
    Learn();
  }

  void Observe(int outcomes, double noise, const Tamper& tamper = {}) {
    const std::vector<PaperMarket::Request> requests = market_.Draw(outcomes);
    const std::vector<int> depths = PaperMarket::Allocate(requests, gains());
    const wire::Guidance guidance = learner_.Guide(now_);
    wire::Observations batch;
    batch.set_layout(market_.catalog().layout());
    for (int at = 0; at < outcomes; ++at) {
      int explored = 0;
      double draw = market_.random().Uniform();
      while (explored < guidance.explore_size() && (draw -= guidance.explore(explored)) >= 0) ++explored;
      const bool explores = explored < guidance.explore_size();
      wire::Sample sample = market_.Observe(requests[at], explores ? explored : depths[at], noise);
      sample.set_explored(explores);
      sample.set_answered_at(guidance.clock());
      if (supplied) {
        const ByScorer steps =
            StepsTo(market_.catalog(), supplied(requests[at]), static_cast<int>(sample.depth()));
        sample.mutable_supplied_steps()->Add(steps.begin(), steps.begin() + market_.catalog().scorer_count());
      }
      if (tamper) tamper(sample, batch);
      *batch.add_samples() = std::move(sample);
    }
    learner_.Add(now_, std::move(batch));
  }

  void Learn() {
    learner_.Tick(now_ += std::chrono::seconds(1), model_);
    if (std::optional<wire::Model> better = learner_.Tick(now_, model_)) {
      better->set_number(model_.number() + 1);
      model_ = *std::move(better);
      learned_ = LearnedModel(model_, market_.catalog());
    }
  }

  PaperMarket::Gains gains() const {
    return [this](const PaperMarket::Request& request) {
      std::vector<float> gains(request.quality.size());
      std::ranges::transform(market_.catalog().depths(), gains.begin(), &Depth::blind_gain);
      if (supplied) gains = supplied(request);
      ByScorer costs{};
      std::string scratch;
      learned_.Apply(market_.catalog(), frame::ViewOf(request.fields, scratch),
                     static_cast<float>(request.fields.value()), supplied != nullptr, gains,
                     {costs.data(), market_.catalog().scorers().size()});
      return gains;
    };
  }
  const wire::Model& model() const { return model_; }
  wire::Guidance Guide() const { return learner_.Guide(now_); }

  // The value model, if there is one.
  PaperMarket::Gains supplied;

 private:
  PaperMarket& market_;
  Learner learner_{std::launch::deferred};
  Time now_;
  wire::Model model_;
  LearnedModel learned_;
};

}  // namespace tariff
