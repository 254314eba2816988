#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

namespace tariff::frame {

static_assert(std::endian::native == std::endian::little, "frames hold numbers as the processor does");

// A view of numbers that lie at any alignment, as in a read buffer.
template <class T>
class Packed {
  static_assert(std::is_arithmetic_v<T>);

 public:
  constexpr Packed() = default;
  explicit Packed(std::span<const T> numbers)
      : bytes_(reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()) {}
  template <class List>
  static Packed Of(const List& numbers) {
    return Packed(std::span<const T>(numbers.data(), numbers.size()));
  }
  // The size of `bytes` is a multiple of a number's.
  static constexpr Packed Over(std::string_view bytes) {
    Packed packed;
    packed.bytes_ = bytes;
    return packed;
  }

  constexpr std::string_view bytes() const { return bytes_; }
  constexpr size_t size() const { return bytes_.size() / sizeof(T); }
  constexpr bool empty() const { return bytes_.empty(); }

  T operator[](size_t index) const {
    T number;
    std::memcpy(&number, bytes_.data() + index * sizeof(T), sizeof(T));
    return number;
  }
  // `out` has room for size() numbers.
  void CopyTo(T* out) const { bytes_.copy(reinterpret_cast<char*>(out), bytes_.size()); }

  bool operator==(const Packed&) const = default;

 private:
  std::string_view bytes_;
};

}  // namespace tariff::frame
