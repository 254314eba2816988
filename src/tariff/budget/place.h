#pragma once

#include <string>

namespace tariff::budget {

// Where a host is fed.
struct Place {
  std::string matcher;
  // That matcher is the heir of the one that has the host's session (rule 14).
  bool lodges = false;
  // The host has lost its last matcher, and brings its part of that one's floor.
  bool orphaned = false;
};

// What a matcher can do for a host without a planner.
enum class Shelter {
  kNone,
  kHeir,
  // A lodger's own matcher, to which it should go back now, or not yet.
  kHome,
  kHomeLater,
};

}  // namespace tariff::budget
