#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/role.h"

namespace tariff {

// What a hop keeps back from the time that it passes on, for the reply's way. A request that is nearly out of
// time is better off risking a late reply.
constexpr Duration HopMargin(Duration time_left) { return std::min(FromMillis(0.4), time_left / 50); }

// Where a node's keys start. Two nodes that were given one seed still differ.
constexpr uint64_t Unique(uint64_t seed, Time started) {
  return Random::Mix(Random::Mix(seed) + static_cast<uint64_t>(Stamp(started)));
}

// Whether the same way may work a moment later.
constexpr bool MayPass(v1::Refusal::Reason reason) {
  return reason == v1::Refusal::NO_TIME || reason == v1::Refusal::NO_HOST || reason == v1::Refusal::DRAINING;
}

// A request that may have crashed or hung this many nodes is sent to no more.
inline constexpr uint32_t kMostCasualties = 3;

// For a count that has crossed a socket.
constexpr uint32_t StatedCasualties(uint32_t count) { return std::min(count, kMostCasualties); }

// One sending of a request to one peer.
struct Attempt {
  enum class State {
    kAwaited,
    // Another attempt has taken over, but this one may still answer.
    kReplaced,
    // Refused, cancelled, or lost with its link.
    kEnded,
    // Handed straight back by a busy peer, which may yet take it as a last resort.
    kBounced,
  };

  LinkId link{};
  // Its place among the requests on that link, from 1.
  uint64_t number = 0;
  // When it was sent, and then when it ended.
  Time at;
  // The peer was asked to hand it back rather than queue it.
  bool may_bounce = false;
  State state = State::kAwaited;
  // Its peer timed out on it, and never came back.
  bool timed_out = false;
  // Its host's ranker failed on it.
  bool failed = false;
  // Its peer died holding it, or its host's ranker died or hung on it.
  bool lost = false;
  // As its router last stated them.
  uint32_t casualties = 0;

  bool open() const { return state == State::kAwaited || state == State::kReplaced; }
};

// A request in flight at one hop. Each role adds what it needs.
struct OpenRequest {
  virtual ~OpenRequest() = default;

  // The latest attempt on the link, or null.
  const Attempt* On(LinkId link) const {
    const auto found =
        std::find_if(attempts.rbegin(), attempts.rend(), [&](auto& one) { return one.link == link; });
    return found == attempts.rend() ? nullptr : &*found;
  }
  Attempt* On(LinkId link) { return const_cast<Attempt*>(std::as_const(*this).On(link)); }
  bool Has(Attempt::State state) const { return std::ranges::count(attempts, state, &Attempt::state) > 0; }
  bool answered() const { return winner != LinkId{}; }
  uint32_t casualties() const { return earlier_casualties + own_casualties; }

  uint64_t id = 0;
  Time due;
  // The whole time that its caller gave it, if known. `due` is what the way here has left of that.
  Duration timeout = Duration::max();
  // Holds the request, ready to send again.
  wire::Message message;
  absl::InlinedVector<Attempt, 2> attempts;
  // The peer that gave the first answer. The other attempts are then cancelled.
  LinkId winner{};
  // What to say if no answer comes.
  v1::Refusal::Reason reason = v1::Refusal::NO_TIME;
  // Nobody above will try another way, so it waits for one to appear.
  bool waits = false;
  // Its sender has been told to try elsewhere too.
  bool warned = false;
  Time warned_at = kLongAgo;
  // The hosts that it may have crashed or hung: before it came here, and since.
  uint32_t earlier_casualties = 0;
  uint32_t own_casualties = 0;
  // The latter, as its sender was last told.
  uint32_t told_casualties = 0;
  // The routers that it may have crashed.
  uint32_t deaths = 0;
  Time started;
  // It is not sent again before this.
  Time held_until = kLongAgo;
  // A region that the next attempt must leave.
  std::optional<int> avoids;
  Time resend_at = kNever;
  // If it is short, when this node last came late to its timer.
  Time stalled_at = kLongAgo;
};

// Requests in flight, by id and by two timers. Each is closed when it is due at the latest, which is what
// keeps anything from leaking.
class OpenRequests {
 public:
  // Ids start at 1. The reference holds until Close.
  template <class Request>
  Request& Open(Time due) {
    auto& request = static_cast<Request&>(*slots_.emplace_back(std::make_unique<Request>()));
    request.id = first_id_ + slots_.size() - 1;
    SetDue(request, due);
    ++size_;
    return request;
  }
  OpenRequest* Find(uint64_t id) const {
    return id >= first_id_ && id - first_id_ < slots_.size() ? slots_[id - first_id_].get() : nullptr;
  }
  std::unique_ptr<OpenRequest> Close(uint64_t id) {
    std::unique_ptr<OpenRequest> closed = std::move(slots_[id - first_id_]);
    --size_;
    for (; !slots_.empty() && !slots_.front(); ++first_id_) slots_.pop_front();
    Prune(by_due_, &OpenRequest::due);
    Prune(by_resend_, &OpenRequest::resend_at);
    return closed;
  }
  size_t size() const { return size_; }
  void ForEach(absl::FunctionRef<void(OpenRequest&)> visit) {
    for (const auto& request : slots_) {
      if (request) visit(*request);
    }
  }
  // The ids of those that have an open attempt on the link.
  std::vector<uint64_t> On(LinkId link) const {
    std::vector<uint64_t> ids;
    for (const auto& request : slots_) {
      const Attempt* attempt = request ? request->On(link) : nullptr;
      if (attempt != nullptr && attempt->open()) ids.push_back(request->id);
    }
    return ids;
  }

  void SetDue(OpenRequest& request, Time due) { Set(by_due_, request, &OpenRequest::due, due); }
  void SetResend(OpenRequest& request, Time at) { Set(by_resend_, request, &OpenRequest::resend_at, at); }
  Time NextDue() const { return by_due_.empty() ? kNever : by_due_.top().first; }
  Time NextResend() const { return by_resend_.empty() ? kNever : by_resend_.top().first; }
  OpenRequest* FirstDue(Time now) const { return NextDue() <= now ? Find(by_due_.top().second) : nullptr; }
  OpenRequest* FirstResend(Time now) const {
    return NextResend() <= now ? Find(by_resend_.top().second) : nullptr;
  }

 private:
  using Entry = std::pair<Time, uint64_t>;
  using Queue = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;
  using Timer = Time OpenRequest::*;

  void Set(Queue& queue, OpenRequest& request, Timer timer, Time at) {
    request.*timer = at;
    if (at != kNever) queue.emplace(at, request.id);
    Prune(queue, timer);
  }
  // Only the top must be current, so that a healthy node is not woken for nothing.
  void Prune(Queue& queue, Timer timer) const {
    for (; !queue.empty(); queue.pop()) {
      const OpenRequest* request = Find(queue.top().second);
      if (request != nullptr && request->*timer == queue.top().first) return;
    }
  }

  std::deque<std::unique_ptr<OpenRequest>> slots_;
  Queue by_due_;
  Queue by_resend_;
  uint64_t first_id_ = 1;
  size_t size_ = 0;
};

}  // namespace tariff
