#include "tariff/host/metered_lanes.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace tariff {
namespace {

// A multiple of the allowance over any window. The pacer holds optional work to the allowance on average, and
// this keeps the rest of the hard limit free for baselines.
constexpr double kOptionalLimit = 1.032;
// Room is left for items this much slower than expected.
constexpr double kOverrun = 1.5;
// A baseline that overruns into a full window is stuck, so a lane counts as blocked without room for that. It
// asks for at most this share of a window, or a tiny allowance would never have the room.
constexpr double kSpareShare = 0.04;
// Of the allowance: a window with less than this unspent is nearly full.
constexpr double kNearlyFull = 0.25;
constexpr Duration kLeastRun = FromMillis(2);
// Of a rested lane's room, against rounding.
constexpr double kNearlyAll = 0.999;
// Debts must still be paid off when all of the allowance is saved.
constexpr double kLeastUnsaved = 0.02;
// A call waits for room for items that take this many times its fixed part.
constexpr int kItemsForFixed = 16;
// A call has so many payers that each could run this many ahead of its pace. Fewer waste more of a window.
constexpr int kCallsInHand = 3;
// A lane takes a rest up to this long by itself, with its next call in hand.
constexpr Duration kLongestRest = FromMillis(5);
constexpr Compute kAwake{8};
// Optional work gets enough lanes to spend the allowance while they are this busy.
constexpr double kBusiest = 0.9;
// An overrun of at least the first is expected again for the second, and room for it is sought this often.
constexpr Duration kLeastOverrun = FromMillis(2);
constexpr Duration kOverrunRepeats = FromMillis(100);
constexpr Duration kOverrunRetry = FromMillis(2);
// Items that take this many times their forecast show that other requests' forecasts may be outdated too.
constexpr int kFarSlower = 10;
constexpr Duration kLongestRepayment = std::chrono::seconds(10);
constexpr Duration kRoomStep = FromMillis(4);
constexpr Duration kRoomRetry = FromMillis(10);
constexpr Duration kLeaseRetry = FromMillis(50);
// The duty is that of about this long.
constexpr float kDutyMemoryMs = 300;
// A pass over the pacers takes about a hundredth of this for each lane.
constexpr Duration kDebtsStandForEachLane{4};

Duration Times(Duration duration, double factor) { return FromMillis(Millis(duration) * factor); }

double Limit(bool optional) { return optional ? kOptionalLimit : kWindowLimit; }

// As many of the items as the window could hold if they took `times` their mean, and one at least.
Duration ItemsAt(double times, Time now, WindowMeter& window, const MeteredLanes::Wish& wish) {
  const Duration whole = wish.fixed + Times(wish.items, times);
  const Duration room = window.Longest(now, kWindowLimit, whole);
  return room == whole ? wish.items
                       : std::max(Times(room - wish.fixed, 1 / times) - wish.item / 2, wish.item);
}

// When `count` of the times have come.
Time WhenSoMany(int count, std::span<Time> times) {
  if (count > std::ssize(times)) return kNever;
  std::ranges::nth_element(times, times.begin() + count - 1);
  return times[count - 1];
}

Duration PartOf(Duration whole, int payers) {
  return payers == 1 ? whole : (whole + Duration(payers - 1)) / payers;
}

MeteredLanes::Wish PartOf(MeteredLanes::Wish wish, int payers) {
  for (Duration* length : {&wish.fixed, &wish.items, &wish.item, &wish.baselines})
    *length = PartOf(*length, payers);
  return wish;
}

}  // namespace

MeteredLanes::ByAllowance::ByAllowance(double allowance, int lanes)
    : width(static_cast<int>(std::ceil(allowance * lanes / kBusiest))),
      longest_run(LongestRun(allowance, kOptionalLimit)),
      spare(Times(kWindow, kSpareShare * allowance)),
      window(Times(kWindow, kWindowLimit * allowance)) {}

MeteredLanes::MeteredLanes(Lanes& lanes)
    : lanes_(lanes), count_(lanes.count()), states_(count_), spans_(count_) {
  for (int lane = 0; lane < count_; ++lane) idle_.Insert(lane);
}

void MeteredLanes::Open(Time opens_at) {
  usable_from_ = opens_at + kLeastRun;
  lapse_ = opens_at;
  for (State& state : states_) state.window = WindowMeter(opens_at);
}

void MeteredLanes::SetAllowance(Time now, double allowance) {
  if (allowance < allowance_) {
    Preempt(now, count(), kLongAgo);
    fell_from_ = std::max(allowance_, now < fell_at_ + kWindow ? fell_from_ : 0);
    fell_at_ = now;
  }
  if (std::exchange(allowance_, allowance) != allowance) changed_at_ = now;
  by_allowance_ = {allowance, count()};
  for (int lane = 0; lane < count(); ++lane) {
    State& state = states_[lane];
    // Not even a baseline may run on past what a window can now hold.
    if (state.running && state.call.limit / state.payers() > by_allowance_.window) Interrupt(now, lane);
    // What still runs after the lapse is the end of a call that a pause held up.
    if (state.idle() || Lapsed(now) || allowance > state.window.allowance())
      state.window.SetAllowance(now, allowance, now, lapse_);
  }
  Repace(now);
}

