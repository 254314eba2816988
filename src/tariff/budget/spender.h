#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "tariff/budget/place.h"
#include "tariff/budget/session_memory.h"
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
  Spender(uint32_t lanes, uint64_t seed);
  // Rule 17. Takes up the session that an earlier process left there, if any, and keeps its own there.
  void Resume(Time now, std::shared_ptr<SessionMemory> memory);
  // Nothing may accrue before then. That process may have run ahead, on the part that this one takes over.
  Time accrues_from() const { return accrues_from_; }

  // Call it with the version with which this process has caught up.
  void OnCaughtUp(Version version) {
    if (state_.first_version() == 0) state_.set_first_version(Number(version));
  }
  // That of the earliest process whose session it has resumed, or 0. All of those have ended.
  Version resumed_version() const { return resumed_version_; }

  // Takes no more subleases from its present matcher, unless it is to stay there. The new session begins
  // when the last of them ends. An empty name only ends the session. A host that `lodges` with an heir keeps
  // its session, and can go back to it (rule 14).
  void MoveTo(const Place& place);
  void MoveTo(const std::string& matcher) { MoveTo(Place{matcher}); }
  // Rule 13. The host is stopping, so it gives up its escrow and stays with its present matcher.
  void Finish();
  const std::string& matcher() const { return wanted_; }
  // Whom its session is with, and the heir with which it lodges, if any.
  const std::string& home() const { return state_.session().matcher(); }
  const std::string& heir() const { return state_.lodging().matcher(); }
  // The flags are those of that matcher's beat.
  Shelter ShelterAt(Time now, const std::string& matcher, bool takes_hosts, bool takes_lodgers) const;
  // A lodger's home is a shelter from then on, if it takes hosts or lodgers.
  Time leaves_heir_at() const { return served_at_ + kSilence; }

  // Call it after MoveTo. If the host needs the leave of heir(), this is the message that asks for it.
  std::optional<wire::Session> CheckOut(Time now);
  // The message for matcher(). There is none before moves_at(), if the host has moved. The matcher that it
  // left should get the first one too.
  std::optional<wire::Session> Show(Time now);
  Time moves_at() const;

  void OnDeposit(Time now, const wire::Deposit& deposit);
  std::optional<Step> OnSublease(Time now, const wire::Sublease& lease);
  Time until() const { return until_; }
  // It has left a matcher and had no sublease since. Nothing has accrued after `until` then.
  bool between_matchers() const { return left_at_ != kLongAgo && !rise_; }

 private:
  const wire::SavedSession::Stay& stay() const {
    return state_.has_lodging() ? state_.lodging() : state_.session();
  }
  bool NamesHeir(Time now, const std::string& matcher) const;
  bool CanLodge(Time now, const std::string& matcher) const;
  bool Moving() const;
  bool KeepsSession() const { return wants_lodging_ || wanted_ == home(); }
  void Move(Time now);
  wire::Session Describe(Time now);
  void Save() const;

  // Whatever a message says of this has been saved first.
  wire::SavedSession state_;
  std::shared_ptr<SessionMemory> memory_;
  Version resumed_version_{};
  bool had_escrow_ = false;
  std::string wanted_;
  bool wants_lodging_ = false;
  bool orphaned_ = false;
  // The last deposit of the matcher that it has lost, or of the heir from which it has come back.
  wire::Deposit brought_;
  uint64_t epoch_ = 0;
  bool last_ = false;
  // Its last message, and the last to its previous matcher.
  Time shown_at_ = kLongAgo;
  Time left_at_ = kLongAgo;
  Time free_at_ = kLongAgo;
  Time accrues_from_ = kLongAgo;

  double lanes_ = 0;
  Time until_ = kLongAgo;
  // Of the last sublease from its present matcher, and when the first came.
  std::optional<uint64_t> rise_;
  Time served_at_;
};

}  // namespace tariff::budget
