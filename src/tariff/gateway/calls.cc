#include "tariff/gateway/calls.h"

#include <bit>

#include "tariff/economy/estimate.h"
#include "tariff/frame/rejection.h"
#include "tariff/policy/reach.h"

namespace tariff {

void Calls::Adopt(const SnapshotPtr& snapshot) {
  const RegionMoves moves(std::exchange(snapshot_, snapshot), *snapshot);
  home_ = snapshot->FindRegion(region_);
  dispatcher_.SetDeadline(snapshot->deadline());
  standings_.Adopt(snapshot->policy());
  plain_standings_.Adopt(snapshot->policy());
  if (!moves.any()) return;
  admission_.Follow(moves);
  moves.Carry(used_until_);
  parts_.tally.Follow(moves);
  dispatcher_.requests().ForEach([&](OpenRequest& request) {
    int& region = static_cast<Inquiry&>(request).region;
    region = moves.Of(region).value_or(-1);
  });
}

Inquiry& Calls::Open(Time now, Time due, const Addressee& caller) {
  Inquiry& call = dispatcher_.Open<Inquiry>(due);
  call.arrived = opened_at_ = now;
  call.caller = caller;
  if (!caller.provisional) plain_until_ = std::max(plain_until_, due);
  Streams::OnOpen(call.caller, call.id, dispatcher_.requests());
  return call;
}

bool Calls::Judge(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller,
                  const frame::Request& request) {
  if (!(request.value >= 0 && request.value <= kMaxValue)) return false;
  const RegionSet regions = InReach(now, call, cells(now).HoldersOf(call.product));
  if (regions == 0) return false;
  const std::string_view tenant = standings_.TenantOf(caller, pipeline.name(), request.surface);
  const float value = WeightedValue(pipeline, OwnValue(*snapshot_, request));
  const bool kept_back = !call.caller.provisional && admission_.Sheds(now) &&
                         plain_standings_.Add(tenant, value, true) < plain_share_.Of(now);
  call.claim.rank = kept_back ? 0 : standings_.Add(tenant, value, true);
  call.ranked = true;
  // The plain callers' share may be due to other products, whose regions this one does not need.
  const float enough = kept_back ? kAmpleRoom : 0;
  float room = -1;
  for (RegionSet left = regions; left != 0 && room <= enough; left &= left - 1)
    room = std::max(room, admission_.Room(now, std::countr_zero(left), call.claim));
  if (!kept_back) SteerCaller(now, call, request, room);
  if (room < enough) call.reason = v1::Refusal::OVERLOADED;
  return room < enough;
}

void Calls::SteerCaller(Time now, const Inquiry& call, const frame::Request& request, float room) {
  const ShedShare::Verdict verdict{room, admission_.deadline(), call.claim.rank};
  const bool admitted = room >= 0;
  float sent = 1;
  if (!admitted || admission_.Sheds(now)) {
    sent = call.caller.provisional ? parts_.streams.OnJudged(now, call.caller.stream->link, request, verdict)
                                   : plain_share_.Add(now, request, verdict, /*by_kind=*/false).sent;
  }
  admission_.OnJudged(now, admitted, sent);
}

void Calls::Start(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller) {
  frame::Work& work = call.work;
  work.entry.tenant = standings_.TenantOf(caller, pipeline.name(), work.request.surface);
  if (!call.ranked)
    call.claim.rank = standings_.Add(work.entry.tenant, work.bid.value,
                                     admission_.Pressed(now) || cells(now).AnyUnsteady());
  call.usage = &usage_.Of(pipeline, caller);
  // A matcher cannot tell a short request from one that a long way has left as little time.
  if (dispatcher_.IsShort(call)) work.entry.short_timeout = call.timeout;
  call.work.Own();
  call.waits = call.waits && !cells(now).LongEmpty(now, cells(now).HoldersOf(call.product));
  call.second_calls = pipeline.catalog().second_calls();
  // The caller's first copy may be running elsewhere.
  if (!call.second_calls && work.attempt.retry) return dispatcher_.Finish(now, call);
  dispatcher_.Start(now, call);
}

inline RegionSet Calls::InReach(Time now, const Inquiry& call, const Holders::Product* product) {
  CellMap& map = cells(now);
  const auto reach = map.Strained(now) ? StrainedReach : PlannedReach;
  const Duration trip = reach(dispatcher_.DeadlineOf(call), call.due - now - call.margin);
  return map.Within(std::max(trip, map.Nearest(product))) & map.serving(product);
}

Peer* Calls::ByPlan(Time now, Inquiry& call, const CellMap::Timing& time) {
  CellMap& map = cells(now);
  const RegionSet usable = InReach(now, call, time.product);
  if (usable == 0 || map.Nearest(time.product) >= time.left) return nullptr;
  parts_.router.Observe(now, map.turnouts());
  frame::Work& work = call.work;
  const WarmProducts::Key key =
      parts_.warm.any() ? parts_.warm.KeyOf(work.request, call.product) : WarmProducts::Key{};
  work.entry.affinity = key.share < kBusyKey ? key.hash : 0;
  const int region = parts_.router.Route(now, work, map.Dependable(usable), map.lost());
  return map.Pick(region, time, call.claim.rank, key);
}

[[gnu::noinline]] Peer* Calls::ForTrial(Time now, Inquiry& call, const Pipeline& pipeline) {
  const frame::Work& work = call.work;
  if (!pipeline.arm(work.bid.study->candidate()).on_trial || !call.attempts.empty() || work.attempt.retry)
    return nullptr;
  CellMap& map = cells(now);
  const CellMap::Timing time{call.due - now, dispatcher_.RhythmOf(call),
                             map.HoldersOf(call.product, /*trial=*/true)};
  // The baseline comes first, so there must be time to get one elsewhere.
  if (time.product == nullptr || map.serving(time.product) == 0 ||
      map.Nearest(time.product) >
          std::max(PlannedReach(dispatcher_.DeadlineOf(call), time.left - call.margin), time.rhythm.pulse))
    return nullptr;
  Peer* holder = ByPlan(now, call, time);
  return holder != nullptr && Admits(now, call, holder->region) && map.Roomy(*holder, time) ? holder
                                                                                            : nullptr;
}

Upstream* Calls::Choose(Time now, OpenRequest& request) {
  auto& call = static_cast<Inquiry&>(request);
  if (!home_ || call.reason == v1::Refusal::OVER_SHARE || DeniesCopy(now, call)) return nullptr;
  const Pipeline* pipeline = snapshot_->pipelines().WithId(call.product).get();
  if (pipeline == nullptr) return nullptr;
  if (pipeline->id() != call.work.bid.layout || pipeline->staged()) parts_.mesh.PipelineFor(call.work);
  call.work.entry.region = *home_;
  if (Peer* holder = pipeline->staged() ? ForTrial(now, call, *pipeline) : nullptr) return holder;
  const Duration time_left = call.due - now;
  const Duration deadline = dispatcher_.DeadlineOf(call);
  CellMap& map = cells(now);
  const CellMap::Timing time{time_left, Rhythm::For(deadline), map.HoldersOf(call.product)};
  Peer* planned = call.attempts.empty() ? ByPlan(now, call, time) : nullptr;
  if (planned != nullptr && !Admits(now, call, planned->region)) planned = nullptr;
  // A copy has met one fault already, and would not survive another far away. So has a request whose caller
  // had to take a gateway that is still opening.
  const bool stays_near =
      parts_.streams.news().opening
          ? map.HomeReturns()
          : call.work.attempt.retry && map.Nearest(time.product) > PlannedReach(deadline, time_left);
  if (planned != nullptr && !stays_near && map.Roomy(*planned, time)) return planned;
  return Search(now, call, time, planned, stays_near);
}

[[gnu::noinline]] Peer* Calls::Search(Time now, Inquiry& call, const CellMap::Timing& time, Peer* planned,
                                      bool stays_near) {
  CellMap& map = cells(now);
  bool shed = false;
  const auto eligible = [&](const Peer& matcher) {
    if (!dispatcher_.MayTry(now, call, matcher)) return false;
    // A standby would only try the same rankers again.
    if (call.reason == v1::Refusal::RANKER_BUSY && !matcher.beat.cell().stands_by_for().empty()) return false;
    shed = shed || !Admits(now, call, matcher.region);
    return Admits(now, call, matcher.region);
  };
  const auto nearer = [&](const Peer& matcher) {
    return matcher.round_trip() + time.rhythm.pulse < map.Nearest(time.product) && eligible(matcher);
  };
  if (Peer* returning = stays_near ? map.Returning(time, nearer) : nullptr) return returning;
  Peer* best = map.Best(time, eligible);
  if (best != nullptr && map.Roomy(*best, time)) return best;
  // A matcher that is still gathering its hosts is better than one that is too far, or in doubt. But an
  // overflow would swamp it.
  const bool full = best != nullptr && !best->Doubtful(now, time.rhythm) && map.LoadAt(*best, time).crowded;
  if (Peer* returning = full ? nullptr : map.Returning(time, eligible)) return returning;
  if (best == nullptr && shed) call.reason = v1::Refusal::OVERLOADED;
  // What is left is crowded or far. Once a queue is about to overflow, a bounce from it would put that out of
  // reach.
  const bool overflows = best != nullptr && map.LoadAt(*best, time).wait > dispatcher_.DeadlineOf(call) / 3;
  if (overflows && call.attempts.empty() && map.TimeToRoom() > Duration::zero()) {
    Peer* far = map.Best(
        time, [&](const Peer& matcher) { return map.JustInReach(matcher, time) && eligible(matcher); });
    if (far != nullptr) return far;
  }
  if (best != nullptr && map.LoadAt(*best, time).crowded && dispatcher_.IsQueued(call)) return nullptr;
  if (call.Has(Attempt::State::kBounced) && MayBounceToCaller(now, call)) {
    call.reason = v1::Refusal::OVER_HARD_LIMIT;
    return nullptr;
  }
  return planned != nullptr && map.LoadAt(*planned, time).crowded &&
                 planned->round_trip() <= map.Nearest(time.product)
             ? planned
             : best;
}

bool Calls::MayBounceToCaller(Time now, const Inquiry& call) {
  return call.may_bounce && call.due - now > dispatcher_.DeadlineOf(call) * 2 / 3 && cells(now).CutOff();
}

bool Calls::Send(Time now, OpenRequest& request, Upstream& to) {
  auto& call = static_cast<Inquiry&>(request);
  auto& matcher = static_cast<Peer&>(to);
  // Where requests are shed, the way is slow for its queues, which may have grown since it was measured.
  const bool queues = admission_.Binds(now, matcher.region);
  const Duration time_left = call.due - now - (queues ? matcher.round_trip() : matcher.clock.UnchargedTrip());
  const auto untried = [&](const Peer& other) {
    return &other != &matcher && call.On(other.link) == nullptr;
  };
  const Rhythm rhythm = dispatcher_.RhythmOf(call);
  const bool may_bounce =
      Dispatcher::MayBounce(call) && call.On(matcher.link) == nullptr &&
      (cells(now).AnyRoom({time_left, rhythm, cells(now).HoldersOf(call.product)}, untried) ||
       (matcher.round_trip() < rhythm.pulse && MayBounceToCaller(now, call)));
  LeaveWindow(now, call);
  call.region = matcher.region;
  call.in_window = true;
  admission_.OnSend(now, call.region);
  used_until_.at(matcher.region) = now + kInUseFor;
  if (call.attempts.empty()) parts_.tally.OnRouted(matcher.region);
  frame::Work& work = call.work;
  frame::Attempt& attempt = work.attempt;
  attempt.retry = attempt.retry || !call.attempts.empty();
  if (attempt.retry && !call.second_calls) work.tail.Edit().set_uncalled(true);
  attempt.time_left = time_left - HopMargin(time_left);
  attempt.sent_at = now;
  attempt.margin = call.margin + matcher.lateness.get();
  attempt.grace = call.grace;
  attempt.may_bounce = may_bounce;
  attempt.casualties = call.casualties();
  work.entry.baseline_only = call.claim.rank < admission_.Level(now, matcher.region);
  parts_.mesh.SendWork(matcher, work);
  return may_bounce;
}

bool Calls::OnlyWaitsItsTurn(Time now, const Inquiry& call) {
  if (call.attempts.size() != 1 || call.own_casualties != 1 || !dispatcher_.IsQueued(call)) return false;
  const Peer& matcher = *parts_.mesh.FindPeer(call.attempts.front().link);
  CellMap& map = cells(now);
  const CellMap::Timing time{call.due - now, dispatcher_.RhythmOf(call), map.HoldersOf(call.product)};
  const Holders::Load load = map.LoadAt(matcher, time);
  return load.crowded && load.wait < call.deadline / 2 && !map.CutOff() &&
         !map.AnyRoom(time, [](const Peer& /*matcher*/) { return true; });
}

void Calls::Warn(Time now, OpenRequest& request) {
  auto& call = static_cast<Inquiry&>(request);
  if (OnlyWaitsItsTurn(now, call)) {
    // So the dispatcher asks again in a pulse.
    call.warned = false;
  } else if (!DeniesCopy(now, call)) {
    parts_.streams.TellCasualties(now, call.caller, call.own_casualties, /*struggling=*/true);
  }
}

void Calls::OnLastTry(Time now, OpenRequest& request) {
  parts_.streams.TellCasualties(now, static_cast<Inquiry&>(request).caller, request.own_casualties + 1,
                                /*struggling=*/false);
}

void Calls::LeaveWindow(Time now, Inquiry& call, bool missed) {
  if (std::exchange(call.in_window, false) && call.region >= 0) admission_.OnEnd(now, call.region, missed);
}

void Calls::Expect(std::span<const uint64_t> ids) const {
  dispatcher_.requests().Prefetch(ids, sizeof(Inquiry));
  if (plain_until_ < opened_at_) return;
  absl::InlinedVector<const CallerStream*, 32> unary;
  for (const uint64_t id : ids) {
    const auto* call = static_cast<const Inquiry*>(dispatcher_.requests().Find(id));
    if (call != nullptr && !call->caller.provisional) unary.push_back(call->caller.stream);
  }
  parts_.streams.Prepare(unary);
}

void Calls::OnReply(Time now, Peer& matcher, frame::Reply& reply) {
  dispatcher_.OnHeard(now, matcher, reply.received, reply.queueing_delay);
  auto* call = static_cast<Inquiry*>(dispatcher_.requests().Find(reply.id));
  const Duration waits = reply.queueing_delay + matcher.clock.waited() - matcher.clock.detour();
  const Duration below = std::max(matcher.queueing.Of(now, waits, matcher.loss), Duration::zero());
  if (call == nullptr || !call->answered()) {
    const Duration core_wait = reply.core_wait + parts_.mesh.network().CoreWait(now, matcher.clock.waited());
    admission_.OnReply(now, matcher.region, call != nullptr ? &call->claim : nullptr,
                       {below, std::min(core_wait, below)});
  }
  if (call == nullptr) return;
  if (reply.outcome.error) return Reject(now, *call, *reply.outcome.error);
  if (!reply.outcome.answer) return OnRefusal(now, matcher, *call, reply, below);
  if (dispatcher_.OnAnswer(now, matcher, reply.id, reply.provisional) != nullptr) OnAnswer(now, *call, reply);
}

[[gnu::noinline]] void Calls::OnRefusal(Time now, Peer& matcher, Inquiry& call, const frame::Reply& reply,
                                        Duration below) {
  using enum Dispatcher::Refused;
  const frame::Refusal refusal = reply.outcome.refusal.value_or(frame::Refusal{});
  if (reply.tail->uncalled()) call.NoteUncalled(matcher.link);
  const bool full = refusal.reason == v1::Refusal::OVER_HARD_LIMIT;
  // Queues that a lack of processor time has built are no fault of the hosts' budget.
  if (refusal.short_of_cores) starved_cells_.Note(now, matcher);
  const bool starved =
      refusal.short_of_cores || (full && starved_cells_.Burden(now, matcher, parts_.mesh.peers())) ||
      call.claim.waited.whole + below > call.deadline / 3 || admission_.Level(now, matcher.region) >= 1;
  // Full hosts refuse at once. A request that has lost most of its time first has met a stall, and so
  // has one whose cell has only just said that it stalls, since that comes and goes from reply to reply.
  if (full && (refusal.under_limit || starved_cells_.Has(now, matcher) || call.due - now < call.timeout / 3))
    call.stalled = true;
  const auto reason =
      starved && (full || refusal.reason == v1::Refusal::NO_TIME) ? v1::Refusal::OVERLOADED : refusal.reason;
  dispatcher_.OnRefusal(now, matcher, reply.id, reason,
                        reply.provisional ? kStillTrying : (full ? kBounced : kFinally), refusal.casualties);
}

void Calls::OnAnswer(Time now, Inquiry& call, frame::Reply& reply) {
  LeaveWindow(now, call);
  call.rejected = frame::IsRejection(reply);
  frame::Response response{.outcome = {.answer = std::move(reply.outcome.answer)}};
  frame::Answer& answer = *response.outcome.answer;
  if (reply.provisional) {
    if (std::optional<Charge> memory = parts_.streams.ChargeFor(call.caller, answer)) {
      auto held = std::make_unique_for_overwrite<HeldBaseline>();
      held->answer.Keep(answer);
      held->memory = *std::move(memory);
      response.provisional = true;
      if (call.caller.provisional) Respond(now, call, response);
      call.baseline = std::move(held);
      return;
    }
    // With no memory to hold a baseline in, it is the final answer.
    if (answer.tail->has_explanation())
      answer.tail.Edit().mutable_explanation()->set_stop(v1::Explanation::PRESSURE);
  }
  call.lane_time = reply.lane_time.value_or(Duration{});
  call.depth = reply.depth;
  call.usage->answers += 1;
  call.usage->lane_seconds += Seconds(call.lane_time);
  if (!call.rejected && reply.depth < call.work.bid.gain.size())
    call.usage->worth += std::max(TrueWorth(call.work.bid, static_cast<int>(reply.depth)), 0.F);
  Respond(now, static_cast<Inquiry&>(*dispatcher_.Close(call)), response);
}

void Calls::Finish(Time now, OpenRequest& request) {
  auto& call = static_cast<Inquiry&>(request);
  frame::Response response;
  if (call.baseline) {
    frame::Answer& answer = response.outcome.answer.emplace(call.baseline->answer);
    if (answer.tail->has_explanation())
      answer.tail.Edit().mutable_explanation()->set_stop(v1::Explanation::FAILURE);
    return Respond(now, call, response);
  }
  if (call.usage != nullptr && !snapshot_->pipelines().WithId(call.product)) {
    const std::string error = UnknownProduct(call.work.request.product);
    response.outcome.error = error;
    return Respond(now, call, response);
  }
  CellMap& map = cells(now);
  if (call.reason == v1::Refusal::NO_TIME && map.serving(map.HoldersOf(call.product)) == 0)
    call.reason = v1::Refusal::NO_HOST;
  const bool starved = call.claim.waited.whole > call.deadline / 3 || admission_.Level(now, map.home()) >= 1;
  if (call.reason == v1::Refusal::NO_TIME && starved) call.reason = v1::Refusal::OVERLOADED;
  LeaveWindow(now, call, /*missed=*/call.reason == v1::Refusal::OVERLOADED);
  frame::Refusal& refusal = response.outcome.refusal.emplace();
  refusal.queues_full = call.reason == v1::Refusal::OVER_HARD_LIMIT && call.stalled;
  refusal.reason = refusal.queues_full ? v1::Refusal::NO_TIME : call.reason;
  refusal.region = call.region >= 0 ? snapshot_->policy().regions(call.region).name() : region_;
  refusal.gateway_cut_off = map.CutOff();
  if (call.caller.provisional) refusal.casualties = call.own_casualties;
  Respond(now, call, response);
}

void Calls::Reject(Time now, Inquiry& call, std::string_view error) {
  frame::Response response{.outcome = {.error = error}};
  Respond(now, static_cast<Inquiry&>(*dispatcher_.Close(call)), response);
}

void Calls::Cancel(Time now, uint64_t id) {
  OpenRequest* request = dispatcher_.requests().Find(id);
  if (request == nullptr) return;
  const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(*request);
  auto& call = static_cast<Inquiry&>(*closed);
  LeaveWindow(now, call);
  frame::Response response{.outcome = {.error = "cancelled"}};
  parts_.streams.Respond(now, call.caller, call.id, !call.baseline, response);
}

void Calls::Abandon(Time now, uint64_t id) {
  OpenRequest* request = dispatcher_.requests().Find(id);
  if (request != nullptr) LeaveWindow(now, static_cast<Inquiry&>(*dispatcher_.Close(*request)));
}

void Calls::Respond(Time now, Inquiry& call, frame::Response& response) {
  LeaveWindow(now, call);
  frame::Outcome& outcome = response.outcome;
  const Duration took = now - call.arrived;
  if (std::optional<frame::Answer>& answer = outcome.answer) {
    // How soon a request was rejected says nothing of what its depth costs.
    if (call.rejected && answer->tail) answer->tail.Edit().clear_measured();
    parts_.estimators.OnAnswer(call.product, call.work, *answer, response.provisional, call.depth);
    if (answer->tail->has_explanation())
      answer->tail.Edit().mutable_explanation()->set_gateway_ms(Millis(took));
  }
  if (!response.provisional && (!outcome.refusal || !call.refused_before))
    parts_.tally.OnResponse(call.product, outcome, took, dispatcher_.deadline());
  if (call.ticket.step != 0 && !response.provisional)
    parts_.estimators.OnCounted(call.product, call.ticket, call.work, outcome,
                                {took, call.lane_time, call.rejected});
  response.product_deadline = call.told_deadline;
  parts_.streams.Respond(now, call.caller, call.id, !call.baseline, response);
}

}  // namespace tariff
