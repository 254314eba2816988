#pragma once

#include <cstddef>

namespace tariff {

// A base for what is made and dropped once a request. Its memory comes from a stack that each thread keeps,
// so the next request gets the block that was last in the cache. Requests end in bursts, which overflow
// malloc's own cache of seven blocks.
struct Pooled {
  static void* operator new(
      size_t bytes);  // NOLINT(misc-new-delete-overloads): the sized delete is its match
  static void operator delete(void* block, size_t bytes);
};

}  // namespace tariff