void MeteredLanes::SetFixed(Time now, Duration fixed) {
  if (std::chrono::abs(fixed - fixed_) <= fixed_ / 8) return;
  fixed_ = fixed;
  Repace(now);
}

void MeteredLanes::Repace(Time now) {
  debts_until_ = kLongAgo;
  if (!interruptible()) headroom_.Plan(allowance_, count(), std::min(Width(now) + 1, count()), fixed_);
  for (State& state : states_) {
    state.pacer.SetAllowance(now, paced());
    state.whole_pacer.SetAllowance(now, allowance_ * headroom_.paced());
    state.busy_pacer.SetAllowance(now, std::max(allowance_, kBusiest));
  }
}

void MeteredLanes::Save(Time now, double share) {
  const double unsaved = std::max(1 - share, kLeastUnsaved);
  if (std::exchange(unsaved_, unsaved) != unsaved) Repace(now);
}

void MeteredLanes::KeepForBaselines(Time now, double share) {
  const double for_depth = std::max(1 - share, kLeastUnsaved);
  if (std::exchange(for_depth_, for_depth) != for_depth) Repace(now);
}

bool MeteredLanes::HasRoom(Time now, Duration length) {
  return std::ranges::any_of(states_, [&](State& state) {
    const Time from = state.Metered(now);
    const Duration all = length + state.pays;
    return state.window.Longest(from, kWindowLimit, all) == all &&
           state.window.PaidAt(from, all) < now + longest_lease_;
  });
}

const Job* MeteredLanes::Holder() const {
  return held_.job && !held_.job.last() && !held_.job->costs().Tried(held_.scorer) ? held_.job.get()
                                                                                   : nullptr;
}

// While a run goes on, older spend leaves the window, so even a busy host may have room for a long one.
bool MeteredLanes::RoomBeside(Time now, const Job& holder, Duration held, Duration length) const {
  // From and until when, counted from now.
  absl::InlinedVector<std::pair<Duration, Duration>, 8> runs{{{}, held}, {{}, length}};
  for (const State& state : states_) {
    if (!state.running) continue;
    const Duration from = state.call.start - now;
    const bool holds = state.call.parts.front().job.get() == &holder;
    if (holds) runs.front() = {from, from + held};
    if (!holds) runs.emplace_back(from, from + state.call.limit);
  }
  const Duration limit = Times(kWindow, kWindowLimit * allowance_ * count());
  for (Duration ahead{}; ahead <= kWindow; ahead += kRoomStep) {
    // At most this is in the windows that end within the step, and in all from then on.
    Duration soon{};
    for (const State& state : states_) soon += state.window.Spent(now + ahead);
    Duration ever = soon;
    for (const auto& [from, until] : runs) {
      const Duration left =
          std::clamp(std::max(until, kRoomStep) - std::max(from, ahead - kWindow), {}, kWindow);
      soon += std::clamp(ahead + kRoomStep - from, {}, left);
      ever += left;
    }
    if (ever <= limit) return true;
    if (soon > limit) return false;
  }
  return true;
}

bool MeteredLanes::Hold(Time now, const JobPtr& job, int scorer, Duration length) {
  if (Holder() != nullptr || !RoomBeside(now, *job, length, {})) return false;
  held_ = {job, scorer, length};
  return true;
}

void MeteredLanes::SetDeadline(Duration deadline) {
  longest_lease_ = LongestLease(deadline);
  tolerance_.SetDeadline(deadline);
  for (State& state : states_) {
    state.pacer.SetDeadline(deadline);
    state.whole_pacer.SetDeadline(deadline);
  }
}

Time MeteredLanes::OverdueAt(const Running& running) const {
  const Duration usual = Times(running.limit + 4 * running.item, 1 / Duty(duty_at_));
  return running.start + std::max(usual, running.limit + tolerance_.At(running.start));
}

