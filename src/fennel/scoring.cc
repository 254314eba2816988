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

// Random::Mix, spelt out for vectors too, and because GCC does not inline across targets.
[[gnu::always_inline]] inline void Mix(auto& x) {
  x = (x ^ (x >> 30)) * 0xBF58476D1CE4E5B9;
  x = (x ^ (x >> 27)) * 0x94D049BB133111EB;
  x ^= x >> 31;
}

[[gnu::always_inline]] inline uint64_t Hash(Terms terms, int32_t position) {
  uint64_t hash = terms.seed + static_cast<uint64_t>(position + 1) * Random::kGolden;
  Mix(hash);
  return hash;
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

// The widest vectors hold this many keys.
constexpr int kBlock = 16;

// Compilers vectorise the loops below badly by themselves, so they name their `Vector` of keys.
using Keys4 = Key __attribute__((vector_size(4 * sizeof(Key))));
using Keys8 = Key __attribute__((vector_size(8 * sizeof(Key))));
using Keys16 = Key __attribute__((vector_size(kBlock * sizeof(Key))));

constexpr std::array<Key, kBlock> kPlaces = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

template <class Number, size_t kBytes>
struct AsWide {
  // NOLINTNEXTLINE(modernize-use-using): GCC drops the attribute from a dependent alias
  typedef Number Type __attribute__((vector_size(kBytes)));
};

// Score, for a vector of positions. Hashes are twice as wide as keys, so those of the even and the odd
// places lie in a vector each. Vectors pass by reference, since a function without a target cannot take them.
template <class Vector>
struct Block {
  static constexpr int kWidth = sizeof(Vector) / sizeof(Key);
  using Hashes = typename AsWide<uint64_t, sizeof(Vector)>::Type;
  using Floats = typename AsWide<float, sizeof(Vector)>::Type;
  static constexpr uint64_t kLowHalf = 0xffffffff;
  static_assert(std::endian::native == std::endian::little);

  [[gnu::always_inline]] void MoveTo(Terms terms, const Vector& to) {
    positions = to;
    const auto pairs = reinterpret_cast<Hashes>(positions + 1);
    even = terms.seed + (pairs & kLowHalf) * Random::kGolden;
    odd = terms.seed + (pairs >> 32) * Random::kGolden;
  }
  [[gnu::always_inline]] void MoveOn(int by) {
    positions += by;
    even += static_cast<uint64_t>(by) * Random::kGolden;
    odd += static_cast<uint64_t>(by) * Random::kGolden;
  }
  [[gnu::always_inline]] void Score(Terms terms, int scorer, int32_t sigma, Key* keys) const {
    Hashes first = even;
    Hashes second = odd;
    Mix(first);
    Mix(second);
    const auto low = reinterpret_cast<Vector>((first & kLowHalf) | (second << 32));
    const int shift = 16 + 12 * scorer;
    const auto errors = reinterpret_cast<Vector>(((first >> shift) & kLowHalf) | (second >> shift << 32));
    Vector luck = (low & 0xffff) + 1;
    Vector place = positions + 64;
    Lg(luck);
    Lg(place);
    const Vector relevance = 4096 - luck - ((terms.narrowness * (place - 1536)) >> 7);
    const Vector score = relevance + ((((errors & 0xfff) - 2048) * (terms.noise * sigma)) >> 12);
    const Vector scored = score * kMaxCandidates + (kMaxCandidates - 1 - positions);
    std::memcpy(keys, &scored, sizeof scored);
  }
  [[gnu::always_inline]] static void Lg(Vector& x) {
    x = (reinterpret_cast<Vector>(__builtin_convertvector(x, Floats)) >> 15) - (127 << 8);
  }

  Vector positions;
  // Before they are mixed.
  Hashes even;
  Hashes odd;
};

// In both of these the last vector overlaps the one before it.
template <class Vector>
[[gnu::always_inline]] inline void ScoreFrom(Terms terms, int scorer, int32_t sigma, int first, Key* keys,
                                             int count) {
  const int last = count - Block<Vector>::kWidth;
  for (int i = 0; last < 0 && i < count; ++i) keys[i] = Score(terms, scorer, sigma, first + i);
  if (last < 0) return;
  Vector places;
  std::memcpy(&places, kPlaces.data(), sizeof places);
  Block<Vector> block;
  block.MoveTo(terms, places + first);
  int done = 0;
  for (; done < last; done += block.kWidth, block.MoveOn(block.kWidth))
    block.Score(terms, scorer, sigma, keys + done);
  block.MoveOn(last - done);
  block.Score(terms, scorer, sigma, keys + last);
}

template <class Vector>
[[gnu::always_inline]] inline void ScoreAgain(Terms terms, int scorer, int32_t sigma, Key* keys, int count) {
  const int last = count - Block<Vector>::kWidth;
  for (int i = 0; last < 0 && i < count; ++i)
    keys[i] = Score(terms, scorer, sigma, ~keys[i] & (kMaxCandidates - 1));
  if (last < 0) return;
  // Read after the store that it overlaps, it would wait for that.
  Vector at_end;
  std::memcpy(&at_end, keys + last, sizeof at_end);
  for (int done = 0; done < count; done += Block<Vector>::kWidth) {
    Vector some = at_end;
    if (done < last) std::memcpy(&some, keys + done, sizeof some);
    Block<Vector> block;
    block.MoveTo(terms, ~some & (kMaxCandidates - 1));
    block.Score(terms, scorer, sigma, keys + std::min(done, last));
  }
}

// There is a vector of keys at least.
template <class Vector>
[[gnu::always_inline]] inline int CountAbove(const Key* keys, int count, Key bar) {
  constexpr int kWidth = sizeof(Vector) / sizeof(Key);
  Vector sums{};
  Vector some;
  int done = 0;
  for (; done + kWidth < count; done += kWidth) {
    std::memcpy(&some, keys + done, sizeof some);
    sums -= some > bar;
  }
  Vector places;
  std::memcpy(&places, kPlaces.data(), sizeof places);
  std::memcpy(&some, keys + count - kWidth, sizeof some);
  sums -= (some > bar) & (places + (count - kWidth) >= done);
  std::array<Keys4, kWidth / 4> parts;
  std::memcpy(parts.data(), &sums, sizeof sums);
  Keys4 sum{};
#pragma GCC unroll 4
  for (const Keys4 part : parts) sum += part;
  return sum[0] + sum[1] + sum[2] + sum[3];
}

// At least the wanted number of keys are above `low`, and fewer above `high`.
struct Bars {
  Key low = 0;
  Key high = 0;
  int above_low = 0;
};

// Every key is above the low one.
template <class Vector>
[[gnu::always_inline]] inline Bars OuterBars(const Key* keys, int count) {
  constexpr int kWidth = sizeof(Vector) / sizeof(Key);
  Vector low;
  std::memcpy(&low, keys + count - kWidth, sizeof low);
  Vector high = low;
  for (int done = 0; done + kWidth < count; done += kWidth) {
    Vector some;
    std::memcpy(&some, keys + done, sizeof some);
    low = some < low ? some : low;
    high = some > high ? some : high;
  }
  Bars bars{low[0], high[0], count};
#pragma GCC unroll 16
  for (int place = 1; place < kWidth; ++place) {
    bars.low = low[place] < bars.low ? low[place] : bars.low;
    bars.high = high[place] > bars.high ? high[place] : bars.high;
  }
  --bars.low;
  return bars;
}

// Until from `least` to `most` keys are above the low bar. Counting has no branch to mispredict, which makes
// bisection several times faster than a quickselect.
template <class Vector>
[[gnu::always_inline]] inline void Narrow(const Key* keys, int count, int least, int most, Bars& bars) {
  while (bars.above_low > most) {
    const Key middle = static_cast<Key>((int64_t{bars.low} + bars.high) >> 1);
    const int above = CountAbove<Vector>(keys, count, middle);
    const int enough = (least - 1 - above) >> 31;
    bars.low = (middle & enough) | (bars.low & ~enough);
    bars.high = (bars.high & enough) | (middle & ~enough);
    bars.above_low = (above & enough) | (bars.above_low & ~enough);
  }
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

// Copies the keys that are above the bar, and returns how many. It may stop once they are more than `most`.
// `kept` has room for a block more than that.
[[gnu::always_inline]] inline int KeepAbove(const Key* keys, int count, Key bar, Key* kept, int most) {
  int found = 0;
  for (int i = 0; i < count && found <= most; ++i) {
    kept[found] = keys[i];
    found += keys[i] > bar ? 1 : 0;
  }
  return found;
}

// Both fill `best` with the greatest keys, of which there are at least as many. This one sorts them.
template <class Vector, auto kKeepAbove>
[[gnu::always_inline]] inline void Select(std::span<const Key> keys, std::span<Key> best) {
  const int size = static_cast<int>(keys.size());
  const int count = static_cast<int>(best.size());
  // Finding exactly `count` would take many more passes than sorting a few extra does.
  const int most = (count + kBlock + kRow - 1) & -kRow;
  absl::FixedArray<Key, 512> scratch(3 * most + kRow);
  Key* const ranks = scratch.data();
  Key* const sorted = ranks + most;
  Key* const kept = sorted + most;
  Key bar = std::numeric_limits<Key>::min();
  if (count <= kBlock && size > most) bar = BarOfColumns<Vector>(keys.data(), size, count);
  int found = kKeepAbove(keys.data(), size, bar, kept, most);
  if (found > most) {
    Bars bars = OuterBars<Vector>(keys.data(), size);
    Narrow<Vector>(keys.data(), size, count, most, bars);
    found = kKeepAbove(keys.data(), size, bars.low, kept, most);
  }
  std::fill_n(kept + found, kRow, bar);
  // Each key goes to the index that says how many are greater.
  Rank<Vector>(kept, found, ranks);
  for (int i = 0; i < found; ++i) sorted[ranks[i]] = kept[i];
  std::copy_n(sorted, count, best.begin());
}

template <class Vector, auto kKeepAbove>
[[gnu::always_inline]] inline void SelectUnsorted(std::span<const Key> keys, std::span<Key> best) {
  const Key* list = keys.data();
  int size = static_cast<int>(keys.size());
  const int count = static_cast<int>(best.size());
  const int most = 2 * count;
  absl::FixedArray<Key, 512> scratch(most + count + 2 * kBlock);
  Bars bars = OuterBars<Vector>(list, size);
  // The last passes are over the few keys that are left.
  if (size > 2 * most) {
    Narrow<Vector>(list, size, count, most, bars);
    size = kKeepAbove(list, size, bars.low, scratch.data(), most);
    list = scratch.data();
  }
  Narrow<Vector>(list, size, count, count, bars);
  Key* const kept = scratch.data() + most + kBlock;
  kKeepAbove(list, size, bars.low, kept, count);
  std::copy_n(kept, count, best.begin());
}

// The loops above, built for one instruction set.
struct Kernels {
  void (*score_from)(Terms terms, int scorer, int32_t sigma, int first, Key* keys, int count);
  void (*score_again)(Terms terms, int scorer, int32_t sigma, Key* keys, int count);
  void (*select)(std::span<const Key> keys, std::span<Key> best);
  // For a block of keys at least.
  void (*select_unsorted)(std::span<const Key> keys, std::span<Key> best);
};

// NOLINTBEGIN(bugprone-macro-parentheses): attributes cannot be put in them.
#define FENNEL_KERNELS(name, attributes, Vector, keep_above)                                            \
  attributes void name##From(Terms terms, int scorer, int32_t sigma, int first, Key* keys, int count) { \
    ScoreFrom<Vector>(terms, scorer, sigma, first, keys, count);                                        \
  }                                                                                                     \
  attributes void name##Again(Terms terms, int scorer, int32_t sigma, Key* keys, int count) {           \
    ScoreAgain<Vector>(terms, scorer, sigma, keys, count);                                              \
  }                                                                                                     \
  attributes void name##Select(std::span<const Key> keys, std::span<Key> best) {                        \
    Select<Vector, keep_above>(keys, best);                                                             \
  }                                                                                                     \
  attributes void name##SelectUnsorted(std::span<const Key> keys, std::span<Key> best) {                \
    SelectUnsorted<Vector, keep_above>(keys, best);                                                     \
  }                                                                                                     \
  constexpr Kernels k##name { name##From, name##Again, name##Select, name##SelectUnsorted }
