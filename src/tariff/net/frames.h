#pragma once

#include <endian.h>
#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace tariff {

// Links and gRPC frame their messages alike: a type byte, a big-endian 32-bit length, and that many bytes.
inline constexpr size_t kFrameHeaderBytes = 5;

void AppendFrame(std::string& out, uint8_t type, std::string_view body);
void AppendFrame(std::string& out, uint8_t type, const google::protobuf::MessageLite& body);
// The same into `out`, which has just the room. `body` has not changed since its ByteSizeLong().
void WriteFrame(std::span<char> out, uint8_t type, const google::protobuf::MessageLite& body);
// For a body that the caller appends itself.
void AppendFrameHeader(std::string& out, uint8_t type, size_t body_size);
inline void WriteFrameHeader(char* out, uint8_t type, size_t body_size) {
  out[0] = static_cast<char>(type);
  const uint32_t length = htobe32(static_cast<uint32_t>(body_size));
  std::memcpy(out + 1, &length, sizeof length);
}

// Returns whether to go on.
using OnFrame = absl::FunctionRef<bool(uint8_t type, std::string_view body)>;

void ForEachWholeFrame(std::string_view bytes, OnFrame on_frame);

// Finds the frames in bytes that arrive in any pieces. It copies only those that are split.
class Deframer {
 public:
  // Is shown the input from the start of a whole frame, before that is delivered. It returns how many frames
  // it has looked at, and is called again after those.
  using LookAhead = absl::FunctionRef<size_t(std::string_view frames)>;

  explicit Deframer(size_t max_body) : max_body_(max_body) {}
  void set_max_body(size_t max_body) { max_body_ = max_body; }

  // ResourceExhausted as soon as a header states too large a body. After that, or after `on_frame` says to
  // stop, it must not be fed again.
  absl::Status Feed(
      std::string_view bytes, OnFrame on_frame,
      LookAhead look_ahead = [](std::string_view) { return SIZE_MAX; });
  // The memory that it holds for an unfinished frame.
  size_t held() const { return header_.empty() ? 0 : body_.capacity(); }
  // The body so far of that frame, if it has this type.
  std::string_view Unfinished(uint8_t type) const {
    return header_.starts_with(static_cast<char>(type)) ? body_ : std::string_view();
  }
  // Keeps only so many bytes of that frame, fewer than it has. Those are delivered when the frame ends.
  void Truncate(size_t kept) {
    dropped_ += body_.size() - kept;
    body_.substr(0, kept).swap(body_);
  }
  // Frees the frame. It must not be fed again.
  void Abandon() {
    header_.clear();
    dropped_ = 0;
    std::string().swap(body_);
  }

 private:
  size_t max_body_;
  std::string header_;
  std::string body_;
  size_t dropped_ = 0;
};

}  // namespace tariff
