#include "tariff/mesh/pooled.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <array>
#include <new>
#include <utility>

#include "tariff/mesh/prefetch.h"

namespace tariff {
namespace {

constexpr size_t kStep = 64;
constexpr size_t kLargest = 16 << 10;
constexpr size_t kPrefetchedBytes = 1 << 10;
// More than a busy thread has in flight.
constexpr size_t kMostKept = 16 << 20;

struct Block {
  Block* next;
};

// Without a destructor, so that using it costs no check, and it outlasts the thread's other variables.
struct Stacks {
  std::array<Block*, kLargest / kStep + 1> tops;
  size_t room;
  bool opened;
};
constinit thread_local Stacks stacks{};

size_t Steps(size_t bytes) { return (bytes + kStep - 1) / kStep; }

void* Pop(size_t steps) {
  Block* block = stacks.tops[steps];
  ASAN_UNPOISON_MEMORY_REGION(block, steps * kStep);
  stacks.tops[steps] = block->next;
  stacks.room += steps * kStep;
  // A block that was freed a turn ago has left the cache, and the next request would wait for each line.
  Prefetch(block->next, std::min(steps * kStep, kPrefetchedBytes));
  return block;
}

struct Closer {
  Closer() { stacks.room = kMostKept; }
  ~Closer() {
    for (size_t steps = 0; steps < stacks.tops.size(); ++steps) {
      while (stacks.tops[steps] != nullptr) ::operator delete(Pop(steps));
    }
    stacks.room = 0;
  }
};

}  // namespace

void* Pooled::operator new(size_t bytes) {  // NOLINT(misc-new-delete-overloads)
  if (bytes <= kLargest && stacks.tops[Steps(bytes)] != nullptr) return Pop(Steps(bytes));
  if (!std::exchange(stacks.opened, true)) thread_local const Closer closer;
  return ::operator new(Steps(bytes) * kStep);
}

void Pooled::operator delete(void* block, size_t bytes) {
  const size_t steps = Steps(bytes);
  if (bytes > kLargest || stacks.room < steps * kStep) return ::operator delete(block);
  stacks.room -= steps * kStep;
  stacks.tops[steps] = new (block) Block{stacks.tops[steps]};
  ASAN_POISON_MEMORY_REGION(static_cast<Block*>(block) + 1, steps * kStep - sizeof(Block));
}

}  // namespace tariff
