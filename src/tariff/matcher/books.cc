#include "tariff/matcher/books.h"

#include <utility>

#include "tariff/economy/depth_names.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/public_api.h"
#include "tariff/frame/rejection.h"

namespace tariff {
namespace {

// The host may have a newer version, which numbers the depths otherwise.
std::optional<int> DepthOf(const Pipeline& pipeline, const frame::Work& work, const frame::Reply& reply) {
  const Catalog& catalog = pipeline.SeenBy(work.bid.study->candidate());
  const std::string_view name = reply.outcome.answer->depth;
  if (work.bid.study->candidate()) return catalog.FindDepth(Unmarked(name));
  const bool alike = reply.depth < catalog.depths().size() && catalog.depths()[reply.depth].name == name;
  return alike ? static_cast<int>(reply.depth) : catalog.FindDepth(name);
}

float InBaselines(const Order& order, Duration lane_time) {
  return Millis(lane_time) / std::max(order.match.baseline_cost.amount, 1e-3F);
}

bool AnyOverdrawn(std::span<const PoolView> pools) {
  return std::ranges::any_of(pools, [](const PoolView& pool) {
    return std::ranges::any_of(pool.hosts,
                               [](const HostView& host) { return host.usable && host.overdrawn; });
  });
}

}  // namespace

void Books::Adopt(const SnapshotPtr& snapshot, std::optional<int> region) {
  snapshot_ = snapshot;
  region_ = region;
  ++page_;
  demand_.Adopt(*snapshot);
  const auto open = [](const PipelinePtr& pipeline) {
    return Account{.pipeline = pipeline,
                   .answers_by_depth = std::vector<uint32_t>(pipeline->catalog().depth_count())};
  };
  last_account_.Forget();
  accounts_.Adopt(snapshot->pipelines(), open, [&](Account& account, const PipelinePtr& pipeline) {
    if (std::exchange(account.pipeline, pipeline)->id() == pipeline->id()) return;
    account.latencies = std::exchange(account, open(pipeline)).latencies;
  });
}

bool Books::Brief(const Order& order) const { return order.work.entry.time_left < rhythm().patience; }

bool Books::Hopeless(Time now, const Catalog& catalog, const Order& order, std::span<const PoolView> pools,
                     std::span<const Stock> stocks) const {
  const frame::Work& work = order.work;
  for (const Stock& stock : stocks) {
    const Compute cost = stock.BaselineCost(catalog, work);
    for (const HostView& host : pools[stock.pool].hosts) {
      if (host.RunMs(cost) <= kMostTimeForBaseline * Millis(order.due - now)) return false;
    }
  }
  return !stocks.empty();
}

void Books::OnOrder(Time now, Order& order, std::span<const PoolView> pools, std::span<const Stock> stocks) {
  frame::Work& work = order.work;
  Account* account = AccountOf(order);
  if (account == nullptr) return;
  const Catalog& catalog = account->pipeline->catalog();
  Conform(catalog, work.bid, work.terms.fixed_depth);
  if (!catalog.states_quality()) KeepToOneUnit(now, *account, work);
  if (config_.on_decision && sampling_.Next() < snapshot_->policy().sample_share()) {
    wire::Study& study = work.bid.study.Edit();
    study.set_logged(true);
    study.set_measure(true);
    study.set_explained_for_log(!work.request.explain);
    work.request.explain = true;
  }
  order.layout = work.bid.layout;
  order.logged = work.bid.study->logged();
  if (!Hopeless(now, catalog, order, pools, stocks)) {
    needs_.OnRequest(now, *account->pipeline, work);
    order.needed_at = now;
  }
  if ((order.needed_at || !Brief(order)) && !work.attempt.retry) {
    demand_.Add(*account->pipeline, work);
    order.page = page_;
  }
  if (work.entry.turnout && !work.attempt.retry && region_ && std::cmp_equal(work.entry.region, *region_)) {
    turnout_.Add(now);
  }
}

void Books::KeepToOneUnit(Time now, Account& account, frame::Work& work) {
  const wire::Study& study = *work.bid.study;
  if (study.holdout() || study.has_explored_depth()) return;
  account.real_gains.Update(now, account.pipeline->catalog());
  if (!work.bid.blind || work.bid.model != 0) {
    if (!study.partial()) account.real_gains.Add(work.bid.gain, ~DepthSet{0});
    return;
  }
  std::ranges::copy(account.real_gains.Mean(), work.bid.gain.begin());
  KeepToArm(*account.pipeline, work.bid);
}

// The host knows neither the pin nor the shares.
v1::Explanation::Stop Books::WhyOnlyTheBaseline(const Order& order) const {
  const PipelinePtr& pipeline = snapshot_->pipelines().WithId(order.product);
  if (pipeline && pipeline->pinned_depth() == kBaseline) return v1::Explanation::PINNED;
  if (order.over_share) return v1::Explanation::SHARE;
  return order.work.entry.baseline_only ? v1::Explanation::PRESSURE : v1::Explanation::DEADLINE;
}

void Books::Explain(Time now, const Order& order, frame::Answer& answer) const {
  const frame::Work& work = order.work;
  v1::Explanation& explanation = *answer.tail.Edit().mutable_explanation();
  explanation.set_matcher_ms(Millis(now - order.started));
  explanation.set_earlier_ms(Millis(order.matched_at - order.started));
  // The host may have begun the request for an earlier attempt, whose time the hops above count already.
  explanation.set_host_ms(std::min<float>(explanation.host_ms(), Millis(now - order.matched_at)));
  if (work.terms.fixed_depth == kBaseline) explanation.set_stop(WhyOnlyTheBaseline(order));
  if (order.match.lacks_the_best && explanation.stop() == v1::Explanation::DEEPEST)
    explanation.set_stop(v1::Explanation::PLACEMENT);
  if (!region_) return;
  const std::string_view name = answer.host;
  const std::string_view hardware = name.substr(name.find('/') + 1, name.rfind('/') - name.find('/') - 1);
  const wire::Plan::Region& plan = snapshot_->plan().regions(*region_);
  explanation.set_cell(config_.cell.empty() ? config_.name : config_.cell);
  explanation.set_plan_price(
      static_cast<float>(plan.class_prices(snapshot_->FindClass(hardware).value_or(0))));
}

void Books::OnAnswer(Time now, Order& order, frame::Reply& reply) {
  frame::Answer& answer = *reply.outcome.answer;
  const frame::Work& work = order.work;
  Account* account = AccountOf(order);
  const Catalog* catalog = account != nullptr && account->pipeline->id() == order.layout
                               ? &account->pipeline->SeenBy(work.bid.study->candidate())
                               : nullptr;
  if (order.match.shadow_depth && catalog != nullptr)
    answer.tail.Edit().set_shadow_depth(catalog->depths()[*order.match.shadow_depth].name);
  if (answer.tail && answer.tail->has_explanation()) Explain(now, order, answer);
  answered_at_ = now;
  if (!reply.provisional) ++answers_;
  if (!reply.provisional && account != nullptr) account->latencies.Add(now - order.started);
  if (const auto depth = catalog != nullptr && !reply.provisional ? DepthOf(*account->pipeline, work, reply)
                                                                  : std::nullopt) {
    ++account->answers_by_depth[*depth];
    if (!frame::IsRejection(reply)) account->worth += TrueWorth(work.bid, *depth);
    account->lane_time += reply.lane_time.value_or(Duration{});
    market_.OnAnswer(now, order.match, *depth, now - order.matched_at);
    if (order.logged && config_.on_decision) {
      v1::Answer logged;
      frame::Fill(answer, logged);
      if (work.bid.study->candidate()) UnmarkNames(logged);
      config_.on_decision({account->pipeline->catalog(), work, logged});
    }
  }
  // The host may have joined this copy with one that another matcher logs.
  if (answer.tail && answer.tail->has_explanation() &&
      (work.bid.study->explained_for_log() || !work.request.explain))
    answer.tail.Edit().clear_explanation();
}

void Books::TakeBackDemand(Order& order) {
  const uint64_t page = std::exchange(order.page, 0);
  frame::Work& work = order.work;
  if (page == page_) {
    // As it was counted.
    work.attempt.margin = order.margin;
    demand_.TakeBack(*snapshot_->pipelines().WithId(order.product), work);
  } else if (page != 0) {
    demand_.Discount(order.product, work);
  }
}

void Books::TakeOutOfPrices(Order& order) {
  if (const auto counted = std::exchange(order.counted, std::nullopt))
    market_.OnRejection(counted->pool, counted->sample);
}

void Books::TakeBackNeed(Order& order) {
  if (const std::optional<Time> counted = std::exchange(order.needed_at, std::nullopt))
    needs_.TakeBack(*counted, order.product, order.work, 1 - std::min(order.ran, 1.F));
}

void Books::TakeBackUnrun(Order& order) {
  TakeBackNeed(order);
  if (order.page == 0) return;
  ran_ += std::min(order.ran, 1.F);
  if (ran_ < 1) return TakeBackDemand(order);
  ran_ -= 1;
}

void Books::OnRankerFailure(Order& order, const frame::Reply& reply) {
  // An older host does not say.
  order.ran += reply.lane_time ? InBaselines(order, *reply.lane_time) : 1;
  TakeOutOfPrices(order);
}

void Books::OnRejection(Order& order, const frame::Reply& reply) {
  OnRankerFailure(order, reply);
  TakeBackUnrun(order);
}

bool Books::OnCancel(Time now, Order& order) {
  // One that is cancelled later may have waited for a lane, or have lost to a copy, which is not counted.
  const bool unrun = !order.replied && now < order.started + rhythm().pulse;
  const bool cut_short = order.answered() && now < order.matched_at + rhythm().patience;
  if (unrun) {
    order.ran += InBaselines(order, now - order.started);
    TakeBackUnrun(order);
  }
  if (unrun || cut_short) TakeOutOfPrices(order);
  return unrun || cut_short;
}

void Books::OnUnanswered(Time now, Order& order, std::span<const PoolView> pools) {
  if (order.reason == v1::Refusal::OVER_SHARE) {
    TakeBackNeed(order);
    return TakeBackDemand(order);
  }
  // A cell that answers nothing may be at fault itself. Another then serves it, and does not count it.
  if (now >= answered_at_ + kWindow) return;
  if (IsRankers(order.reason)) {
    // A host that has died or hung on it states no lane time.
    if (order.own_casualties == 0) TakeBackUnrun(order);
  } else if (Brief(order) && !order.may_bounce && !AnyOverdrawn(pools)) {
    // Any queue is too long for it, so only the hosts can tell whether they lack allowance.
    TakeBackDemand(order);
  }
}

void Books::OnRefusal(const Order& order, v1::Refusal::Reason reason) {
  ++refusals_;
  const frame::Work& work = order.work;
  if (!work.bid.study->logged() || !config_.on_decision) return;
  if (const PipelinePtr& pipeline = snapshot_->pipelines().WithId(order.product))
    config_.on_decision({pipeline->catalog(), work, v1::Answer::default_instance(), reason});
}

void Books::Flush(Duration period, wire::CellReport& report) {
  report.set_layout(snapshot_->pipelines().all().front()->id());
  report.set_refusals(static_cast<uint32_t>(refusals_ - std::exchange(refusals_reported_, refusals_)));
  ++page_;
  demand_.Flush(period, report);
  for (wire::ProductReport& turn : *report.mutable_products()) {
    Account& account = *accounts_.Find(ProductId{turn.product()});
    for (uint32_t& count : account.answers_by_depth) turn.add_answers(std::exchange(count, 0));
    turn.set_worth(static_cast<float>(std::exchange(account.worth, 0)));
    turn.set_lane_ms(Millis(std::exchange(account.lane_time, {})));
    if (accounts_.size() == 1) *report.mutable_answers() = turn.answers();
  }
}

void Books::Collect(MetricSink& sink) const {
  sink.Counter("tariff_matcher_answers_total", "Final answers.", static_cast<double>(answers_));
  sink.Counter("tariff_matcher_refusals_total", "Requests handed back to a gateway.",
               static_cast<double>(refusals_));
  accounts_.ForEach([&](const Account& account, const Pipeline& pipeline) {
    account.latencies.Collect(sink, "tariff_matcher_latency_seconds",
                              "From reading a request to its final answer.", pipeline.name());
  });
}

}  // namespace tariff
