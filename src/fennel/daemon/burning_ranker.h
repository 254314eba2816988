#pragma once

#include <atomic>

#include "fennel/hardware.h"
#include "fennel/ranker.h"

namespace fennel {

// Fennel's ranker at its full cost: each item keeps a processor busy for as long as the hardware would take.
// It runs on ordinary thread lanes, so the host knows costs only by measuring them.
class BurningRanker final : public tariff::Ranker {
 public:
  explicit BurningRanker(const Hardware& hardware)
      : ranker_(fennel::Ranker::Mode::kScore, hardware), hardware_(hardware), cache_(hardware.cache) {}

  // Multiplies every speed. For any thread.
  void SetSpeedFactor(double factor) { speed_factor_ = factor; }
  std::chrono::nanoseconds burnt() const { return std::chrono::nanoseconds(burnt_ns_); }

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  bool Resumes() const noexcept override { return ranker_.Resumes(); }
  bool CallsAreCostly() const override { return hardware_.call_us > 0; }
  int BatchItems() const override { return hardware_.batch_items; }
  void ScoreTogether(std::span<tariff::Slice> slices) override;
  absl::StatusOr<std::unique_ptr<tariff::Ranking>> Begin(const tariff::v1::RankRequest& request,
                                                         const tariff::Catalog& catalog) override;

 private:
  class BurningRanking;

  // Keeps the thread busy until it has used `us` at speed 1 since `from`. Processor time, so that a thread
  // that is kept waiting takes longer, as real work would.
  void Burn(std::chrono::nanoseconds from, double us);

  fennel::Ranker ranker_;
  Hardware hardware_;
  UserCache cache_;
  std::atomic<double> speed_factor_ = 1;
  std::atomic<int64_t> burnt_ns_ = 0;
};

}  // namespace fennel
