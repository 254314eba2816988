#include "tariff/net/former_matcher.h"

#include "tariff/mesh/mesh_role.h"
#include "tariff/net/frames.h"
#include "tariff/net/state_frames.h"
#include "tariff/policy/restore.h"

namespace tariff {
namespace {

constexpr uint32_t kFormerProtocol = 1;

}  // namespace

bool FormerMatcher::Says(const wire::Hello& hello) {
  return hello.protocol() == kFormerProtocol && hello.kind() == wire::Hello::MATCHER;
}

std::optional<wire::Message> FormerMatcher::Read(wire::Message message) const {
  if (cut_off_ || !(message.has_hello() || message.has_beat() || message.has_cell_report()))
    return std::nullopt;
  if (message.has_hello()) message.mutable_hello()->set_protocol(kProtocol);
  if (message.has_cell_report()) message.mutable_cell_report()->set_former_protocol(true);
  return message;
}

std::optional<wire::Message> FormerMatcher::Write(wire::Message message) {
  if (message.has_hello()) {
    message.mutable_hello()->set_protocol(kFormerProtocol);
    return message;
  }
  if (!message.has_beat()) return std::nullopt;
  message.mutable_beat()->clear_reaches_control();
  message.mutable_beat()->clear_vouches();
  return message;
}

void FormerMatcher::AppendState(std::string& out, const Snapshot& snapshot) {
  cut_off_ = cut_off_ || IsRestoreOpen(snapshot.plan()) || !snapshot.state().unaware_cells().empty();
  if (!cut_off_) AppendFrame(out, kStateFrame, Deflate(snapshot.bytes()));
}

}  // namespace tariff
