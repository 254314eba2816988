#include "tariff/net/frame_filter.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

constexpr size_t kHeaderBytes = 9;
constexpr size_t kResetBytes = 4;

uint32_t BigEndian(std::string_view bytes) {
  uint32_t number = 0;
  for (const unsigned char byte : bytes) number = number << 8 | byte;
  return number;
}

}  // namespace

void FrameFilter::Begin(std::string_view header) {
  body_left_ = BigEndian(header.substr(0, 3));
  const uint32_t stream = BigEndian(header.substr(5, 4)) & INT32_MAX;
  if (header[3] == NGHTTP2_HEADERS) last_opened_ = std::max(last_opened_, stream);
  if (header[3] != NGHTTP2_CONTINUATION) {
    // gRPC neither pads nor gives priorities.
    in_long_block_ = header[3] == NGHTTP2_HEADERS && (header[4] & ~NGHTTP2_FLAG_END_STREAM) == 0;
    if (in_long_block_) long_fields_ = {};
  }
  dropping_ = header[3] == NGHTTP2_RST_STREAM && body_left_ == kResetBytes && stream > last_opened_;
}

bool FrameFilter::Filter(std::string_view bytes, absl::FunctionRef<bool(std::string_view)> pass) {
  // What is kept goes on in runs that are as long as can be.
  size_t kept = 0;
  const auto skip = [&](size_t size) {
    const std::string_view run = bytes.substr(0, kept);
    bytes.remove_prefix(std::exchange(kept, 0) + size);
    return run.empty() || pass(run);
  };
  while (kept < bytes.size()) {
    const std::string_view rest = bytes.substr(kept);
    size_t size = std::min(body_left_, rest.size());
    body_left_ -= size;
    if (size == 0 && (!header_.empty() || rest.size() < kHeaderBytes)) {
      const std::string_view part = rest.substr(0, kHeaderBytes - header_.size());
      header_ += part;
      if (!skip(part.size())) return false;
      if (header_.size() < kHeaderBytes) continue;
      Begin(header_);
      if (const std::string header = std::exchange(header_, {}); !dropping_ && !pass(header)) return false;
      continue;
    }
    if (size > 0 && in_long_block_) {
      if (!skip(size) || !pass(long_fields_.Replace(rest.substr(0, size)))) return false;
      continue;
    }
    if (size == 0) Begin(rest.substr(0, size = kHeaderBytes));
    if (!dropping_) kept += size;
    if (dropping_ && !skip(size)) return false;
  }
  return skip(0);
}

}  // namespace tariff
