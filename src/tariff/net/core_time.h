#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <utility>

#include "tariff/disk/descriptor.h"
#include "tariff/economy/units.h"

namespace tariff {

// How long the thread that made it has run, and has waited for a core, by the kernel's schedstat.
class CoreTime {
 public:
  struct Spell {
    Duration ran{};
    Duration waited{};
  };

  // Since the thread began. Nothing if the kernel does not count. `ran` may be a scheduler's tick behind.
  std::optional<Spell> Total() const {
    std::array<char, 96> text{};
    if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
    char* next = text.data();
    const int64_t ran_ns = std::strtoll(next, &next, 10);
    const int64_t waited_ns = std::strtoll(next, &next, 10);
    const int64_t slices = std::strtoll(next, &next, 10);
    if (slices == 0) return std::nullopt;
    return Spell{Duration(ran_ns / 1000), Duration(waited_ns / 1000)};
  }
  // Since the last call.
  Spell Take() {
    const Spell before = std::exchange(total_, Total().value_or(total_));
    return {total_.ran - before.ran, total_.waited - before.waited};
  }

 private:
  const Descriptor file_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  Spell total_;
};

}  // namespace tariff
