#pragma once

#include <atomic>
#include <forward_list>
#include <memory>
#include <vector>

#include "fennel/world.h"
#include "tariff/economy/random.h"
#include "tariff/economy/value_model.h"

namespace fennel {

// Of mean 0 and deviation 1.
double Normal(tariff::Random& random);

// How wrong the value model is, as a factor for each scorer.
struct Bias {
  // On what a depth adds over its parent, where the depth's last stage is this scorer's.
  ByScorer gain = kAllOnes;
  ByScorer cost = kAllOnes;

  bool operator==(const Bias&) const = default;
};

// Looks a request's features up in the fitted table. It has no opinion on depths and scorers that are not
// Fennel's, so the policy's figures stand for those.
class ValueModel final : public tariff::ValueModel {
 public:
  // `noise` is the sigma of a log-normal error, with mean 1, on what each scorer adds to each request.
  explicit ValueModel(double noise = 0) : noise_(noise) {}

  // It holds for the models of all products and threads. Only one thread may call it.
  void SetBias(const Bias& bias) { bias_->current = &bias_->all.emplace_front(bias); }

  void Adopt(const tariff::Catalog& catalog) override;
  absl::Status Estimate(const tariff::v1::RankRequest& request, std::span<float> quality,
                        std::span<float> item_cost_us) override;
  bool ReadsPayload() const override { return false; }
  std::unique_ptr<tariff::ValueModel> ForProduct(std::string_view /*name*/) override {
    return std::make_unique<ValueModel>(*this);
  }
  std::unique_ptr<tariff::ValueModel> ForThread() override { return std::make_unique<ValueModel>(*this); }

 private:
  // Former ones are kept, since another thread may still be reading them.
  struct Biases {
    std::forward_list<Bias> all{Bias()};
    std::atomic<const Bias*> current = &all.front();
  };
  struct KnownDepth {
    int index;   // in the catalog
    int own;     // in Depths()
    int parent;  // in Depths()
    ScorerId last_scorer;
  };
  struct KnownScorer {
    int index;  // in the catalog
    ScorerId own;
  };

  double noise_;
  std::shared_ptr<Biases> bias_ = std::make_shared<Biases>();
  std::vector<KnownDepth> depths_;  // parents first
  std::vector<KnownScorer> scorers_;
};

}  // namespace fennel
