#include "tariff/node/host/real_lanes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "tariff/net/loop.h"

namespace tariff {
namespace {

constexpr Duration kLogEvery = std::chrono::seconds(10);

// gRPC's libraries give a message that is too large the code of a busy server. These are their words, and
// those of Tariff's own.
bool IsAboutSize(const absl::Status& status) {
  return std::ranges::any_of(std::array{"larger than max", "exceeds maximum size", "over the limit of"},
                             [&](const char* words) { return absl::StrContains(status.message(), words); });
}

}  // namespace

CallOutcome::CallOutcome(const Call& call) {
  for (const Batch& batch : call.batches)
    slices.push_back({.ranking = batch.ranking.get(),
                      .stage = batch.stage,
                      .begin = batch.begin,
                      .end = batch.end,
                      .due = batch.due});
}

void CallOutcome::Fail(const absl::Status& status) {
  // Nobody can tell which of several requests it means, and the others are not malformed.
  const bool unclear = slices.size() > 1 && absl::IsInvalidArgument(status);
  for (Slice& slice : slices) slice.status = unclear ? absl::InternalError(status.ToString()) : status;
}

void RealLanes::Finished(int lane, const CallOutcome& outcome) {
  const auto own = [&](const Slice& slice) {
    return std::clamp(slice.took.value_or(Duration()), {}, outcome.took);
  };
  const auto items = [&](const Slice& slice) {
    // One that scored nothing pays only if it comes first, so that someone always does.
    return std::max(slice.end - slice.begin, &slice == outcome.slices.data() ? 1 : 0);
  };
  Duration all_own{};
  int64_t all_items = 0;
  for (const Slice& slice : outcome.slices) {
    all_own += own(slice);
    all_items += items(slice);
  }
  // Ends are worked out from sums, so that rounding loses nothing.
  const Duration rest = std::max(outcome.took - all_own, Duration::zero());
  const double scale = all_own > outcome.took ? Seconds(outcome.took) / Seconds(all_own) : 1;
  Duration own_so_far{};
  int64_t items_so_far = 0;
  Time start = outcome.started;
  CallResult result;
  for (const Slice& slice : outcome.slices) {
    own_so_far += own(slice);
    items_so_far += items(slice);
    const Time end =
        outcome.started + std::chrono::round<Duration>(own_so_far * scale) + rest * items_so_far / all_items;
    const bool ran = !slice.deferred && (slice.status.ok() || outcome.ends_at_failure);
    const int scored = ran ? slice.end - slice.begin : 0;
    const size_t index = result.size();
    result.push_back({.scored = scored,
                      .started = start,
                      .took = end - start,
                      .lost = outcome.lost || (slice.lost && !slice.status.ok()),
                      .unsent = outcome.unsent});
    if (index < outcome.returned.size()) result.back().returned = std::min(outcome.returned[index], scored);
    if (!slice.status.ok()) Blame(slice.status, result.back());
    start = end;
  }
  result.front().uncharged = std::max(outcome.ended - start, Duration::zero());
  done_(lane, result);
}

void RealLanes::Blame(const absl::Status& status, BatchResult& result) {
  result.failed = true;
  if (absl::IsInvalidArgument(status)) {
    result.malformed = "the ranker rejects the request: " + std::string(status.message());
  } else if (absl::IsResourceExhausted(status) && !result.lost && !IsAboutSize(status)) {
    result.busy = true;
  } else if (Now() - logged_at_.load() >= kLogEvery) {
    logged_at_ = Now();
    spdlog::warn("the ranker failed: {}", absl::CHexEscape(status.ToString().substr(0, 500)));
  }
}

}  // namespace tariff
