#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <sstream>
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

  // Since the last call.
  Spell Take() {
    std::array<char, 96> text{};
    if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
    int64_t ran_ns = 0;
    int64_t waited_ns = 0;
    std::istringstream(text.data()) >> ran_ns >> waited_ns;
    const Spell before = std::exchange(total_, {Duration(ran_ns / 1000), Duration(waited_ns / 1000)});
    return {total_.ran - before.ran, total_.waited - before.waited};
  }

 private:
  const Descriptor file_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  Spell total_;
};

}  // namespace tariff