inline Duration MeteredLanes::RoomForBound(Time now, const State& state, const Wish& wish, Duration run) {
  Duration room = wish.optional ? bound_room_.Reserve(now) : Duration::zero();
  if (room == Duration::zero() && std::max(wish.bound_times, wish.worst_times) <= kOverrun) return room;
  const Duration most = BoundRoom::Most(allowance_);
  // A fair call spends as much on its items as on itself.
  const Duration fair_items = std::min(wish.items, wish.fixed);
  if (wish.worst_times > kOverrun) {
    const Duration worst = std::min(Times(std::max(fair_items, wish.item), wish.worst_times), most);
    if (wish.optional) room = std::max(room, worst);
    if (wish.baselines > Duration::zero()) bound_room_.OnBaselines(now, worst);
  }
  if (wish.bound_times <= kOverrun)
    return room > Duration::zero() ? std::min(room + wish.fixed + run, most) : room;
  const Duration item = Times(wish.item, wish.bound_times);
  if (wish.optional) return std::min(std::max(room + run, item) + wish.fixed, most);
  const Duration fair = std::min(Times(fair_items, wish.bound_times), most);
  bound_room_.OnBaselines(now, std::max(fair, item));
  return std::min(std::max(Times(fair, state.whole_pacer.Overdrawn(now)), item) + wish.fixed, most);
}

Duration MeteredLanes::ItemsAtWorst(Time now, State& state, const Wish& wish, int payers) {
  // Baselines are spread over as many calls as the allowance pays for in their time. A window that is nearly
  // full shows that they need it themselves.
  const double unspent = allowance_ - Seconds(state.window.Spent(now)) / Seconds(kWindow);
  const double spare =
      Micros(wish.baselines_by - now) * std::clamp(unspent / kNearlyFull, 0.0, allowance_) * count() / payers;
  const double calls = (spare - Micros(wish.baselines)) / Micros(wish.fixed + Duration(1));
  return std::max(ItemsAt(wish.worst_times, now, state.window, wish),
                  Times(wish.baselines, 1 / std::max(calls, 1.0)));
}

MeteredLanes::Permit MeteredLanes::AskLane(Time now, int lane, const Wish& wish, int payers) {
  State& state = states_[lane];
  const bool stops = interruptible();
  const bool shared = !stops && batch_items() > 0;
  const Duration least_run = PartOf(kLeastRun, payers);
  const Duration length = wish.fixed + wish.items;
  // Slivers cost a wake-up or a call each, so a call waits for room for a fair run, and always for a slow
  // item.
  const Duration fair = std::min(kItemsForFixed * wish.fixed, by_allowance_.spare);
  const Duration run = std::min(wish.items, least_run + fair);
  const Duration least =
      wish.fixed + std::max(stops ? run : Times(run, kOverrun) + Duration(2), Times(wish.item, kOverrun));
  Time fits = state.window.WhenFits(now, Limit(wish.optional), least);
  const double slowdown = headroom_.Slowdown(now, wish.optional);
  Duration shortest{};
  if (slowdown > 1) {
    // Were this a share of what is left, a stage would end in ever thinner calls.
    const Duration thinnest = wish.optional ? Times(least_run + fair, 1 / kOverrun) : run;
    shortest = std::max(std::min({run, thinnest, headroom_.longest_call() / payers}), wish.item);
    const Duration room = headroom_.Room(now, wish.fixed + shortest, wish.optional);
    // Older spend leaves during so long a run, so its room may come far sooner than WhenFits says.
    const Time again = wish.optional ? kNever : now + kRoomRetry;
    fits = std::max(fits, std::min(state.window.WhenFits(now, kWindowLimit, room), again));
  }
  if (const Duration room = RoomForBound(now, state, wish, run); room > least)
    fits = std::max(fits, state.window.WhenFits(now, kWindowLimit, room));
  const Time start = wish.optional ? std::max(state.pacer.WhenReady(now, length), RepaidAt(state)) : now;
  if (fits > now || start > now + (stops ? kLongestRest : Duration::zero())) {
    return {.start = std::max(fits, start)};
  }
  const Duration leased = state.window.PaidBy(start, lapse_);
  if (leased < least) {
    wish_ = std::max(wish_, state.window.PaidAt(start, least));
    return {.start = now + kLeaseRetry};
  }
  // A call that runs far past its estimate comes back early, so that the host can decide again.
  Duration wanted = std::max(least, wish.fixed + Times(wish.items, kOverrun) + least_run);
  if (wish.optional) {
    const Duration paced = std::max(least, state.pacer.Longest(start, wanted) + length / 4);
    wanted = stops ? paced : std::min(wanted, Times(paced, kOverrun));
  }
  const Duration limit = std::min(leased, state.window.Longest(now, Limit(wish.optional), wanted));
  Duration items = stops ? limit : Times(limit - wish.fixed, 1 / kOverrun);
  if (slowdown > 1) {
    const Duration room = state.window.Longest(now, kWindowLimit, Times(length, slowdown) + least_run);
    // A shared call can leave requests for the next.
    const Duration fewest = shared ? std::min(shortest, least_run) : shortest;
    items = std::min(items, std::max(fewest, Times(room, 1 / slowdown) - wish.fixed));
  }
  if (shared) items = std::min(items, headroom_.LongestShared(now) / payers);
  if (wish.worst_times > kOverrun) items = std::min(items, ItemsAtWorst(now, state, wish, payers));
  float places = Permit().places;
  if (const double times = slow_spell_.Times(wish.scorer, wish.exact_item); times > 1) {
    items = std::min(items, ItemsAt(times, now, state.window, wish));
    const Duration room = state.window.Longest(now, kWindowLimit, kWindow) - wish.fixed;
    places = Compute{Millis(room)} / wish.exact_item / static_cast<float>(times);
  }
  items = std::min(wish.items, items);
  // An interruptible lane stops at its limit, whatever its items take.
  Duration bound = Duration::max();
  if (wish.bound_times > kOverrun && !stops) {
    const Duration whole = wish.fixed + Times(wish.items, wish.bound_times) + least_run;
    bound = state.window.Longest(now, kWindowLimit, whole) - wish.fixed;
  }
  return {lane, start, items, limit, bound, places};
}

