#include "fennel/daemon/burning_ranker.h"

#include <algorithm>

#include "tariff/economy/random.h"
#include "tariff/net/loop.h"
#include "tariff/node/host/lane_stopwatch.h"

namespace fennel {

class BurningRanker::BurningRanking final : public Ranking {
 public:
  BurningRanking(BurningRanker& owner, std::unique_ptr<tariff::Ranking> ranking)
      : Ranking(static_cast<const Ranking&>(*ranking)),
        owner_(owner),
        ranking_(static_cast<Ranking*>(ranking.release())) {}

  void Open(const tariff::Depth& depth, int stage) override {
    scorer_ = Identify(depth.stages[stage].scorer);
    ranking_->Open(depth, stage);
  }
  std::vector<uint64_t> Kept(const tariff::Depth& depth, int stage) override {
    return ranking_->Kept(depth, stage);
  }
  absl::Status Resume(const tariff::Depth& depth, int stage, std::span<const uint64_t> kept) override {
    scorer_ = Identify(depth.stages[stage].scorer);
    return ranking_->Resume(depth, stage, kept);
  }

  absl::Status Score(int stage, int begin, int end) override {
    const auto from = tariff::ThreadCpuTime();
    const auto item_us = scorer_ ? owner_.hardware_.ItemUs(subject(), *scorer_, 1) : std::nullopt;
    if (!scorer_ || !item_us) return absl::UnimplementedError("this host does not have this scorer");
    if (absl::Status status = ranking_->Score(stage, begin, end); !status.ok()) return status;
    const double warmth = owner_.cache_.Begin(tariff::Now(), subject(), *scorer_, cached(*scorer_));
    owner_.Burn(from, *item_us * warmth * (end - begin));
    owner_.cache_.End(tariff::Now(), subject(), *scorer_, end - begin, cached(*scorer_));
    return absl::OkStatus();
  }

  tariff::Ranked Conclude(const tariff::Depth& depth) override { return ranking_->Conclude(depth); }

 private:
  BurningRanker& owner_;
  std::unique_ptr<Ranking> ranking_;
  std::optional<ScorerId> scorer_;  // of the open stage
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
  const auto product = [](const tariff::Slice& slice) {
    return static_cast<const Ranking&>(*slice.ranking).subject().product.salt;
  };
  if (std::ranges::adjacent_find(slices, std::not_equal_to(), product) != slices.end()) {
    for (tariff::Slice& slice : slices) slice.status = absl::FailedPreconditionError("a call mixes products");
    return;
  }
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
