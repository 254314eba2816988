#pragma once

#include <future>

#include "tariff/economy/units.h"
#include "tariff/store/guard/holdings.h"

namespace tariff::store {

// Checks a running member's database again and again, on a thread of its own.
class Auditor {
 public:
  // Gives each finding once, and begins the next check when it is due. Unless the member is `waiting` for a
  // finding, checks take about 1% of a processor.
  std::optional<Holdings> Poll(const std::filesystem::path& database, bool waiting);

 private:
  struct Finding {
    std::filesystem::path database;
    std::optional<Holdings> holdings;
    Duration took{};
  };

  std::future<Finding> check_;
  Time due_ = kLongAgo;
};

}  // namespace tariff::store
