#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace tariff {

// Some of a host's lanes, a bit for each.
class LaneSet {
 public:
  explicit LaneSet(int lanes) : words_((lanes + kBits - 1) / kBits) {}

  // The lane is not in the set, and is in it, respectively.
  void Insert(int lane) {
    Flip(lane);
    ++size_;
  }
  void Erase(int lane) {
    Flip(lane);
    --size_;
  }
  int size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // In rising order.
  template <class Visit>
  [[gnu::always_inline]] void ForEach(Visit visit) const {
    int first = 0;
    for (uint64_t word : words_) {
      for (; word != 0; word &= word - 1) visit(first + std::countr_zero(word));
      first += kBits;
    }
  }
  // The next lane of the set, going round. The set is not empty.
  int After(int lane) const {
    size_t index = static_cast<unsigned>(lane) / kBits;
    uint64_t word = words_[index] & (~uint64_t{1} << (lane & (kBits - 1)));
    while (word == 0) {
      index = index + 1 < words_.size() ? index + 1 : 0;
      word = words_[index];
    }
    return static_cast<int>(index) * kBits + std::countr_zero(word);
  }

 private:
  static constexpr int kBits = 64;

  void Flip(int lane) { words_[static_cast<unsigned>(lane) / kBits] ^= uint64_t{1} << (lane & (kBits - 1)); }

  std::vector<uint64_t> words_;
  int size_ = 0;
};

}  // namespace tariff
