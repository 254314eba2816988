#include "lab/check/user_audit.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"

namespace tariff::lab::check {
namespace {

constexpr double kMostDeviations = 5;
// A request repeats the last one before a moment, of those that its sender sent. That lies a few of the
// region's requests before the moment, and a little longer where a busy region has several senders.
constexpr size_t kArrivalsBeforeAMoment = 5;
constexpr Duration kBetweenASendersRequests = std::chrono::milliseconds(2);

void CheckFields(const std::vector<Served>& all, Summary& summary) {
  absl::flat_hash_map<std::pair<uint64_t, int>, const Request*> first_of;
  for (const Served& served : all) {
    const Request& request = served.request;
    const Request& first = *first_of.try_emplace({request.user, request.surface}, &request).first->second;
    if (std::tie(first.breadth, first.ambiguity, first.history) ==
        std::tie(request.breadth, request.ambiguity, request.history))
      continue;
    Offend(summary, "users_whose_fields_change",
           [&] { return At(absl::StrFormat("user %d", request.user), request.due); });
  }
}

// A repeat's original is neither later than its user's last request nor earlier than the first. So the stated
// chance of a return within some time bounds how often the last lies that near from below, and how often the
// first does from above.
void CheckReturns(const Returning& returning, Duration within, const std::vector<Served>& by_origin_and_time,
                  Summary& summary) {
  struct Seen {
    Duration first;
    size_t last;
  };
  absl::flat_hash_map<std::tuple<int, uint64_t, int>, Seen> seen;
  double last_is_near = 0;
  double first_is_near = 0;
  double stated = 0;
  for (size_t index = 0; index < by_origin_and_time.size(); ++index) {
    const Request& request = by_origin_and_time[index].request;
    // Where the region's traffic began is where its stretch of the list begins.
    const auto began = std::ranges::lower_bound(by_origin_and_time, request.origin, {},
                                                [](const Served& it) { return it.request.origin; });
    const Duration back = std::min(within, request.due - began->request.due);
    stated -= returning.share * std::expm1(-Seconds(back) / Seconds(returning.after));
    const auto [user, is_new] =
        seen.try_emplace({request.origin, request.user, request.surface}, Seen{request.due, index});
    if (is_new) continue;
    const size_t moment = std::min(index, std::exchange(user->second.last, index) + kArrivalsBeforeAMoment);
    last_is_near +=
        request.due - by_origin_and_time[moment].request.due <= within + kBetweenASendersRequests ? 1 : 0;
    first_is_near += request.due - user->second.first <= within ? 1 : 0;
  }
  const auto requests = static_cast<double>(by_origin_and_time.size());
  const double chance = kMostDeviations * std::sqrt(requests);
  // A user who is drawn afresh may have been here before, too.
  const bool too_soon = first_is_near > stated + (1 - returning.share) * requests + chance;
  if (!too_soon && last_is_near >= stated - chance) return;
  Offend(summary, "returns_not_as_stated", [&] {
    return absl::StrFormat("%.0f requests came within %g s of their user's %s, and %.0f should be returns",
                           too_soon ? first_is_near : last_is_near, Seconds(within),
                           too_soon ? "first" : "last", stated);
  });
}

void ShareColdStart(const Scenario& scenario, std::span<Served> visit) {
  const auto history = [](const Served& served) { return served.request.history; };
  const bool paid = visit.front().request.due < scenario.warmup;
  const double each =
      paid ? 0 : history(*std::ranges::min_element(visit, {}, history)) / static_cast<double>(visit.size());
  const double saving = 1 - scenario.cache.value().warm;
  for (Served& served : visit) served.cached = 1 - saving * (1 - each / history(served));
}

}  // namespace

void AuditUsers(const Scenario& scenario, std::vector<Served>& all, Summary& summary) {
  std::ranges::sort(all, {}, [](const Served& it) { return std::pair(it.request.origin, it.request.due); });
  CheckFields(all, summary);
  if (const auto& returning = scenario.returning) {
    for (const Duration within : {returning->after / 4, returning->after, 8 * returning->after})
      CheckReturns(*returning, within, all, summary);
  }
}

void ShareColdStarts(const Scenario& scenario, std::vector<Served>& all) {
  const auto visitor = [&](const Served& it) {
    return std::pair(ProductOf(scenario, it.request), it.request.user);
  };
  std::ranges::sort(all, {}, [&](const Served& it) { return std::pair(visitor(it), it.request.due); });
  const auto apart = [&](const Served& a, const Served& b) {
    return visitor(a) != visitor(b) ||
           b.request.due - a.request.due > scenario.cache.value().keep + DeadlineOf(scenario, b.request);
  };
  for (auto first = all.begin(); first != all.end();) {
    const auto last = std::adjacent_find(first, all.end(), apart);
    const auto end = last == all.end() ? last : std::next(last);
    ShareColdStart(scenario, {first, end});
    first = end;
  }
}

}  // namespace tariff::lab::check
