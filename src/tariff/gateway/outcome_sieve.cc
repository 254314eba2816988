#include "tariff/gateway/outcome_sieve.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/learn/sample.h"

namespace tariff {
namespace {

constexpr size_t kRememberedIds = 50'000;
constexpr size_t kRememberedQualities = 1000;

}  // namespace

void OutcomeSieve::Add(const Outcome& outcome) {
  if (ids_[0].size() >= kRememberedIds) ids_[1] = std::exchange(ids_[0], {});
  if (ids_[1].contains(outcome.id) || !ids_[0].insert(outcome.id).second) return;
  waiting_.push_back(outcome);
  latest_.push_back(outcome.quality);
  if (latest_.size() > kRememberedQualities) latest_.pop_front();
}

std::vector<OutcomeSieve::Outcome> OutcomeSieve::Take(float usual) {
  if (waiting_.empty()) return {};
  // A change that takes all quality away must not pass for absurd.
  const Fence fence({latest_.begin(), latest_.end()}, std::max(usual, std::abs(waiting_.front().expected)));
  std::vector<Outcome> sound;
  for (Outcome outcome : std::exchange(waiting_, {})) {
    const std::optional<float> admitted = fence.Admit(outcome.quality);
    if (!admitted) continue;
    outcome.quality = *admitted;
    sound.push_back(outcome);
  }
  return sound;
}

}  // namespace tariff
