#pragma once

#include <gtest/gtest-spi.h>

// Marks the one expectation of a KnownBug test that its bug breaks. The others still hold.
#define KNOWN_TO_FAIL(expectation) EXPECT_NONFATAL_FAILURE(expectation, "")

// The same, where the bug shows in only some of a test's cases.
#define KNOWN_TO_FAIL_IF(condition, expectation) \
  do {                                           \
    if (condition) {                             \
      KNOWN_TO_FAIL(expectation);                \
    } else {                                     \
      expectation;                               \
    }                                            \
  } while (false)
