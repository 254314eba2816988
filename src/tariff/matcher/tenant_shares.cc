#include "tariff/matcher/tenant_shares.h"

#include <algorithm>

namespace tariff {
namespace {

// The others are taken to want more unless they leave this much idle. Costs are forecasts, so it cannot be
// none, and the price falls to where they buy only while lanes idle.
constexpr float kIdleShare = 0.2F;
// A tenant may run this many deadlines ahead of its share before all its depth is gone.
constexpr float kDeadlinesOfDebt = 2;
// Its last deep requests may take the debt a little past that. Only baselines take it this far.
constexpr float kRefusedFrom = 1.5F;

}  // namespace

void TenantShares::Survey(Time now, const Snapshot& snapshot, float lanes, bool crowded) {
  const float period_ms = std::max(Millis(now - std::exchange(surveyed_at_, now)), 1.F);
  const auto& shares = snapshot.policy().shares();
  std::erase_if(accounts_, [&](const auto& entry) { return !shares.contains(entry.first); });
  for (const auto& [tenant, share] : shares) {
    Account& account = accounts_[tenant];
    const float others = (spent_ - std::exchange(account.spent, {})).amount / period_ms;
    // Alone, it needs no limit but the cell's own.
    const bool alone = std::exchange(account.requests, 0) == requests_;
    const float left = crowded ? 0 : (1 - kIdleShare) * lanes - others;
    account.lanes = alone ? 2 * lanes : std::max(static_cast<float>(share) * lanes, left);
    account.most_debt = {kDeadlinesOfDebt * Millis(snapshot.deadline()) * account.lanes + 1};
  }
  spent_ = {};
  requests_ = 0;
}

TenantShares::Verdict TenantShares::Judge(Time now, const std::string& tenant, float value) {
  ++requests_;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return Verdict::kAnyDepth;
  Account& account = found->second;
  const Compute paid{account.lanes * Millis(now - std::exchange(account.paid_at, now))};
  ++account.requests;
  account.debt = std::clamp(account.debt - paid / account.most_debt, 0.F, kRefusedFrom + 1);
  account.ranks.Add(value);
  const float short_by = account.debt - account.ranks.Of(value);
  if (short_by > kRefusedFrom) return Verdict::kRefused;
  return short_by > 0 ? Verdict::kBaselineOnly : Verdict::kAnyDepth;
}

void TenantShares::Charge(const std::string& tenant, Compute cost) {
  spent_ += cost;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return;
  found->second.debt += cost / found->second.most_debt;
  found->second.spent += cost;
}

}  // namespace tariff