// NOLINTEND(bugprone-macro-parentheses)

FENNEL_KERNELS(Plain, , Keys4, KeepAbove);

#if defined(__x86_64__)
[[gnu::target("avx512f,popcnt")]] int CompressAbove(const Key* keys, int count, Key bar, Key* kept,
                                                    int most) {
  int found = 0;
  for (int first = 0; first < count && found <= most; first += kBlock) {
    const auto present = static_cast<__mmask16>((1 << std::min(count - first, kBlock)) - 1);
    const __m512i block = _mm512_maskz_loadu_epi32(present, keys + first);
    const __mmask16 above = _mm512_mask_cmpgt_epi32_mask(present, block, _mm512_set1_epi32(bar));
    _mm512_storeu_si512(kept + found, _mm512_maskz_compress_epi32(above, block));
    found += __builtin_popcount(above);
  }
  return found;
}

// For each set of eight places, a byte for each of its members in order.
constexpr std::array<uint64_t, 256> kMembers = [] {
  std::array<uint64_t, 256> members{};
  for (size_t set = 0; set < members.size(); ++set) {
    for (int place = 7; place >= 0; --place)
      members[set] = (set >> place & 1) != 0 ? members[set] << 8 | place : members[set];
  }
  return members;
}();

[[gnu::target("avx2,popcnt")]] int PermuteAbove(const Key* keys, int count, Key bar, Key* kept, int most) {
  int found = 0;
  int first = 0;
  for (; first + 8 <= count && found <= most; first += 8) {
    const __m256i block = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(keys + first));
    const int above =
        _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpgt_epi32(block, _mm256_set1_epi32(bar))));
    const __m256i members = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(static_cast<int64_t>(kMembers[above])));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(kept + found),
                        _mm256_permutevar8x32_epi32(block, members));
    found += __builtin_popcount(above);
  }
  return found + KeepAbove(keys + first, count - first, bar, kept + found, most - found);
}

FENNEL_KERNELS(Avx2, [[gnu::target("avx2")]], Keys8, PermuteAbove);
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

std::span<Key> BestUnsorted(std::span<const Key> keys, std::span<Key> best) {
  if (best.size() < kBlock || best.size() >= keys.size()) return Best(keys, best);
  Widest().select_unsorted(keys, best);
  return best;
}

std::vector<Key> Best(std::span<const Key> keys, int count) {
  std::vector<Key> best(std::clamp<ptrdiff_t>(count, 0, std::ssize(keys)));
  Best(keys, best);
  return best;
}

}  // namespace fennel
