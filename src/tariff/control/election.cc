#include "tariff/control/election.h"

#include <algorithm>

#include "tariff/admin/change.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kPatience = 500ms;
// Long enough for the one ahead to have won.
constexpr Duration kTurn = 500ms;
constexpr Duration kLinkUpTime = 1000ms;
// A plan that arrives this long after its planner was last heard was written since.
constexpr Duration kInFlight = 1000ms;

// How long a planner beyond a cut may be quiet, and then take to answer.
constexpr Duration kQuiet = 2500ms;
constexpr Duration kAnswer = 1500ms;

}  // namespace

void Election::OnVersion(Time now, const Snapshot& snapshot) {
  if (planner_ != snapshot.plan().planner()) heard_at_ = kLongAgo;
  planner_ = snapshot.plan().planner();
  planner_peers_ = static_cast<int>(snapshot.plan().planner_peers());
  // The first version that a coordinator sees may be of any age.
  if (Version{snapshot.state().challenge()} == snapshot.version()) {
    challenged_at_ = std::min(challenged_at_, now);
  } else if (seen_version_ && IsPlan(snapshot.state())) {
    planned_at_ = now;
    challenged_at_ = kNever;
  }
  seen_version_ = true;
}

void Election::Restart(Time now) { excused_until_ = now + kLinkUpTime; }

void Election::AwaitStore(Time now) { excused_until_ = std::max(excused_until_, now); }

Election::Move Election::Decide(Time now, const Hearing& hearing) {
  // After a restore there is nobody to wait for, and hosts may have no allowance until someone plans.
  if (planner_.empty()) return Move::kStand;
  if (hearing.planner) heard_at_ = now;
  const Time quiet_since = std::max({heard_at_, planned_at_, excused_until_});
  const Duration turn = kTurn * hearing.ahead;
  // A planner that writes and cannot be heard is alive beyond a cut. The side that hears more wins.
  const bool beyond_cut = planned_at_ > heard_at_ + kInFlight;
  if (!beyond_cut || hearing.peers > planner_peers_)
    return now - quiet_since >= kPatience + turn ? Move::kStand : Move::kWait;
  if (!challenged()) return now - quiet_since >= kQuiet + turn ? Move::kChallenge : Move::kWait;
  return now - std::max(quiet_since, challenged_at_) >= kAnswer + turn ? Move::kStand : Move::kWait;
}

}  // namespace tariff
