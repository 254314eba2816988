#include "tariff/gateway/streams.h"

#include "tariff/mesh/promptness.h"

namespace tariff {
namespace {

constexpr Duration kWander = FromMillis(2);

}  // namespace

void Streams::SetDeadline(Duration deadline) {
  deadline_ = deadline;
  rhythm_ = Rhythm::For(deadline);
}

void Streams::SetServing(Time now, bool serving, Duration onward) {
  // Round trips wander a little.
  if (serving == serving_ && std::chrono::abs(onward - onward_) < kWander) return;
  serving_ = serving;
  onward_ = std::chrono::floor<std::chrono::milliseconds>(onward);
  for (Stream* stream : pulsed_) Pulse(now, *stream, 0);
}

Streams::Stream& Streams::Open(LinkId link, bool wants_pulses) {
  std::unique_ptr<Stream>& stream = streams_[link];
  if (!stream) stream = std::make_unique<Stream>(Stream{.link = link});
  if (wants_pulses && !std::exchange(stream->listed, true)) pulsed_.push_back(stream.get());
  return *stream;
}

Duration Streams::Waited(Time now, Stream& stream, const v1::RankRequest& request) {
  if (!request.has_sent_us()) return {};
  const Duration waited = stream.clock.Observe(now, request.sent_us());
  if (CountsAsLag(waited, rhythm_)) lag_.Add(now, waited);
  standing_.Add(now, waited);
  return waited;
}

void Streams::OnPing(Time now, LinkId link, const v1::RankRequest& ping) {
  Stream& stream = Open(link, true);
  Waited(now, stream, ping);
  Pulse(now, stream, ping.tag());
}

Duration Streams::OnRequest(Time now, LinkId link, const v1::RankRequest& request) {
  Stream& stream = Open(link, request.provisional());
  ++stream.received;
  if (request.provisional()) {
    stream.pulser.Owe(now);
    pulse_at_ = std::min(pulse_at_, stream.pulser.PulseAt(rhythm_));
  }
  return Waited(now, stream, request);
}

void Streams::OnGone(LinkId link) {
  const auto stream = streams_.extract(link);
  if (stream && stream.mapped()->listed) std::erase(pulsed_, stream.mapped().get());
}

void Streams::Respond(Time now, const Addressee& to, bool first, wire::Message&& message) {
  const auto found = streams_.find(to.stream);
  if (found == streams_.end()) return;
  Stream& stream = *found->second;
  if (to.provisional && first) stream.pulser.Paid();
  stream.pulser.Spoke(now);
  v1::RankResponse& response = *message.mutable_response();
  response.set_request_id(to.request_id);
  response.set_tag(to.tag);
  response.set_received(stream.received);
  if (to.provisional) response.set_sent_us(Stamp(now));
  network_.Send(to.stream, std::move(message));
}

void Streams::Warn(Time now, const Addressee& to, bool stuck) {
  const auto found = streams_.find(to.stream);
  if (to.provisional && found != streams_.end()) Pulse(now, *found->second, to.tag, true, stuck);
}

void Streams::Pulse(Time now, Stream& stream, uint64_t tag, bool struggling, bool stuck) {
  wire::Message message;
  v1::RankResponse& response = *message.mutable_response();
  response.set_tag(tag);
  response.set_received(stream.received);
  response.set_sent_us(Stamp(now));
  response.mutable_pulse()->set_serving(serving_);
  response.mutable_pulse()->set_onward_ms(onward_.count());
  response.mutable_pulse()->set_lag_ms(Millis(std::max(lag_.get(), standing_.get(now))));
  response.mutable_pulse()->set_stuck(stuck);
  response.mutable_pulse()->set_struggling(struggling);
  response.mutable_pulse()->set_deadline_us(deadline_.count());
  stream.pulser.Spoke(now);
  network_.Send(stream.link, std::move(message));
}

void Streams::Check(Time now) {
  pulse_at_ = kNever;
  for (Stream* stream : pulsed_) {
    if (now >= stream->pulser.PulseAt(rhythm_)) Pulse(now, *stream, 0);
    pulse_at_ = std::min(pulse_at_, stream->pulser.PulseAt(rhythm_));
  }
}

}  // namespace tariff
