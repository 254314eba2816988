#pragma once

#include <list>

#include "tariff/frame/kept.h"
#include "tariff/net/frame_writer.h"
#include "tariff/net/stream.h"

namespace tariff {

// The replies on one link whose payloads would hold up all others. Each goes in parts, for which the stream
// has room, and other requests' messages pass between those.
class LongAnswers {
 public:
  explicit LongAnswers(FrameWriter& writer) : writer_(writer) {}

  // Whether the reply must go this way: it is long, or must stay behind one that is.
  bool Wants(const frame::Reply& reply) const {
    return (reply.outcome.answer && reply.outcome.answer->payload.size() > kPartBytes) ||
           (!waiting_.empty() && Holds(reply.id));
  }
  void Add(const frame::Reply& reply);
  // For each reply and heartbeat that passes them.
  void Note(const frame::Reply& reply);
  void Note(const wire::Beat& beat);
  // As much as the stream has room for, from its OnFlush. Or `all`, before it is dropped.
  void Write(Time now, Stream& stream, bool all = false);
  size_t bytes() const { return bytes_; }

 private:
  static constexpr size_t kPartBytes = 256 << 10;

  bool Holds(uint64_t id) const;

  FrameWriter& writer_;
  std::list<frame::Kept<frame::Reply>> waiting_;
  // A reply to no request, with what the sender last said of itself. It keeps the link from seeming silent,
  // and a reply that has waited says the same in place of its old news.
  frame::Reply pulse_;
  size_t bytes_ = 0;
};

}  // namespace tariff
