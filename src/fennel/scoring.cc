#include "fennel/scoring.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "absl/container/fixed_array.h"
#include "tariff/economy/random.h"

#if defined(__x86_64__)
#include <immintrin.h>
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

[[gnu::always_inline]] inline void ScoreFrom(Terms terms, int scorer, int32_t sigma, int first, Key* keys,
                                             int count) {
  for (int i = 0; i < count; ++i) keys[i] = Score(terms, scorer, sigma, first + i);
}

[[gnu::always_inline]] inline void ScoreAgain(Terms terms, int scorer, int32_t sigma, Key* keys, int count) {
  for (int i = 0; i < count; ++i) keys[i] = Score(terms, scorer, sigma, ~keys[i] & (kMaxCandidates - 1));
}

// The widest vectors hold this many keys.
constexpr int kBlock = 16;

// Compilers vectorise the loops below badly by themselves, so they name their `Vector` of keys.
using Keys4 = Key __attribute__((vector_size(4 * sizeof(Key))));
using Keys8 = Key __attribute__((vector_size(8 * sizeof(Key))));
using Keys16 = Key __attribute__((vector_size(kBlock * sizeof(Key))));

template <class Vector>
[[gnu::always_inline]] inline int CountAbove(const Key* keys, int count, Key bar) {
  constexpr int kWidth = sizeof(Vector) / sizeof(Key);
  Vector sums{};
  int done = 0;
  for (Vector some; done + kWidth <= count; done += kWidth) {
    std::memcpy(&some, keys + done, sizeof some);
    sums -= some > bar;
  }
  std::array<Keys4, kWidth / 4> parts;
  std::memcpy(parts.data(), &sums, sizeof sums);
  Keys4 sum{};
#pragma GCC unroll 4
  for (const Keys4 part : parts) sum += part;
  int above = sum[0] + sum[1] + sum[2] + sum[3];
  for (; done < count; ++done) above += keys[done] > bar ? 1 : 0;
  return above;
}

// A bar that at least `least` keys and at most `most` are above. Counting has no branch to mispredict,
// which makes bisection several times faster than a quickselect.
template <class Vector>
[[gnu::always_inline]] inline Key FindBar(const Key* keys, int count, int least, int most) {
  Key low = std::numeric_limits<Key>::max();
  Key high = std::numeric_limits<Key>::min();
  for (int i = 0; i < count; ++i) {
    low = keys[i] < low ? keys[i] : low;
    high = keys[i] > high ? keys[i] : high;
  }
  --low;
  for (int above_low = count; above_low > most;) {
    const Key middle = static_cast<Key>((int64_t{low} + high) / 2);
    const int above = CountAbove<Vector>(keys, count, middle);
    if (above < least) {
      high = middle;
    } else {
      low = middle;
      above_low = above;
    }
  }
  return low;
}

// How many of the keys are greater than each of them. Both lists have room to the end of their last row.
constexpr int kRow = 2 * kBlock;
template <class Vector>
[[gnu::always_inline]] inline void Rank(const Key* keys, int count, Key* ranks) {
  constexpr int kWidth = sizeof(Vector) / sizeof(Key);
  for (int first = 0; first < count; first += 2 * kWidth) {
    Vector left;
    Vector right;
    std::memcpy(&left, keys + first, sizeof left);
    std::memcpy(&right, keys + first + kWidth, sizeof right);
    Vector above_left{};
    Vector above_right{};
    for (int i = 0; i < count; ++i) {
      above_left -= left < keys[i];
      above_right -= right < keys[i];
    }
    std::memcpy(ranks + first, &above_left, sizeof left);
    std::memcpy(ranks + first + kWidth, &above_right, sizeof right);
  }
}

// In one pass, a bar that at least `least` keys are above, and seldom many more. The keys are read in rows,
// and the bar is just under the best of each of the `least` best columns.
template <class Vector>
[[gnu::always_inline]] inline Key BarOfColumns(const Key* keys, int count, int least) {
  std::array<Key, kRow> tops;
  for (size_t first = 0; first < kRow; first += sizeof(Vector) / sizeof(Key)) {
    Vector top;
    std::memcpy(&top, keys + first, sizeof top);
    for (int row = kRow; row + kRow <= count; row += kRow) {
      Vector some;
      std::memcpy(&some, keys + row + first, sizeof some);
      top = some > top ? some : top;
    }
    std::memcpy(&tops[first], &top, sizeof top);
  }
  std::array<Key, kRow> ranks;
  Rank<Vector>(tops.data(), kRow, ranks.data());
  Key bar = std::numeric_limits<Key>::max();
  for (int column = 0; column < kRow; ++column) {
    const Key top = tops[column];
    const Key counted = ranks[column] < least ? top : std::numeric_limits<Key>::max();
    bar = counted < bar ? counted : bar;
  }
  return bar - 1;
}

// Copies the keys that are above the bar, and returns how many. `kept` has room for a block more.
[[gnu::always_inline]] inline int KeepAbove(const Key* keys, int count, Key bar, Key* kept) {
  int found = 0;
  for (int i = 0; i < count; ++i) {
    kept[found] = keys[i];
    found += keys[i] > bar ? 1 : 0;
  }
  return found;
}

