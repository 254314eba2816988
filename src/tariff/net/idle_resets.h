#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"

namespace tariff {

// Takes out of a client's HTTP/2 bytes each RST_STREAM for a stream that it never opened. gRPC sends one when
// a call is cancelled before its headers have left, and libnghttp2 would end the whole connection for it.
class IdleResets {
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
  uint32_t last_opened_ = 0;
};

}  // namespace tariff
