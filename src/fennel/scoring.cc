#include "fennel/scoring.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "absl/container/fixed_array.h"
#include "tariff/economy/random.h"

// One binary runs on every x86-64 and uses the widest vectors that it finds. The choice is made before
// ThreadSanitizer has started, which it does not survive.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define FENNEL_VECTORISED [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define FENNEL_VECTORISED
#endif

namespace fennel {
namespace {

using tariff::Random;
using Terms = Candidates::Terms;

constexpr std::array<int32_t, kScorerCount> kSigma = {20, 11, 6, 2};

// 256 log2(x), straight between powers of two: a float's exponent and its next eight bits.
[[gnu::always_inline]] inline int32_t Lg(int32_t x) {
  return (std::bit_cast<int32_t>(static_cast<float>(x)) >> 15) - (127 << 8);
}

[[gnu::always_inline]] inline uint64_t Hash(Terms terms, int32_t position) {
  uint64_t x = terms.seed + static_cast<uint64_t>(position + 1) * Random::kGolden;
  // Random::Mix, spelt out because GCC does not inline across targets.
  x = (x ^ (x >> 30)) * 0xBF58476D1CE4E5B9;
  x = (x ^ (x >> 27)) * 0x94D049BB133111EB;
  return x ^ (x >> 31);
}

[[gnu::always_inline]] inline int32_t Relevance(Terms terms, uint64_t hash, int32_t position) {
  return 4096 - Lg(static_cast<int32_t>(hash & 0xffff) + 1) -
         ((terms.narrowness * (Lg(position + 64) - 1536)) >> 7);
}

[[gnu::always_inline]] inline Key Score(Terms terms, int scorer, int32_t sigma, int32_t position) {
  const uint64_t hash = Hash(terms, position);
  const int32_t error = static_cast<int32_t>((hash >> (16 + 12 * scorer)) & 0xfff) - 2048;
  const int32_t score = Relevance(terms, hash, position) + ((error * terms.noise * sigma) >> 12);
  return score * kMaxCandidates + (kMaxCandidates - 1 - position);
}

FENNEL_VECTORISED void ScoreFrom(Terms terms, int scorer, int32_t sigma, int first, Key* keys, int count) {
  for (int i = 0; i < count; ++i) keys[i] = Score(terms, scorer, sigma, first + i);
}

FENNEL_VECTORISED void ScoreAgain(Terms terms, int scorer, int32_t sigma, Key* keys, int count) {
  for (int i = 0; i < count; ++i) keys[i] = Score(terms, scorer, sigma, ~keys[i] & (kMaxCandidates - 1));
}

[[gnu::always_inline]] inline int CountAbove(const Key* keys, int count, Key bar) {
  int above = 0;
  for (int i = 0; i < count; ++i) above += keys[i] > bar ? 1 : 0;
  return above;
}

// A bar that at least `least` keys and at most `most` are above. Counting has no branch to mispredict,
// which makes bisection several times faster than a quickselect.
FENNEL_VECTORISED Key FindBar(const Key* keys, int count, int least, int most) {
  Key low = std::numeric_limits<Key>::max();
  Key high = std::numeric_limits<Key>::min();
  for (int i = 0; i < count; ++i) {
    low = keys[i] < low ? keys[i] : low;
    high = keys[i] > high ? keys[i] : high;
  }
  --low;
  for (int above_low = count; above_low > most;) {
    const Key middle = static_cast<Key>((int64_t{low} + high) / 2);
    const int above = CountAbove(keys, count, middle);
    if (above < least) {
      high = middle;
    } else {
      low = middle;
      above_low = above;
    }
  }
  return low;
}

// Puts each key at the index that says how many are greater. `padded` is a multiple of the vector width.
FENNEL_VECTORISED void SortByCounting(const Key* keys, int count, int padded, Key* sorted) {
  for (int i = 0; i < count; ++i) sorted[CountAbove(keys, padded & ~15, keys[i])] = keys[i];
}

}  // namespace

Candidates::Candidates(uint64_t request_id, const Features& features)
    : terms_{Random::Mix(request_id), 255 - features.breadth, features.ambiguity + 16} {}

void Candidates::ScoreRange(ScorerId scorer, int first, std::span<Key> keys) const {
  ScoreFrom(terms_, scorer, kSigma[scorer], first, keys.data(), static_cast<int>(keys.size()));
}

void Candidates::Rescore(ScorerId scorer, std::span<Key> keys) const {
  ScoreAgain(terms_, scorer, kSigma[scorer], keys.data(), static_cast<int>(keys.size()));
}

double RankWeight(size_t rank) {
  static const std::array<double, kAnswerItems> weights = [] {
    std::array<double, kAnswerItems> list{};
    double sum = 0;
    for (int place = 0; place < kAnswerItems; ++place) sum += list[place] = 1 / std::log2(place + 2);
    for (double& weight : list) weight /= sum;
    return list;
  }();
  return weights[rank];
}

double Candidates::ItemQuality(Key key) const {
  return std::max(Relevance(terms_, Hash(terms_, Position(key)), Position(key)), 0) / 256.0;
}

double Candidates::Quality(std::span<const Key> answer) const {
  double quality = 0;
  for (size_t rank = 0; rank < std::min<size_t>(answer.size(), kAnswerItems); ++rank) {
    quality += RankWeight(rank) * ItemQuality(answer[rank]);
  }
  return quality;
}

std::vector<Key> Best(std::span<const Key> keys, int count) {
  const int size = static_cast<int>(keys.size());
  count = std::min(count, size);
  if (count <= 0) return {};
  // Finding exactly `count` would take many more passes than sorting a few extra does.
  const int padded = (count + 4 + 15) & ~15;
  const Key bar = FindBar(keys.data(), size, count, padded);
  absl::FixedArray<Key, 256> kept(padded + 1);
  int found = 0;
  for (const Key key : keys) {
    kept[found] = key;
    found += key > bar ? 1 : 0;
  }
  std::fill(kept.begin() + found, kept.end(), bar);
  std::vector<Key> sorted(found);
  SortByCounting(kept.data(), found, padded, sorted.data());
  sorted.resize(count);
  return sorted;
}

}  // namespace fennel
