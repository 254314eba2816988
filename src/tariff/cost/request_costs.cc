#include "tariff/cost/request_costs.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <memory>

#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

constexpr Compute kShortCall{3};
constexpr float kFixedParts = 8;
// How much lane time the estimate of a request's cost counts for against its measured calls.
constexpr Compute kEstimateWeight{0.2F};
constexpr Compute kLeastMeasured{1e-4F};
// A call that surely scored this share of its items is taken to have scored them all.
constexpr float kNearlyAll = 0.75F;
// A call's fixed part is known only to about this, or to this share of it.
constexpr Compute kTimingError{0.2F};
constexpr float kFixedError = 0.15F;
// A probe bears out its plan if an item takes at most this many times as long.
constexpr float kTolerated = 2;
// A call that a request has time for this often is cheap to repeat.
constexpr int kRepeatsADeadline = 16;

}  // namespace

Compute RequestCosts::ShortCall(Compute fixed) { return kShortCall + fixed * kFixedParts; }

RequestCosts::RequestCosts(const Pipeline& pipeline, const frame::Work& work, const Pace& pace)
    : pipeline_(&pipeline), callers_costs_(work.bid.study && work.bid.study->cost_source() != 0) {
  if (callers_costs_ || work.terms.trial) source_ = Probes::SourceOf(work.bid, work.request.surface);
  const std::span<const ScorerKey> keys = pace.keys().first(catalog().scorer_count());
  const float* const cost_us = work.bid.item_cost_us.data();
  for (size_t scorer = 0; scorer < keys.size(); ++scorer) {
    Line& line = *std::construct_at(&lines_[scorer]);
    line.key = keys[scorer];
    line.estimate = {cost_us[scorer] * 1e-3F};
  }
  if (work.bid.study || !work.terms.warm_chance.empty()) {
    ReadStudy(*work.bid.study, work.terms.warm_chance);
    Reprice(pace);
    return;
  }
  for (int scorer = 0; scorer < std::ssize(keys); ++scorer) {
    const Pace::Quote& quote = pace.QuoteOf(keys[scorer]);
    PriceCalls(scorer, quote, 1);
    PriceItems(scorer, pace, quote, 1);
  }
  BoundBaseline();
}

void RequestCosts::ReadStudy(const wire::Study& study, std::span<const float> warm_chance) {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    Line& line = lines_[scorer];
    if (scorer < study.usual_cost_us_size() && study.usual_cost_us(scorer) > 0)
      line.usual = {std::min(study.usual_cost_us(scorer), kMaxItemCostUs) * 1e-3F};
    if (scorer < study.stated_cost_size() && study.stated_cost(scorer) > 0)
      line.statement = study.stated_cost(scorer);
    if (scorer < std::ssize(warm_chance) && warm_chance[scorer] > 0)
      line.warm_chance = std::min(warm_chance[scorer], 1.F);
    line.prior = Has(study.probed_scorers(), scorer);
    if (Has(study.timed_scorers(), scorer)) line.next = Next::kTimed;
    line.disputed = line.prior && line.usual > Compute{};
    if (line.prior) line.next = Next::kProbe;
    probes_ = probes_ || line.prior;
  }
}

inline void RequestCosts::PriceCalls(int scorer, const Pace::Quote& quote, float discount) {
  plan_.call[scorer] = quote.planned_share_of_fixed * discount;
  plan_.full_call[scorer] = quote.planned_full_call * discount;
}

inline void RequestCosts::PriceItems(int scorer, const Pace& pace, const Pace::Quote& quote, float discount) {
  Line& line = lines_[scorer];
  line.pace = quote.of;
  line.bounds = quote.bounds ? *quote.bounds
                             : pace.BoundsOf(line.key, line.estimate * (Doubted(scorer) ? discount : 1));
  plan_.item[scorer] = line.estimate * quote.planned_of * discount;
}

void RequestCosts::LimitCalls(int batch_items, const Pace& pace) {
  plan_.least_batch_items = batch_items;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    plan_.batch_items[scorer] = pace.BatchItems(lines_[scorer].key, batch_items);
    plan_.least_batch_items = std::min(plan_.least_batch_items, plan_.batch_items[scorer]);
  }
}

