#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "fennel/world.h"

namespace fennel {

inline constexpr int kAnswerItems = 10;
inline constexpr int kMaxCandidates = 1 << 16;

// A score and a position in one number. A greater key is a better item, ties going to the lower position,
// so no two keys of a request are equal.
using Key = int32_t;
constexpr int Position(Key key) { return ~key & (kMaxCandidates - 1); }

// One request's retrieval list. It stores nothing: each item is a hash of the request and its position.
class Candidates {
 public:
  Candidates(uint64_t request_id, const Features& features);

  // Scores the positions from `first` on.
  void ScoreRange(ScorerId scorer, int first, std::span<Key> keys) const;
  // Replaces each key's score with this scorer's.
  void Rescore(ScorerId scorer, std::span<Key> keys) const;
  double ItemQuality(Key key) const;
  // Of an answer with these items, best first.
  double Quality(std::span<const Key> answer) const;

  // What the vectorised loops need.
  struct Terms {
    uint64_t seed;
    int32_t narrowness;
    int32_t noise;
  };

 private:
  Terms terms_;
};

// In an answer's quality, for ranks from 0. They add up to 1.
double RankWeight(size_t rank);

// The `count` greatest keys, greatest first; all of them if there are fewer.
std::vector<Key> Best(std::span<const Key> keys, int count);
// Puts as many of them into `best` as it holds, and returns that part of it.
std::span<Key> Best(std::span<const Key> keys, std::span<Key> best);
// The same keys in any order, which is quicker.
std::span<Key> BestUnsorted(std::span<const Key> keys, std::span<Key> best);

}  // namespace fennel