// Fills `best` with the greatest keys, greatest first. There are at least as many.
template <class Vector, auto kKeepAbove>
[[gnu::always_inline]] inline void Select(std::span<const Key> keys, std::span<Key> best) {
  const int size = static_cast<int>(keys.size());
  const int count = static_cast<int>(best.size());
  // Finding exactly `count` would take many more passes than sorting a few extra does.
  const int most = (count + kBlock + kRow - 1) & -kRow;
  const bool by_columns = count <= kBlock && size >= kRow;
  Key bar = by_columns ? BarOfColumns<Vector>(keys.data(), size, count) : 0;
  if (!by_columns || CountAbove<Vector>(keys.data(), size, bar) > most)
    bar = FindBar<Vector>(keys.data(), size, count, most);
  absl::FixedArray<Key, 512> scratch(3 * most + kRow);
  Key* const ranks = scratch.data();
  Key* const sorted = ranks + most;
  Key* const kept = sorted + most;
  const int found = kKeepAbove(keys.data(), size, bar, kept);
  std::fill_n(kept + found, kRow, bar);
  // Each key goes to the index that says how many are greater.
  Rank<Vector>(kept, found, ranks);
  for (int i = 0; i < found; ++i) sorted[ranks[i]] = kept[i];
  std::copy_n(sorted, count, best.begin());
}

// The loops above, built for one instruction set.
struct Kernels {
  void (*score_from)(Terms terms, int scorer, int32_t sigma, int first, Key* keys, int count);
  void (*score_again)(Terms terms, int scorer, int32_t sigma, Key* keys, int count);
  void (*select)(std::span<const Key> keys, std::span<Key> best);
};

// NOLINTBEGIN(bugprone-macro-parentheses): attributes cannot be put in them.
#define FENNEL_KERNELS(name, attributes, Vector, keep_above)                                            \
  attributes void name##From(Terms terms, int scorer, int32_t sigma, int first, Key* keys, int count) { \
    ScoreFrom(terms, scorer, sigma, first, keys, count);                                                \
  }                                                                                                     \
  attributes void name##Again(Terms terms, int scorer, int32_t sigma, Key* keys, int count) {           \
    ScoreAgain(terms, scorer, sigma, keys, count);                                                      \
  }                                                                                                     \
  attributes void name##Select(std::span<const Key> keys, std::span<Key> best) {                        \
    Select<Vector, keep_above>(keys, best);                                                             \
  }                                                                                                     \
  constexpr Kernels k##name { name##From, name##Again, name##Select }
// NOLINTEND(bugprone-macro-parentheses)

FENNEL_KERNELS(Plain, , Keys4, KeepAbove);

#if defined(__x86_64__)
[[gnu::target("avx512f,popcnt")]] int CompressAbove(const Key* keys, int count, Key bar, Key* kept) {
  int found = 0;
  for (int first = 0; first < count; first += kBlock) {
    const auto present = static_cast<__mmask16>((1 << std::min(count - first, kBlock)) - 1);
    const __m512i block = _mm512_maskz_loadu_epi32(present, keys + first);
    const __mmask16 above = _mm512_mask_cmpgt_epi32_mask(present, block, _mm512_set1_epi32(bar));
    _mm512_storeu_si512(kept + found, _mm512_maskz_compress_epi32(above, block));
    found += __builtin_popcount(above);
  }
  return found;
}

FENNEL_KERNELS(Avx2, [[gnu::target("avx2")]], Keys8, KeepAbove);
FENNEL_KERNELS(Avx512, [[gnu::target("avx512f,avx512dq,avx512vl,avx512bw")]], Keys16, CompressAbove);
#endif

// One binary runs on every processor, and uses the widest vectors that it finds.
const Kernels& Widest() {
#if defined(__x86_64__)
  static const Kernels& widest = __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl") &&
                                         __builtin_cpu_supports("avx512bw")
                                     ? kAvx512
                                 : __builtin_cpu_supports("avx2") ? kAvx2
                                                                  : kPlain;
  return widest;
#else
  return kPlain;
#endif
}

}  // namespace

Candidates::Candidates(uint64_t request_id, const Features& features)
    : terms_{Random::Mix(request_id), 255 - features.breadth, features.ambiguity + 16} {}

void Candidates::ScoreRange(ScorerId scorer, int first, std::span<Key> keys) const {
  Widest().score_from(terms_, scorer, kSigma[scorer], first, keys.data(), static_cast<int>(keys.size()));
}

void Candidates::Rescore(ScorerId scorer, std::span<Key> keys) const {
  Widest().score_again(terms_, scorer, kSigma[scorer], keys.data(), static_cast<int>(keys.size()));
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

std::span<Key> Best(std::span<const Key> keys, std::span<Key> best) {
  best = best.first(std::min(best.size(), keys.size()));
  if (!best.empty()) Widest().select(keys, best);
  return best;
}

std::vector<Key> Best(std::span<const Key> keys, int count) {
  std::vector<Key> best(std::clamp<ptrdiff_t>(count, 0, std::ssize(keys)));
  Best(keys, best);
  return best;
}

}  // namespace fennel
