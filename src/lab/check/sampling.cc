#include "lab/check/sampling.h"

#include <algorithm>

#include "tariff/economy/random.h"

namespace tariff::lab::check {
namespace {

// The salts keep the two samples independent of each other and of the world's own hashes.
double Chance(uint64_t request_id, uint64_t salt) {
  return Random::ToUnit(Random::Mix(Random::Mix(request_id ^ salt) + salt));
}

}  // namespace

bool HashSample::Has(uint64_t request_id) const { return Chance(request_id, 0x7133D) < share_; }

void PrioritySample::Add(const Served& served, double importance) {
  const Request& request = served.request;
  const auto priority = static_cast<float>(importance / (1 - Chance(request.id, 0x5A3B1E)));
  if (priority <= threshold_) return;
  entries_.push_back({.priority = priority,
                      .importance = static_cast<float>(importance),
                      .value = static_cast<float>(request.value),
                      .history = static_cast<float>(request.history),
                      .cached = static_cast<float>(served.cached),
                      .crowd = served.crowd,
                      .pool = static_cast<int16_t>(served.pool),
                      .first_pool = static_cast<int16_t>(served.first_pool),
                      .first_stages = static_cast<uint8_t>(served.first_stages),
                      .breadth = static_cast<uint8_t>(request.breadth),
                      .ambiguity = static_cast<uint8_t>(request.ambiguity),
                      .depth = static_cast<uint8_t>(served.depth)});
  if (entries_.size() >= 2 * size_) Trim();
}

void PrioritySample::Trim() {
  if (entries_.size() <= size_) return;
  const auto first_dropped = entries_.begin() + static_cast<ptrdiff_t>(size_);
  std::ranges::nth_element(entries_, first_dropped, std::ranges::greater(), &Entry::priority);
  threshold_ = first_dropped->priority;
  entries_.resize(size_);
}

void PrioritySample::Write(summary::Sample& sample) {
  Trim();
  for (const Entry& entry : entries_) {
    sample.add_weight(std::max(1.0F, threshold_ / entry.importance));
    sample.add_value(entry.value);
    sample.add_history(entry.history);
    sample.add_breadth(entry.breadth);
    sample.add_ambiguity(entry.ambiguity);
    sample.add_crowd(entry.crowd);
    sample.add_first_stages(entry.first_stages);
    sample.add_first_pool(entry.first_pool);
    sample.add_cached(entry.cached);
    sample.add_pool(entry.pool);
    sample.add_depth(entry.depth);
  }
  entries_ = std::vector<Entry>();
}

}  // namespace tariff::lab::check
