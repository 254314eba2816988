#pragma once

#include <chrono>
#include <cstdint>

#include "fennel/ranker.h"

namespace fennel {

// Fennel's ranker on one thread, adding up the time that it scores for, so that Tariff's own share of a
// host's processor time can be told apart.
class TimedRanker final : public tariff::Ranker {
 public:
  explicit TimedRanker(const Hardware& hardware) : ranker_(fennel::Ranker::Mode::kScore, hardware) {}

  std::chrono::nanoseconds spent() const { return spent_; }

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  bool Resumes() const noexcept override { return ranker_.Resumes(); }
  absl::StatusOr<std::unique_ptr<tariff::Ranking>> Begin(const tariff::v1::RankRequest& request,
                                                         const tariff::Catalog& catalog) override;

 private:
  fennel::Ranker ranker_;
  std::chrono::nanoseconds spent_{};
  uint64_t rankings_ = 0;
};

}  // namespace fennel
