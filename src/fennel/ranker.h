#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "fennel/scoring.h"
#include "fennel/world.h"
#include "tariff/host/ranker.h"

namespace fennel {

// A ranking that can also say how long its items take, so that hardware can be emulated around it.
class Ranking : public tariff::Ranking {
 public:
  Ranking(uint64_t request_id, double history, const tariff::Catalog& catalog)
      : request_id_(request_id), history_(history), catalog_(catalog) {}

  // Fennel's id of a scorer of the catalog, if it has that scorer.
  std::optional<ScorerId> Identify(int scorer) const { return FindScorer(catalog_.scorers()[scorer].name); }
  double ItemUs(ScorerId scorer, double cost_jitter) const {
    return TrueItemUs(request_id_, history_, scorer, cost_jitter);
  }

 protected:
  const tariff::Catalog& catalog() const { return catalog_; }

 private:
  uint64_t request_id_;
  double history_;
  const tariff::Catalog& catalog_;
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

  explicit Ranker(Mode mode = Mode::kScore) : mode_(mode) {}

  std::vector<std::string> Scorers() const override;
  absl::StatusOr<std::unique_ptr<tariff::Ranking>> Begin(const tariff::v1::RankRequest& request,
                                                         const tariff::Catalog& catalog) override;

 private:
  Mode mode_;
};

// The right answer at a depth, in one call.
tariff::Ranked Rank(uint64_t request_id, const Features& features, const Depth& depth);

}  // namespace fennel
