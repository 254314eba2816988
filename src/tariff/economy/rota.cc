#include "tariff/economy/rota.h"

#include <algorithm>
#include <numeric>

namespace tariff {

std::vector<ProductId> Rota::Pick(Time now, std::span<const Entry> waiting, size_t most_bytes) {
  const Duration period = now - last_pick_.value_or(now);
  last_pick_ = now;
  std::vector<Time> since;
  double all_bytes = 0;
  for (const Entry& entry : waiting) {
    since.push_back(since_.try_emplace(entry.product, now).first->second);
    all_bytes += static_cast<double>(entry.bytes);
  }
  std::vector<size_t> order(waiting.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<bool> goes(waiting.size());
  size_t bytes = 0;
  const auto take = [&](size_t index) {
    if (!goes[index]) bytes += waiting[index].bytes;
    goes[index] = true;
  };

  // An even part in each message, or all that were passed over together would fall due in one.
  const double even_part = all_bytes * Millis(period) / Millis(kLongestWait);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return since[index]; });
  for (const size_t index : order) {
    if (since[index] == now) break;
    if (static_cast<double>(bytes) < even_part || now + period - since[index] > kLongestWait) take(index);
  }
  std::ranges::stable_sort(order, std::greater(), [&](size_t index) { return waiting[index].urgency; });
  for (const size_t index : order) {
    if (index == order.front() || bytes + waiting[index].bytes <= most_bytes) take(index);
  }

  since_.clear();
  std::vector<ProductId> picked;
  for (size_t index = 0; index < waiting.size(); ++index) {
    if (goes[index]) {
      picked.push_back(waiting[index].product);
    } else {
      since_[waiting[index].product] = since[index];
    }
  }
  return picked;
}

}  // namespace tariff