inline int MeteredLanes::PayersFor(Time now, Duration room, int free) const {
  const bool one = kCallsInHand * room <= by_allowance_.longest_run || allowance_ <= 0;
  return one ? 1 : SeveralPayersFor(now, room, free);
}

int MeteredLanes::SeveralPayersFor(Time now, Duration room, int free) const {
  const double needed = Micros(room) / std::max(Micros(by_allowance_.longest_run), 1.0);
  // Beyond what it needs, it leaves lanes for as many calls at once as spend the allowance.
  const int working = std::max(Working(now), 1);
  const int spared = std::min(working / std::max(Width(now), 1), free);
  const double wanted = std::max(needed, std::min<double>(kCallsInHand * needed, spared));
  return static_cast<int>(std::ceil(std::min<double>(wanted, working)));
}

MeteredLanes::Permit MeteredLanes::AskLanes(Time now, int first, const Wish& wish) {
  // A call that can be cut should still spend more on its items than on itself.
  const Duration least =
      wish.fixed + Times(std::max(wish.item, std::min(wish.items, wish.fixed + kLeastRun)), kOverrun);
  if (!wish.optional) baseline_room_ = least;
  // Optional work borrows none of the lanes that a baseline would need.
  const int free = idle_.size() - (wish.optional ? PayersFor(now, baseline_room_, count() / 2) : 0);
  const int payers = PayersFor(now, least, free);
  if (payers > std::max(free, 1) || idle_.empty()) return {};
  other_payers_.clear();
  if (payers > 1) return AskSeveralLanes(now, first, wish, payers, least);
  Permit permit = AskLane(now, first, wish, 1);
  for (int lane = idle_.After(first); !permit && lane != first; lane = idle_.After(lane)) {
    const Time soonest = permit.start;
    permit = AskLane(now, lane, wish, 1);
    if (!permit) permit.start = std::min(permit.start, soonest);
  }
  return permit;
}

MeteredLanes::Permit MeteredLanes::AskSeveralLanes(Time now, int first, const Wish& wish, int payers,
                                                   Duration least) {
  const Wish part = PartOf(wish, payers);
  Permit all{-1, now, Duration::max(), Duration::max(), Duration::max()};
  absl::InlinedVector<Time, 16> retries;
  int lacking = payers;
  for (int asked = 0, lane = first; asked < idle_.size() && lacking > 0; ++asked, lane = idle_.After(lane)) {
    const Permit permit = AskLane(now, lane, part, payers);
    if (!permit) {
      retries.push_back(permit.start);
      continue;
    }
    if (all) other_payers_.push_back(lane);
    if (!all) all.lane = lane;
    --lacking;
    all.start = std::max(all.start, permit.start);
    all.items = std::min({all.items, permit.items * payers, wish.items});
    all.limit = std::min(all.limit, permit.limit * payers);
    all.places = std::min(all.places, permit.places * static_cast<float>(payers));
    if (permit.bound != Duration::max()) all.bound = std::min(all.bound, permit.bound * payers);
  }
  if (lacking > 0) return {.start = WhenSoMany(lacking, retries)};
  // Several lanes may pay for a call sooner than it ends, which must be within the lease too.
  if (all.start + least > lapse_) {
    wish_ = std::max(wish_, all.start + least);
    return {.start = now + kLeaseRetry};
  }
  all.limit = std::min(all.limit, lapse_ - all.start);
  all.items = std::min(all.items, all.limit - wish.fixed);
  return all;
}

Duration MeteredLanes::Allowed(Time now) const {
  double accrued_us = 0;
  for (const State& state : states_) accrued_us += state.window.Accrued(now);
  // A lane takes up a fall only when its call ends, which a hung one never does.
  const Duration whole = Times(kWindow, allowance_ * count());
  return std::clamp(FromMillis(1e-3 * accrued_us), whole,
                    whole + Times(std::max(fell_at_ + kWindow - now, Duration::zero()),
                                  std::max(0.0, fell_from_ - allowance_) * count()));
}

