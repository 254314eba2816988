#include "tariff/host/failing_scorers.h"

#include <algorithm>
#include <bit>

#include "absl/functional/function_ref.h"
#include "absl/hash/hash.h"

namespace tariff {
namespace {

constexpr Duration kShortestSpell = FromMillis(30);
constexpr Duration kLongestSpell = FromMillis(1000);
// Sound requests among failing ones end a run before it has this many requests and has lasted this long.
constexpr int kTellingRun = 4;
constexpr Duration kTellingTime = FromMillis(1000);
// The same for a whole scorer, in kinds. A kind's own failure counts this long.
constexpr int kTellingKinds = 3;
constexpr Duration kFailureCounts = std::chrono::seconds(30);
// Callers choose the surfaces.
constexpr size_t kMostRuns = 4096;

DepthSet DepthsUsing(const Catalog& catalog, std::span<const ScorerKey> keys,
                     absl::FunctionRef<bool(ScorerKey)> is_failing) {
  DepthSet depths = 0;
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    if (is_failing(keys[scorer])) depths |= catalog.Using(scorer);
  }
  return depths & ~(DepthSet{1} << kBaseline);
}

}  // namespace

RequestKind KindOf(const frame::Work& work) {
  constexpr int kMantissaBits = 23;
  constexpr int kExponentBias = 127;
  // Values within a factor of 16 have one order.
  const int order = ((std::bit_cast<int32_t>(work.bid.value) >> kMantissaBits & 0xFF) - kExponentBias) >> 2;
  const auto text = [](std::string_view view) { return absl::string_view(view.data(), view.size()); };
  return RequestKind{absl::HashOf(order, text(work.entry.tenant), text(work.request.surface))};
}

void FailingScorers::Spell::Renew(Time now) {
  if (now < until) return;
  length = std::clamp(2 * length, kShortestSpell, kLongestSpell);
  until = now + length;
}

void FailingScorers::OnBatch(Time now, ScorerKey scorer, RequestKind kind, uint64_t request, bool failed,
                             bool costly) {
  if (!failed) {
    if (!outages_.empty()) outages_.erase(scorer);
    if (!runs_.empty()) runs_.erase({scorer, kind});
    return;
  }
  Outage& outage = outages_.try_emplace(scorer, Outage{.since = now}).first->second;
  outage.for_matchers.Renew(now);
  outage.costly = costly;
  if (runs_.size() >= kMostRuns) runs_.clear();
  const auto [entry, is_new] = runs_.try_emplace({scorer, kind}, Run{.since = now});
  Run& run = entry->second;
  if (std::exchange(run.last_request, request) != request || is_new)
    run.requests = std::min(run.requests + 1, kTellingRun);
  if (run.requests == kTellingRun && now >= run.since + kTellingTime) run.spell.Renew(now);
  if (std::exchange(run.last_at, now) < outage.since || is_new)
    outage.kinds = std::min(outage.kinds + 1, kTellingKinds);
  if (outage.kinds == kTellingKinds && now >= outage.since + kTellingTime) outage.for_kinds.Renew(now);
}

DepthSet FailingScorers::Withdrawn(Time now, const Catalog& catalog, std::span<const ScorerKey> keys) const {
  if (outages_.empty()) return 0;
  return DepthsUsing(catalog, keys, [&](ScorerKey scorer) {
    const auto outage = outages_.find(scorer);
    return outage != outages_.end() && now < outage->second.for_matchers.until;
  });
}

DepthSet FailingScorers::WithdrawnFrom(Time now, RequestKind kind, const Catalog& catalog,
                                       std::span<const ScorerKey> keys) const {
  if (runs_.empty()) return 0;
  return DepthsUsing(catalog, keys, [&](ScorerKey scorer) {
    const auto run = runs_.find({scorer, kind});
    if (run == runs_.end()) return false;
    const auto outage = outages_.find(scorer);
    return now < run->second.spell.until ||
           (outage != outages_.end() && now < outage->second.for_kinds.until &&
            run->second.last_at >= std::max(outage->second.since, now - kFailureCounts));
  });
}

DepthSet FailingScorers::Costly(const Catalog& catalog, std::span<const ScorerKey> keys) const {
  return DepthsUsing(catalog, keys, [&](ScorerKey scorer) {
    const auto outage = outages_.find(scorer);
    return outage != outages_.end() && outage->second.costly;
  });
}

}  // namespace tariff
