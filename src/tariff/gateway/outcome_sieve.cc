#include "tariff/gateway/outcome_sieve.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/learn/sample.h"

namespace tariff {
namespace {

constexpr size_t kRememberedQualities = 1000;
constexpr float kCredible = 10;

}  // namespace

void OutcomeSieve::Add(const Outcome& outcome) {
  if (!ids_.Add(outcome.id)) return;
  waiting_.push_back(outcome);
  latest_.push_back(outcome.quality);
  if (latest_.size() > kRememberedQualities) latest_.pop_front();
}

std::vector<OutcomeSieve::Outcome> OutcomeSieve::Take(float usual) {
  if (waiting_.empty()) return {};
  std::vector<float> qualities(latest_.begin(), latest_.end());
  const auto middle = qualities.begin() + std::ssize(qualities) / 2;
  std::ranges::nth_element(qualities, middle);
  usual = std::max(usual, std::abs(*middle));
  const Fence fence(std::move(qualities), usual);
  std::vector<Outcome> sound;
  for (Outcome outcome : std::exchange(waiting_, {})) {
    // The harm of a change is rare among all outcomes, and must not pass for absurd.
    const std::optional<float> admitted =
        std::abs(outcome.quality) <= kCredible * usual ? outcome.quality : fence.Admit(outcome.quality);
    if (!admitted) continue;
    outcome.quality = *admitted;
    sound.push_back(outcome);
  }
  return sound;
}

}  // namespace tariff
