#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

namespace tariff {

// An array with room at both ends. An insertion or an erasure moves the items on its shorter side.
template <class Item>
class SlidingList {
 public:
  std::span<Item> items() { return {slots_.data() + first_, size_}; }
  std::span<const Item> items() const { return {slots_.data() + first_, size_}; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void Insert(size_t index, const Item& item) {
    const bool down = 2 * index < size_ && first_ > 0;
    if (!down && first_ + size_ == slots_.size()) MakeRoom();
    Item* const first = slots_.data() + first_;
    down ? std::copy(first, first + index, first - 1)
         : std::copy_backward(first + index, first + size_, first + size_ + 1);
    first_ -= down ? 1 : 0;
    ++size_;
    slots_[first_ + index] = item;
  }
  void Erase(size_t index) {
    const bool up = 2 * index < size_;
    Item* const first = slots_.data() + first_;
    up ? std::copy_backward(first, first + index, first + index + 1)
       : std::copy(first + index + 1, first + size_, first + index);
    first_ += up ? 1 : 0;
    --size_;
  }

 private:
  [[gnu::noinline]] void MakeRoom() {
    slots_.erase(slots_.begin(), slots_.begin() + std::exchange(first_, 0));
    slots_.resize(std::max(slots_.capacity(), 2 * size_ + 4));
  }

  std::vector<Item> slots_;
  size_t first_ = 0;
  size_t size_ = 0;
};

}  // namespace tariff
