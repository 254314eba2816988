#include "tariff/net/frames.h"

#include <endian.h>

#include <array>
#include <cstring>

#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

size_t BodySize(std::string_view header) {
  uint32_t length = 0;
  std::memcpy(&length, &header[1], sizeof length);
  return be32toh(length);
}

bool HasWholeFrame(std::string_view bytes) {
  return bytes.size() >= kFrameHeaderBytes && BodySize(bytes) <= bytes.size() - kFrameHeaderBytes;
}

// Removes and returns as many of the first `count` bytes as there are.
std::string_view Cut(std::string_view& bytes, size_t count) {
  const std::string_view first = bytes.substr(0, count);
  bytes.remove_prefix(first.size());
  return first;
}

// Delivers and removes the whole frames that `bytes` begins with. False if `on_frame` says to stop.
[[gnu::noinline]] bool FeedWhole(std::string_view& bytes, size_t max_body, OnFrame on_frame,
                                 Deframer::LookAhead look_ahead) {
  std::string_view rest = bytes;
  for (size_t seen = 0; HasWholeFrame(rest); --seen) {
    const size_t size = BodySize(rest);
    if (size > max_body) break;
    if (seen == 0) seen = look_ahead(rest);
    if (!on_frame(rest[0], {rest.data() + kFrameHeaderBytes, size})) return false;
    rest.remove_prefix(kFrameHeaderBytes + size);
  }
  bytes = rest;
  return true;
}

}  // namespace

void AppendFrameHeader(std::string& out, uint8_t type, size_t body_size) {
  std::array<char, kFrameHeaderBytes> header;
  WriteFrameHeader(header.data(), type, body_size);
  out.append(header.data(), header.size());
}

void AppendFrame(std::string& out, uint8_t type, std::string_view body) {
  AppendFrameHeader(out, type, body.size());
  out.append(body);
}

void AppendFrame(std::string& out, uint8_t type, const google::protobuf::MessageLite& body) {
  const size_t size = kFrameHeaderBytes + body.ByteSizeLong();
  out.resize(out.size() + size);
  WriteFrame(std::span(out).last(size), type, body);
}

void WriteFrame(std::span<char> out, uint8_t type, const google::protobuf::MessageLite& body) {
  WriteFrameHeader(out.data(), type, out.size() - kFrameHeaderBytes);
  body.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(out.data() + kFrameHeaderBytes));
}

void ForEachWholeFrame(std::string_view bytes, OnFrame on_frame) {
  while (HasWholeFrame(bytes)) {
    const size_t size = BodySize(bytes);
    if (!on_frame(bytes[0], {bytes.data() + kFrameHeaderBytes, size})) return;
    bytes.remove_prefix(kFrameHeaderBytes + size);
  }
}

absl::Status Deframer::Feed(std::string_view bytes, OnFrame on_frame, LookAhead look_ahead) {
  for (bool go_on = true; go_on && (!bytes.empty() || !header_.empty());) {
    if (header_.empty() && !FeedWhole(bytes, max_body_, on_frame, look_ahead)) break;
    header_.append(Cut(bytes, kFrameHeaderBytes - header_.size()));
    if (header_.size() < kFrameHeaderBytes) break;
    const size_t size = BodySize(header_);
    if (size > max_body_) {
      return absl::ResourceExhaustedError(
          absl::StrCat("a message of ", size, " bytes is over the limit of ", max_body_));
    }
    std::string_view body = Cut(bytes, size - body_.size() - dropped_);
    if (dropped_ > 0) {
      dropped_ += body.size();
      if (body_.size() + dropped_ < size) break;
      body = body_;
    } else if (!body_.empty() || body.size() < size) {
      body_.reserve(size);
      body = body_.append(body);
      if (body.size() < size) break;
    }
    go_on = on_frame(header_[0], body);
    Abandon();
  }
  return absl::OkStatus();
}

}  // namespace tariff