void RequestCosts::Reprice(const Pace& pace) {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    Line& line = lines_[scorer];
    const Pace::Quote& quote = pace.QuoteOf(line.key);
    PriceCalls(scorer, quote, line.discount);
    if (line.next == Next::kProbe) line.short_call = ShortCall(pace.Fixed(line.key));
    // A call that it shared has shown nothing of its own cost.
    if (Tried(scorer) && (line.timed || Awaited(scorer))) continue;
    PriceItems(scorer, pace, quote, line.discount);
    // The other bounds allow for a list of unknown length.
    if (line.trial > Compute{} && !line.bounds.declared)
      line.bounds = {.item = line.trial, .worst_seen = line.bounds.worst_seen};
    if (line.warm_chance == 0) continue;
    const float share = std::lerp(1.F, pace.Warm(line.key).share(), line.warm_chance);
    plan_.item[scorer] = plan_.item[scorer] * share;
    if (line.warm) line.pace *= share;
  }
  BoundBaseline();
}

// A figure by which no baseline could be on time is a mistake, and would leave calls too thin to keep up.
void RequestCosts::BoundBaseline() {
  for (const Stage& stage : catalog().depths()[kBaseline].stages) {
    Pace::Bounds& bounds = lines_[stage.scorer].bounds;
    if (bounds.declared || bounds.item == Compute{}) continue;
    bounds.item = std::min(bounds.item, {Millis(pipeline_->deadline()) / static_cast<float>(stage.items)});
  }
}

UnitCosts RequestCosts::Forecast() const {
  UnitCosts forecast = plan_;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (Tried(scorer)) continue;
    for (auto* costs : {&forecast.item, &forecast.call, &forecast.full_call})
      (*costs)[scorer] = (*costs)[scorer] / lines_[scorer].discount;
  }
  return forecast;
}

// A baseline in a shared call is never timed. If the policy overstates it, calls that were packed by that
// figure would hold too few to keep up, for good.
Compute RequestCosts::ItemOfFullList(int scorer, bool optional) const {
  const Pace::Bounds& bounds = lines_[scorer].bounds;
  return optional || !plan_.shared() ? bounds.of_full_list : bounds.of_dearest_list;
}

Compute RequestCosts::ItemCost(int scorer, bool optional) const {
  const Line& line = lines_[scorer];
  const Compute forecast = Tried(scorer) ? plan_.item[scorer] : line.estimate * line.pace;
  if (line.timed) return forecast;
  // That makes for a short call, and must not make an item too long for the meter.
  return std::max({forecast, line.most, std::min(ItemOfFullList(scorer, optional), kShortCall)});
}

RequestCosts::Sizing RequestCosts::SizingOf(int scorer, bool optional) const {
  const Line& line = lines_[scorer];
  const Compute item = ItemCost(scorer, optional);
  Sizing sizing{item, item, item, std::numeric_limits<float>::infinity(), Awaited(scorer)};
  if (!line.timed || plan_.shared() || line.bounds.declared) sizing.bound = std::max(item, line.bounds.item);
  // Optional work is already sized by a full list.
  if (!line.timed)
    sizing.worst = std::max({item, line.bounds.worst_seen, optional ? item : line.bounds.worst_of_full_list});
  if (!line.timed) sizing.bound = std::max(sizing.bound, line.usual * line.pace);
  // A statement up to this is not put to the meter, though a full window has no room for it.
  if (AwaitsProbe(scorer)) sizing.bound = std::max(sizing.bound, kShortCall);
  // The statement is the item's bound. As its mean it would need room for ten times as much.
  if (Doubted(scorer) && !Tried(scorer)) sizing.item = sizing.worst = std::min(item, kShortCall);
  if (line.next == Next::kProbe)
    sizing.most_items = Tried(scorer) ? std::max(line.short_call / item, 1.F) : 1;
  // A full list's items may cost more than they are metered by, so one goes ahead.
  if (!Tried(scorer) && ItemOfFullList(scorer, optional) > item) {
    sizing.most_items = 1;
    sizing.alone = true;
  }
  return sizing;
}