std::optional<Duration> MeteredLanes::RoomAfterOverrun(Time now) const {
  Duration overrun = now - overran_at_ < kOverrunRepeats ? overran_by_ : Duration::zero();
  if (AnyLimitBy(now)) overrun = std::max(overrun, now - FirstLimit());
  if (overrun < kLeastOverrun && now - overran_at_ > kWindow) return std::nullopt;
  // While a call runs on, as much of the window's older spend leaves it.
  const Duration again = Times(std::min(overrun, kOverrunRepeats), 1 - allowance_);
  Duration spent = again;
  for (const State& state : states_) {
    spent += state.window.Spent(now);
    if (state.running) spent += std::clamp(now - state.call.start + again, state.call.expected, kWindow);
  }
  return Times(Allowed(now), kWindowLimit) - spent;
}

bool MeteredLanes::Overspent(Time now) const {
  Duration spent{};
  for (const State& state : states_) spent += state.window.Spent(now);
  return spent > Times(Allowed(now), kPromisedLimit);
}

int MeteredLanes::MostPayers(Time now, bool optional) const {
  return std::max(count() - (optional ? PayersFor(now, baseline_room_, count() / 2) : 0), 1);
}

bool MeteredLanes::LacksMargin(Time now, Duration fixed, Duration item, bool optional) const {
  const Duration limit = fixed + Times(item, kOverrun);
  return limit > by_allowance_.longest_run && !Capped(now) &&
         limit > by_allowance_.longest_run * MostPayers(now, optional);
}

bool MeteredLanes::HoldsAnyCall(Time now, bool optional) const {
  return Times(by_allowance_.longest_run, kNearlyAll * MostPayers(now, optional)) >= kWindow;
}

// However long a call runs, it puts no more than a window's length into any window. So one that is too long
// for the usual margin asks for that much. With any less, it could overspend by running over.
MeteredLanes::Permit MeteredLanes::Ask(Time now, const Wish& wish) {
  if (!LacksMargin(now, wish.fixed, wish.item, wish.optional)) return AskWithin(now, wish);
  if (!HoldsAnyCall(now, wish.optional)) return {};
  const Duration limit = wish.fixed + Times(wish.item, kOverrun);
  const Duration item = Times(kWindow, 1 / kOverrun);
  const Permit permit =
      AskWithin(now, {.items = item, .item = item, .optional = wish.optional, .exact_item = {Millis(item)}});
  return permit ? Permit{permit.lane, permit.start, wish.item, limit, Duration::max(), 1} : permit;
}

MeteredLanes::Permit MeteredLanes::AskWithin(Time now, const Wish& wish) {
  if (wish.optional && !MayAddOptional(now)) return {};
  // However long their items take, so few lanes cannot pass the allowance.
  if (wish.optional && now < slowed_at_ + kOverrunRepeats &&
      Busy(now) + 1 > std::max(allowance_ * count(), 1.0))
    return {.start = slowed_at_ + kOverrunRepeats};
  // The headroom covers one lane more than optional work may have.
  if (Busy(now) > Width(now) && now < headroom_.BaselinesWaitUntil() && !interruptible())
    return {.start = headroom_.BaselinesWaitUntil()};
  // The lane with the most in hand, so that the lanes spend alike. One that is awake has a head start.
  int best = latest_;
  Compute most = states_[best].pacer.Balance(now) + kAwake * static_cast<float>(allowance_);
  if (!states_[best].idle()) most = {-std::numeric_limits<float>::infinity()};
  // All pacers hold the same, so none can have more than a full one.
  if (most < states_[best].pacer.capacity()) {
    idle_.ForEach([&](int lane) {
      const Compute balance = states_[lane].pacer.Balance(now);
      best = balance > most ? lane : best;
      most = std::max(most, balance);
    });
  }
  const Permit permit = AskLanes(now, best, wish);
  if (!permit || (!MayOverrun(now) && !held_.job)) return permit;
  const Duration length = wish.fixed + permit.items;
  const Job* holder = Holder();
  if (holder == nullptr) held_.job = nullptr;
  const bool room = length <= RoomAfterOverrun(now).value_or(length) &&
                    (holder == nullptr || RoomBeside(now, *holder, held_.length, length));
  if (!room) return {.start = now + kOverrunRetry};
  return permit;
}

inline Call MeteredLanes::CallOf(Running& running) {
  Call call{running.scorer, {}, running.start, running.limit};
  // A lane may put any time past the limit down to a pause of the process, and not charge it.
  if (running.bound > call.limit && !interruptible()) call.limit = running.bound;
  if (running.parts.size() > 1) call.batches.reserve(running.parts.size());
  for (Part& part : running.parts) call.batches.push_back(std::move(part.batch));
  if (held_.job && running.parts.front().job.get() == Holder()) call.stated = held_.length;
  return call;
}

