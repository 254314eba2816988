#pragma once

#include <limits>
#include <memory>
#include <vector>

#include "tariff/cost/bound_room.h"
#include "tariff/cost/slow_spell.h"
#include "tariff/economy/meter.h"
#include "tariff/host/headroom.h"
#include "tariff/host/job.h"
#include "tariff/host/lane_set.h"
#include "tariff/host/lanes.h"
#include "tariff/host/tolerance.h"

namespace tariff {

// A host's lanes behind their meters. Nothing runs but through here, so the allowance holds whatever the
// prices and estimates say. Each lane has an equal part of it, and the parts' limits add up to the host's.
// A call that is too long for one part is charged evenly to several lanes, its payers. One of them runs it,
// and the others stay idle meanwhile. An item may take far longer than expected and cannot be stopped, so the
// host as a whole leaves room for that: optional work has only as many lanes at once as the allowance needs,
// and all lanes make up for an overrun. Where whole calls cannot be stopped, each lane also keeps Headroom.
class MeteredLanes {
 public:
  // A call that the host would like to make. Its length is `fixed` plus `items`, and it can be cut to one
  // `item`.
  struct Wish {
    Duration fixed{};
    Duration items{};
    Duration item{};
    bool optional = false;
    // The upper bounds of the items and of the one, over their means.
    double bound_times = 1;
    // The same of their worst cases. Room is left for those, as far as the `baselines` among the items can
    // still be done in further calls by `baselines_by`.
    double worst_times = 1;
    Duration baselines{};
    Time baselines_by = kLongAgo;
    // `item` before it was rounded to microseconds, and whose it is.
    Compute exact_item{};
    ScorerKey scorer{};
  };
  // Leave for a call from `start`, with items that are expected to take `items`. Without a lane, `start` is
  // when to ask again: kNever if that depends on a call ending.
  struct Permit {
    int lane = -1;
    Time start = kNever;
    Duration items{};
    Duration limit{};
    // The upper bounds of its items may add up to this. It has one item in any case.
    Duration bound{};
    // It holds no more items than this, however cheap their own forecasts are.
    float places = std::numeric_limits<float>::infinity();

    explicit operator bool() const { return lane >= 0; }
  };
  struct Part {
    JobPtr job;
    // Its ranking goes to the lane.
    Batch batch;
    bool optional = false;
  };
  struct Running {
    std::vector<Part> parts;
    ScorerKey scorer = 0;
    Time start;
    Duration expected{};
    // The most lane time that it will take, but for one `item`'s overrun.
    Duration limit{};
    Duration item{};
    // What it takes if each item takes its upper bound.
    Duration bound{};
    // A request may have several parts.
    int requests = 1;

    bool optional() const { return parts.front().optional; }
  };

  // Of all pacers: what their balances lack of being full, and the mean of how far they are overdrawn.
  struct PacerDebts {
    Compute deficit;
    float overdrawn = 0;
  };

  explicit MeteredLanes(Lanes& lanes);

  // Nothing accrues before `opens_at`, by when the process's predecessor has paid for its work.
  void Open(Time opens_at);
  // A share of each lane's time. A lane that is running takes up a fall when its call ends.
  void SetAllowance(Time now, double allowance);
  // The allowance will not be lent out before `lapse`. Only work that is paid for by then may run.
  void Lease(Time lapse) { lapse_ = std::max(lapse_, lapse); }
  // The same, but it may come sooner than it was to.
  void SetLapse(Time lapse) { lapse_ = lapse; }
  // Whether work waits for a longer lease. TakeWish says how long, and forgets it.
  bool wishes() const { return wish_ > lapse_; }
  Time TakeWish() { return std::exchange(wish_, kLongAgo); }
  // Whether its lease has ended, so that its allowance may have been lent out.
  bool Lapsed(Time now) const { return now >= lapse_; }
  Time lapse() const { return lapse_; }
  void SetDeadline(Duration deadline);
  // See Pacer::KeepDebts.
  void KeepDebts(bool keep) {
    for (State& state : states_) state.pacer.KeepDebts(keep);
  }
  // Optional work is to leave this share of the allowance unspent, so that the windows come to have room for
  // a long item. Baselines may still have it all.
  void Save(Time now, double share);
  // The same, while its matcher makes up for a cut that others have missed.
  void KeepForBaselines(Time now, double share);
  // Whether some lane's meter could grant a run of this length now, and a lease cover it.
  bool HasRoom(Time now, Duration length);
  // Keeps room in the whole host's windows for a run of `length`, until the job has tried the scorer or
  // ended, if there is that much and no other job has any.
  bool Hold(Time now, const JobPtr& job, int scorer, Duration length);
  // What a call costs beyond its items.
  void SetFixed(Time now, Duration fixed);
  double allowance() const { return allowance_; }
  const Headroom& headroom() const { return headroom_; }
  // The part of the allowance that optional work may use.
  double paced() const { return allowance_ * headroom_.paced() * std::min(unsaved_, for_depth_); }
  // The share of one lane's time that the payers of a call can have together.
  double pooled() const { return std::min(allowance_ * count(), 1.0); }
  // When the first allowance leaves room.
  Time usable_from() const { return usable_from_; }
  int count() const { return count_; }
  bool interruptible() const { return lanes_.interruptible(); }
  bool connected() const { return lanes_.connected(); }
  int batch_items() const { return lanes_.batch_items(); }
  bool AnyIdle() const { return !idle_.empty(); }
  // The most lanes that are busy when optional work starts, that one included and hung ones aside.
  int Width(Time now) const { return std::min(Working(now), by_allowance_.width); }
  bool MayAddOptional(Time now) const { return Busy(now) < Width(now); }

