#pragma once

#include <filesystem>
#include <memory>

#include "absl/status/statusor.h"
#include "tariff/matcher/matcher.h"
#include "tariff/net/line_writer.h"

namespace tariff {

// Sampled decisions as JSON lines. A thread of its own writes them, and a slow or full disk costs only
// samples. When NAME.EXT reaches half of the bound, it replaces NAME.1.EXT.
class DecisionLog {
 public:
  static absl::StatusOr<std::shared_ptr<DecisionLog>> Open(const std::filesystem::path& file,
                                                           size_t max_bytes);

  explicit DecisionLog(LineWriter::Sink sink) : lines_(std::move(sink)) {}

  void Write(const Decision& decision);
  size_t dropped() const { return lines_.lost(); }

 private:
  LineWriter lines_;
};

}  // namespace tariff
