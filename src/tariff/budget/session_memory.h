#pragma once

#include <string>

namespace tariff::budget {

// Rule 17. Where a host's process leaves its session for the next one. It may be lost at any time. But it
// never goes back to earlier bytes, one process has it at a time, and all that have it share a clock.
class SessionMemory {
 public:
  virtual ~SessionMemory() = default;

  virtual std::string Load() const { return bytes_; }
  virtual void Store(const std::string& bytes) { bytes_ = bytes; }

 private:
  std::string bytes_;
};

}  // namespace tariff::budget
