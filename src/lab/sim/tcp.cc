#include "lab/sim/tcp.h"

#include <algorithm>

#include "tariff/frame/codec.h"
#include "tariff/frame/messages.h"
#include "tariff/net/loss_recovery.h"

namespace tariff::lab::sim {
namespace {

using std::chrono_literals::operator""ms;
using Kind = Packet::Kind;

// Linux's defaults.
constexpr Duration kLeastTimeout = 200ms;
constexpr Duration kLongestTimeout = 120'000ms;
constexpr int kCongestionWindow = 10;
constexpr int kMaxRetries = 15;

// The two ends' names for a link differ in the last bit.
LinkId OtherEnd(LinkId link) { return LinkId{static_cast<uint64_t>(link) ^ 1}; }

bool IsDialled(LinkId link) { return (static_cast<uint64_t>(link) & 1) == 0; }

// A dialler that hears nothing takes a fresh socket, so these do not back off.
bool Knocks(const Packet& packet) { return packet.kind == Kind::kSyn || packet.kind == Kind::kSynAck; }

}  // namespace

LinkId Tcp::Dial(const std::string& address) {
  const LinkId link{static_cast<uint64_t>(port_.id()) << 33 | uint64_t{++dialled_} << 1};
  End& end = ends_[link];
  end.known = true;
  if (const std::optional<MachineId> peer = port_.paths().Find(address)) {
    end.peer = *peer;
    Queue(link, end, MakePacket(Kind::kSyn));
  } else {
    end.peer = port_.id();
    port_.Emit(port_.now() + kLeastDelay, port_.id(), MakePacket(Kind::kClose, link));
  }
  return link;
}

void Tcp::Send(LinkId link, wire::Message&& message) {
  const auto found = ends_.find(link);
  if (found == ends_.end() || !found->second.open) return;
  PacketPtr packet = MakePacket(Kind::kMessage);
  turns_.CountSent(message);
  if (tap_) tap_(message);
  if (found->second.metered) {
    meter_->Count(message, /*received=*/false);
    packet->cells = meter_->own_tables();
  }
  packet->message = std::move(message);
  Put(link, found->second, std::move(packet));
}

void Tcp::SendFrame(LinkId link, frame::AnyConst frame) {
  const auto found = ends_.find(link);
  if (found == ends_.end() || !found->second.open) return;
  PacketPtr packet = MakePacket(Kind::kFrame);
  const auto write = [&bytes = packet->frame](const auto* one) {
    const absl::StatusOr<size_t> size = frame::Measure(*one);
    if (!size.ok()) return false;
    bytes.resize(1 + *size, static_cast<char>(one->kType));
    frame::Write(*one, std::span(bytes).subspan(1));
    return true;
  };
  // As the library does with a request that is over a limit.
  if (!std::visit(write, frame)) return Send(link, frame::ToMessage(frame));
  turns_.CountSent(frame);
  if (tap_) tap_(frame::ToMessage(frame));
  Put(link, found->second, std::move(packet));
}

void Tcp::SendState(LinkId link, const SnapshotPtr& snapshot) {
  const auto found = ends_.find(link);
  if (found == ends_.end() || !found->second.open) return;
  PacketPtr packet = MakePacket(Kind::kState);
  packet->state = snapshot;
  packet->cells = found->second.peer_tables;
  if (found->second.metered) meter_->Count(snapshot, found->second.peer_tables);
  Put(link, found->second, std::move(packet));
}

void Tcp::Close(LinkId link) {
  const auto found = ends_.find(link);
  if (found == ends_.end() || found->second.closed) return;
  End& end = found->second;
  if (end.unwritten) Queue(link, end, std::move(end.unwritten));
  const bool was_open = std::exchange(end.open, false);
  end.closed = true;
  Queue(link, end, MakePacket(Kind::kClose));
  if (end.held.empty() || !was_open) ends_.erase(found);
}

float Tcp::Loss(LinkId link) const {
  const auto found = ends_.find(link);
  if (found == ends_.end() || RoundTrip(found->second) >= LossRecovery::kShortTrip) return 0;
  const MachineId peer = found->second.peer;
  // A cut takes only the few packets that TCP tries meanwhile.
  if (!port_.paths().Connects(port_.id(), peer)) return 0;
  return static_cast<float>(port_.paths().Loss(port_.id(), peer) + port_.paths().Loss(peer, port_.id())) / 2;
}

void Tcp::CloseAll() {
  std::vector<LinkId> links;
  for (auto& [link, end] : ends_) {
    links.push_back(link);
    end.unwritten = nullptr;
  }
  turns_ = {};
  if (meter_ != nullptr) meter_->OnKill();
  std::ranges::sort(links);
  for (const LinkId link : links) Close(link);
}

bool Tcp::Accept(MachineId from, const Packet& packet, bool listening) {
  const auto found = ends_.find(packet.link);
  if (packet.kind == Kind::kRetransmit) {
    if (found != ends_.end()) Retransmit(packet.link, found->second);
    return false;
  }
  const bool known = found != ends_.end() && !found->second.closed;
  if (packet.kind == Kind::kTend || packet.kind == Kind::kKnockAnswered) return known;
  if (packet.kind == Kind::kKnock) {
    if (listening) SendOnce(Kind::kKnockAnswered, packet.link, from);
    return false;
  }
  if (known) {
    found->second.heard_at = port_.now();
    return true;
  }
  if (packet.kind == Kind::kSyn && listening) {
    End& end = ends_[packet.link];
    end.peer = from;
    Queue(packet.link, end, MakePacket(Kind::kSynAck));
  } else if (packet.kind != Kind::kClose && !port_.paths().IsCut(port_.id(), from)) {
    ends_.erase(packet.link);
    SendReset(packet.link, from);
  }
  return false;
}

// It comes after anything that this end sent before it closed, lost packets aside.
void Tcp::SendReset(LinkId link, MachineId to) {
  port_.Emit(port_.now() + port_.paths().OneWay(port_.id(), to) + jitter_ + Duration(1), to,
             MakePacket(Kind::kClose, OtherEnd(link)));
}

void Tcp::Deliver(Time now, Packet&& packet, const Credential& peer, Role& role) {
  const LinkId link = packet.link;
  const auto found = ends_.find(link);
  if (found == ends_.end() || found->second.closed) return;
  End& end = found->second;
  switch (packet.kind) {
    case Kind::kTend:
    case Kind::kKnockAnswered:
      if (!(packet.kind == Kind::kTend ? Tend(link, end) : IsStuck(end))) return;
      if (!port_.paths().IsCut(port_.id(), end.peer)) SendReset(link, end.peer);
      ends_.erase(found);
      return role.OnClose(now, link);
    case Kind::kSynAck:
      return Put(link, end, MakePacket(Kind::kClientHello));
    case Kind::kClientHello:
      return Put(link, end, MakePacket(Kind::kServerHello));
    case Kind::kServerHello:
      Put(link, end, MakePacket(Kind::kFinished));
      [[fallthrough]];
    case Kind::kFinished:
      end.open = end.known = true;
      end.replaceable = IsDialled(link) || peer.kind != Credential::Kind::kClient;
      end.metered = meter_ != nullptr && peer.kind != Credential::Kind::kHost;
      return role.OnOpen(now, link, peer);
    case Kind::kMessage:
      if (end.metered) meter_->Count(packet.message, /*received=*/true);
      if (packet.message.has_hello()) end.peer_tables = packet.cells;
      if (tap_) tap_(packet.message);
      return role.OnMessage(now, link, std::move(packet.message));
    case Kind::kFrame:
      return frame::ParseAny(packet.frame[0], std::string_view(packet.frame).substr(1),
                             [&](frame::Any frame) {
                               if (tap_) tap_(frame::ToMessage(frame::AsConst(frame)));
                               role.OnFrame(now, link, frame);
                             })
          .IgnoreError();
    case Kind::kState:
      if (end.metered) meter_->Count(packet.state, packet.cells);
      end.peer_tables = packet.cells;
      return role.OnState(now, link, std::move(packet.state));
    default:
      if (ends_.extract(found).mapped().known) role.OnClose(now, link);
  }
}

bool Tcp::IsFirstRead(LinkId link, uint32_t look) {
  const auto found = ends_.find(link);
  return found != ends_.end() && std::exchange(found->second.read_in_look, look) != look;
}

void Tcp::Put(LinkId link, End& end, PacketPtr packet) {
  if (!corked_ && !end.unwritten) return Queue(link, end, std::move(packet));
  packet->link = OtherEnd(link);
  if (end.unwritten) return end.unwritten->rest.push_back(std::move(packet));
  end.unwritten = std::move(packet);
  to_write_.push_back(link);
}

size_t Tcp::NextWrite() {
  for (; written_ < to_write_.size(); ++written_) {
    const auto found = ends_.find(to_write_[written_]);
    if (found != ends_.end() && found->second.unwritten) return 1 + found->second.unwritten->rest.size();
  }
  to_write_.clear();
  written_ = 0;
  return 0;
}

void Tcp::Write() {
  const LinkId link = to_write_[written_++];
  End& end = ends_.at(link);
  Queue(link, end, std::move(end.unwritten));
}

void Tcp::Queue(LinkId link, End& end, PacketPtr packet) {
  packet->link = OtherEnd(link);
  if (end.held.empty() && MayTransmit(end)) return Transmit(end, std::move(packet));
  end.held.push_back(std::move(packet));
  if (end.held.size() == 1) AwaitRetransmission(link, end);
  if (end.open && end.replaceable && (IsDialled(link) || end.retries > 0) && !end.tending)
    AwaitTending(link, end);
}

void Tcp::AwaitTending(LinkId link, End& end) {
  end.tending = true;
  const Duration wait = end.retries > 0 ? LossRecovery::KnockPeriod(RoundTrip(end)) : LossRecovery::kRound;
  port_.Emit(port_.now() + wait, port_.id(), MakePacket(Kind::kTend, link));
}

bool Tcp::IsStuck(const End& end) const {
  return LossRecovery::IsStuck({.least_round_trip = RoundTrip(end),
                                .timed_out = end.retries > 0,
                                .timeout = end.next_try_at - end.tried_at,
                                .since_sent = port_.now() - end.tried_at});
}

bool Tcp::Tend(LinkId link, End& end) {
  end.tending = false;
  if (end.held.empty()) return false;
  AwaitTending(link, end);
  if (!IsStuck(end)) return false;
  if (end.heard_at > end.tried_at) return true;
  if (IsDialled(link)) SendOnce(Kind::kKnock, link, end.peer);
  return false;
}

void Tcp::SendOnce(Kind kind, LinkId link, MachineId to) {
  const double loss = port_.paths().Loss(port_.id(), to);
  if (loss >= 1 || (loss > 0 && port_.random().Uniform() < loss)) return;
  PacketPtr packet = MakePacket(kind, OtherEnd(link));
  const Duration extra = port_.paths().Delay(port_.id(), to, port_.now(), *packet);
  port_.Emit(port_.now() + port_.paths().OneWay(port_.id(), to) + jitter_ + extra, to, std::move(packet));
}

bool Tcp::MayTransmit(End& end) {
  if (port_.paths().IsCut(port_.id(), end.peer)) return false;
  if (!port_.paths().IsCut(end.peer, port_.id())) {
    end.unacknowledged = 0;
    return true;
  }
  // Only the way back is cut. Sending goes on until the window is full or the first packet times out.
  if (end.unacknowledged == 0) end.unacknowledged_since = port_.now();
  if (end.unacknowledged == kCongestionWindow || port_.now() - end.unacknowledged_since > kLeastTimeout) {
    return false;
  }
  ++end.unacknowledged;
  return true;
}

void Tcp::Transmit(End& end, PacketPtr packet) {
  Random& random = port_.random();
  const Duration one_way = port_.paths().OneWay(port_.id(), end.peer);
  Duration extra = port_.paths().Delay(port_.id(), end.peer, port_.now(), *packet);
  for (const PacketPtr& next : packet->rest) {
    extra = std::max(extra, port_.paths().Delay(port_.id(), end.peer, port_.now(), *next));
  }
  Duration delay = one_way + FromSeconds(Seconds(jitter_) * random.Uniform()) + extra;
  if (const double loss = port_.paths().Loss(port_.id(), end.peer); loss > 0 && random.Uniform() < loss) {
    // On a busy link the next packet's acknowledgement shows the loss, long before the timeout.
    Duration timeout = Timeout(end, *packet);
    delay += end.open ? std::min(timeout, port_.now() - end.sent_at + one_way * 5 / 2) : timeout;
    for (; timeout < kLongestTimeout && random.Uniform() < loss; timeout *= 2) delay += timeout;
  }
  end.sent_at = port_.now();
  end.arrives_at = std::max(end.arrives_at, port_.now() + delay);
  port_.Emit(end.arrives_at, end.peer, std::move(packet));
}

void Tcp::AwaitRetransmission(LinkId link, End& end) {
  const Packet& first = *end.held.front();
  const Duration wait =
      std::min(Timeout(end, first) * (Knocks(first) ? 1 : 1 << end.retries), kLongestTimeout);
  end.tried_at = port_.now();
  end.next_try_at = port_.now() + wait;
  port_.Emit(end.next_try_at, port_.id(), MakePacket(Kind::kRetransmit, link));
}

void Tcp::Retransmit(LinkId link, End& end) {
  if (port_.paths().Connects(port_.id(), end.peer)) {
    end.retries = end.unacknowledged = 0;
    for (PacketPtr& packet : std::exchange(end.held, {})) Transmit(end, std::move(packet));
  } else if (++end.retries < kMaxRetries) {
    return AwaitRetransmission(link, end);
  } else {
    port_.Emit(port_.now(), port_.id(), MakePacket(Kind::kClose, link));
  }
  if (end.closed) ends_.erase(link);
}

Duration Tcp::Timeout(const End& end, const Packet& packet) const {
  if (Knocks(packet)) return kRedialPeriod;
  return kLeastTimeout + RoundTrip(end);
}

}  // namespace tariff::lab::sim
