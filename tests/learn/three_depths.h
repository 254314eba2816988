#pragma once

#include <functional>

#include "learn/paper_market.h"
#include "tariff/learn/learner.h"
#include "tariff/learn/model.h"

namespace tariff {

// A learner, and answers at depths that the test picks, with one feature from 0 to 1.
class ThreeDepths {
 public:
  enum : uint8_t { kBase, kMid, kDeep };
  using Outcome = std::function<double(int depth, double feature)>;

  explicit ThreeDepths(uint64_t seed) : random(seed) {
    wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
    policy.clear_scorers();
    policy.clear_depths();
    for (const char* name : {"base", "mid", "deep"}) {
      wire::Policy::Scorer& scorer = *policy.add_scorers();
      scorer.set_name(name);
      scorer.set_item_cost_us(10);
      wire::Policy::Depth& depth = *policy.add_depths();
      if (policy.depths_size() > 1) depth = policy.depths(policy.depths_size() - 2);
      depth.set_name(name);
      depth.set_quality(0.05 * policy.depths_size());
      depth.add_stages()->set_scorer(name);
      depth.mutable_stages()->rbegin()->set_items(10);
    }
    policy.mutable_learning()->set_holdout_depth("base");
    policy.mutable_learning()->set_holdout_share(0.5);
    snapshot = Snapshot::Make(FirstState(policy)).value();
    Restart();
  }

  void Restart() {
    learner.emplace(std::launch::deferred, now);
    learner->Adopt(snapshot->pipelines().all().front());
  }

  // They take one second, and the depths take turns.
  std::vector<wire::Sample> Answer(int count, const std::vector<int>& depths, const Outcome& outcome) {
    std::vector<wire::Sample> samples(count);
    const uint64_t clock = learner->Guide(now).clock();
    for (int at = 0; at < count; ++at) {
      const int depth = depths[at % depths.size()];
      samples[at] = Describe(depth, random.Uniform());
      samples[at].set_id(random.Next());
      samples[at].set_answered_at(ClockAfter(clock, FromSeconds(1) * at / count));
      samples[at].set_user_bucket(random.Next() % kUserBuckets);
      samples[at].set_quality(static_cast<float>(outcome(depth, samples[at].features(0))));
    }
    now += FromSeconds(1);
    return samples;
  }

  void Report(std::span<const wire::Sample> samples) {
    wire::Observations batch;
    batch.set_layout(snapshot->pipelines().first().catalog().layout());
    batch.mutable_samples()->Add(samples.begin(), samples.end());
    learner->Add(now, std::move(batch));
  }

  void Learn() {
    learner->Tick(now += FromMillis(500), model);
    if (std::optional<wire::Model> better = learner->Tick(now, model)) {
      better->set_number(model.number() + 1);
      model = *std::move(better);
    }
  }

  void Run(int rounds, int count, const std::vector<int>& depths, const Outcome& outcome) {
    for (; rounds > 0; --rounds) {
      Report(Answer(count, depths, outcome));
      Learn();
    }
  }

  wire::Sample Describe(int depth, double feature) const {
    wire::Sample sample;
    sample.set_layout(snapshot->pipelines().first().catalog().layout());
    sample.set_depth(depth);
    sample.add_features(static_cast<float>(feature));
    sample.set_value(1);
    sample.set_weight(1);
    sample.set_holdout_key(HoldoutKey(snapshot->policy().learning()));
    sample.set_holdout(depth == kBase);
    if (!supplies) return sample;
    for (int scorer = kBase; scorer <= kDeep; ++scorer)
      sample.add_supplied_steps(scorer > kBase && scorer <= depth ? 0.1F : 0);
    return sample;
  }

  float Gain(int depth, double feature = 0.5) const {
    return LearnedModel(model, snapshot->pipelines().first().catalog())
        .Gain(snapshot->pipelines().first().catalog(), Describe(depth, feature));
  }

  Random random;
  bool supplies = false;
  SnapshotPtr snapshot;
  Time now;
  std::optional<Learner> learner;
  wire::Model model;
};

}  // namespace tariff