  // Whether a call of even one `item` must wait for ever. Under a cap the allowance may yet rise, so there it
  // says no.
  bool NeverFits(Time now, Duration fixed, Duration item, bool optional) const {
    return 2 * (fixed + item) > by_allowance_.longest_run && LacksMargin(now, fixed, item, optional) &&
           !HoldsAnyCall(now, optional);
  }
  Permit Ask(Time now, const Wish& wish);
  // The call that Ask has just permitted, with no parts yet. Its caller fills it within the permit, and may
  // then Run it.
  Running& Prepare(const Permit& permit, ScorerKey scorer) {
    Running& call = states_[permit.lane].call;
    call.scorer = scorer;
    call.start = permit.start;
    call.limit = permit.limit;
    call.expected = call.item = call.bound = {};
    call.requests = 1;
    return call;
  }
  void Run(Time now, int lane);
  void ExpectQuiet(int lane, Duration after) { lanes_.ExpectQuiet(lane, after); }
  // Null if the lane was idle. Otherwise the call holds its jobs until Release, which comes before any Ask.
  const Running* Finish(Time now, int lane, const CallResult& result);
  void Release(int lane) { states_[lane].call.parts.clear(); }

  // Makes sure that this many lanes are giving up optional work, or will be free by `soon` anyway. What they
  // do next gives nothing to send for `quiet`.
  // Returns whether it has let any finish.
  bool Preempt(Time now, int wanted, Time soon, Duration quiet = {});
  // Whether Preempt has any call to consider.
  bool AnyYields() const { return !yielding_.empty(); }
  void Interrupt(Time now, const Job& job);

  // Lane time that running calls still need, and the part of it that a baseline cannot push aside.
  Compute Committed(Time now, bool unyielding_only = false) const {
    if (now != committed_.at) SumCommitted(now);
    return {Millis(unyielding_only ? committed_.unyielding : committed_.all)};
  }
  // How long a call that cannot be stopped may still run, unless it passes its limit.
  Duration Unstoppable(Time now) const;
  // How long until a lane could begin a baseline, as far as its running call goes.
  Duration Occupied(Time now) const;
  // When a lane is next free, if one is now given a call of this length.
  Time FreeAgainAt(Time now, Duration length) const;
  // What baselines could spend in the coming `span`: under the hard limit, or by the clock alone. The first
  // stops counting lanes once it has found more than `enough`.
  Compute ForBaselines(Time now, Duration span, Compute enough);
  Compute ByClock(Time now, Duration span) const { return {Millis(span) * static_cast<float>(Working(now))}; }
  // A lower bound on ForBaselines that is far quicker.
  Compute SurelyForBaselines(Time now, Duration span, Compute enough) const;
  // The share of the time that calls hold a lane in which they get on. It is under 1 where lanes wait for a
  // processor.
  float Duty(Time now) const {
    // Without work to show otherwise, it returns to 1.
    const float idle_ms = Millis(now - duty_at_) * static_cast<float>(idle_.size());
    const float took_ms = std::max(took_ms_, kLongestStallMs) + idle_ms;
    return took_ms / (took_ms + stalled_ms_);
  }
  // The pacers' balance, and when an idle lane's will be full.
  Compute Balance(Time now) const;
  Time RestedAt(Time now) const;
  // With many lanes it may be a moment old.
  const PacerDebts& Debts(Time now) const;
  // How long until the hard limit lets a baseline of this length start, and run a little over.
  Duration Blocked(Time now, Duration length);

