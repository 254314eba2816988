#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "tariff/net/long_fields.h"

namespace tariff {

// Mends two things in a gRPC client's HTTP/2 bytes, for which libnghttp2 would end the whole connection. It
// drops a RST_STREAM for a stream that was never opened, as gRPC sends when a call is cancelled before its
// headers have left. And it replaces a header field that is too long to decode.
class FrameFilter {
 public:
  // Gives `pass` the rest, in order, for as long as that returns true.
  bool Filter(std::string_view bytes, absl::FunctionRef<bool(std::string_view)> pass);

 private:
  static constexpr size_t kPrefaceBytes = 24;

  // Starts the frame that has this header.
  void Begin(std::string_view header);

  // Of a frame whose header is split.
  std::string header_;
  size_t body_left_ = kPrefaceBytes;
  bool dropping_ = false;
  // The frame is part of a header block of several frames. No other can hold so long a field.
  bool in_long_block_ = false;
  LongFields long_fields_;
  uint32_t last_opened_ = 0;
};

}  // namespace tariff
