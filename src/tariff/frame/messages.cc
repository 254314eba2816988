#include "tariff/frame/messages.h"

#include "tariff/frame/host_load.h"
#include "tariff/frame/public_api.h"

namespace tariff::frame {
namespace {

// The candidates stay unparsed, and are left to the caller.
void PutRequest(Request view, v1::RankRequest& request) {
  view.candidates.reset();
  Fill(view, request).IgnoreError();
}

void Put(const Call& from, wire::Message& message) {
  v1::RankRequest& call = *message.mutable_call();
  PutRequest(from.request, call);
  if (from.request.candidates) {
    v1::RankRequest::GetReflection()
        ->MutableUnknownFields(&call)
        ->AddLengthDelimited(v1::RankRequest::kCandidatesFieldNumber)
        ->assign(*from.request.candidates);
  }
  call.set_tag(from.attempt.id);
  call.set_copy_key(from.attempt.key);
  if (from.stamped) call.set_sent_us(Stamp(from.attempt.sent_at));
  if (from.timed) call.set_time_left_us(from.attempt.time_left.count());
  call.set_margin_us(from.attempt.margin.count());
  call.set_grace_us(from.attempt.grace.count());
  call.set_casualties(from.attempt.casualties);
  call.set_duplicate(from.attempt.retry);
  call.set_may_bounce(from.attempt.may_bounce);
  call.set_refused_before(from.refused_before);
  call.set_provisional(from.provisional);
  message.set_waited_us(from.waited.count());
  if (from.unread) message.set_unread_us(from.unread->count());
}

void Put(const Response& from, wire::Message& message) { Fill(from, *message.mutable_response()); }

void Put(const Cancel& from, wire::Message& message) {
  message.mutable_cancel()->set_id(from.id);
  message.mutable_cancel()->set_key(from.key);
}

void PutTerms(const Terms& terms, wire::Work& work) {
  work.set_price(terms.price.amount);
  work.set_horizon(terms.horizon);
  if (terms.fixed_depth) work.set_fixed_depth(*terms.fixed_depth);
  if (terms.hold_after) work.set_hold_after_us(terms.hold_after->count());
  work.set_trial(terms.trial);
  if (terms.handoff) {
    work.mutable_handoff()->set_reserved_us(terms.handoff->reserved.count());
    work.mutable_handoff()->mutable_worth()->Assign(terms.handoff->worth.begin(), terms.handoff->worth.end());
  }
  work.mutable_warm_chance()->Assign(terms.warm_chance.begin(), terms.warm_chance.end());
  work.mutable_later_worth()->Assign(terms.later_worth.begin(), terms.later_worth.end());
}

void Put(const Work& from, wire::Message& message) {
  wire::Work& work = *message.mutable_work();
  work.set_id(from.attempt.id);
  work.set_key(from.attempt.key);
  work.set_sent_us(Stamp(from.attempt.sent_at));
  work.set_time_left_us(from.attempt.time_left.count());
  work.set_margin_us(from.attempt.margin.count());
  work.set_grace_us(from.attempt.grace.count());
  work.set_casualties(from.attempt.casualties);
  work.set_retry(from.attempt.retry);
  work.set_may_bounce(from.attempt.may_bounce);
  work.set_layout(from.bid.layout);
  work.set_value(from.bid.value);
  work.set_blind(from.bid.blind);
  if (from.bid.study) *work.mutable_study() = *from.bid.study;
  if (from.bid.model != 0) work.mutable_study()->set_model(from.bid.model);
  if (from.bid.propensity) work.mutable_study()->set_propensity(*from.bid.propensity);
  work.mutable_gain()->Assign(from.bid.gain.begin(), from.bid.gain.end());
  work.mutable_item_cost_us()->Assign(from.bid.item_cost_us.begin(), from.bid.item_cost_us.end());
  work.set_entry_region(from.entry.region);
  work.set_segment(from.entry.segment);
  work.set_entry_time_left_us(from.entry.time_left.count());
  work.set_turnout(from.entry.turnout);
  work.set_baseline_only(from.entry.baseline_only);
  work.set_affinity(from.entry.affinity);
  if (!from.entry.tenant.empty()) work.set_tenant(std::string(from.entry.tenant));
  PutTerms(from.terms, work);
  if (from.tail->has_sublease()) *work.mutable_sublease() = from.tail->sublease();
  if (from.tail->has_resume()) *work.mutable_resume() = from.tail->resume();
  if (!from.payload_key.empty()) work.set_payload_key(std::string(from.payload_key));
  v1::RankRequest& request = *work.mutable_request();
  PutRequest(from.request, request);
  if (from.entry.short_timeout) request.set_time_left_us(from.entry.short_timeout->count());
  if (from.request.candidates) {
    work.set_candidates_bytes(from.request.candidates->size());
    request.mutable_payload()->append(*from.request.candidates);
  }
}

void Put(const Reply& from, wire::Message& message) {
  wire::Reply& reply = *message.mutable_reply();
  reply.set_id(from.id);
  reply.set_sent_us(Stamp(from.sent_at));
  reply.set_received(from.received);
  reply.set_transit_us(from.queueing_delay.count());
  reply.set_core_wait_us(from.core_wait.count());
  if (from.lane_time) reply.set_lane_us(from.lane_time->count());
  reply.set_provisional(from.provisional);
  reply.set_empty(from.empty);
  reply.set_depth(from.depth);
  reply.mutable_warm_cost()->Assign(from.warm_cost.begin(), from.warm_cost.end());
  *reply.mutable_overages() = from.tail->overages();
  if (from.tail->has_resume()) *reply.mutable_resume() = from.tail->resume();
  if (!from.tail->warning().empty()) reply.set_warning(from.tail->warning());
  if (from.load) Fill(*from.load, *reply.mutable_load());
  if (from.outcome.answer) Fill(*from.outcome.answer, *reply.mutable_answer());
  if (from.outcome.error) reply.set_error(std::string(*from.outcome.error));
  if (const std::optional<Refusal>& refusal = from.outcome.refusal) {
    Fill(*refusal, *reply.mutable_refusal());
    reply.set_casualties(refusal->casualties);
    reply.set_short_of_cores(refusal->short_of_cores);
    reply.set_under_limit(refusal->under_limit);
  }
}

Bid BidOf(const wire::Work& work) {
  Bid bid{.layout = work.layout(), .value = work.value(), .blind = work.blind()};
  if (work.has_study()) bid.study.Edit() = work.study();
  bid.model = work.study().model();
  if (work.study().has_propensity()) bid.propensity = work.study().propensity();
  bid.gain.assign(work.gain().begin(), work.gain().end());
  bid.item_cost_us.assign(work.item_cost_us().begin(), work.item_cost_us().end());
  return bid;
}

Terms TermsOf(const wire::Work& work) {
  Terms terms{.price = {work.price()}, .horizon = work.horizon(), .trial = work.trial()};
  if (work.has_fixed_depth()) terms.fixed_depth = work.fixed_depth();
  if (work.has_hold_after_us()) terms.hold_after = Duration(work.hold_after_us());
  if (work.has_handoff()) {
    const auto& worth = work.handoff().worth();
    terms.handoff = {Duration(work.handoff().reserved_us()), std::vector<float>(worth.begin(), worth.end())};
  }
  terms.warm_chance.assign(work.warm_chance().begin(), work.warm_chance().end());
  terms.later_worth.assign(work.later_worth().begin(), work.later_worth().end());
  return terms;
}

}  // namespace

Work WorkOf(const wire::Work& work, std::string& scratch) {
  Work view{.attempt = {.id = work.id(),
                        .key = work.key(),
                        .sent_at = Time(Duration(work.sent_us())),
                        .time_left = Duration(work.time_left_us()),
                        .margin = Duration(work.margin_us()),
                        .grace = Duration(work.grace_us()),
                        .casualties = work.casualties(),
                        .retry = work.retry(),
                        .may_bounce = work.may_bounce()},
            .bid = BidOf(work),
            .entry = {.region = work.entry_region(),
                      .segment = work.segment(),
                      .time_left = Duration(work.entry_time_left_us()),
                      .turnout = work.turnout(),
                      .baseline_only = work.baseline_only(),
                      .affinity = work.affinity(),
                      .tenant = work.tenant()},
            .terms = TermsOf(work),
            .payload_key = work.payload_key(),
            .request = ViewOf(work.request(), scratch)};
  if (work.request().has_time_left_us()) view.entry.short_timeout = Duration(work.request().time_left_us());
  if (work.has_sublease()) *view.tail.Edit().mutable_sublease() = work.sublease();
  if (work.has_resume()) *view.tail.Edit().mutable_resume() = work.resume();
  if (std::string_view& payload = view.request.payload; work.has_candidates_bytes()) {
    view.request.candidates =
        payload.substr(payload.size() - std::min<size_t>(work.candidates_bytes(), payload.size()));
    payload.remove_suffix(view.request.candidates->size());
  }
  return view;
}

Reply ReplyOf(const wire::Reply& reply) {
  Reply view{.id = reply.id(),
             .sent_at = Time(Duration(reply.sent_us())),
             .received = reply.received(),
             .queueing_delay = Duration(reply.transit_us()),
             .core_wait = Duration(reply.core_wait_us()),
             .provisional = reply.provisional(),
             .empty = reply.empty(),
             .depth = reply.depth()};
  if (reply.has_lane_us()) view.lane_time = Duration(reply.lane_us());
  view.warm_cost.assign(reply.warm_cost().begin(), reply.warm_cost().end());
  if (!reply.overages().empty()) *view.tail.Edit().mutable_overages() = reply.overages();
  if (reply.has_resume()) *view.tail.Edit().mutable_resume() = reply.resume();
  if (!reply.warning().empty()) view.tail.Edit().set_warning(reply.warning());
  if (reply.has_load()) view.load = LoadOf(reply.load());
  if (reply.has_answer()) view.outcome.answer = ViewOf(reply.answer());
  if (reply.has_error()) view.outcome.error = reply.error();
  if (reply.has_refusal()) {
    view.outcome.refusal = {.reason = reply.refusal().reason(),
                            .casualties = reply.casualties(),
                            .short_of_cores = reply.short_of_cores(),
                            .under_limit = reply.under_limit(),
                            .gateway_cut_off = reply.refusal().gateway_cut_off(),
                            .queues_full = reply.refusal().queues_full(),
                            .region = reply.refusal().region()};
  }
  return view;
}

wire::Message ToMessage(AnyConst frame) {
  wire::Message message;
  std::visit([&](const auto* one) { Put(*one, message); }, frame);
  return message;
}

bool AsFrame(const wire::Message& message, absl::FunctionRef<void(Any)> use) {
  const auto give = [&](auto frame) {
    use(&frame);
    return true;
  };
  std::string scratch;
  if (message.has_work()) return give(WorkOf(message.work(), scratch));
  if (message.has_reply()) return give(ReplyOf(message.reply()));
  if (message.has_cancel()) return give(Cancel{message.cancel().id(), message.cancel().key()});
  if (message.has_response() && !message.response().has_pulse() && !message.response().has_reported())
    return give(ResponseOf(message.response()));
  if (!message.has_call() || message.call().ping() || message.call().has_report()) return false;
  Call call = CallOf(message.call(), scratch);
  call.waited = Duration(message.waited_us());
  if (message.has_unread_us()) call.unread = Duration(message.unread_us());
  return give(call);
}

}  // namespace tariff::frame
