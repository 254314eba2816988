#include "tariff/net/long_answers.h"

#include <algorithm>

#include "tariff/frame/host_load.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"

namespace tariff {

bool LongAnswers::Holds(uint64_t id) const {
  return std::ranges::any_of(waiting_, [&](const frame::Reply& earlier) { return earlier.id == id; });
}

void LongAnswers::Add(const frame::Reply& reply) {
  bytes_ += reply.outcome.answer ? reply.outcome.answer->payload.size() : 0;
  Note(waiting_.emplace_back(reply));
}

void LongAnswers::Note(const frame::Reply& reply) {
  if (waiting_.empty()) return;
  pulse_.received = reply.received;
  if (reply.load) pulse_.load = reply.load;
}

void LongAnswers::Note(const wire::Beat& beat) {
  if (waiting_.empty()) return;
  pulse_.received = beat.received();
  if (beat.has_host()) pulse_.load = frame::LoadOf(beat.host());
}

void LongAnswers::Write(Time now, Stream& stream, bool all) {
  while (!waiting_.empty() && (all || !stream.Sated())) {
    pulse_.sent_at = now;
    frame::Reply& reply = waiting_.front();
    if (std::optional<frame::Answer>& answer = reply.outcome.answer; answer && !answer->payload.empty()) {
      const std::string_view part = answer->payload.substr(0, kPartBytes);
      writer_.Append(stream.Output(), pulse_);
      AppendFrameHeader(stream.Output(), kPartFrame, part.size());
      stream.Write(part);
      answer->payload.remove_prefix(part.size());
      bytes_ -= part.size();
      continue;
    }
    reply.sent_at = now;
    reply.received = pulse_.received;
    reply.load = pulse_.load;
    writer_.Append(stream.Output(), reply, /*after_parts=*/true);
    waiting_.pop_front();
    if (waiting_.empty()) pulse_.load.reset();
  }
}

}  // namespace tariff
