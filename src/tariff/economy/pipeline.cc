#include "tariff/economy/pipeline.h"

#include <cmath>

namespace tariff {

Pipeline::Pipeline(const wire::Policy& policy)
    : catalog_(policy),
      deadline_(FromMillis(policy.deadline_ms())),
      pinned_depth_(catalog_.FindDepth(policy.pinned_depth())),
      learning_(policy.learning()) {
  for (const auto& hardware : policy.classes()) {
    for (const Scorer& scorer : catalog_.scorers()) {
      const auto speed = hardware.speed().find(scorer.name);
      speeds_.push_back(speed == hardware.speed().end() ? 1 : static_cast<float>(speed->second));
    }
  }
}

float Pipeline::MeanSpeed(int hardware) const {
  const int scorers = catalog_.scorer_count();
  float mean = 0;
  for (int scorer = 0; scorer < scorers; ++scorer)
    mean += std::log(Speed(hardware, scorer)) / static_cast<float>(scorers);
  return std::exp(mean);
}

}  // namespace tariff
