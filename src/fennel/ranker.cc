#include "fennel/ranker.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "absl/strings/str_format.h"
#include "fennel/catalog.h"
#include "fennel/quality_table.h"
#include "tariff/host/most_items.h"
#include "tariff/mesh/pooled.h"

namespace fennel {
namespace {

tariff::Ranked Answer(const Candidates& candidates, std::span<const Key> scored) {
  std::array<Key, kAnswerItems> room;
  const std::span<const Key> best = Best(scored, room);
  tariff::Ranked ranked;
  ranked.items.reserve(best.size());
  for (const Key key : best) ranked.items.push_back(Position(key));
  ranked.quality = static_cast<float>(candidates.Quality(best));
  const auto add_score = [](float sum, Key key) { return sum + static_cast<float>(key) / kMaxCandidates; };
  ranked.score = std::accumulate(best.begin(), best.end(), 0.F, add_score) / kAnswerItems;
  return ranked;
}

// One stage's keys.
class Keys {
 public:
  Keys() = default;
  Keys(const Keys&) = delete;
  Keys& operator=(const Keys&) = delete;
  ~Keys() { Free(); }

  // The keys that it had are gone, and the new ones are stale.
  std::span<Key> Renew(size_t count) {
    Free();
    if (count > 0) keys_ = {static_cast<Key*>(tariff::Pooled::operator new(count * sizeof(Key))), count};
    return keys_;
  }
  std::span<Key> all() const { return keys_; }

 private:
  void Free() {
    if (!keys_.empty()) tariff::Pooled::operator delete(keys_.data(), keys_.size_bytes());
    keys_ = {};
  }

  std::span<Key> keys_;
};

// Whether every depth scores so many items, if it has this scorer at that stage.
bool IsAlwaysWhole(const tariff::Catalog& catalog, int place, tariff::Stage stage) {
  for (const tariff::StageNode& other : catalog.stage_tree()) {
    if (other.place > place) break;
    if (other.place == place && other.stage.scorer == stage.scorer && other.stage.items != stage.items)
      return false;
  }
  return true;
}

class ScoredRanking final : public Ranking, public tariff::Pooled {
 public:
  ScoredRanking(const tariff::v1::RankRequest& request, const Subject& subject, const Features& features,
                const tariff::Catalog& catalog)
      : Ranking(subject, catalog),
        candidates_(subject.product.Seed(subject.request_id), features),
        proof_(ProofOf(request.payload())),
        reports_quality_(!request.receipt()) {}

  void Open(const tariff::Depth& depth, int stage) override {
    scorers_[stage] = Identify(depth.stages[stage].scorer);
    const bool whole = stage > 0 && IsAlwaysWhole(catalog(), stage, depth.stages[stage]);
    const size_t items = std::min(
        whole ? depth.stages[stage].items : tariff::MostItems(catalog(), depth, stage), kMaxCandidates);
    if (stage == 0) return void(keys_[0].Renew(items));
    const std::span<const Key> scored = Scored(depth, stage - 1);
    const std::span<Key> kept = keys_[stage].Renew(std::min(items, scored.size()));
    // The order of a stage's items matters only to a depth that scores some of them.
    whole ? BestUnsorted(scored, kept) : Best(scored, kept);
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
    std::ranges::transform(kept, keys_[stage].Renew(kept.size()).begin(),
                           [](uint64_t item) { return ~static_cast<Key>(item); });
    return absl::OkStatus();
  }

  absl::Status Score(int stage, int begin, int end) override {
    const std::optional<ScorerId> scorer = scorers_[stage];
    if (!scorer) return absl::UnimplementedError("Fennel's ranker does not have this scorer");
    const std::span<Key> all = keys_[stage].all();
    if (static_cast<size_t>(end) > all.size())
      return absl::OutOfRangeError(absl::StrFormat("stage %d has only %d items", stage, all.size()));
    const std::span<Key> keys = all.subspan(begin, end - begin);
    if (stage == 0) {
      candidates_.ScoreRange(*scorer, begin, keys);
    } else {
      candidates_.Rescore(*scorer, keys);
    }
    return absl::OkStatus();
  }

  tariff::Ranked Conclude(const tariff::Depth& depth) override {
    tariff::Ranked ranked = Answer(candidates_, Scored(depth, depth.stages.size() - 1));
    if (!proof_.empty()) ranked.payload = proof_;
    if (!reports_quality_) ranked.quality.reset();
    return ranked;
  }

 private:
  std::span<const Key> Scored(const tariff::Depth& depth, size_t stage) const {
    const std::span<const Key> all = keys_[stage].all();
    return all.first(std::min<size_t>(depth.stages[stage].items, all.size()));
  }

  Candidates candidates_;
  std::string proof_;
  bool reports_quality_;
  std::array<std::optional<ScorerId>, tariff::kMaxStages> scorers_;
  std::array<Keys, tariff::kMaxStages> keys_;
};

class SkippedRanking final : public Ranking, public tariff::Pooled {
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
