#include "tariff/mesh/tagged_calls.h"

#include <algorithm>

namespace tariff {
namespace {

// So that a short list is not swept at every call.
constexpr size_t kSpareEntries = 32;

}  // namespace

void TaggedCalls::Add(uint64_t tag, uint64_t call) {
  ++size_;
  listed_.emplace_back(tag, call);
}

void TaggedCalls::Remove(uint64_t tag, uint64_t call) {
  --size_;
  if (!indexed_.empty()) indexed_.erase({tag, call});
  if (listed_.size() <= 2 * size_ + kSpareEntries) return;
  listed_.erase(
      std::remove_if(listed_.begin(), listed_.end(), [&](const Entry& one) { return !IsOpen(one); }),
      listed_.end());
  if (listed_.capacity() > 8 * (size_ + kSpareEntries)) listed_.shrink_to_fit();
}

std::vector<uint64_t> TaggedCalls::With(uint64_t tag) {
  for (const Entry& entry : listed_) {
    if (IsOpen(entry)) indexed_.insert(entry);
  }
  listed_.clear();
  std::vector<uint64_t> calls;
  for (auto entry = indexed_.lower_bound({tag, 0}); entry != indexed_.end() && entry->first == tag; ++entry)
    calls.push_back(entry->second);
  return calls;
}

std::vector<uint64_t> TaggedCalls::All() const {
  std::vector<uint64_t> calls;
  if (size_ == 0) return calls;
  for (const auto& [tag, call] : indexed_) calls.push_back(call);
  for (const Entry& entry : listed_) {
    if (IsOpen(entry)) calls.push_back(entry.second);
  }
  std::ranges::sort(calls);
  return calls;
}

}  // namespace tariff
