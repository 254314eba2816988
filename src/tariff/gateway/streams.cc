#include "tariff/gateway/streams.h"

#include "absl/container/inlined_vector.h"
#include "tariff/mesh/prefetch.h"

namespace tariff {
namespace {

// Smaller changes wait for the next pulse.
constexpr Duration kWander = FromMillis(2);
// Each takes a write, so this is about a twentieth of the thread's time.
constexpr size_t kToldAtOnce = 64;
constexpr Duration kTellingPeriod = FromMillis(16);

}  // namespace

void Streams::SetDeadlines(Time now, Duration deadline, v1::Deadlines products) {
  if (edition_ > 0 && deadline == deadline_ && products.SerializeAsString() == products_.SerializeAsString())
    return;
  deadline_ = deadline;
  products_ = std::move(products);
  rhythm_ = Rhythm::For(deadline);
  // The first goes with the news that it serves.
  if (++edition_ > 1) TellAll(now);
}

void Streams::Announce(Time now, const News& news) {
  news_ = news;
  news_.lag += input_lag_.get();
  if (news.serving == told_.serving && news.opening == told_.opening && news.threads == told_.threads &&
      std::chrono::abs(news.room - told_.room) < kWander &&
      std::chrono::abs(news.onward - told_.onward) < kWander && !LagHasMoved(told_.lag, news_.lag, rhythm_) &&
      news.sheds == told_.sheds)
    return;
  told_ = news_;
  TellAll(now);
}

void Streams::TellAll(Time now) {
  ++announcements_;
  untold_ = pulsed_.size();
  if (untold_ <= kToldAtOnce) turn_ = 0;
  if (untold_ <= kToldAtOnce || now >= tell_at_) TellSome(now);
}

void Streams::TellSome(Time now) {
  tell_at_ = now + kTellingPeriod;
  for (size_t told = 0; untold_ > 0 && told < kToldAtOnce; --untold_) {
    turn_ %= pulsed_.size();
    Stream& stream = *pulsed_[turn_++];
    if (stream.told == announcements_) continue;
    Pulse(now, stream);
    ++told;
  }
}

inline Streams::Stream& Streams::Open(LinkId link) {
  return *last_.Get(link, [this](LinkId id) {
    std::unique_ptr<Stream>& stream = streams_[id];
    if (!stream) (stream = std::make_unique<Stream>())->link = id;
    return stream.get();
  });
}

void Streams::StartPulses(Stream& stream) {
  stream.place = pulsed_.size();
  pulsed_.push_back(&stream);
  stream.told = announcements_;
  if (untold_ > 0) ++untold_;
}

inline Streams::Wait Streams::Waited(Time now, Stream& stream, const frame::Call& call) {
  if (call.stamped && !stream.timing) stream.timing = std::make_unique<Stream::Timing>();
  // A stamp shows only what a message has waited beyond the quickest, and the first is the quickest so far.
  const Duration stamped =
      call.stamped ? stream.timing->clock.Observe(now, Stamp(call.attempt.sent_at)) : Duration{};
  const Duration whole = std::max(stamped, call.waited);
  const Duration here = call.unread ? std::min(whole, *call.unread) : whole;
  if (call.stamped && !stream.timing->clock.backlog()) {
    input_lag_.Add(now, here);
    stream.timing->link_lag.Add(now, whole - here);
  }
  return {whole, here};
}

void Streams::OnPing(Time now, LinkId link, const frame::Call& ping, v1::Pulse pulse) {
  Stream& stream = Open(link);
  if (!stream.place) StartPulses(stream);
  Waited(now, stream, ping);
  stream.shortest_timeout = ping.attempt.time_left;
  Pulse(now, stream, ping.attempt.id, std::move(pulse));
}

Streams::Arrival Streams::OnRequest(Time now, LinkId link, const frame::Call& call) {
  Stream& stream = Open(link);
  if (call.provisional && !stream.place) StartPulses(stream);
  ++stream.received;
  const Wait waited = Waited(now, stream, call);
  if (stream.place && stream.told != announcements_) Pulse(now, stream);
  if (call.provisional) {
    stream.pulser.Owe(now - waited.whole);
    pulse_at_ = std::min(pulse_at_, stream.pulser.PulseAt(rhythm_));
  }
  return {{&stream, call.request.request_id, call.attempt.id, call.provisional}, waited};
}

float Streams::OnJudged(Time now, LinkId link, const frame::Request& request,
                        const ShedShare::Verdict& verdict) {
  Stream& stream = Open(link);
  const ShedShare::Outcome outcome = stream.shed_share.Add(now, request, verdict, weighted_);
  if (outcome.moved) Pulse(now, stream);
  return outcome.sent;
}

std::vector<uint64_t> Streams::CallsOf(LinkId link, uint64_t tag) {
  const auto stream = streams_.find(link);
  if (stream == streams_.end() || !stream->second->calls) return {};
  return stream->second->calls->With(tag);
}

std::vector<uint64_t> Streams::OnGone(LinkId link) {
  const auto gone = streams_.extract(link);
  if (!gone) return {};
  last_.Forget();
  if (const std::optional<size_t> place = gone.mapped()->place) {
    (pulsed_[*place] = pulsed_.back())->place = place;
    pulsed_.pop_back();
    // The one that moved may have missed its turn.
    if (untold_ > 0) untold_ = pulsed_.size();
  }
  return gone.mapped()->calls ? gone.mapped()->calls->All() : std::vector<uint64_t>();
}

void Streams::Prepare(std::span<const CallerStream* const> streams) const {
  for (const Stream* stream : streams) Prefetch(*stream);
  absl::InlinedVector<LinkId, 32> links;
  for (const Stream* stream : streams) links.push_back(stream->link);
  network_.Prepare(links);
}

Streams::Stream& Streams::OnResponse(Time now, const Addressee& to, bool first) {
  Stream& stream = *to.stream;
  if (to.provisional && first) stream.pulser.Paid();
  stream.pulser.Spoke(now);
  return stream;
}

void Streams::Respond(Time now, const Addressee& to, uint64_t call, bool first, frame::Response& response) {
  Stream& stream = OnResponse(now, to, first);
  if (!response.provisional) stream.calls->Remove(to.tag, call);
  response.request_id = to.request_id;
  response.tag = to.tag;
  response.received = stream.received;
  if (to.provisional) response.sent_at = now;
  network_.SendFrame(stream.link, &response);
}

void Streams::Respond(Time now, const Addressee& to, v1::Reported&& reported) {
  const Stream& stream = OnResponse(now, to, /*first=*/true);
  wire::Message message;
  v1::RankResponse& response = *message.mutable_response();
  *response.mutable_reported() = std::move(reported);
  response.set_request_id(to.request_id);
  response.set_tag(to.tag);
  response.set_received(stream.received);
  if (to.provisional) response.set_sent_us(Stamp(now));
  network_.Send(stream.link, std::move(message));
}

void Streams::TellCasualties(Time now, const Addressee& to, uint32_t casualties, bool struggling) {
  v1::Pulse pulse;
  pulse.set_struggling(struggling);
  if (to.provisional) Pulse(now, *to.stream, to.tag, std::move(pulse), casualties);
}

[[gnu::noinline]] void Streams::Pulse(Time now, Stream& stream) { Pulse(now, stream, 0, {}); }

void Streams::Pulse(Time now, Stream& stream, uint64_t tag, v1::Pulse pulse, uint32_t casualties) {
  wire::Message message;
  v1::RankResponse& response = *message.mutable_response();
  response.set_tag(tag);
  response.set_casualties(casualties);
  response.set_received(stream.received);
  response.set_sent_us(Stamp(now));
  pulse.set_serving(told_.serving);
  pulse.set_onward_ms(static_cast<uint32_t>(Millis(told_.onward)));
  if (told_.threads > 1) pulse.set_threads(told_.threads);
  pulse.set_opening(told_.opening);
  pulse.set_room_ms(static_cast<uint32_t>(Millis(told_.room)));
  pulse.set_lag_ms(Millis(news_.lag + (stream.timing ? stream.timing->link_lag.get() : Duration{})));
  if (news_.sheds) pulse.set_shed_share(stream.shed_share.Of(now));
  if (auto kinds = news_.sheds ? stream.shed_share.ByKind(now) : std::nullopt)
    *pulse.mutable_shed_shares() = *std::move(kinds);
  pulse.set_deadline_us(deadline_.count());
  pulse.set_without_policy(edition_ == 0);
  if (std::exchange(stream.edition, edition_) != edition_) *pulse.mutable_deadlines() = products_;
  *response.mutable_pulse() = std::move(pulse);
  stream.told = announcements_;
  stream.pulser.Spoke(now);
  network_.Send(stream.link, std::move(message));
}

void Streams::SendPulses(Time now) {
  if (untold_ > 0 && now >= tell_at_) TellSome(now);
  pulse_at_ = kNever;
  for (Stream* stream : pulsed_) {
    if (now >= stream->pulser.PulseAt(rhythm_)) Pulse(now, *stream);
    pulse_at_ = std::min(pulse_at_, stream->pulser.PulseAt(rhythm_));
  }
}

}  // namespace tariff
