#pragma once

#include <cmath>
#include <functional>
#include <ranges>

#include "absl/strings/str_cat.h"
#include "fennel/catalog.h"
#include "fennel/quality_table.h"
#include "fennel/value_model.h"
#include "tariff/learn/sample.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/succession.h"

namespace tariff {

// Fennel's requests and qualities, allocated on paper: one price, no queues, and a fixed mean cost. Features
// past the third are noise. Past 25 depths, there are more counts of candidates, with interpolated qualities.
class PaperMarket {
 public:
  struct Request {
    v1::RankRequest fields;
    std::vector<float> quality;  // by depth
    std::vector<float> cost_ms;
  };
  using Gains = std::function<std::vector<float>(const Request&)>;

  explicit PaperMarket(uint64_t seed, int features = 3, int depths = fennel::kDepthCount)
      : random_(seed), features_(features) {
    wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
    fennel::FillCatalog(policy);
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) blends_.push_back({depth, 0});
    for (int extra = 0; policy.depths_size() < depths; ++extra) {
      const Blend blend = blends_.emplace_back(Blend{extra % 20, extra < 20 ? 1 / 3.F : 2 / 3.F});
      wire::Policy::Depth depth = policy.depths(blend.below);
      depth.set_name(absl::StrCat(depth.name(), "_", extra));
      depth.mutable_stages(0)->set_items(std::lround(depth.stages(0).items() * std::exp2(blend.part)));
      depth.set_quality(blend.Of(fennel::MeanQuality()));
      *policy.add_depths() = depth;
    }
    snapshot_ = Snapshot::Make(FirstState(policy)).value();
  }

  const SnapshotPtr& snapshot() const { return snapshot_; }
  const Catalog& catalog() const { return snapshot_->pipelines().first().catalog(); }
  Random& random() { return random_; }

  std::vector<Request> Draw(int count) {
    std::vector<Request> requests(count);
    for (Request& request : requests) {
      const fennel::Features features{static_cast<int>(random_.Next() % 256),
                                      static_cast<int>(random_.Next() % 256),
                                      std::clamp(std::exp(0.45 * fennel::Normal(random_)), 0.4, 3.0)};
      fennel::WriteFeatures(features, request.fields);
      while (request.fields.features_size() < features_) request.fields.add_features(random_.Uniform());
      request.fields.set_value(std::exp(fennel::Normal(random_)));
      const fennel::Qualities qualities = fennel::ExpectedQuality(features.breadth, features.ambiguity);
      for (int depth = 0; depth < catalog().depth_count(); ++depth) {
        request.quality.push_back(blends_[depth].Of(qualities));
        double cost_us = 0;
        for (const Stage& stage : catalog().depths()[depth].stages) {
          cost_us += stage.items * catalog().scorers()[stage.scorer].item_cost_us *
                     fennel::HistoryFactor(static_cast<fennel::ScorerId>(stage.scorer), features.history);
        }
        request.cost_ms.push_back(static_cast<float>(cost_us / 1e3));
      }
    }
    return requests;
  }

  // Each request's depth, at the price that spends the budget.
  static std::vector<int> Allocate(const std::vector<Request>& requests, const Gains& estimate) {
    std::vector<std::vector<float>> gains(requests.size());
    std::ranges::transform(requests, gains.begin(), estimate);
    std::vector<int> depths(requests.size());
    double log_price = 0;
    for (double step = 16; step > 1e-4; step /= 2) {
      const double price = std::exp(log_price);
      double spare_ms = 0;
      for (size_t at = 0; at < requests.size(); ++at) {
        const auto surplus = [&](int depth) {
          return requests[at].fields.value() * gains[at][depth] - price * requests[at].cost_ms[depth];
        };
        depths[at] = std::ranges::max(std::views::iota(0, static_cast<int>(gains[at].size())), {}, surplus);
        spare_ms += kBudgetMs - requests[at].cost_ms[depths[at]];
      }
      log_price += spare_ms < 0 ? step : -step;
    }
    return depths;
  }

  // On fresh requests.
  double ShareOfOptimum(const Gains& estimate, int count = 3000) {
    const std::vector<Request> requests = Draw(count);
    const auto lift = [&](const Gains& gains) {
      const std::vector<int> depths = Allocate(requests, gains);
      double sum = 0;
      for (int at = 0; at < count; ++at)
        sum += requests[at].fields.value() * TrueGains(requests[at])[depths[at]];
      return sum;
    };
    return lift(estimate) / lift(TrueGains);
  }

  static std::vector<float> TrueGains(const Request& request) {
    std::vector<float> gains = request.quality;
    for (float& gain : gains) gain -= request.quality[kBaseline];
    return gains;
  }

  // Without a supplied estimate, and with normal noise of this deviation on the outcome.
  wire::Sample Observe(const Request& request, int depth, double noise) {
    wire::Sample sample;
    sample.set_id(random_.Next());
    sample.set_layout(catalog().layout());
    sample.set_depth(depth);
    sample.mutable_features()->Add(request.fields.features().begin(), request.fields.features().end());
    sample.set_value(static_cast<float>(request.fields.value()));
    sample.set_quality(static_cast<float>(request.quality[depth] + noise * fennel::Normal(random_)));
    sample.set_weight(1);
    return sample;
  }

 private:
  static constexpr double kBudgetMs = 20;

  // This part of the way from one of Fennel's depths to the same with twice the candidates.
  struct Blend {
    float Of(const fennel::Qualities& all) const {
      return part == 0 ? all[below] : std::lerp(all[below], all[below + 5], part);
    }

    int below;
    float part;
  };

  Random random_;
  int features_;
  std::vector<Blend> blends_;
  SnapshotPtr snapshot_;
};

}  // namespace tariff
