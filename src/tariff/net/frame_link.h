#pragma once

#include <memory>
#include <string>

#include "tariff/net/listener.h"
#include "tariff/net/switchboard.h"

namespace tariff {

// The links between nodes: frames on a stream.

inline constexpr size_t kMaxFrameBytes = 16 << 20;

// A frame's type byte. Its upper half is the version of the framing. state_frames.h and frame/types.h
// have more.
inline constexpr uint8_t kMessageFrame = 0x10;
inline constexpr uint8_t kNoticeFrame = 0x13;
// The size of the next work's encrypted payload and candidates, in decimal. Before a fixed frame, a space and
// the size of the candidates follow. It ends its TLS record, and the bytes follow outside TLS.
inline constexpr uint8_t kBesideFrame = 0x1a;
// A part of an answer's payload, and the message or reply that the parts so far belong to. Other frames come
// between.
inline constexpr uint8_t kPartFrame = 0x1b;
inline constexpr uint8_t kAfterPartsFrame = 0x1c;
inline constexpr uint8_t kReplyAfterPartsFrame = 0x1d;

Switchboard::Dialler FrameDialler(StreamOptions options);

absl::StatusOr<std::unique_ptr<Listener>> ListenForFrames(Switchboard& board, const std::string& address,
                                                          StreamOptions options, ListenLimits limits = {});

}  // namespace tariff
