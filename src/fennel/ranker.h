#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "fennel/hardware.h"
#include "fennel/scoring.h"
#include "tariff/host/ranker.h"

namespace fennel {

// A ranking that can also say how long its items take, so that hardware can be emulated around it.
class Ranking : public tariff::Ranking {
 public:
  Ranking(const Subject& subject, const tariff::Catalog& catalog) : subject_(subject), catalog_(catalog) {}

  bool WasWarm(int scorer) const noexcept override;

  // Fennel's id of a scorer of the catalog, if it has that scorer.
  std::optional<ScorerId> Identify(int scorer) const { return FindScorer(catalog_.scorers()[scorer].name); }
  const Subject& subject() const { return subject_; }
  // For the host's UserCache.
  UserCache::Stage& cached(ScorerId scorer) { return cached_[scorer]; }

 protected:
  const tariff::Catalog& catalog() const { return catalog_; }

 private:
  Subject subject_;
  const tariff::Catalog& catalog_;
  std::array<UserCache::Stage, kScorerCount> cached_;
};

// Shows that a payload reached the ranker whole: the payload itself if it is short, and else its hash.
std::string ProofOf(std::string_view payload);

// Serves any catalog made of Fennel's scorers. Its rankings are fennel::Rankings. Each answer carries the
// proof of the request's payload back, and reports its quality unless the caller is to report that.
class Ranker : public tariff::Ranker {
 public:
  enum class Mode {
    kScore,
    // For very large simulations: answers have no items, and report their depth's expected quality.
    kSkipScoring,
  };

  // It has the scorers and the products of `hardware`.
  explicit Ranker(Mode mode = Mode::kScore, Hardware hardware = {})
      : mode_(mode), hardware_(std::move(hardware)) {}

  std::vector<std::string> Scorers() const override;
  bool Resumes() const noexcept override { return hardware_.handoffs; }
  absl::StatusOr<std::unique_ptr<tariff::Ranking>> Begin(const tariff::v1::RankRequest& request,
                                                         const tariff::Catalog& catalog) override;

 private:
  Mode mode_;
  Hardware hardware_;
};

// Its inventory: the scorers that it can run.
std::vector<std::string> ScorersOf(const Hardware& hardware);

// The right answer at a depth, in one call. `seed` is Product::Seed.
tariff::Ranked Rank(uint64_t seed, const Features& features, const Depth& depth);

}  // namespace fennel
