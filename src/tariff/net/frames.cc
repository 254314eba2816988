#include "tariff/net/frames.h"

#include <endian.h>

#include <algorithm>
#include <cstring>

#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

constexpr size_t kHeaderBytes = 5;

// Returns where the body goes.
char* AppendHeader(std::string& out, uint8_t type, size_t body_size) {
  const size_t start = out.size();
  out.resize(start + kHeaderBytes + body_size);
  out[start] = static_cast<char>(type);
  const uint32_t length = htobe32(static_cast<uint32_t>(body_size));
  std::memcpy(&out[start + 1], &length, sizeof length);
  return &out[start + kHeaderBytes];
}

// The size of the frame that starts here, or of the header while that is incomplete.
size_t FrameSize(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes) return kHeaderBytes;
  uint32_t length = 0;
  std::memcpy(&length, &bytes[1], sizeof length);
  return kHeaderBytes + be32toh(length);
}

}  // namespace

void AppendFrame(std::string& out, uint8_t type, std::string_view body) {
  body.copy(AppendHeader(out, type, body.size()), body.size());
}

void AppendFrame(std::string& out, uint8_t type, const google::protobuf::MessageLite& body) {
  body.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(AppendHeader(out, type, body.ByteSizeLong())));
}

absl::Status Deframer::Feed(std::string_view bytes, OnFrame on_frame) {
  for (;;) {
    const std::string_view start = partial_.empty() ? bytes : partial_;
    const size_t size = FrameSize(start);
    if (size - kHeaderBytes > max_body_) {
      return absl::ResourceExhaustedError(
          absl::StrCat("a message of ", size - kHeaderBytes, " bytes is over the limit of ", max_body_));
    }
    if (start.size() >= size) {
      const bool go_on = on_frame(start[0], start.substr(kHeaderBytes, size - kHeaderBytes));
      if (partial_.empty()) {
        bytes.remove_prefix(size);
      } else {
        std::string().swap(partial_);
      }
      if (!go_on) return absl::OkStatus();
    } else if (bytes.empty()) {
      return absl::OkStatus();
    } else {
      partial_.reserve(size);
      const std::string_view piece = bytes.substr(0, size - partial_.size());
      partial_.append(piece);
      bytes.remove_prefix(piece.size());
    }
  }
}

}  // namespace tariff
