#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "tariff/economy/random.h"

// What every experiment on users shares: holdouts, staged changes and trials of models.
namespace tariff {

inline constexpr uint32_t kUserBuckets = 64;
// No interval rests on fewer.
inline constexpr int kLeastBuckets = 30;

// The users who have a rollout's candidate. Callers work it out too, so it never changes.
struct UserDraw {
  uint64_t salt = 0;
  double share = 0;

  bool Has(uint64_t user) const { return Random::ToUnit(Random::Mix(user ^ salt)) < share; }
};
// Whom a request is drawn as, so that all its copies are on one side. 0 if it has neither.
inline uint64_t UserOf(uint64_t user_id, uint64_t copy_key) { return user_id != 0 ? user_id : copy_key; }

// A user's place from 0 to 1 in the split that `salt` names. A share takes those below it, so it keeps its
// users as it grows. A request without a user is a user of its own.
inline double PlaceOfUser(uint64_t user, uint64_t salt, Random& random) {
  return Random::ToUnit(user != 0 ? Random::Mix(user ^ salt) : random.Next());
}
inline uint32_t BucketOfUser(uint64_t user, Random& random) {
  return Random::Mix(user != 0 ? user : random.Next()) % kUserBuckets;
}

// A weighted mean over requests. Users are what is drawn, and one user's requests are alike, so its variance
// comes from the spread among buckets of users.
class UserMean {
 public:
  struct Sums {
    double total = 0;
    double weight = 0;
  };

  void Add(uint32_t bucket, double amount, double weight = 1) { Merge(bucket, {amount * weight, weight}); }
  void Merge(uint32_t bucket, Sums more);

  const Sums& bucket(uint32_t index) const { return buckets_.at(index); }
  const Sums& all() const { return all_; }
  // Needs a weight above 0.
  double mean() const { return all_.total / all_.weight; }
  // The jackknife's, leaving out one bucket at a time. Nothing if there are too few.
  std::optional<double> Variance() const;
  // With `factor` times the deviation of `covariate` from `center` taken off. That has the same weights.
  UserMean Less(const UserMean& covariate, double factor, double center) const;

 private:
  std::array<Sums, kUserBuckets> buckets_{};
  Sums all_;
};

}  // namespace tariff
