// `make tuned` first builds programs that count their branches, and write the counts as they exit.
#pragma once

// GCC's name. Only such a build links it (cmake/Profile.cmake).
extern "C" [[gnu::weak]] void
__gcov_dump();  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)

namespace tariff::lab {

inline bool WritesProfile() { return __gcov_dump != nullptr; }

// For a process that will end by _exit.
inline void WriteProfile() {
  if (WritesProfile()) __gcov_dump();
}

}  // namespace tariff::lab
