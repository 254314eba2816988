#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "tariff/economy/units.h"

namespace tariff {

// Writes all of `line`, for as long as that takes. If the disk fills halfway, it takes the part back and
// returns false with errno, so that a file holds only whole lines.
bool WriteLine(int descriptor, std::string_view line);

// Writes lines as an errand, so that a stalled reader or disk costs lines and never time. Any thread may call
// it.
class LineWriter {
 public:
  // Runs on the writing thread, perhaps after the writer is gone. False if the line is lost.
  using Sink = std::function<bool(std::string_view line)>;

  explicit LineWriter(Sink sink);
  ~LineWriter() { Flush(); }

  // Drops the line if a mebibyte is already waiting.
  void Write(std::string line);
  // Waits for the lines so far, but not for long.
  void Flush();
  size_t lost() const;

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;
};

}  // namespace tariff
