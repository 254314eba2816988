#include "tariff/gateway/calls.h"

#include <bit>

#include "tariff/economy/estimate.h"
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
  call.caller.call = call.id;
  if (!caller.provisional) plain_until_ = std::max(plain_until_, due);
  parts_.streams.OnOpen(call.caller, dispatcher_.requests());
  return call;
}

bool Calls::Sheds(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller,
                  const v1::RankRequest& request) {
  admission_.OnArrival(now, call.claim);
  if (!admission_.Binds(now) || !(request.value() >= 0 && request.value() <= kMaxValue)) return false;
  const RegionSet regions = InReach(now, call, cells(now).HoldersOf(call.product));
  if (regions == 0) return false;
  const std::string tenant = standings_.TenantOf(caller, pipeline.name(), request.surface());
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

void Calls::SteerCaller(Time now, const Inquiry& call, const v1::RankRequest& request, float room) {
  const ShedShare::Verdict verdict{room, admission_.deadline(), call.claim.rank};
  const bool admitted = room >= 0;
  float sent = 1;
  if (!admitted || admission_.Sheds(now)) {
    sent = call.caller.provisional ? parts_.streams.OnJudged(now, call.caller.stream, request, verdict)
                                   : plain_share_.Add(now, request, verdict, /*by_kind=*/false).sent;
  }
  admission_.OnJudged(now, admitted, sent);
}

void Calls::Start(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller) {
  wire::Work& work = *call.message.mutable_work();
  std::string tenant = standings_.TenantOf(caller, pipeline.name(), work.request().surface());
  if (!call.ranked)
    call.claim.rank =
        standings_.Add(tenant, work.value(), admission_.Pressed(now) || cells(now).AnyUnsteady());
  if (!tenant.empty()) work.set_tenant(std::move(tenant));
  call.usage = &usage_.Of(pipeline, caller);
  // A matcher cannot tell a short request from one that a long way has left as little time.
  if (dispatcher_.IsShort(call)) work.mutable_request()->set_time_left_us(call.timeout.count());
  call.waits = call.waits && !cells(now).LongEmpty(now, cells(now).HoldersOf(call.product));
  dispatcher_.Start(now, call);
}

RegionSet Calls::InReach(Time now, const Inquiry& call, const Holders::Product* product) {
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
  wire::Work& work = *call.message.mutable_work();
  const WarmProducts::Key key =
      parts_.warm.any() ? parts_.warm.KeyOf(work.request(), call.product) : WarmProducts::Key{};
  work.set_affinity(key.share < kBusyKey ? key.hash : 0);
  return map.Pick(parts_.router.Route(now, work, usable, map.lost()), time, call.claim.rank, key);
}

Peer* Calls::ForTrial(Time now, Inquiry& call, const Pipeline& pipeline) {
  const wire::Work& work = call.message.work();
  if (!pipeline.arm(work.study().candidate()).on_trial || !call.attempts.empty() || work.retry())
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
  const PipelinePtr& pipeline = parts_.mesh.PipelineFor(*call.message.mutable_work());
  if (!pipeline) return nullptr;
  call.message.mutable_work()->set_entry_region(*home_);
  if (Peer* holder = pipeline->staged() ? ForTrial(now, call, *pipeline) : nullptr) return holder;
  const Duration time_left = call.due - now;
  const Duration deadline = dispatcher_.DeadlineOf(call);
  CellMap& map = cells(now);
  const CellMap::Timing time{time_left, dispatcher_.RhythmOf(call), map.HoldersOf(call.product)};
  Peer* planned = call.attempts.empty() ? ByPlan(now, call, time) : nullptr;
  if (planned != nullptr && !Admits(now, call, planned->region)) planned = nullptr;
  // A copy has met one fault already, and would not survive another far away. So has a request whose caller
  // had to take a gateway that is still opening.
  const bool stays_near =
      parts_.streams.news().opening
          ? map.HomeReturns()
          : call.message.work().retry() && map.Nearest(time.product) > PlannedReach(deadline, time_left);
  if (planned != nullptr && !stays_near && map.Roomy(*planned, time)) return planned;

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
  const bool overflows = best != nullptr && map.LoadAt(*best, time).wait > deadline / 3;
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
  wire::Work& work = *call.message.mutable_work();
  work.set_retry(work.retry() || !call.attempts.empty());
  work.set_baseline_only(call.claim.rank < admission_.Level(now, matcher.region));
  work.set_time_left_us((time_left - HopMargin(time_left)).count());
  work.set_sent_us(Stamp(now));
  work.set_margin_us((call.margin + matcher.lateness.get()).count());
  work.set_grace_us(call.grace.count());
  work.set_may_bounce(may_bounce);
  work.set_casualties(call.casualties());
  parts_.mesh.SendWork(matcher, call.message);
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
  absl::InlinedVector<LinkId, 32> unary;
  for (const uint64_t id : ids) {
    const auto* call = static_cast<const Inquiry*>(dispatcher_.requests().Find(id));
    if (call != nullptr && !call->caller.provisional) unary.push_back(call->caller.stream);
  }
  parts_.streams.Prepare(unary);
}

void Calls::OnReply(Time now, Peer& matcher, wire::Reply& reply) {
  dispatcher_.OnHeard(now, matcher, reply.received(), Duration(reply.transit_us()));
  auto* call = static_cast<Inquiry*>(dispatcher_.requests().Find(reply.id()));
  const Duration waits = Duration(reply.transit_us()) + matcher.clock.waited() - matcher.clock.detour();
  const Duration below = std::max(matcher.queueing.Of(now, waits, matcher.loss), Duration::zero());
  if (call == nullptr || !call->answered()) {
    const Duration core_wait =
        Duration(reply.core_wait_us()) + parts_.mesh.network().CoreWait(now, matcher.clock.waited());
    admission_.OnReply(now, matcher.region, call != nullptr ? &call->claim : nullptr,
                       {below, std::min(core_wait, below)});
  }
  if (call == nullptr) return;
  if (reply.has_error()) return Reject(now, *call, reply.error());
  if (!reply.has_answer()) {
    using enum Dispatcher::Refused;
    const v1::Refusal::Reason stated = reply.refusal().reason();
    const bool full = stated == v1::Refusal::OVER_HARD_LIMIT;
    // Queues that a lack of processor time has built are no fault of the hosts' budget.
    if (reply.short_of_cores()) starved_cells_.Note(now, matcher);
    const bool starved =
        reply.short_of_cores() || (full && starved_cells_.Burden(now, matcher, parts_.mesh.peers())) ||
        call->claim.waited.whole + below > call->deadline / 3 || admission_.Level(now, matcher.region) >= 1;
    // Full hosts refuse at once. A request that has lost most of its time first has met a stall, and so
    // has one whose cell has only just said that it stalls, since that comes and goes from reply to reply.
    if (full &&
        (reply.under_limit() || starved_cells_.Has(now, matcher) || call->due - now < call->timeout / 3))
      call->stalled = true;
    const auto reason =
        starved && (full || stated == v1::Refusal::NO_TIME) ? v1::Refusal::OVERLOADED : stated;
    return dispatcher_.OnRefusal(now, matcher, reply.id(), reason,
                                 reply.provisional() ? kStillTrying : (full ? kBounced : kFinally),
                                 reply.casualties());
  }
  if (dispatcher_.OnAnswer(now, matcher, reply.id(), reply.provisional()) == nullptr) return;
  LeaveWindow(now, *call);
  wire::Message message;
  // With no memory to hold a baseline in, it is the final answer.
  std::optional<Charge> memory =
      reply.provisional() ? parts_.streams.ChargeFor(call->caller.stream, reply.answer()) : std::nullopt;
  if (!memory) {
    if (reply.provisional() && reply.answer().has_explanation())
      reply.mutable_answer()->mutable_explanation()->set_stop(v1::Explanation::PRESSURE);
    call->lane_time = Duration(reply.lane_us());
    const wire::Work& work = call->message.work();
    call->usage->answers += 1;
    call->usage->lane_seconds += Seconds(call->lane_time);
    if (std::cmp_less(reply.depth(), work.gain_size()))
      call->usage->worth += std::max(TrueWorth(work, static_cast<int>(reply.depth())), 0.F);
    message.mutable_response()->set_allocated_answer(reply.release_answer());
    return Respond(now, static_cast<Inquiry&>(*dispatcher_.Close(*call)), std::move(message));
  }
  if (call->caller.provisional) {
    *message.mutable_response()->mutable_answer() = reply.answer();
    message.mutable_response()->set_provisional(true);
    Respond(now, *call, std::move(message));
  }
  call->baseline.reset(reply.release_answer());
  call->baseline_memory = *std::move(memory);
}

void Calls::Finish(Time now, OpenRequest& request) {
  auto& call = static_cast<Inquiry&>(request);
  wire::Message message;
  if (call.baseline) {
    v1::Answer& answer = *message.mutable_response()->mutable_answer() = *call.baseline;
    if (answer.has_explanation()) answer.mutable_explanation()->set_stop(v1::Explanation::FAILURE);
    return Respond(now, call, std::move(message));
  }
  if (call.message.has_work() && !snapshot_->pipelines().WithId(call.product)) {
    message.mutable_response()->set_error(UnknownProduct(call.message.work().request().product()));
    return Respond(now, call, std::move(message));
  }
  CellMap& map = cells(now);
  if (call.reason == v1::Refusal::NO_TIME && map.serving(map.HoldersOf(call.product)) == 0)
    call.reason = v1::Refusal::NO_HOST;
  const bool starved = call.claim.waited.whole > call.deadline / 3 || admission_.Level(now, map.home()) >= 1;
  if (call.reason == v1::Refusal::NO_TIME && starved) call.reason = v1::Refusal::OVERLOADED;
  LeaveWindow(now, call, /*missed=*/call.reason == v1::Refusal::OVERLOADED);
  v1::Refusal& refusal = *message.mutable_response()->mutable_refusal();
  refusal.set_queues_full(call.reason == v1::Refusal::OVER_HARD_LIMIT && call.stalled);
  refusal.set_reason(refusal.queues_full() ? v1::Refusal::NO_TIME : call.reason);
  refusal.set_region(call.region >= 0 ? snapshot_->policy().regions(call.region).name() : region_);
  refusal.set_gateway_cut_off(map.CutOff());
  if (call.caller.provisional) message.mutable_response()->set_casualties(call.own_casualties);
  Respond(now, call, std::move(message));
}

void Calls::Reject(Time now, Inquiry& call, std::string error) {
  wire::Message message;
  message.mutable_response()->set_error(std::move(error));
  Respond(now, static_cast<Inquiry&>(*dispatcher_.Close(call)), std::move(message));
}

void Calls::Cancel(Time now, uint64_t id) {
  OpenRequest* request = dispatcher_.requests().Find(id);
  if (request == nullptr) return;
  const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(*request);
  auto& call = static_cast<Inquiry&>(*closed);
  LeaveWindow(now, call);
  wire::Message message;
  message.mutable_response()->set_error("cancelled");
  parts_.streams.Respond(now, call.caller, !call.baseline, std::move(message));
}

void Calls::Respond(Time now, Inquiry& call, wire::Message&& message) {
  LeaveWindow(now, call);
  v1::RankResponse& response = *message.mutable_response();
  if (response.has_answer())
    parts_.estimators.OnAnswer(call.product, call.message.work(), *response.mutable_answer(),
                               response.provisional());
  if (!response.provisional() && (!response.has_refusal() || !call.refused_before))
    parts_.tally.OnResponse(call.product, response, now - call.arrived, dispatcher_.deadline());
  if (response.answer().has_explanation())
    response.mutable_answer()->mutable_explanation()->set_gateway_ms(Millis(now - call.arrived));
  if (call.ticket.step != 0 && !response.provisional())
    parts_.estimators.OnCounted(call.product, call.ticket, call.message.work(), response,
                                {now - call.arrived, call.lane_time});
  response.set_product_deadline_us(call.told_deadline.count());
  parts_.streams.Respond(now, call.caller, !call.baseline, std::move(message));
}

}  // namespace tariff
