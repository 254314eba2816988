#pragma once

#include <array>
#include <span>

#include "tariff/economy/catalog.h"
#include "tariff/economy/random.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Learns how far the value model errs about what each scorer adds. An answer's reported quality, less its
// baseline's, is regressed on the gains predicted along the way to its depth. The memory is long while the
// errors are steady, and is dropped when the latest answers contradict it or stop using a scorer.
class GainLearner {
 public:
  explicit GainLearner(uint64_t seed) : random_(seed) { Reset(); }

  void Reset();
  // Rewrites the work's gains. Returns whether it also raised one scorer's, to gather evidence about it:
  // that happens to at most 1 request in 200, and only for a scorer that is hardly ever bought.
  bool Correct(const Catalog& catalog, wire::Work& work);
  // `predicted` are the gains before Correct.
  void Observe(const Catalog& catalog, std::span<const float> predicted, int depth, float observed_gain);
  // Folds in what was observed during `period`.
  void Update(const Catalog& catalog, Duration period);

  // Observed over predicted.
  float ratio(int scorer) const { return ratios_[scorer]; }

 private:
  using Vector = std::array<double, kMaxScorers>;

  // The normal equations of a least-squares fit.
  struct Evidence {
    std::array<Vector, kMaxScorers> xx{};
    Vector xy{};
    Vector count{};
    double answers = 0;
    // Of each feature times the residual, squared: the variance of the fit's gradient.
    Vector noise{};

    void Fold(double keep, const Evidence& more);
  };

  bool Contradicts(const Evidence& evidence, int scorers) const;
  // Whether a scorer that was often bought no longer is. If that is the model's error, no answer will say so.
  bool Abandoned(int scorers) const;
  void Fit(int scorers);

  Random random_;
  Evidence latest_;
  Evidence recent_;
  Evidence lasting_;
  std::array<float, kMaxScorers> ratios_{};
  // The fit when the memory was last dropped, fading to 1. A scorer that is seldom bought would otherwise
  // lose its correction each time.
  std::array<float, kMaxScorers> priors_{};
  uint32_t unexplored_ = 0;  // a bit for each scorer
};

}  // namespace tariff
