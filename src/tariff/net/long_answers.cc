#include "tariff/net/long_answers.h"

#include <algorithm>

#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"

namespace tariff {
namespace {

constexpr size_t kPartBytes = 256 << 10;

}  // namespace

bool LongAnswers::Wants(const wire::Reply& reply) const {
  const auto same = [&](const wire::Message& earlier) { return earlier.reply().id() == reply.id(); };
  return reply.answer().payload().size() > kPartBytes || std::ranges::any_of(waiting_, same);
}

void LongAnswers::Add(wire::Message&& message) {
  bytes_ += message.reply().answer().payload().size();
  Note(waiting_.emplace_back(std::move(message)));
}

void LongAnswers::Note(const wire::Message& message) {
  if (waiting_.empty() || !(message.has_reply() || message.has_beat())) return;
  wire::Reply& news = *pulse_.mutable_reply();
  news.set_received(message.has_reply() ? message.reply().received() : message.beat().received());
  if (message.reply().has_load()) *news.mutable_load() = message.reply().load();
  if (message.beat().has_host()) *news.mutable_load() = message.beat().host();
}

void LongAnswers::Write(Time now, Stream& stream, bool all) {
  while (!waiting_.empty() && (all || !stream.Sated())) {
    pulse_.mutable_reply()->set_sent_us(Stamp(now));
    wire::Reply& reply = *waiting_.front().mutable_reply();
    const std::string_view part = std::string_view(reply.answer().payload()).substr(written_, kPartBytes);
    if (!part.empty()) {
      AppendFrame(stream.Output(), kMessageFrame, pulse_);
      AppendFrameHeader(stream.Output(), kPartFrame, part.size());
      stream.Write(part);
      written_ += part.size();
      bytes_ -= part.size();
      continue;
    }
    if (std::exchange(written_, 0) > 0) reply.mutable_answer()->clear_payload();
    reply.clear_load();
    reply.clear_received();
    reply.MergeFrom(pulse_.reply());
    AppendFrame(stream.Output(), kAfterPartsFrame, waiting_.front());
    waiting_.pop_front();
  }
}

}  // namespace tariff
