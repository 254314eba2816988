#include "fennel/daemon/timed_ranker.h"

#include <algorithm>

namespace fennel {
namespace {

using std::chrono::nanoseconds;
using Clock = std::chrono::steady_clock;

// Reads the wall clock, which needs no system call. No call of the ranker needs longer than kMost, so one
// that took longer lost the processor, and that must not be put down to scoring.
class Stopwatch {
 public:
  Stopwatch(nanoseconds& total, int weight) : total_(total), weight_(weight) {}
  ~Stopwatch() { total_ += weight_ * std::min<nanoseconds>(Clock::now() - started_, kMost); }

 private:
  static constexpr nanoseconds kMost = std::chrono::microseconds(30);

  nanoseconds& total_;
  int weight_;
  Clock::time_point started_ = Clock::now();
};

class TimedRanking final : public Ranking {
 public:
  // It stands for `weight` rankings.
  TimedRanking(std::unique_ptr<tariff::Ranking> ranking, nanoseconds& total, int weight)
      : Ranking(static_cast<const Ranking&>(*ranking)),
        ranking_(static_cast<Ranking*>(ranking.release())),
        total_(total),
        weight_(weight) {}

  void Open(const tariff::Depth& depth, int stage) override {
    const Stopwatch watch(total_, weight_);
    ranking_->Open(depth, stage);
  }
  std::vector<uint64_t> Kept(const tariff::Depth& depth, int stage) override {
    const Stopwatch watch(total_, weight_);
    return ranking_->Kept(depth, stage);
  }
  absl::Status Resume(const tariff::Depth& depth, int stage, std::span<const uint64_t> kept) override {
    const Stopwatch watch(total_, weight_);
    return ranking_->Resume(depth, stage, kept);
  }
  absl::Status Score(int stage, int begin, int end) override {
    const Stopwatch watch(total_, weight_);
    return ranking_->Score(stage, begin, end);
  }
  tariff::Ranked Conclude(const tariff::Depth& depth) override {
    const Stopwatch watch(total_, weight_);
    return ranking_->Conclude(depth);
  }

 private:
  std::unique_ptr<Ranking> ranking_;
  nanoseconds& total_;
  int weight_;
};

// Reading the clock costs a fair part of what it times, so after the first rankings only a sample is timed.
constexpr uint64_t kAllTimed = 4096;
constexpr int kSampleEvery = 16;

}  // namespace

absl::StatusOr<std::unique_ptr<tariff::Ranking>> TimedRanker::Begin(const tariff::v1::RankRequest& request,
                                                                    const tariff::Catalog& catalog) {
  auto ranking = ranker_.Begin(request, catalog);
  if (!ranking.ok()) return ranking;
  const int weight = ++rankings_ <= kAllTimed ? 1 : kSampleEvery;
  if (rankings_ % weight != 0) return ranking;
  return std::make_unique<TimedRanking>(*std::move(ranking), spent_, weight);
}

}  // namespace fennel