  // Whether the last window holds more than the hard limit.
  bool Overspent(Time now) const;
  // Whether a running call will have taken its limit by then.
  bool AnyLimitBy(Time by) const { return by >= no_limit_before_ && by >= FirstLimit(); }
  // When every lane will be so far past its call's limit that the ranker must have hung, or so many that they
  // leave the others no allowance. It may be kNever if that is after `by`.
  Time HungAt(Duration patience, Time by) const;
  // Whether one of the job's calls is that far past its limit.
  bool Hangs(Time now, const Job& job, Duration patience) const;
  // How long the job's oldest call has run.
  Duration RanFor(Time now, const Job& job) const;
  // Lanes that are not hung, and those that are to do no optional work until they have repaid an overrun.
  int Working(Time now) const { return AnyLimitBy(now - kWindow / 4) ? CountWorking(now) : count(); }
  int Repaying(Time now) const;

 private:
  // A lane's worth of this at most counts against the duty from one call.
  static constexpr float kLongestStallMs = 30;

  struct State {
    WindowMeter window;
    Pacer pacer;
    // The same with nothing saved, which tells whether baselines overdraw the allowance.
    Pacer whole_pacer;
    // The same for the time that calls hold the lane, which is more than they are charged if they travel to
    // another process. Such lanes may never spend their allowance, and would seem rested however busy they
    // are. It holds nothing back.
    Pacer busy_pacer;
    // The call on this lane while it is `running`, and the other lanes that pay for it.
    Running call;
    bool running = false;
    bool interrupted = false;
    std::vector<int> other_payers;
    // The start of the call that this lane pays for, or kNever, and its part of the expected time.
    Time pays_from = kNever;
    Duration pays{};
    // What is still owed for a call that was more than a whole window's allowance, as of `owed_at`. The
    // window and the pacer would forget it.
    Duration owed{};
    Time owed_at = kLongAgo;

    // Its meters know nothing of a running call, so they are asked about the time before it.
    Time Metered(Time now) const { return std::min(now, pays_from); }
    bool idle() const { return pays_from == kNever; }
    int payers() const { return 1 + static_cast<int>(other_payers.size()); }
  };

  // What is asked of every running call on most events, side by side so that a pass is quick.
  struct Span {
    Time start;
    Duration expected{};
    Time limit;
    bool optional = false;
  };
  // What follows from the allowance alone.
  struct ByAllowance {
    ByAllowance(double allowance, int lanes);

    // Width, if no lane hangs.
    int width;
    // Of optional work on a rested lane.
    Duration longest_run;
    // Of a lane's window: the most room that a call waits for to have items worth its fixed part, and all.
    Duration spare;
    Duration window;
  };

