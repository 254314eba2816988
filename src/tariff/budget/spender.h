#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/budget/terms.h"
#include "tariff/economy/random.h"
#include "tariff/wire/budget.pb.h"

namespace tariff::budget {

// A host's end of its subleases. It has a session with one matcher at a time, and all of its work is metered
// against that matcher's sublease, whoever sent the work.
class Spender {
 public:
  // What a sublease does to the meters, in lanes. Set them to `gap` and then to `lanes`, each time with
  // `lapse` (see WindowMeter::SetAllowance). Then run nothing that would not be paid for by until().
  struct Step {
    // The end of the sublease before.
    Time lapse;
    // No more than this has accrued since then. Others may have spent the rest.
    double gap = 0;
    double lanes = 0;
  };

  // `seed` must differ between processes.
  Spender(uint32_t lanes, uint64_t seed) : host_lanes_(lanes), host_(HostOf(Random::Mix(seed)) | 1) {}

  // Takes no more subleases from its present matcher, unless that has the same name. The new session begins
  // when the last of them ends. An empty name only ends the session.
  void MoveTo(const std::string& matcher) {
    if (!last_) wanted_ = matcher;
  }
  // Rule 13. The host is stopping, so it gives up its escrow and stays with its present matcher.
  void Finish() { last_ = true; }
  const std::string& matcher() const { return wanted_; }
  // The message for matcher(). There is none before until(), if the host has moved. The matcher that it left
  // should get the first one too.
  std::optional<wire::Session> Show(Time now);

  void OnDeposit(const wire::Deposit& deposit);
  std::optional<Step> OnSublease(Time now, const wire::Sublease& lease);
  Time until() const { return until_; }
  // It has ended a session and had no sublease since. Nothing has accrued after `until` then.
  bool between_matchers() const { return !ended_.empty() && !rise_; }

 private:
  uint32_t host_lanes_;
  uint64_t host_;
  std::string wanted_;
  // The session, and whom it is with. 0 is none. An id is never used again.
  uint64_t session_ = 0;
  std::string matcher_;
  std::vector<wire::EndedSession> ended_;
  wire::Deposit deposit_;
  uint64_t epoch_ = 0;
  bool last_ = false;

  double lanes_ = 0;
  Time until_ = kLongAgo;
  // Of the session's last sublease.
  std::optional<uint64_t> rise_;
};

}  // namespace tariff::budget
