#include "fennel/ranker.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "absl/strings/str_format.h"
#include "fennel/catalog.h"
#include "fennel/quality_table.h"
#include "tariff/host/most_items.h"

namespace fennel {
namespace {

tariff::Ranked Answer(const Candidates& candidates, std::span<const Key> scored) {
  std::array<Key, kAnswerItems> room;
  const std::span<const Key> best = Best(scored, room);
  tariff::Ranked ranked;
  ranked.items.resize(best.size());
  std::ranges::transform(best, ranked.items.begin(), Position);
  ranked.quality = static_cast<float>(candidates.Quality(best));
  const auto add_score = [](float sum, Key key) { return sum + static_cast<float>(key) / kMaxCandidates; };
  ranked.score = std::accumulate(best.begin(), best.end(), 0.F, add_score) / kAnswerItems;
  return ranked;
}

// Room for one ranking's keys. Each thread keeps what its rankings give back, since the allocator is slow at
// this size.
class KeyStore {
 public:
  KeyStore() = default;
  KeyStore(const KeyStore&) = delete;
  KeyStore& operator=(const KeyStore&) = delete;
  ~KeyStore() {
    if (!keys_.empty() && spare_.size() < kMostSpare) spare_.push_back(std::move(keys_));
  }

  // Its keys are stale, and those that it gave before are gone.
  std::span<Key> Take(size_t count) {
    if (keys_.empty() && !spare_.empty()) {
      keys_ = std::move(spare_.back());
      spare_.pop_back();
    }
    if (keys_.size() < count) keys_.resize(count);
    return std::span(keys_).first(count);
  }

 private:
  static constexpr size_t kMostSpare = 256;
  static inline thread_local std::vector<std::vector<Key>> spare_;

  std::vector<Key> keys_;
};

class ScoredRanking final : public Ranking {
 public:
  ScoredRanking(const tariff::v1::RankRequest& request, const Subject& subject, const Features& features,
                const tariff::Catalog& catalog)
      : Ranking(subject, catalog),
        candidates_(subject.product.Seed(subject.request_id), features),
        proof_(ProofOf(request.payload())),
        reports_quality_(!request.receipt()) {}

  void Open(const tariff::Depth& depth, int stage) override {
    scorers_[stage] = Identify(depth.stages[stage].scorer);
    const int items = std::min(tariff::MostItems(catalog(), depth, stage), kMaxCandidates);
    if (stage == 0) {
      keys_[0] = candidate_keys_.Take(items);
    } else {
      keys_[stage] = kept_[stage] = Best(Scored(depth, stage - 1), items);
    }
  }

  std::vector<uint64_t> Kept(const tariff::Depth& depth, int stage) override {
    const std::vector<Key> best = Best(Scored(depth, stage - 1), tariff::MostItems(catalog(), depth, stage));
    std::vector<uint64_t> kept(best.size());
    std::ranges::transform(best, kept.begin(), Position);
    return kept;
  }

  absl::Status Resume(const tariff::Depth& depth, int stage, std::span<const uint64_t> kept) override {
    if (stage < 1 || std::ranges::any_of(kept, [](uint64_t item) { return item >= kMaxCandidates; }))
      return absl::OutOfRangeError("only a later stage can be resumed, on items of the retrieval list");
    scorers_[stage] = Identify(depth.stages[stage].scorer);
    kept_[stage].resize(kept.size());
    std::ranges::transform(kept, kept_[stage].begin(), [](uint64_t item) { return ~static_cast<Key>(item); });
    keys_[stage] = kept_[stage];
    return absl::OkStatus();
  }

  absl::Status Score(int stage, int begin, int end) override {
    const std::optional<ScorerId> scorer = scorers_[stage];
    if (!scorer) return absl::UnimplementedError("Fennel's ranker does not have this scorer");
    if (static_cast<size_t>(end) > keys_[stage].size()) {
      return absl::OutOfRangeError(absl::StrFormat("stage %d has only %d items", stage, keys_[stage].size()));
    }
    const std::span<Key> keys = keys_[stage].subspan(begin, end - begin);
    if (stage == 0) {
      candidates_.ScoreRange(*scorer, begin, keys);
    } else {
      candidates_.Rescore(*scorer, keys);
    }
    return absl::OkStatus();
  }

