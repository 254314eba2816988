#include "fennel/daemon/burning_ranker.h"

#include "tariff/economy/random.h"
#include "tariff/node/host/lane_stopwatch.h"

namespace fennel {

class BurningRanker::BurningRanking final : public tariff::Ranking {
 public:
  BurningRanking(BurningRanker& owner, std::unique_ptr<tariff::Ranking> ranking)
      : owner_(owner), ranking_(static_cast<fennel::Ranking*>(ranking.release())) {}

  void Open(const tariff::Depth& depth, int stage) override {
    ranking_->Open(depth, stage);
    if (const std::optional<ScorerId> scorer = ranking_->Identify(depth.stages[stage].scorer)) {
      item_us_ = ranking_->ItemUs(*scorer, owner_.hardware_.cost_jitter) / owner_.hardware_.speed[*scorer];
    }
  }

  absl::Status Score(int stage, int begin, int end) override {
    const auto from = tariff::ThreadCpuTime();
    if (absl::Status status = ranking_->Score(stage, begin, end); !status.ok()) return status;
    owner_.Burn(from, item_us_ * (end - begin));
    return absl::OkStatus();
  }

  tariff::Ranked Conclude(const tariff::Depth& depth) override { return ranking_->Conclude(depth); }

 private:
  BurningRanker& owner_;
  std::unique_ptr<fennel::Ranking> ranking_;
  double item_us_ = 0;  // of the open stage
};

void BurningRanker::Burn(std::chrono::nanoseconds from, double us) {
  const auto until = from + std::chrono::nanoseconds(static_cast<int64_t>(1e3 * us / speed_factor_));
  volatile uint64_t heat = 1;
  auto now = from;
  while ((now = tariff::ThreadCpuTime()) < until) {
    for (int round = 0; round < 400; ++round) heat = tariff::Random::Mix(heat);
  }
  burnt_ns_ += (now - from).count();
}

void BurningRanker::ScoreTogether(std::span<tariff::Slice> slices) {
  Burn(tariff::ThreadCpuTime(), hardware_.call_us);
  for (tariff::Slice& slice : slices) {
    const auto from = tariff::ThreadCpuTime();
    slice.status = slice.ranking->Score(slice.stage, slice.begin, slice.end);
    slice.took = std::chrono::floor<tariff::Duration>(tariff::ThreadCpuTime() - from);
  }
}

absl::StatusOr<std::unique_ptr<tariff::Ranking>> BurningRanker::Begin(const tariff::v1::RankRequest& request,
                                                                      const tariff::Catalog& catalog) {
  auto ranking = ranker_.Begin(request, catalog);
  if (!ranking.ok()) return ranking;
  return std::make_unique<BurningRanking>(*this, *std::move(ranking));
}

}  // namespace fennel
