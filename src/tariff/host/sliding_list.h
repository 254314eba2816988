#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

namespace tariff {

// An array for items that mostly join near its end and leave near its start. An erasure moves the items on
// the shorter side.
template <class Item>
class SlidingList {
 public:
  std::span<Item> items() { return {slots_.data() + first_, slots_.data() + slots_.size()}; }
  std::span<const Item> items() const { return {slots_.data() + first_, slots_.data() + slots_.size()}; }
  size_t size() const { return slots_.size() - first_; }
  bool empty() const { return slots_.size() == first_; }

  void Insert(size_t index, const Item& item) {
    if (slots_.size() == slots_.capacity() && first_ >= size()) {
      slots_.erase(slots_.begin(), slots_.begin() + first_);
      first_ = 0;
    }
    if (index == size()) return slots_.push_back(item);
    slots_.insert(slots_.begin() + first_ + index, item);
  }
  void Erase(size_t index) {
    const auto erased = slots_.begin() + first_ + index;
    if (2 * index >= size()) return void(slots_.erase(erased));
    std::move_backward(erased - index, erased, erased + 1);
    ++first_;
  }

 private:
  std::vector<Item> slots_;
  size_t first_ = 0;
};

}  // namespace tariff
