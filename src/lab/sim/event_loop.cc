#include "lab/sim/event_loop.h"

#include <algorithm>

namespace tariff::lab::sim {
namespace {

constexpr Duration kColdAfter{4000};
constexpr double kOnBusyCore = 0.5;
// These are net/loop.cc's.
constexpr int kEventsPerFlush = 64;
constexpr int kMaxLooks = 8;
constexpr Duration kFresh{500};
constexpr Duration kInputFirst{1000};
constexpr Duration kMostSlowWork{20'000};

// The messages that follow kFinished must not pass it.
bool IsSlow(const Input& input) {
  return input.packet->kind == Packet::Kind::kClientHello || input.packet->kind == Packet::Kind::kServerHello;
}

}  // namespace

EventLoop::EventLoop(Role& role, Port& port, Tcp& tcp, std::vector<Input>& inbox, std::function<Time()> clock,
                     const ByChore& costs, ByChore& chores)
    : role_(role),
      port_(port),
      tcp_(tcp),
      inbox_(inbox),
      clock_(std::move(clock)),
      costs_(costs),
      chores_(chores),
      busy_until_(port.now()),
      steps_(TakeTurns()) {}

Instant EventLoop::NextTurn() const {
  if (!asleep_ || !handshakes_.empty()) return busy_until_;
  return inbox_.empty() ? kEndOfTime : std::max(busy_until_, nap_until_);
}

bool EventLoop::Run(Instant limit, CoreState core) {
  slowness_ = core.slowness;
  if (const Duration slept = port_.now() - busy_until_; asleep_ && slept > Duration::zero()) {
    Spend(kWakeUp, core.was_idle ? 1 : kOnBusyCore);
    Spend(kColdStart, std::min(1.0, Seconds(slept) / Seconds(kColdAfter)));
  }
  tcp_.Cork(true);
  bool more = true;
  do {
    steps_.handle.resume();
    busy_until_ = port_.now();
    more = NextTurn() <= busy_until_;
  } while (more && busy_until_ < limit);
  tcp_.Cork(false);
  return more;
}

EventLoop::Steps EventLoop::TakeTurns() {
  for (;;) {
    asleep_ = false;
    const Instant began = port_.now();
    for (int looks = 1;; ++looks) {
      const Instant looked_at = port_.now();
      Instant expire_at = looked_at + kInputFirst;
      Look();
      for (Input& input : seen_) {
        Read(input);
        bool flush = reads_ >= kEventsPerFlush;
        if (port_.now() >= expire_at) {
          expire_at = port_.now() + kInputFirst;
          flush |= role_.Expire(clock_());
        }
        while (flush && Write()) co_yield {};
        co_yield {};
      }
      seen_.clear();
      if (looks == kMaxLooks || port_.now() - looked_at <= kFresh || !TimerIsDue()) break;
      while (looks > 1 && Write()) co_yield {};
    }
    if (TimerIsDue()) role_.OnWake(clock_());
    while (Write()) co_yield {};

    const Instant until = port_.now() + std::clamp(port_.now() - began, kFresh, kMostSlowWork);
    while (!handshakes_.empty() && port_.now() < until) {
      Read(handshakes_.front());
      handshakes_.erase(handshakes_.begin());
      do co_yield {};
      while (Write());
    }
    Nap();
    co_yield {};
  }
}

void EventLoop::Look() {
  ++looks_;
  for (Input& input : inbox_) (IsSlow(input) ? handshakes_ : seen_).push_back(std::move(input));
  inbox_.clear();
}

void EventLoop::Read(Input& input) {
  Packet& first = *input.packet;
  if (first.kind == Packet::Kind::kTask) return first.task(clock_());
  if (tcp_.IsFirstRead(first.link, looks_)) {
    ++reads_;
    tcp_.turns().CountReads(1);
    Spend(kRead);
  }
  const auto deliver = [&](Packet& packet) {
    if (packet.kind == Packet::Kind::kMessage || packet.kind == Packet::Kind::kFrame) {
      tcp_.turns().CountMessage();
      Spend(kMessage);
    }
    if (packet.kind == Packet::Kind::kState) Spend(kState);
    tcp_.Deliver(clock_(), std::move(packet), *input.sender, role_);
  };
  if (IsSlow(input)) Spend(kHandshake);
  const std::vector<PacketPtr> rest = std::move(first.rest);
  deliver(first);
  for (const PacketPtr& packet : rest) deliver(*packet);
}

bool EventLoop::Write() {
  reads_ = 0;
  const size_t messages = tcp_.NextWrite();
  if (messages == 0) return false;
  Spend(kMessage, static_cast<double>(messages));
  Spend(kWrite);
  tcp_.Write();
  return true;
}

void EventLoop::Nap() {
  asleep_ = true;
  const Time now = clock_();
  tcp_.turns().Take(now, role_.BatchPeriod());
  nap_until_ = port_.now() + (tcp_.turns().next_at() - now);
}

void EventLoop::Spend(Chore chore, double count) {
  chores_[chore] += count;
  owed_us_ += costs_[chore] * count * slowness_;
  const Duration whole(static_cast<int64_t>(owed_us_));
  owed_us_ -= static_cast<double>(whole.count());
  port_.Advance(port_.now() + whole);
}

}  // namespace tariff::lab::sim
