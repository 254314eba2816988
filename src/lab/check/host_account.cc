#include "lab/check/host_account.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/strings/str_format.h"

namespace tariff::lab::check {
namespace {

using namespace std::chrono_literals;

// Over so short a window, more lane time than lanes means that grants overlap.
constexpr Duration kCrowdingWindow = 10ms;
// When an allowance falls to nothing, the item that is on a lane still ends.
constexpr double kLeastAllowance = 0.01;
// A host may keep this far from its hard limit, and this much a lane from a deadline, in case an item
// overruns.
constexpr double kCautiousLimit = 1.03;
constexpr Duration kCautiousMargin = 5ms;
// A host need not run further ahead of its allowance's pace. The figure is the checker's own, so that a
// change to the meter cannot loosen the check.
constexpr Duration kAllowedLead = 400ms;

double Share(Duration spent, int lanes, Duration window) {
  return Seconds(spent) / (lanes * Seconds(window));
}

// At any time of the run.
bool DividesBudgets(const Scenario& scenario) {
  const auto is_short = [&](double budget) { return budget < scenario.host_budget; };
  return is_short(scenario.fleet_budget) ||
         std::ranges::any_of(scenario.regions, [&](const auto& region) { return is_short(region.budget); }) ||
         std::ranges::any_of(scenario.events, [&](const Event& event) {
           return event.kind == Event::Kind::kBudget && is_short(event.value);
         });
}

}  // namespace

HostAccount::HostAccount(const Fleet& fleet, const Outages& outages, int host, Summary& summary)
    : fleet_(fleet), outages_(outages), host_(host), pool_(fleet.PoolOfHost(host)), summary_(summary) {}

void HostAccount::Add(const GrantRow& row) {
  has_grants_ = true;
  if (hardware().call_us > 0) {
    calls_.push_back({hardware().batch_items > 0 ? 0 : row.request_id, row.start, row.start + row.duration});
  }
  if (!runs_.empty() && runs_.back().end == row.start) {
    runs_.back().end += row.duration;
  } else {
    runs_.push_back({row.start, row.start + row.duration});
  }
}

std::pair<double, double> HostAccount::Allowances(Duration from, Duration to) const {
  auto term = std::ranges::upper_bound(terms_, from, {}, &Term::at);
  double lowest = term == terms_.begin() ? 0 : std::prev(term)->allowance;
  double highest = lowest;
  for (; term != terms_.end() && term->at < to; ++term) {
    lowest = std::min(lowest, term->allowance);
    highest = std::max(highest, term->allowance);
  }
  return {lowest, highest};
}

double HostAccount::Accrued(Duration from, Duration to, double most) const {
  double accrued = 0;
  for (const Term& term : std::views::reverse(terms_)) {
    const Duration since = std::clamp(term.at, from, to);
    accrued += std::min(term.allowance, most) * Millis(std::exchange(to, since) - since);
  }
  return accrued;
}

void HostAccount::Settle(Duration known) {
  const Duration until = known - std::max(kWindow, fleet_.scenario().deadline);
  if (until <= settled_) return;
  std::ranges::stable_sort(terms_, {}, &Term::at);
  const SpendCurve curve(runs_);
  CheckVersions(known);
  CheckWindows(curve, until);
  CheckCalls(until);
  std::erase_if(refusals_, [&](const RefusalRow& row) {
    if (row.at < until) CheckRefusal(curve, row);
    return row.at < until;
  });
  while (std::ssize(seconds_) < summary_.seconds_size() && std::ssize(seconds_) * kSecond < until) {
    const Duration from = std::ssize(seconds_) * kSecond;
    seconds_.push_back(
        {static_cast<float>(Share(curve.Between(from, from + kSecond), fleet_.LanesOf(pool_), kSecond)),
         static_cast<float>(Allowances(from, from + kSecond).first)});
  }

  settled_ = until;
  const Duration needed_from = until - std::max(kWindow, fleet_.scenario().deadline);
  std::erase_if(runs_, [&](const Run& run) { return run.end < needed_from; });
  const auto next = std::ranges::upper_bound(terms_, needed_from, {}, &Term::at);
  if (next != terms_.begin()) terms_.erase(terms_.begin(), std::prev(next));
}

void HostAccount::CheckVersions(Duration until) {
  const Duration checked = last_term_at_;
  for (const Term& term : terms_) {
    if (term.at <= checked || term.at >= until) continue;
    if (term.version < highest_version_) {
      Offend(summary_, "host_version_reversions", [&] {
        return absl::StrFormat("%s went from version %d to %d", Where(term.at), highest_version_,
                               term.version);
      });
    }
    const bool restarted = std::ranges::any_of(outages_.FaultsOf(host_), [&](const Event* fault) {
      return fault->kind == Event::Kind::kKill && last_term_at_ < fault->end && fault->end <= term.at;
    });
    if (restarted || starts_.empty()) starts_.push_back(term.at);
    highest_version_ = std::max(highest_version_, term.version);
    last_term_at_ = term.at;
  }
}

// A window's spend peaks where it starts with a run or ends with one. Against the allowance, it may also
// peak where the window first or last lies wholly under a lower one.
void HostAccount::CheckWindows(const SpendCurve& curve, Duration until) {
  struct Highest {
    double share = 0;
    Duration at{};
    void Raise(double other, Duration start) {
      if (other > share) *this = {other, start};
    }
  } of_budget, of_allowance, of_lanes;
  const int lanes = fleet_.LanesOf(pool_);
  const auto is_due = [&](Duration start) { return start >= settled_ && start < until; };
  const auto check = [&](Duration start) {
    if (!is_due(start)) return;
    const double share = Share(curve.Between(start, start + kWindow), lanes, kWindow);
    of_budget.Raise(share / fleet_.scenario().host_budget, start);
    if (terms_.empty()) return;
    of_allowance.Raise(share / std::max(kLeastAllowance, Allowances(start, start + kWindow).second), start);
  };
  for (const Run& run : runs_) {
    check(run.start);
    check(run.end - kWindow);
    for (const Duration start : {run.start, run.end - kCrowdingWindow}) {
      if (!is_due(start)) continue;
      of_lanes.Raise(Share(curve.Between(start, start + kCrowdingWindow), lanes, kCrowdingWindow), start);
    }
  }
  for (const Term& term : terms_) {
    check(term.at);
    check(term.at - kWindow);
  }
  Peak(summary_, "host_spend_peak", of_budget.share, [&] { return Where(of_budget.at); });
  Peak(summary_, "host_allowance_peak", of_allowance.share, [&] { return Where(of_allowance.at); });
  Peak(summary_, "lane_use_peak", of_lanes.share, [&] { return Where(of_lanes.at); });
}

// No call can be interrupted, so no unbroken stretch of rows that could be one call is shorter than one.
void HostAccount::CheckCalls(Duration until) {
  std::ranges::sort(calls_);
  for (auto part = calls_.begin(); part != calls_.end();) {
    CallPart whole = *part;
    for (; part != calls_.end() && part->owner == whole.owner && part->start <= whole.end + kGapInACall;
         ++part)
      whole.end = std::max(whole.end, part->end);
    if (whole.start < settled_ || whole.start >= until) continue;
    const Duration in_run = std::clamp(whole.start, Duration{}, fleet_.scenario().duration - 1us);
    const double least_us = hardware().call_us / std::max(1.0F, outages_.Around(host_, in_run).highest);
    if (static_cast<double>((whole.end - whole.start).count()) >= LeastCover(least_us)) continue;
    Offend(summary_, "work_shorter_than_a_call", [&] { return Where(whole.start); });
  }
  std::erase_if(calls_, [&](const CallPart& part) { return part.end + kGapInACall < until; });
}

// A host that has just started, or woken, must assume that it spent all that it could. One that was out of
// touch while its allowance may have fallen must assume that it was lent out.
bool HostAccount::KnowsItsSpend(const SpendCurve& curve, Duration time) const {
  const auto was_lent = [&](const Term& before, const Term& term) {
    return term.at <= time && time < term.at + kWindow &&
           (term.allowance < before.allowance || term.version > before.version + 1) &&
           curve.Between(term.at - kAllowedLead, term.at) == Duration::zero();
  };
  const bool divided = DividesBudgets(fleet_.scenario());
  if (divided && std::ranges::adjacent_find(terms_, was_lent) != terms_.end()) return false;
  const auto just_started = [&](Duration start) {
    return start <= time && time < start + kWindow + (divided ? kAllowedLead : Duration::zero());
  };
  const auto just_paused = [&](const Event* fault) {
    return fault->kind == Event::Kind::kPause && fault->at <= time && time - kWindow < fault->end;
  };
  return std::ranges::none_of(starts_, just_started) &&
         std::ranges::none_of(outages_.FaultsOf(host_), just_paused);
}

void HostAccount::CheckRefusal(const SpendCurve& curve, const RefusalRow& row) {
  const Ledger::Refusal& refusal = row.refusal;
  const auto blame = [&](std::string_view source, double available_ms) {
    Offend(summary_, "refusals_under_hard_limit", [&] {
      return absl::StrFormat("%s needed %.1f ms for request %d, and by its %s had %.1f", Where(row.at),
                             refusal.needed.amount, refusal.request_id, std::string(source), available_ms);
    });
  };
  if (refusal.time_left <= Duration{}) return;
  if (refusal.needed < refusal.available) return blame("own account", refusal.available.amount);
  if (!KnowsItsSpend(curve, row.at)) return;

  const double allowance = Allowances(row.at - kCautiousMargin, row.at + 1us).first;
  const Duration span = std::min(refusal.time_left, kWindow);
  const int lanes = fleet_.LanesOf(pool_);
  // What has accrued since `from`, and will in `ahead` more, less what was spent.
  const auto left = [&](Duration from, Duration ahead) {
    const double accrued = Accrued(from, row.at, allowance) + allowance * Millis(ahead);
    return kCautiousLimit * lanes * accrued - Millis(curve.Between(from, row.at));
  };
  double available = std::min<double>(lanes * Millis(span), left(row.at, span + kAllowedLead));
  // A window that ends within the span bounds what comes before its end, and the clock bounds the rest.
  const auto bound_by_window = [&](Duration from) {
    const Duration ahead = std::clamp(from + kWindow - row.at, Duration::zero(), span);
    available = std::min(available, left(row.at + ahead - kWindow, ahead) + lanes * Millis(span - ahead));
  };
  bound_by_window(row.at);
  const double needed = refusal.needed.amount + lanes * Millis(kCautiousMargin);
  for (const Run& run : runs_) {
    if (needed >= available) return;
    if (run.start >= row.at) continue;
    bound_by_window(run.start);
    // Nor need the host get further ahead of its pace than the allowed lead.
    available = std::min(available, left(run.start, span + kAllowedLead));
  }
  if (needed < available) blame("grants", available);
}

void HostAccount::NoteUnspent() {
  for (int first = 0; (first + kStretch) * kSecond <= fleet_.scenario().duration; ++first) {
    double spent = 0;
    double allowed = 0;
    for (const SecondsSpend& second : std::span(seconds_).subspan(first, kStretch)) {
      spent += second.spent;
      allowed += second.allowed;
    }
    if (allowed <= 0) continue;
    float& unspent = summary_.mutable_seconds(first)->mutable_unspent()->at(pool_);
    unspent = std::max(unspent, static_cast<float>(1 - spent / allowed));
  }
}

void HostAccount::Finish() {
  if (!has_grants_ && terms_.empty() && refusals_.empty()) return;
  Settle(Duration::max() / 4);
  ++(*summary_.mutable_counts())[terms_.empty() ? "hosts_without_ledger" : "hosts_with_ledger"];
  NoteUnspent();
}

}  // namespace tariff::lab::check