// A gateway applies what is reported to lists of any length. If few items came back, or the call was mostly
// its fixed part, an item's cost is known only to lie between two bounds, and a forecast moves no further
// than to the nearer one.
std::optional<Compute> RequestCosts::Interpret(const Scored& call, const Timing& timing) {
  Line& line = lines_[call.scorer];
  const auto scored = static_cast<float>(call.items);
  const bool few = callers_costs_ && timing.fewest_items < scored * kNearlyAll;
  const Compute planned = plan_.item[call.scorer];
  const Compute at_least = timing.items_took / scored;
  const Compute at_most = Compute{Millis(call.took)} / (few ? timing.fewest_items : scored);
  const Compute error = callers_costs_ ? (at_most - at_least) * kFixedError : Compute{};
  Compute each = few ? std::max(at_least, std::min(planned, at_most))
                     : std::clamp(planned, at_least - error, at_least + error);
  if (line.next == Next::kProbe) {
    const Compute before = std::exchange(line.last_probed, at_most);
    const bool repeats = std::exchange(line.doubted, {}) > Compute{};
    line.most = at_most;
    // A call that is brief, or mostly its fixed part, shows little. But no longer one can follow the end of a
    // list, so there it is enough that this one favours the plan.
    const bool shown = few ? timing.items_took < planned * timing.fewest_items * kTolerated + kTimingError
                           : at_least * 2 >= at_most && timing.items_took * 2 >= kShortCall;
    if (!shown && at_most > planned * kTolerated && !call.last) return std::nullopt;
    // Divided among a few items, one stall would make them seem too dear ever to run again. It only adds
    // time, so the quicker of two calls counts.
    const Compute stated = Stated(call.scorer) * line.pace;
    const bool as_stated = each <= stated * kTolerated && stated <= each * kTolerated;
    if (each > planned * kTolerated && !as_stated && call.took * kRepeatsADeadline < pipeline_->deadline()) {
      if (!repeats && !call.last) {
        line.doubted = each;
        return std::nullopt;
      }
      if (before > Compute{}) each = std::min(each, before);
    }
  }
  line.next = Next::kAnyCall;
  // Bounds that only fail to refute a forecast are no news, unless it was a prior.
  if (few && each == planned && !line.prior) return std::nullopt;
  return few || callers_costs_ ? each * scored : timing.items_took;
}

bool RequestCosts::SetWarm(int scorer, bool warm) {
  Line& line = lines_[scorer];
  line.warm = warm;
  any_warm_ = any_warm_ || warm;
  return std::exchange(line.warm_chance, warm ? 1 : 0) > 0 || warm;
}

ScorerSet RequestCosts::Warmed(const Pace& pace) const {
  ScorerSet scorers = 0;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (Tried(scorer) && pace.Warm(key(scorer)).ever_warm()) scorers |= ScorerSet{1} << scorer;
  }
  return scorers;
}

void RequestCosts::ReportWarmth(const Pace& pace, frame::Reply& reply) const {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer)
    reply.warm_cost.push_back(Warm(scorer) ? pace.Warm(key(scorer)).share() : 0);
}

bool RequestCosts::OnCall(const Scored& call) {
  Line& line = lines_[call.scorer];
  line.spent += call.took;
  if (call.items == 0) return false;
  std::optional<Compute> items_took;
  if (call.timing) {
    const bool plain = !callers_costs_ && line.next == Next::kAnyCall;
    items_took = plain ? call.timing->items_took : Interpret(call, *call.timing);
  }
  const Compute took = items_took.value_or(Compute{});
  const Compute each = took / static_cast<float>(call.items);
  Compute& planned = plan_.item[call.scorer];
  const bool first = items_took && !std::exchange(line.timed, true);
  if (first) line.borne_out = each <= planned * kTolerated;
  // A request's first items tell what the rest of them cost better than any estimate does.
  line.measured += std::max(took, kLeastMeasured);
  planned += (each - planned) * (took / (line.measured + kEstimateWeight));
  return first && line.prior && line.borne_out;
}

