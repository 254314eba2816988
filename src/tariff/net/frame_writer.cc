#include "tariff/net/frame_writer.h"

#include "tariff/frame/codec.h"
#include "tariff/frame/host_load.h"
#include "tariff/frame/messages.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"

namespace tariff {
namespace {

// False if the frame is over a limit, which a message leaves to the role that reads it.
template <class Frame>
bool AppendFixed(std::string& out, const Frame& frame, uint8_t type = static_cast<uint8_t>(Frame::kType)) {
  const absl::StatusOr<size_t> size = frame::Measure(frame);
  if (!size.ok()) return false;
  const size_t at = out.size();
  out.resize(at + kFrameHeaderBytes + *size);
  WriteFrameHeader(&out[at], type, *size);
  frame::Write(frame, std::span(out).last(*size));
  return true;
}

}  // namespace

void FrameWriter::SetPeerLayout(uint32_t layout) { fixed_ = layout == frame::kLayout; }

void FrameWriter::Append(std::string& out, const frame::Reply& reply, bool after_parts) {
  if (fixed_ && (after_parts ? AppendFixed(out, reply, kReplyAfterPartsFrame) : AppendFixed(out, reply)))
    return;
  wire::Message message = frame::ToMessage(&reply);
  if (reply.load) last_load_ = reply.load;
  if (last_load_) Fill(*last_load_, *message.mutable_reply()->mutable_load());
  AppendFrame(out, after_parts ? kAfterPartsFrame : kMessageFrame, message);
}

void FrameWriter::Append(std::string& out, const frame::Work& work, size_t detached_candidates) const {
  if (fixed_ && AppendFixed(out, work)) return;
  wire::Message message = frame::ToMessage(&work);
  if (detached_candidates > 0) message.mutable_work()->set_candidates_bytes(detached_candidates);
  AppendFrame(out, kMessageFrame, message);
}

void FrameWriter::Append(std::string& out, const frame::Cancel& cancel) const {
  if (!fixed_ || !AppendFixed(out, cancel)) AppendFrame(out, kMessageFrame, frame::ToMessage(&cancel));
}

}  // namespace tariff
