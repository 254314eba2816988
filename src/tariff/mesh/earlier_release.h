#pragma once

#include "tariff/wire/link.pb.h"

// Release 0.5.0 speaks the protocol of 0.4.0, and neither states its release. But once a node of 0.5.0 has a
// version, its hello dates that, and a host tells its matchers with which one it began. Those of 0.4.0 do
// neither.
namespace tariff {

enum class PeerRelease {
  kAccepted,
  kTooOld,
  // It said hello before it had a version, and has one now. Its next hello will tell.
  kMustGreetAgain,
};

// `beat` is the peer's latest, or empty.
inline PeerRelease JudgeRelease(wire::Hello::Kind self, const wire::Hello& hello, const wire::Beat& beat) {
  using enum PeerRelease;
  if (hello.release() != 0) return kAccepted;
  if (hello.kind() == wire::Hello::HOST) {
    const bool undated = beat.version() != 0 && beat.first_version() == 0;
    return self == wire::Hello::MATCHER && undated ? kTooOld : kAccepted;
  }
  if (hello.version() == 0) return beat.version() == 0 ? kAccepted : kMustGreetAgain;
  return hello.tip().has_unix_ms() ? kAccepted : kTooOld;
}

}  // namespace tariff