void RequestCosts::OnOverdue(Duration ran) {
  Line& line = lines_[last_taken_.scorer];
  if (line.next != Next::kProbe || Compute{Millis(ran)} < line.short_call * kTolerated) return;
  plan_.item[last_taken_.scorer] = Compute{Millis(ran)} / static_cast<float>(last_taken_.items);
  line.measured += Compute{Millis(ran)};
  line.timed = true;
}

void RequestCosts::Report(v1::Measured& measured, bool in_full) const {
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    const bool known = callers_costs_ ? lines_[scorer].timed : Tried(scorer);
    const Compute item = known ? plan_.item[scorer] : lines_[scorer].doubted;
    measured.add_item_cost_us(item.amount / lines_[scorer].pace * 1e3F);
    if (!in_full) continue;
    measured.add_pace(lines_[scorer].pace);
    measured.add_call_us(plan_.call[scorer].amount / lines_[scorer].discount * 1e3F);
  }
}

bool RequestCosts::ShowsUnit() const {
  const Line& first = lines_[first_scorer()];
  return !first.prior || first.timed;
}

Compute RequestCosts::Stated(int scorer) const {
  const Line& first = lines_[first_scorer()];
  const Compute shown = plan_.item[first_scorer()] / first.discount / first.pace;
  const Compute unit = ShowsUnit() && first.statement > 0 ? shown / first.statement : Compute{1e-3F};
  return std::min(unit * lines_[scorer].statement, Compute{kMaxItemCostUs * 1e-3F});
}

bool RequestCosts::MeterStatements(DepthSet allowed, bool past_first, FindRoom find_room) {
  bool changed = false;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    Line& line = lines_[scorer];
    if (!AwaitsProbe(scorer) || line.metered || (scorer != first_scorer() && !ShowsUnit() && !past_first))
      continue;
    line.metered = true;
    const Compute stated = line.usual > Compute{} ? line.usual : Stated(scorer);
    const Compute item = stated * line.pace;
    line.usual = {};
    if (item <= std::max(line.estimate * line.pace, kShortCall)) continue;
    if (!InBaseline(scorer) && (catalog().Using(scorer) & allowed) == 0) continue;
    const Room room = find_room(scorer, item);
    if (room != Room::kHeld) line.most = item;
    if (room == Room::kNone) line.estimate = stated;
    changed = true;
  }
  return changed;
}

bool RequestCosts::StatesThePrior(int scorer) const {
  const Line& line = lines_[scorer];
  const float times = line.statement > 0 ? Stated(scorer) / line.estimate : 1;
  return !line.disputed && times <= kTolerated && times >= 1 / kTolerated;
}

void RequestCosts::Trust(int scorer, bool timed) {
  Line& line = lines_[scorer];
  if (std::exchange(line.prior, false)) line.most = line.usual = {};
  line.next = timed ? Next::kTimed : Next::kAnyCall;
}

// Statements are alike within a factor of four, which is well within what the meter leaves room for.
Probes::Figure RequestCosts::PriorOf(int scorer) const {
  const Line& line = lines_[scorer];
  const auto size = static_cast<uint8_t>(line.statement > 0 ? std::ilogb(line.statement) | 1 : 0);
  return {(line.disputed ? source_ : source_ >> 32 << 32) ^ size, line.key};
}

void RequestCosts::Discount(int scorer, float share) {
  Line& line = lines_[scorer];
  line.discount = share;
  probes_ = true;
  // Only its gateway can mend a caller's figure, and only a call of its own shows that.
  if (callers_costs_ && InBaseline(scorer)) line.next = Next::kProbe;
}

Probes::Figure RequestCosts::DebtorOf(int scorer) const {
  if (InBaseline(scorer)) return {source_, Probes::kWholeBaseline};
  return {lines_[scorer].prior ? source_ : Probes::kOwn, key(scorer)};
}

}  // namespace tariff
