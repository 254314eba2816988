#include "tariff/matcher/tenant_shares.h"

#include <algorithm>
#include <cmath>

#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// The others are taken to want more unless they leave this much idle. They come in bursts, so it cannot be
// none, and the price falls to where they buy only while lanes idle.
constexpr float kIdleShare = 0.2F;
// A tenant may run this many deadlines ahead of its share before all its depth is gone.
constexpr int kDeadlinesOfDebt = 2;
// Baselines come in bursts, so they may run further ahead. Beyond the most, their debt is forgiven.
constexpr float kRefusedFrom = 1.5F;
constexpr float kMostOwed = kRefusedFrom + 1;
// The news that a tenant has changed matchers can take this long, and its baselines must not pay for that.
constexpr Duration kLeastBaselineDebt = 2 * kBeatPeriod;
// In running means. A period with this many requests counts for half, so a change of matchers shows at once.
constexpr float kNewestWeight = 0.25F;
constexpr float kTellingRequests = 10;
// Requests a second that count as none.
constexpr float kNoRequests = 1;
// A baseline that took this long, and this many times the usual, may have met a stall of its ranker. So much
// of such time, and so many units of debt more, refuse nothing.
constexpr Compute kLeastStall{100};
constexpr float kStallTimes = 4;
constexpr Compute kMostStalls{2000};
constexpr float kUnitsOfStalls = 4;

float Stated(const google::protobuf::Map<std::string, float>& figures, std::string_view tenant) {
  const auto found = figures.find(tenant);
  return found != figures.end() && found->second > 0 ? found->second : 0;
}

}  // namespace

void TenantShares::Survey(Time now, const Snapshot& snapshot, float lanes, bool crowded,
                          const wire::TenantLoad& partners) {
  const float period_ms = std::max(Millis(now - std::exchange(surveyed_at_, now)), 1.F);
  const auto& shares = snapshot.policy().shares();
  if (std::erase_if(accounts_, [&](const auto& entry) { return !shares.contains(entry.first); }) > 0)
    load_.Clear();
  const auto rate = [&](float before, const Use& use) {
    const auto requests = static_cast<float>(use.requests);
    const float evidence = std::max(requests, before * period_ms / 1000);
    const float weight = std::max(kNewestWeight, evidence / (evidence + kTellingRequests));
    return std::lerp(before, 1000 * requests / period_ms, weight);
  };
  // Any product's callers may be waiting behind a tenant's debt.
  const Duration deadline = snapshot.pipelines().shortest_deadline();
  const Use all = std::exchange(use_, {});
  load_.set_all(rate(load_.all(), all));
  for (const auto& [tenant, share] : shares) {
    // A cell without hosts has nothing to share out, and may have them back before the next survey.
    if (lanes <= 0 && !accounts_.contains(tenant)) continue;
    Account& account = accounts_[tenant];
    const Use own = std::exchange(account.use, {});
    float& here = (*load_.mutable_tenants())[tenant];
    here = rate(here, own);
    // A period may hold the corrections of the last one's forecasts.
    const float others = std::max((all.spent - own.spent).amount, 0.F) / period_ms;
    (*load_.mutable_others_lanes())[tenant] = others;
    if (lanes <= 0) continue;
    const float there = Stated(partners.tenants(), tenant);
    const float left =
        crowded ? 0 : (1 - kIdleShare) * lanes - others - Stated(partners.others_lanes(), tenant);
    // Alone, it needs no limit but the cell's own.
    const bool alone = own.requests == all.requests && partners.all() - there < kNoRequests;
    const auto with = [&](float lent) {
      return alone ? 2 * lanes : std::max(static_cast<float>(share) * lanes, lent);
    };
    const float whole = with(left);
    // A matcher that has had none of its requests of late must be ready for all of them.
    const float part = alone || here < kNoRequests ? 1 : here / (here + there);
    account.lanes = whole * part;
    account.SetDepthLanes(with(left - (all.unmet - own.unmet).amount / period_ms) * part, deadline);
    account.baseline_unit = {whole * Millis(std::max(kDeadlinesOfDebt * deadline, kLeastBaselineDebt))};
  }
}

bool TenantShares::has_load() const { return !load_.tenants().empty() && load_.all() >= kNoRequests; }

TenantShares::Verdict TenantShares::Judge(Time now, std::string_view tenant, float value) {
  ++use_.requests;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return Verdict::kAnyDepth;
  Account& account = found->second;
  const Compute elapsed{Millis(now - std::exchange(account.paid_at, now))};
  const Compute paid = elapsed * account.lanes;
  ++account.use.requests;
  account.debt = std::max(account.debt - elapsed * account.depth_lanes / account.most_debt, 0.F);
  const Compute unused = std::max(paid - account.BaselineUnit() * account.baseline_debt, Compute{});
  account.stalls = std::max(account.stalls - unused, Compute{});
  account.baseline_debt = std::max(account.baseline_debt - paid / account.BaselineUnit(), 0.F);
  account.ranks.Add(value);
  const float rank = account.ranks.Of(value);
  if (account.baseline_debt - rank > kRefusedFrom) return Verdict::kRefused;
  return account.debt > rank ? Verdict::kBaselineOnly : Verdict::kAnyDepth;
}

void TenantShares::Charge(std::string_view tenant, Compute cost, Compute baseline) {
  use_.spent += cost;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  account.use.spent += cost;
  account.baseline += (baseline - account.baseline) * kNewestWeight;
  account.Owe(cost, baseline);
}

void TenantShares::OnUnmet(std::string_view tenant, Compute more) {
  use_.unmet += more;
  if (const auto found = accounts_.find(tenant); found != accounts_.end()) found->second.use.unmet += more;
}

void TenantShares::Settle(std::string_view tenant, Compute more, Compute more_baseline) {
  use_.spent += more;
  const auto found = tenant.empty() ? accounts_.end() : accounts_.find(tenant);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  account.use.spent += more;
  const bool stalled = more_baseline > std::max(kLeastStall, account.baseline * kStallTimes);
  const Compute room = kMostStalls + account.BaselineUnit() * kUnitsOfStalls - account.stalls;
  account.Owe(more, more_baseline, stalled ? std::clamp(room, Compute{}, more_baseline) : Compute{});
}

void TenantShares::Account::SetDepthLanes(float now_lanes, Duration deadline) {
  depth_lanes = now_lanes;
  const Compute before = std::exchange(most_debt, {depth_lanes * Millis(kDeadlinesOfDebt * deadline) + 1});
  // Up to 1 the debt is a level, which stays. The rest is lane time, however slowly it was being paid.
  if (debt > 1) debt = 1 + (debt - 1) * (before / most_debt);
}

void TenantShares::Account::Owe(Compute cost, Compute of_baseline, Compute put_off) {
  stalls += put_off;
  baseline_debt = std::min(baseline_debt + (of_baseline - put_off) / BaselineUnit(), kMostOwed);
  debt =
      std::min(debt + of_baseline / most_debt, std::max(debt, kMostOwed)) + (cost - of_baseline) / most_debt;
}

}  // namespace tariff
