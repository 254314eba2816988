#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace tariff {

// Links and gRPC frame their messages alike: a type byte, a big-endian 32-bit length, and that many bytes.
void AppendFrame(std::string& out, uint8_t type, std::string_view body);
void AppendFrame(std::string& out, uint8_t type, const google::protobuf::MessageLite& body);
// For a body that the caller appends itself.
void AppendFrameHeader(std::string& out, uint8_t type, size_t body_size);

// Finds the frames in bytes that arrive in any pieces. It copies only those that are split.
class Deframer {
 public:
  // Returns whether to go on.
  using OnFrame = absl::FunctionRef<bool(uint8_t type, std::string_view body)>;

  explicit Deframer(size_t max_body) : max_body_(max_body) {}

  // ResourceExhausted as soon as a header states too large a body. After that, or after `on_frame` says to
  // stop, it must not be fed again.
  absl::Status Feed(std::string_view bytes, OnFrame on_frame);
  // From inside `on_frame`: the body as a string, which is no further copy if the frame was split.
  std::string Take(std::string_view body) {
    return body.data() == body_.data() ? std::move(body_) : std::string(body);
  }
  // The memory that it holds for an unfinished frame.
  size_t held() const { return header_.empty() ? 0 : body_.capacity(); }
  // The body so far of that frame, if it has this type.
  std::string_view Unfinished(uint8_t type) const {
    return header_.starts_with(static_cast<char>(type)) ? body_ : std::string_view();
  }
  // Frees the frame. It must not be fed again.
  void Abandon() {
    header_.clear();
    std::string().swap(body_);
  }

 private:
  size_t max_body_;
  std::string header_;
  std::string body_;
};

}  // namespace tariff
