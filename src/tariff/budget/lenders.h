#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/budget/heir.h"
#include "tariff/budget/lender.h"

namespace tariff::budget {

// All that a matcher lends: its own share, and as an heir the floors of others. Each call is as for a
// Lender, and goes to the one that has the session.
class Lenders {
 public:
  Lenders(Time now, const Lender::Identity& identity)
      : identity_(identity), started_(now), own_(now, identity) {}

  // For what concerns only the matcher's own share.
  Lender& own() { return own_; }
  const Lender& own() const { return own_; }
  bool capped() const { return own_.capped(); }
  // If the session is a lodger's: the part of its owner's floor that can be lent here.
  std::optional<double> Portion(uint64_t session) const;

  void OnVersion(Time now, const Caps& caps, Duration longest);
  void SetNeed(double need);
  std::vector<wire::Holding> Holdings(Time now);
  void OnGrant(Time now, const wire::Grant& grant);

  // Returns the answer to a lodger that checks out.
  std::optional<wire::Deposit> OnSession(Time now, const wire::Session& message,
                                         std::string_view hardware = {});
  void OnEnded(Time now, const wire::Session& message);
  wire::Deposit Deposit(Time now, uint64_t session);
  void Aim(Time now, uint64_t session, double weight, double most);
  wire::Sublease Lease(Time now, uint64_t session, Duration length);
  double Pool(Time now) const;
  double Part(uint64_t session) const { return Of(session).Part(session); }
  double Reach(Time now, uint64_t session) const;
  Time LeasedUntil(uint64_t session) const { return Of(session).LeasedUntil(session); }

  Time NextWake() const;
  void Update(Time now);

 private:
  const Lender& Of(uint64_t session) const;
  Heir& HeirFor(Time now, const std::string& owner, uint64_t stay, const wire::Session& message);
  void UpdateHeirs(Time now);
  void Disinherit(Time now, const std::string& owner, Time cut);

  Lender::Identity identity_;
  Time started_;
  Lender own_;
  // Without openings, which are this matcher's own.
  Caps caps_;
  Duration longest_{};
  // By owner.
  std::map<std::string, Heir> heirs_;
  uint64_t heirs_made_ = 0;
  // A planner that can admit hosts has answered since then, and no guest has come.
  Time planned_since_ = kNever;
  // Wills until then are revoked. So may any be that are older than this process.
  std::map<std::string, Time> cuts_;
};

}  // namespace tariff::budget