  tariff::Ranked Conclude(const tariff::Depth& depth) override {
    tariff::Ranked ranked = Answer(candidates_, Scored(depth, depth.stages.size() - 1));
    ranked.payload = proof_;
    if (!reports_quality_) ranked.quality.reset();
    return ranked;
  }

 private:
  std::span<const Key> Scored(const tariff::Depth& depth, size_t stage) const {
    return keys_[stage].first(std::min<size_t>(depth.stages[stage].items, keys_[stage].size()));
  }

  Candidates candidates_;
  std::string proof_;
  bool reports_quality_;
  std::array<std::optional<ScorerId>, tariff::kMaxStages> scorers_;
  // The first stage's are in `candidate_keys_`, and the others' in `kept_`.
  std::array<std::span<Key>, tariff::kMaxStages> keys_;
  KeyStore candidate_keys_;
  std::array<std::vector<Key>, tariff::kMaxStages> kept_;
};

class SkippedRanking final : public Ranking {
 public:
  SkippedRanking(const tariff::v1::RankRequest& request, const Subject& subject, const Features& features,
                 const tariff::Catalog& catalog)
      : Ranking(subject, catalog),
        features_(features),
        proof_(ProofOf(request.payload())),
        reports_quality_(!request.receipt()) {}

  void Open(const tariff::Depth& /*depth*/, int /*stage*/) override {}
  absl::Status Resume(const tariff::Depth& /*depth*/, int /*stage*/,
                      std::span<const uint64_t> /*kept*/) override {
    return absl::OkStatus();
  }
  absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }

  tariff::Ranked Conclude(const tariff::Depth& depth) override {
    tariff::Ranked ranked;
    ranked.payload = proof_;
    if (const std::optional<int> own = MatchDepth(catalog(), depth); own && reports_quality_) {
      ranked.quality = ExpectedQuality(features_.breadth, features_.ambiguity)[*own];
    }
    return ranked;
  }

 private:
  Features features_;
  std::string proof_;
  bool reports_quality_;
};

}  // namespace

bool Ranking::WasWarm(int scorer) const noexcept {
  if (std::ranges::none_of(cached_, &UserCache::Stage::warm)) return false;
  const std::optional<ScorerId> own = Identify(scorer);
  return own && cached_[*own].warm;
}

std::string ProofOf(std::string_view payload) {
  constexpr size_t kLongestEcho = 256;
  if (payload.size() <= kLongestEcho) return std::string(payload);
  return absl::StrFormat("%016x", std::hash<std::string_view>()(payload));
}

std::vector<std::string> ScorersOf(const Hardware& hardware) {
  std::vector<std::string> names;
  const auto add = [&](const std::string& prefix, const Product& product) {
    for (int scorer = 0; scorer < kScorerCount; ++scorer) {
      if (hardware.speed[scorer] > 0 && product.cost[scorer] > 0)
        names.push_back(prefix + std::string(kScorerNames[scorer]));
    }
  };
  if (hardware.products.empty()) add("", {});
  for (const auto& [name, product] : hardware.products)
    add(name == tariff::kDefaultProduct ? "" : name + "/", product);
  // An empty list would claim all of `default`.
  if (names.empty()) names.emplace_back("none");
  return names;
}

std::vector<std::string> Ranker::Scorers() const { return ScorersOf(hardware_); }

absl::StatusOr<std::unique_ptr<tariff::Ranking>> Ranker::Begin(const tariff::v1::RankRequest& request,
                                                               const tariff::Catalog& catalog) {
  const absl::StatusOr<Features> features = ReadFeatures(request);
  if (!features.ok()) return features.status();
  const absl::StatusOr<Product> product = ProductOf(hardware_.products, request);
  if (!product.ok()) return product.status();
  const Subject subject{request.request_id(), request.user_id(), features->history, *product};
  if (mode_ == Mode::kSkipScoring)
    return std::make_unique<SkippedRanking>(request, subject, *features, catalog);
  return std::make_unique<ScoredRanking>(request, subject, *features, catalog);
}

tariff::Ranked Rank(uint64_t seed, const Features& features, const Depth& depth) {
  const Candidates candidates(seed, features);
  std::vector<Key> keys(depth.candidates);
  candidates.ScoreRange(kLight, 0, keys);
  for (const tariff::Stage& stage : std::span(depth.stages).subspan(1)) {
    keys = Best(keys, stage.items);
    candidates.Rescore(static_cast<ScorerId>(stage.scorer), keys);
  }
  return Answer(candidates, keys);
}

}  // namespace fennel
