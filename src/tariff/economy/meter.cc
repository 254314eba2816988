#include "tariff/economy/meter.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <utility>

namespace tariff {
namespace {

// Spend is counted for a little longer than it accrues. A clock that runs 0.1% fast would otherwise miss the
// first millisecond of a true second, which on a small allowance is more than the limit leaves.
constexpr Duration kCounted = kWindow + kWindow / 1000;
// Runs that have left the window lower SureRoom by this much at most.
constexpr Duration kTidyEvery = FromMillis(2);
// Walking over so few runs is quicker than a bisection.
constexpr size_t kShortWalk = 2;
// The deepest debt, as milliseconds of allowance.
constexpr double kDebtMs = 40;
// On a small allowance one baseline is more than that, and must not be forgiven.
constexpr double kLeastDebtMs = 20;
// A host is wholly overdrawn by this debt at the latest, in milliseconds of allowance. It is under 1% of ten
// seconds, however small the allowance.
constexpr double kAlarmingDebtMs = 70;
// A long deadline lets baselines queue for longer. What is forgiven of such a run would be spent again on
// depth.
constexpr Duration kDeadlinePerDebt = FromMillis(200);
constexpr double kMostDebts = 5;
// In milliseconds of allowance: what ten seconds at the hard limit spend beyond 1.01.
constexpr double kKeptDebtMs = (kWindowLimit - 1.01) * 10'000;

double DeepestDebt(double allowance) { return -std::max(kDebtMs * allowance, kLeastDebtMs); }

// In microseconds. A run can be off by this much, which on a tiny allowance is more than the limit leaves
// of 1.05.
double Spare(double allowance) {
  return std::max(0.0, 300 - (kPromisedLimit - kWindowLimit) * allowance * 1e6);
}

Duration RoundUp(double us) { return RoundDown(std::ceil(us) + 1); }

}  // namespace

Duration LongestRun(double allowance, double limit) {
  const double pace = kWindowLimit * allowance;
  const double by_window = limit * allowance * Micros(kWindow) - Spare(allowance);
  return RoundDown(pace < 1 ? std::min(by_window, pace * Micros(kLongestLead) / (1 - pace)) : by_window);
}

void WindowMeter::SetAllowance(Time now, double allowance, Time asked_at, Time lapse) {
  Forget(now);
  const double before = this->allowance();
  if (allowance < before) {
    const Time from = std::min(lapse, std::max({settled_at(), now, paid_at_}));
    // A lapse undoes the raises that were read after it, too.
    const auto later = std::ranges::upper_bound(steps_, from, {}, &Step::from);
    for (Step& step : std::span(later, steps_.end())) step.allowance = std::min(step.allowance, allowance);
    if (later != steps_.begin()) {
      steps_.insert(later,
                    {from, std::min(std::prev(later)->allowance, allowance), std::min(from, asked_at)});
    }
    // The end of a run that the fall overtook is paid for at the new pace too, or a successor would not know.
    if (allowance > 0 && !runs_.empty() && runs_.back().end > asked_at) {
      const Time since = std::max(asked_at, runs_.back().start);
      const double owed =
          std::min(Micros(runs_.back().end - since) / (kWindowLimit * allowance), Micros(kWindow));
      paid_at_ = std::max(paid_at_, std::min(since + RoundDown(owed), now + kLongestLead));
    }
  } else if (allowance > before) {
    const Time from = std::max(now, opens_at_);
    if (const Time slow_from = std::max(from, settled_at()); paid_at_ > slow_from) {
      paid_at_ = slow_from + RoundUp(Micros(paid_at_ - slow_from) * before / allowance);
    }
    // It overtakes the falls that are still to come, or softens one.
    Step overtaken;
    for (; steps_.back().from >= from && steps_.back().allowance <= allowance; steps_.pop_back()) {
      overtaken = steps_.back();
    }
    const bool rises = steps_.back().allowance <= allowance;
    steps_.push_back(rises ? Step{from, allowance, from}
                           : Step{overtaken.from, allowance, overtaken.asked_at});
  }
  if (allowance == before) return;
  OnStepsChanged();
  FindBends();
}

void WindowMeter::OnStepsChanged() {
  allowance_ = steps_.back().allowance;
  least_accrued_ = std::ranges::min(steps_, {}, &Step::allowance).allowance * Micros(kWindow);
  spare_ = Spare(allowance_);
  sure_from_ = steps_.front().from + kWindow;
}

void WindowMeter::FindBends() {
  bends_.clear();
  for (const Step& step : steps_) {
    for (const Time at : {step.from, step.asked_at + kWindow}) bends_.push_back({at, Accrued(at)});
  }
  std::ranges::sort(bends_, {}, &Bend::at);
}

void WindowMeter::Record(Time start, Duration took, Duration later) {
  if (!runs_.empty() && start + later < std::max(runs_.back().end, overlap_until_))
    overlap_until_ = std::max({overlap_until_, runs_.back().end, start + later + took});
  runs_.push_back({start + later, start + later + took, runs_.empty() ? took : runs_.back().total + took});
  spent_ += took;
  // A raise may have come during the run.
  const Step& earlier =
      steps_[steps_.size() > 1 && steps_.back().from > start ? steps_.size() - 2 : steps_.size() - 1];
  const double slowest = std::max(kWindowLimit * std::min(allowance(), earlier.allowance), 1e-9);
  // An item that overran is forgiven here, and still counts in the window.
  paid_at_ =
      std::min(std::max(paid_at_, start) + RoundDown(Micros(took) / slowest), start + took + kLongestLead);
}

Duration WindowMeter::Spent(Time now) const {
  const Time edge = now - kCounted;
  Duration spent = spent_;
  for (auto run = runs_.begin(); run != runs_.end() && run->start < edge; ++run)
    spent -= std::min(run->end, edge) - run->start;
  return spent;
}

void WindowMeter::Forget(Time now) {
  const Time edge = now - kCounted;
  while (!runs_.empty() && runs_.front().start < edge) {
    Run& oldest = runs_.front();
    spent_ -= std::min(oldest.end, edge) - oldest.start;
    oldest.start = edge;
    if (oldest.end <= edge) runs_.pop_front();
  }
  while (steps_.size() > 1 && steps_[1].from <= edge) {
    steps_.erase(steps_.begin());
    OnStepsChanged();
  }
  tidy_at_ = now + kTidyEvery;
}

double WindowMeter::Accrued(Time end) const {
  const Time edge = end - kWindow;
  double accrued = 0;
  for (const Step& step : std::views::reverse(steps_)) {
    const Time from = step.asked_at <= edge ? edge : std::clamp(step.from, edge, end);
    accrued += step.allowance * Micros(std::exchange(end, from) - from);
  }
  return accrued;
}

Time WindowMeter::AccruesUntil(Time end, double accrued, double least) const {
  if (accrued < least) return end;
  Bend last{end, accrued};
  for (const Bend& bend : std::span(std::ranges::upper_bound(bends_, end, {}, &Bend::at), bends_.end())) {
    if (bend.accrued < least)
      return last.at +
             RoundDown(Micros(bend.at - last.at) * (last.accrued - least) / (last.accrued - bend.accrued));
    last = bend;
  }
  return kNever;
}

template <class Predicate>
Time WindowMeter::SkipTo(Time now, double limit, Predicate may_skip) {
  Forget(now);
  if (steps_.size() > 1 || now < sure_from_ || overlap_until_ >= now - kCounted) return kLongAgo;
  const auto skips = [&](const Run& run) {
    const double inside = spare_ + Micros(runs_.back().total - run.total);
    return may_skip(Corner{Micros(run.end + kCounted - now), limit * least_accrued_ - inside});
  };
  if (runs_.size() <= kShortWalk || !skips(runs_[kShortWalk])) return kLongAgo;
  return std::prev(std::partition_point(runs_.begin() + kShortWalk, runs_.end(), skips))->end + kCounted;
}

template <class Visit>
void WindowMeter::Walk(Time now, double limit, Visit visit, Time skip_to) {
  Forget(now);
  auto run = runs_.begin();
  Corner last;
  for (Time end = now; end != kNever;) {
    ++examined_;
    const Time edge = end - kCounted;
    if (run != runs_.end() && run->end <= edge)
      run = std::ranges::upper_bound(run, runs_.end(), edge, {}, &Run::end);
    double inside = Spare(allowance());
    Time next = kNever;
    if (run != runs_.end()) {
      inside += Micros(runs_.back().total - run->total + (run->end - std::max(run->start, edge)));
      next = (run->start <= edge ? run->end : run->start) + kCounted;
    }
    const double accrued = Accrued(end);
    const Corner corner{Micros(end - now), limit * accrued - inside};
    const double enough = visit(end == now ? corner : last, corner);
    last = corner;
    if (const auto bend = std::ranges::upper_bound(bends_, end, {}, &Bend::at); bend != bends_.end())
      next = std::min(next, bend->at);
    // No later window holds more than this one, so only one that accrues less can have less room.
    end = std::max({next, skip_to, AccruesUntil(end, accrued, (enough + inside) / limit)});
  }
}

Time WindowMeter::PaidAt(Time start, Duration length) const {
  return std::max(paid_at_, start) + RoundUp(Micros(length) / std::clamp(pace(), 1e-9, 1.0));
}

Duration WindowMeter::FindLongest(Time now, double limit, Duration at_most) {
  double longest = std::min(Micros(at_most), limit * allowance() * Micros(kWindow));
  if (pace() < 1) longest = std::min(longest, LeadLeft(now) / (1 - pace()));
  // Only a window that the run could fill before it ends is in the way.
  const Time skip_to = SkipTo(now, limit, [&](const Corner& corner) {
    return corner.after + 1 < corner.room && corner.room + 1 < longest;
  });
  const auto visit = [&](const Corner& last, const Corner& corner) {
    const double spare_before = last.room - last.after;
    const double spare = corner.room - corner.after;
    if (spare < 0) longest = std::min(longest, corner.room);
    if (spare < 0 && spare_before >= 0) {
      longest = std::min(longest, std::lerp(last.after, corner.after, spare_before / (spare_before - spare)));
    }
    return longest;
  };
  Walk(now, limit, visit, skip_to);
  return RoundDown(longest);
}

Time WindowMeter::FindWhenFits(Time now, double limit, Duration length) {
  const double needed = Micros(length);
  const double lead = needed * std::max(0.0, 1 - pace());
  if (length > LongestRun(allowance(), limit)) return kNever;
  Time fits = std::max(now, paid_at_ - kLongestLead + RoundUp(lead / pace()));
  const auto visit = [&](const Corner& last, const Corner& corner) {
    if (last.room < needed && corner.room >= needed) {
      const double part = (needed - last.room) / (corner.room - last.room);
      fits = std::max(fits, now + RoundUp(std::lerp(last.after, corner.after, part)));
    }
    return needed;
  };
  Walk(now, limit, visit, SkipTo(now, limit, [&](const Corner& corner) { return corner.room + 1 < needed; }));
  return fits;
}

Duration WindowMeter::Available(Time now, double limit, Duration span) {
  // Whatever is spent leaves a window later, and can be spent again.
  const int64_t windows = std::max<int64_t>(0, (span - Duration(1)) / kCounted);
  const double rest = Micros(span - windows * kCounted);
  const double again = static_cast<double>(windows) * std::min(1.0, limit * allowance()) * Micros(kWindow);
  const auto in = [&](double us) { return std::min(us, pace() * (us + Micros(kLongestLead))); };
  double most = std::min(rest, limit * allowance() * Micros(kWindow));
  // Where the clock bounds the remainder, no window that ends within the span is tighter than the last.
  const Time skip_to =
      SkipTo(now, limit, [&](const Corner& corner) { return corner.after <= rest && in(rest) == rest; });
  // Each window bounds what is spent until it ends, and the clock or the pace bounds the remainder.
  const auto visit = [&](const Corner& last, const Corner& corner) {
    if (last.after < rest && rest < corner.after) {
      most = std::min(most,
                      std::lerp(last.room, corner.room, (rest - last.after) / (corner.after - last.after)));
    }
    most = std::min(most, std::max(0.0, corner.room) + in(std::max(0.0, rest - corner.after)));
    return most > 0 ? most : -HUGE_VAL;
  };
  Walk(now, limit, visit, skip_to);
  return RoundDown(std::min(std::max(most, 0.0) + again, LeadLeft(now) + pace() * Micros(span)));
}

double Pacer::LowestMs(double allowance) const {
  return std::min(debts_kept_ * DeepestDebt(allowance), keeps_debts_ ? -kKeptDebtMs * allowance : 0);
}

void Pacer::SetDeadline(Duration deadline) {
  debts_kept_ = std::clamp(Seconds(deadline) / Seconds(kDeadlinePerDebt), 1.0, kMostDebts);
  lowest_ms_ = LowestMs(allowance_);
}

void Pacer::KeepDebts(bool keep) {
  keeps_debts_ = keep;
  lowest_ms_ = LowestMs(allowance_);
}

void Pacer::SetAllowance(Time now, double allowance) {
  lowest_ms_ = LowestMs(allowance);
  balance_ms_ = std::max(BalanceMs(now), lowest_ms_);
  at_ = now;
  allowance_ = allowance;
  capacity_ms_ = allowance * BucketMs(static_cast<float>(allowance));
}

Compute Pacer::Deficit(Time now) const {
  const double balance_ms = std::max(BalanceMs(now), debts_kept_ * DeepestDebt(allowance_));
  return Compute{static_cast<float>(capacity_ms_)} - Compute{static_cast<float>(balance_ms)};
}

float Pacer::Overdrawn(Time now) const {
  const double alarming = std::clamp(-kAlarmingDebtMs * allowance_, DeepestDebt(allowance_), -1e-3);
  return static_cast<float>(std::clamp(2 * BalanceMs(now) / alarming - 0.8, 0.0, 1.0));
}

Duration Pacer::Longest(Time now, Duration at_most) const {
  const double balance_us = BalanceMs(now) * 1e3;
  if (balance_us >= (1 - allowance_) * Micros(at_most)) return at_most;
  return balance_us <= 0 ? Duration::zero() : RoundDown(balance_us / (1 - allowance_));
}

Time Pacer::WhenReady(Time now, Duration length) const {
  if (allowance_ <= 0) return kNever;
  const double lacking_ms =
      std::min((1 - allowance_) * Micros(length) * 1e-3, capacity_ms_ / 4) - BalanceMs(now);
  return lacking_ms <= 0 ? now : now + RoundUp(lacking_ms * 1e3 / allowance_);
}

}  // namespace tariff