inline void MeteredLanes::Pay(int lane, Time from, Duration part) {
  idle_.Erase(lane);
  states_[lane].pays_from = from;
  states_[lane].pays = part;
}

inline void MeteredLanes::AddCommitted(const Span& span, bool stops) const {
  const Duration ran = Times(committed_.at - span.start, committed_.duty);
  const Duration left = std::clamp(span.expected - ran, {}, span.expected);
  committed_.all += left;
  committed_.unyielding += span.optional && stops ? Duration::zero() : left;
}

void MeteredLanes::Run(Time now, int lane) {
  State& state = states_[lane];
  Running& call = state.call;
  state.running = true;
  state.interrupted = false;
  if (call.parts.back().optional) headroom_.OnOptionalCall(now);
  spans_[lane] = {call.start, call.expected, call.start + call.limit, call.optional()};
  running_.Insert(lane);
  if (call.optional()) yielding_.Insert(lane);
  Duration part = call.expected;
  if (!other_payers_.empty()) {
    state.other_payers = other_payers_;
    part /= state.payers();
    for (const int payer : other_payers_) Pay(payer, call.start, part);
  }
  Pay(lane, call.start, part);
  no_limit_before_ = std::min(no_limit_before_, spans_[lane].limit);
  if (committed_.at == now && committed_.duty == Duty(now)) {
    AddCommitted(spans_[lane], interruptible());
  } else {
    committed_.at = kNever;
  }
  lanes_.Run(now, lane, CallOf(call));
}

inline void MeteredLanes::Charge(State& state, const BatchResult& first, Duration took, int payers) const {
  const Duration part = PartOf(took, payers);
  // No part leaves its window before the call's end does.
  state.window.Record(first.started, part, first.uncharged + took - part);
  state.pacer.Record(first.started, part);
  state.whole_pacer.Record(first.started, part);
  if (state.owed != Duration::zero() || part > by_allowance_.window) NoteOwed(state, first.started, part);
}

inline void MeteredLanes::StopPaying(Time now, int lane) {
  State& state = states_[lane];
  if (state.window.allowance() != allowance_) state.window.SetAllowance(now, allowance_, changed_at_, lapse_);
  state.window.Tidy(now);
  state.pays_from = kNever;
  state.pays = {};
  idle_.Insert(lane);
}

const MeteredLanes::Running* MeteredLanes::Finish(Time now, int lane, const CallResult& result) {
  State& state = states_[lane];
  if (!std::exchange(state.running, false)) return nullptr;
  const Running& call = state.call;
  const BatchResult& first = result.front();
  Duration took{};
  for (const BatchResult& part : result) took += part.took;
  if (took > Duration::zero()) {
    Charge(state, first, took, state.payers());
    for (const int payer : state.other_payers) Charge(states_[payer], first, took, state.payers());
    NoteDuty(now, now - call.start, took);
    overran_by_ = std::max(took - call.limit, Duration::zero());
    if (overran_by_ >= kLeastOverrun) overran_at_ = now;
    if (!first.failed) tolerance_.OnCallEnd(now, overran_by_);
    if (!interruptible()) {
      if (batch_items() > 0) state.busy_pacer.Record(call.start, now - call.start);
      NoteOverrun(now, call, took);
    } else if (took > kLeastOverrun + call.item * first.scored * kFarSlower) {
      slowed_at_ = now;
    }
  }
  StopPaying(now, lane);
  for (const int payer : state.other_payers) StopPaying(now, payer);
  state.other_payers.clear();
  running_.Erase(lane);
  if (spans_[lane].optional || state.interrupted) yielding_.Erase(lane);
  first_limit_ended_ = first_limit_ended_ || spans_[lane].limit == no_limit_before_;
  committed_.at = kNever;
  latest_ = lane;
  return &call;
}

void MeteredLanes::NoteOverrun(Time now, const Running& call, Duration took) {
  headroom_.OnCallEnd(now, call.expected, took);
  SlowSpell::Call seen{.scorer = call.scorer, .took = took};
  for (const Part& part : call.parts) {
    seen.items += part.batch.whole ? 1 : part.batch.size();
    seen.expected += part.batch.expected;
  }
  // Half of what a full window would have forgiven.
  seen.overran =
      2 * (took - call.expected) >
      Times(seen.expected, kOverrun - 1) + Times(kWindow, (kPromisedLimit - kWindowLimit) * allowance_);
  slow_spell_.OnCall(seen);
}

Time MeteredLanes::RepaidAt(const State& state) const {
  if (state.owed == Duration::zero() || allowance_ <= 0) return kLongAgo;
  return state.owed_at + FromSeconds(std::min(Seconds(state.owed) / allowance_, Seconds(kLongestRepayment)));
}

int MeteredLanes::Repaying(Time now) const {
  return static_cast<int>(
      std::ranges::count_if(states_, [&](const State& state) { return now < RepaidAt(state); }));
}

