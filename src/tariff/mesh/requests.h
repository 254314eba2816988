#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/pooled.h"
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

// Whether a ranker was called, and gave an error.
constexpr bool IsRankers(v1::Refusal::Reason reason) {
  return reason == v1::Refusal::RANKER_FAILED || reason == v1::Refusal::RANKER_BUSY;
}

// A request that may have crashed or hung this many nodes is sent to no more.
inline constexpr uint32_t kMostCasualties = 3;

// For a count that has crossed a socket.
constexpr uint32_t StatedCasualties(uint32_t count) { return std::min(count, kMostCasualties); }

// One sending of a request to one peer.
struct Attempt {
  enum class State : uint8_t {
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
  // Its peer died holding it, or its host's ranker died or hung on it, or else only began to give errors.
  bool lost = false;
  bool only_erred = false;
  // Its refusal said that it called no ranker.
  bool uncalled = false;
  // As its router last stated them.
  uint32_t casualties = 0;

  bool open() const { return state == State::kAwaited || state == State::kReplaced; }
};

// A request in flight at one hop. Each role adds what it needs.
struct OpenRequest : Pooled {
  virtual ~OpenRequest() = default;

  // The latest attempt on the link, or null.
  const Attempt* On(LinkId link) const {
    for (const Attempt* one = attempts.end(); one != attempts.begin();) {
      if ((--one)->link == link) return one;
    }
    return nullptr;
  }
  Attempt* On(LinkId link) { return const_cast<Attempt*>(std::as_const(*this).On(link)); }
  bool Has(Attempt::State state) const { return std::ranges::count(attempts, state, &Attempt::state) > 0; }
  bool MayHaveRun() const {
    return std::ranges::count(attempts, Attempt::State::kBounced, &Attempt::state) < std::ssize(attempts);
  }
  // Where second calls are forbidden, only a refusal's own word shows that an attempt has called no ranker.
  bool Uncalled() const { return std::ranges::all_of(attempts, &Attempt::uncalled); }
  // For a refusal on the link that says so.
  void NoteUncalled(LinkId link) {
    if (Attempt* attempt = On(link); attempt != nullptr && attempt->open()) attempt->uncalled = true;
  }
  bool MayBeSent() const { return second_calls || Uncalled(); }
  bool answered() const { return winner != LinkId{}; }
  uint32_t casualties() const { return earlier_casualties + own_casualties; }

  // The fields that a reply needs come first.
  uint64_t id = 0;
  Time due;
  // The peer that gave the first answer. The other attempts are then cancelled.
  LinkId winner{};
  Time resend_at = kNever;
  absl::InlinedVector<Attempt, 2> attempts;
  // The peer whose ranker's error the last attempt followed, and the one that the next would.
  LinkId resent_from{};
  LinkId erred{};
  // How much later a first answer is still of use. It is added to `due` once the request needs it.
  Duration grace{};
  // The whole time that its caller gave it, if known. `due` is what the way here has left of that.
  Duration timeout = Duration::max();
  Time started;
  // What to say if no answer comes.
  v1::Refusal::Reason reason = v1::Refusal::NO_TIME;
  // At a matcher: an earlier copy was sent from above.
  bool retry = false;
  // Nobody above will try another way, so it waits for one to appear.
  bool waits = false;
  // False if its product forbids a second call.
  bool second_calls = true;
  // Its latest attempt may be one deep call, with no baseline before it.
  bool one_call = false;
  // Its sender has been told to try elsewhere too.
  bool warned = false;
  // The hosts that it may have crashed or hung: before it came here, and since.
  uint32_t earlier_casualties = 0;
  uint32_t own_casualties = 0;
  // The latter, as its sender was last told.
  uint32_t told_casualties = 0;
  // The routers that it may have crashed.
  uint32_t deaths = 0;
  // A region that the next attempt must leave.
  std::optional<int> avoids;
  Time warned_at = kLongAgo;
  // It is not sent again before this.
  Time held_until = kLongAgo;
  // If it is short, when this node last came late to its timer.
  Time stalled_at = kLongAgo;
};

}  // namespace tariff
