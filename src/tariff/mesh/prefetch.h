#pragma once

#include <cstddef>

namespace tariff {

// Starts to bring memory into the processor's cache. It reads nothing, so any address will do.
inline void Prefetch(const void* address, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  if (address == nullptr) return;
  const auto* first = static_cast<const char*>(address);
  for (size_t offset = 0; offset < bytes; offset += kLineBytes) __builtin_prefetch(first + offset);
  __builtin_prefetch(first + bytes - 1);
  // GCC takes a function that only prefetches for one without effect, and drops the calls to it.
  asm volatile("");
}

template <class Object>
void Prefetch(const Object& object) {
  Prefetch(&object, sizeof object);
}

}  // namespace tariff