void MeteredLanes::NoteOwed(State& state, Time start, Duration took) const {
  const Duration left = Times(std::max(RepaidAt(state), start) - start, allowance_);
  const bool owes = left > Duration::zero() || took > by_allowance_.window;
  state.owed = owes ? left + Times(took, 1 - allowance_) : Duration::zero();
  state.owed_at = start + took;
}

void MeteredLanes::NoteDuty(Time now, Duration held, Duration took) {
  const float kept = std::exp(-Millis(now - std::exchange(duty_at_, now)) / kDutyMemoryMs);
  // One pause is no sign that cores are shared, but once they are known to be, waits are long.
  const float most_ms = kLongestStallMs + Millis(took) * stalled_ms_ / (took_ms_ + kLongestStallMs);
  took_ms_ = took_ms_ * kept + Millis(took);
  stalled_ms_ = stalled_ms_ * kept + std::clamp(Millis(held - took), 0.F, most_ms);
}

void MeteredLanes::Interrupt(Time now, int lane) {
  State& state = states_[lane];
  if (!state.running || state.interrupted || !interruptible()) return;
  state.interrupted = true;
  if (!spans_[lane].optional) yielding_.Insert(lane);
  lanes_.Interrupt(now, lane);
}

bool MeteredLanes::Preempt(Time now, int wanted, Time soon, Duration quiet) {
  const auto leaving = [&](int lane) {
    // One that is overdue may go on for any time.
    const Time ends = spans_[lane].start + spans_[lane].expected;
    return (ends > now && ends <= soon) || states_[lane].interrupted;
  };
  bool spared = false;
  int staying = yielding_.size();
  yielding_.ForEach([&](int lane) {
    if (!leaving(lane)) return;
    spared = spared || !states_[lane].interrupted;
    lanes_.ExpectQuiet(lane, quiet);
    --wanted;
    --staying;
  });
  if (wanted <= 0 || staying == 0) return spared;
  yielding_.ForEach([&](int lane) {
    if (wanted <= 0 || leaving(lane)) return;
    Interrupt(now, lane);
    lanes_.ExpectQuiet(lane, quiet);
    --wanted;
  });
  return spared;
}

void MeteredLanes::Interrupt(Time now, const Job& job) {
  if (!job.on_a_lane()) return;
  running_.ForEach([&](int lane) {
    if (states_[lane].call.parts.front().job.get() == &job) Interrupt(now, lane);
  });
}

void MeteredLanes::SumCommitted(Time now) const {
  committed_ = {now, Duty(now)};
  running_.ForEach([this, stops = interruptible()](int lane) { AddCommitted(spans_[lane], stops); });
}

Duration MeteredLanes::Unstoppable(Time now) const {
  Duration left{};
  for (const State& state : states_) {
    if (state.running && !interruptible()) left = std::max(left, state.call.start + state.call.limit - now);
  }
  return left;
}

Duration MeteredLanes::Occupied(Time now) const {
  if (interruptible() || AnyIdle()) return {};
  Time free_at = kNever;
  running_.ForEach(
      [&](int lane) { free_at = std::min(free_at, spans_[lane].start + spans_[lane].expected); });
  return std::max(free_at - now, Duration::zero());
}

Time MeteredLanes::FreeAgainAt(Time now, Duration length) const {
  if (Busy(now) + 1 < Width(now)) return now;
  const float duty = Duty(now);
  Time free_at = now + length;
  running_.ForEach([&](int lane) {
    const Span& span = spans_[lane];
    // One that is overdue may go on for any time.
    if (const Time ends = span.start + Times(span.expected, 1 / duty); ends > now || span.limit > now)
      free_at = std::min(free_at, std::max(ends, now));
  });
  return free_at;
}

Compute MeteredLanes::ForBaselines(Time now, Duration span, Compute enough) {
  Duration available{};
  for (State& state : states_) {
    if (Millis(available) > enough.amount) break;
    const Time from = state.Metered(now);
    // After a stall, its call may have ended long ago.
    const Duration ran = std::min(now - from, state.pays);
    available += std::clamp(state.window.Available(from, kWindowLimit, now - from + span) - ran,
                            Duration::zero(), span);
  }
  if (std::optional<Duration> room = RoomBesideHung(now)) {
    for (const State& state : states_) {
      if (state.idle()) *room += state.window.Spent(now) - state.window.Spent(now + span);
    }
    available = std::clamp(*room, Duration::zero(), available);
  }
  return {Millis(available)};
}

Compute MeteredLanes::SurelyForBaselines(Time now, Duration span, Compute enough) const {
  Duration available{};
  if (Working(now) < count()) return {};
  for (const State& state : states_) {
    const Time from = state.Metered(now);
    const Duration room = std::min(state.window.SureRoom(from, kWindowLimit), kWindow);
    available += std::clamp(room - std::min(now - from, state.pays), Duration::zero(), span);
    if (Millis(available) > enough.amount) break;
  }
  return {Millis(available)};
}

