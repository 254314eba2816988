#pragma once

#include <optional>
#include <string>

#include "tariff/frame/types.h"

namespace tariff {

// Writes one link's frames in the form that its peer reads. A peer with another layout reads messages.
class FrameWriter {
 public:
  void SetPeerLayout(uint32_t layout);
  bool fixed() const { return fixed_; }

  void Append(std::string& out, const frame::Reply& reply, bool after_parts = false);
  // If its payload and candidates have gone ahead, the second took `detached_candidates` bytes.
  void Append(std::string& out, const frame::Work& work, size_t detached_candidates = 0) const;
  void Append(std::string& out, const frame::Cancel& cancel) const;

 private:
  bool fixed_ = false;
  // A reader of messages takes a missing load for an idle host.
  std::optional<frame::HostLoad> last_load_;
};

}  // namespace tariff
