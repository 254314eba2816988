#include "tariff/matcher/tenant_shares.h"

#include <algorithm>
#include <cmath>

namespace tariff {
namespace {

// The others are taken to want more unless they leave this much idle. Costs are forecasts, so it cannot be
// none, and the price falls to where they buy only while lanes idle.
constexpr float kIdleShare = 0.2F;
// A tenant may run this many deadlines ahead of its share before all its depth is gone.
constexpr float kDeadlinesOfDebt = 2;
// Baselines come in bursts, so they may run further ahead. Beyond the most, their debt is forgiven.
constexpr float kRefusedFrom = 1.5F;
constexpr float kMostOwed = kRefusedFrom + 1;
// In running means.
constexpr float kNewestWeight = 0.25F;
// Requests a second that count as none.
constexpr float kNoRequests = 1;

}  // namespace

void TenantShares::Survey(Time now, const Snapshot& snapshot, float lanes, bool crowded,
                          const wire::TenantLoad& partners) {
  const float period_ms = std::max(Millis(now - std::exchange(surveyed_at_, now)), 1.F);
  const auto& shares = snapshot.policy().shares();
  if (std::erase_if(accounts_, [&](const auto& entry) { return !shares.contains(entry.first); }) > 0)
    load_.Clear();
  const auto rate = [&](float before, const Use& use) {
    return std::lerp(before, 1000 * static_cast<float>(use.requests) / period_ms, kNewestWeight);
  };
  const Use all = std::exchange(use_, {});
  load_.set_all(rate(load_.all(), all));
  for (const auto& [tenant, share] : shares) {
    Account& account = accounts_[tenant];
    const Use own = std::exchange(account.use, {});
    float& here = (*load_.mutable_tenants())[tenant];
    here = rate(here, own);
    const float there = partners.tenants().contains(tenant) ? partners.tenants().at(tenant) : 0;
    // What the others leave idle is known only if they all come here.
    const bool others_there = partners.all() - there >= kNoRequests;
    const float others = (all.spent - own.spent).amount / period_ms;
    const float left = crowded || others_there ? 0 : (1 - kIdleShare) * lanes - others;
    // A matcher that has had none of its requests of late must be ready for all of them.
    const float part = here < kNoRequests ? 1 : here / (here + there);
    // Alone, it needs no limit but the cell's own.
    const bool alone = own.requests == all.requests && !others_there;
    account.lanes = alone ? 2 * lanes : part * std::max(static_cast<float>(share) * lanes, left);
    account.most_debt = {kDeadlinesOfDebt * Millis(snapshot.deadline()) * account.lanes + 1};
  }
}

TenantShares::Verdict TenantShares::Judge(Time now, const std::string& tenant, float value) {
  ++use_.requests;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return Verdict::kAnyDepth;
  Account& account = found->second;
  const Compute paid{account.lanes * Millis(now - std::exchange(account.paid_at, now))};
  ++account.use.requests;
  account.debt = std::max(account.debt - paid / account.most_debt, 0.F);
  account.baseline_debt = std::max(account.baseline_debt - paid / account.BaselineUnit(), 0.F);
  account.ranks.Add(value);
  const float rank = account.ranks.Of(value);
  if (account.baseline_debt - rank > kRefusedFrom) return Verdict::kRefused;
  return account.debt > rank ? Verdict::kBaselineOnly : Verdict::kAnyDepth;
}

void TenantShares::Charge(const std::string& tenant, Compute cost, Compute baseline) {
  use_.spent += cost;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  account.use.spent += cost;
  account.baseline += (baseline - account.baseline) * kNewestWeight;
  account.Owe(cost, baseline);
}

void TenantShares::Settle(const std::string& tenant, Compute more, Compute more_baseline) {
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found != accounts_.end()) found->second.Owe(more, more_baseline);
}

void TenantShares::Account::Owe(Compute cost, Compute of_baseline) {
  baseline_debt = std::min(baseline_debt + of_baseline / BaselineUnit(), kMostOwed);
  debt =
      std::min(debt + of_baseline / most_debt, std::max(debt, kMostOwed)) + (cost - of_baseline) / most_debt;
}

}  // namespace tariff