Compute MeteredLanes::Balance(Time now) const {
  Compute balance;
  for (const State& state : states_) {
    if (now >= RepaidAt(state)) balance += state.pacer.Balance(state.Metered(now));
  }
  return balance;
}

Compute MeteredLanes::Deficit(Time now, const State& state) const {
  const Compute spent = state.pacer.Deficit(state.Metered(now));
  if (batch_items() == 0 || allowance_ <= 0) return spent;
  return std::max(spent, state.busy_pacer.Deficit(state.Metered(now)) *
                             std::min(Duty(now), static_cast<float>(allowance_)));
}

const MeteredLanes::PacerDebts& MeteredLanes::Debts(Time now) const {
  if (now < debts_until_) return debts_;
  debts_until_ = now + kDebtsStandForEachLane * (count() - 1);
  debts_ = {};
  for (const State& state : states_) {
    debts_.deficit += Deficit(now, state);
    debts_.overdrawn += state.whole_pacer.Overdrawn(state.Metered(now));
  }
  debts_.overdrawn /= static_cast<float>(count());
  return debts_;
}

Time MeteredLanes::RestedAt(Time now) const {
  Time rested_at = kNever;
  if (allowance_ <= 0) return rested_at;
  idle_.ForEach([&](int lane) {
    rested_at = std::min(rested_at, now + FromMillis(Deficit(now, states_[lane]).amount / paced()));
  });
  return rested_at;
}

Duration MeteredLanes::Blocked(Time now, Duration length) {
  length += std::min(Times(length, kOverrun - 1), by_allowance_.spare);
  if (length > RoomBesideHung(now).value_or(length)) return kWindow / 4;
  if (running() > 0) return {};
  if (length > by_allowance_.longest_run * count() && !Capped(now) && HoldsAnyCall(now, false))
    length = kWindow;
  const int payers = PayersFor(now, length, count());
  int lacking = payers;
  absl::InlinedVector<Time, 16> later;
  for (State& state : states_) {
    const Time fits = state.window.WhenFits(now, kWindowLimit, PartOf(length, payers));
    if (fits > now) later.push_back(fits);
    if (fits <= now && --lacking == 0) return {};
  }
  return std::min(WhenSoMany(lacking, later), now + kWindow) - now;
}

Time MeteredLanes::HungAt(Duration patience, Time by) const {
  // A hung call counts as spend, and this many fill the host's window.
  const int filling = std::max(
      static_cast<int>(std::ceil(kWindowLimit * allowance_ * count() - Seconds(kOverrunRepeats))), 1);
  if (AnyIdle() && running() < filling) return kNever;
  // Any such number of calls includes one of the oldest `filling`.
  int place = 0;
  bool young = true;
  running_.ForEach(
      [&](int lane) { young = young && (++place < filling || spans_[lane].start + kWindow > by); });
  if (AnyIdle() && young) return kNever;
  Time all_at = kLongAgo;
  absl::InlinedVector<Time, 8> filled_at;
  for (const State& state : states_) {
    if (!state.running) continue;
    const Time hung_at = OverdueAt(state.call) + patience;
    all_at = std::max(all_at, hung_at);
    filled_at.push_back(std::max(hung_at, state.call.start + kWindow));
  }
  if (filling >= count() || filling > running()) return all_at;
  std::ranges::nth_element(filled_at, filled_at.begin() + filling - 1);
  return std::min(AnyIdle() ? kNever : all_at, filled_at[filling - 1]);
}

bool MeteredLanes::Hangs(Time now, const Job& job, Duration patience) const {
  return std::ranges::any_of(states_, [&](const State& state) {
    return state.running && now >= OverdueAt(state.call) + patience &&
           std::ranges::any_of(state.call.parts, [&](const Part& part) { return part.job.get() == &job; });
  });
}

Duration MeteredLanes::RanFor(Time now, const Job& job) const {
  Duration ran{};
  for (const State& state : states_) {
    if (state.running && state.call.parts.front().job.get() == &job)
      ran = std::max(ran, now - state.call.start);
  }
  return ran;
}

Time MeteredLanes::FirstLimit() const {
  if (!std::exchange(first_limit_ended_, false)) return no_limit_before_;
  Time first = kNever;
  running_.ForEach([&](int lane) { first = std::min(first, spans_[lane].limit); });
  return no_limit_before_ = first;
}

int MeteredLanes::CountWorking(Time now) const {
  return static_cast<int>(std::ranges::count_if(states_, [&](const State& state) {
    return !state.running || now < state.call.start + kWindow / 4 ||
           now < OverdueAt(state.call) + kWindow / 4;
  }));
}

}  // namespace tariff
