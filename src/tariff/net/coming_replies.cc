#include "tariff/net/coming_replies.h"

#include <array>
#include <cstring>

#include "tariff/net/frames.h"
#include "tariff/net/grpc_link.h"

namespace tariff {
namespace {

// Enough for their waits to overlap, and few enough to stay in the nearest cache.
constexpr size_t kMostExpected = 16;

// `find` gives the fixed frame in a body, or nothing.
size_t Expect(std::string_view frames, const Role& role, auto find) {
  std::array<uint64_t, kMostExpected> ids;
  size_t count = 0;
  size_t seen = 0;
  ForEachWholeFrame(frames, [&](uint8_t type, std::string_view body) {
    ++seen;
    const std::string_view fixed = find(type, body);
    if (fixed.size() >= sizeof(uint64_t)) std::memcpy(&ids[count++], fixed.data(), sizeof(uint64_t));
    return count < ids.size();
  });
  if (count > 0) role.Expect(std::span(ids).first(count));
  return seen;
}

}  // namespace

size_t ExpectReplies(std::string_view frames, const Role& role) {
  return Expect(frames, role, [](uint8_t type, std::string_view body) {
    return type == static_cast<uint8_t>(frame::Type::kReply) ? body : std::string_view();
  });
}

size_t ExpectResponses(std::string_view frames, const Role& role) {
  return Expect(frames, role, [](uint8_t compressed, std::string_view body) {
    return compressed == 0 && body.starts_with(kFrameMark) ? body.substr(1) : std::string_view();
  });
}

}  // namespace tariff