  int running() const { return running_.size(); }
  int CountWorking(Time now) const;
  // The first time at which a running call will have taken its limit, or kNever.
  Time FirstLimit() const;
  void SumCommitted(Time now) const;
  void AddCommitted(const Span& span, bool stops) const;
  Call CallOf(Running& running);
  void Pay(int lane, Time from, Duration part);
  void StopPaying(Time now, int lane);
  // Hung lanes aside.
  int Busy(Time now) const { return running() - (count() - Working(now)); }
  // What the lane lacks of being rested, in lane time.
  Compute Deficit(Time now, const State& state) const;
  // Optional work waits until then.
  Time RepaidAt(const State& state) const;
  void NoteOwed(State& state, Time start, Duration took) const;
  void Repace(Time now);
  // How many lanes pay for a call that needs this much room. It takes more than are `free` only if it must.
  int PayersFor(Time now, Duration room, int free) const;
  int SeveralPayersFor(Time now, Duration room, int free) const;
  bool Capped(Time now) const { return lapse_ < now + 2 * longest_lease_; }
  // Whether, without a cap, rested lanes together cannot give the call the usual room to run over.
  bool LacksMargin(Time now, Duration fixed, Duration item, bool optional) const;
  // Whether they can pay for a lane that never rests.
  bool HoldsAnyCall(Time now, bool optional) const;
  int MostPayers(Time now, bool optional) const;
  // For a wish that the windows can hold, with room to run over.
  Permit AskWithin(Time now, const Wish& wish);
  // For the lane's part of a call that has so many `payers`.
  Permit AskLane(Time now, int lane, const Wish& wish, int payers);
  // Asks the idle lanes in turn, from the `first` on.
  Permit AskLanes(Time now, int first, const Wish& wish);
  // Joins the permits of so many `payers`, for a call that needs the `least` room.
  Permit AskSeveralLanes(Time now, int first, const Wish& wish, int payers, Duration least);
  void Charge(State& state, const BatchResult& first, Duration took, int payers) const;
  // What the lane's window must have room for, if the upper bound of a call of `run` asks for more than its
  // mean.
  Duration RoomForBound(Time now, const State& state, const Wish& wish, Duration run);
  // The most items that the lane's window could hold in their worst case, unless baselines need more.
  Duration ItemsAtWorst(Time now, State& state, const Wish& wish, int payers);
  // The lane time that the last window was allowed. After a cut, that is more than a window will be.
  Duration Allowed(Time now) const;
  bool MayOverrun(Time now) const { return AnyLimitBy(now - Duration(1)) || now - overran_at_ <= kWindow; }
  // The room that the lanes' windows together have for a call, if one has overrun and this one may too.
  std::optional<Duration> RoomAfterOverrun(Time now) const;
  // The same, only while a lane hangs. Until then it comes back in a moment, and is worth waiting for.
  std::optional<Duration> RoomBesideHung(Time now) const {
    return Working(now) < count() ? RoomAfterOverrun(now) : std::nullopt;
  }
  // The job that room is held for, if any.
  const Job* Holder() const;
  // Whether every window to come has room for the `holder`'s run, the calls under way and one of `length`.
  bool RoomBeside(Time now, const Job& holder, Duration held, Duration length) const;
  void Interrupt(Time now, int lane);
  Time OverdueAt(const Running& running) const;
  void NoteOverrun(Time now, const Running& call, Duration took);
  // Notes that a call held its lane for `held`, and got on for `took` of it.
  void NoteDuty(Time now, Duration held, Duration took);

  Lanes& lanes_;
  int count_;
  std::vector<State> states_;
  double allowance_ = 0;
  ByAllowance by_allowance_{0, count_};
  double unsaved_ = 1;
  double for_depth_ = 1;
  struct {
    JobPtr job;
    int scorer = 0;
    Duration length{};
  } held_;
  Duration longest_lease_ = kLease;
  Duration fixed_{};
  // What the last call of baselines needed.
  Duration baseline_room_{};
  Headroom headroom_;
  Tolerance tolerance_;
  BoundRoom bound_room_;
  SlowSpell slow_spell_;
  Time changed_at_;
  // When the allowance last fell, and no less than it was in the window before that.
  Time fell_at_ = kLongAgo;
  double fell_from_ = 0;
  Time lapse_ = kLongAgo;
  Time wish_ = kLongAgo;
  // Each lane is in one of these two, unless it pays for another's call.
  LaneSet running_{count_};
  LaneSet idle_{count_};
  // The running lanes whose calls are optional or interrupted.
  LaneSet yielding_{count_};
  // By lane, for those that are running.
  std::vector<Span> spans_;
  // Of the call that Ask last permitted.
  std::vector<int> other_payers_;
  // It holds until the time or the duty moves, or a call ends.
  mutable struct {
    Time at = kNever;
    float duty = 1;
    Duration all{};
    Duration unyielding{};
  } committed_;
  // It is FirstLimit, unless the call that had that limit has ended since.
  mutable Time no_limit_before_ = kNever;
  mutable bool first_limit_ended_ = false;
  mutable PacerDebts debts_;
  mutable Time debts_until_ = kLongAgo;
  // The lane that last came free. It may still be awake.
  int latest_ = 0;
  Time usable_from_ = kNever;
  // When a call last ran past its limit, and by how much, unless a later one has not.
  Time overran_at_ = kLongAgo;
  Duration overran_by_{};
  // When a call's items last took far longer than forecast, though it may have kept to its limit.
  Time slowed_at_ = kLongAgo;
  // Fading sums, as of `duty_at_`.
  float took_ms_ = 0;
  float stalled_ms_ = 0;
  Time duty_at_ = kLongAgo;
};

}  // namespace tariff
