#include "tariff/control/planner.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/budget/terms.h"
#include "tariff/control/sellers.h"
#include "tariff/control/solver.h"
#include "tariff/control/thinning.h"
#include "tariff/policy/lane_weights.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kShortestGap = 100ms;
// A solution takes about a millisecond for each pair of regions, and should leave most of the time free.
constexpr Duration kGapPerPair = 4ms;
// A census takes longer in a larger fleet, so it is rarer there.
constexpr Duration kGapPerMatcher{65};
// Between the steps towards one solution.
constexpr Duration kStepGap = 600ms;
// Among many sellers a solution takes about this much processor time for each bid. The next one waits for as
// long, up to kLongestGap, so that planning takes about one core.
constexpr Duration kGapPerBid{50};
// Changes in the mix of requests show only in a solution.
constexpr Duration kLongestGap = 2000ms;
// The first counts of demand are of part of a report's period, and from part of the fleet.
constexpr Duration kFirstCounts = 1000ms;
// Each version goes to every node. So each recent plan past the first few raises what the next must be worth,
// unless it answers a change of hosts or policy.
constexpr double kRecentSeconds = 4;
constexpr double kCalmPlans = 3;
constexpr double kInputMoved = 0.04;
constexpr Duration kModelsGap = std::chrono::seconds(10);

std::vector<double> InputsOf(const Snapshot& snapshot, const Headcount& census, const DemandTracker& demand) {
  std::vector<double> inputs = demand.Rates();
  // Levels are noisier than rates, so they count as moved at about a sixth more worth.
  for (const double level : demand.MeanLevels()) inputs.push_back(std::exp2(level / 8));
  for (const Seller& seller : census.supply.sellers) {
    inputs.push_back(seller.live_lanes);
    inputs.push_back(Slowness(snapshot, seller));
  }
  for (const Lot& lot : census.supply.lots) inputs.push_back(lot.live_lanes * lot.most);
  inputs.insert(inputs.end(), census.inputs.begin(), census.inputs.end());
  // Crews wait for this.
  inputs.push_back(census.supply.loads_settled ? 1 : 0);
  return inputs;
}

wire::State After(const Snapshot& snapshot) {
  wire::State next = snapshot.state();
  next.set_version(next.version() + 1);
  return next;
}

// A plan states wishes, which leases and subleases follow. It grants nothing, so it need wait for nobody.
// `allowances` is by lot. Returns whether they are worth a version.
bool SetWishes(const Supply& supply, const std::vector<double>& allowances, double reluctance,
               wire::State& next) {
  // Without a cap, wishes only tell a later cut where the hosts are, so this part of a region's may be wrong.
  constexpr double kRoughly = 0.2;
  std::vector wishes(next.policy().regions_size(), std::vector<double>(next.policy().classes_size()));
  for (size_t lot = 0; lot < supply.lots.size(); ++lot) {
    const Seller& seller = supply.sellers[supply.lots[lot].seller];
    wishes[seller.region][seller.hardware] += supply.lots[lot].live_lanes * allowances[lot];
  }
  const double tolerance = next.caps().empty() ? kRoughly : budget::kWorthSending * reluctance;
  bool changed = false;
  for (int index = 0; wire::Plan::Region & region : *next.mutable_plan()->mutable_regions()) {
    region.mutable_class_wishes()->Resize(next.policy().classes_size(), 0);
    region.clear_wish();
    double moved = 0;
    for (int hardware = 0; const double wish : wishes[index++]) {
      const double before = region.class_wishes(hardware);
      const double weight = LaneWeight(next.policy(), hardware);
      moved += std::abs(wish - before) * weight;
      changed = changed || (wish > 0) != (before > 0);
      region.set_class_wishes(hardware++, static_cast<float>(wish));
      region.set_wish(region.wish() + wish * weight);
    }
    changed = changed || moved > tolerance * region.wish();
  }
  return changed;
}

// A draft names products by their ids, so that teams' edits, however many, cannot keep every one from use.
bool DiffersOnlyInProducts(const wire::Policy& one, const wire::Policy& other) {
  google::protobuf::util::MessageDifferencer differencer;
  differencer.IgnoreField(wire::Policy::descriptor()->FindFieldByNumber(wire::Policy::kProductsFieldNumber));
  return differencer.Compare(one, other);
}

}  // namespace

double Planner::RecentPlans(Time now) const {
  return recent_plans_ * std::exp(-Seconds(now - planned_at_) / kRecentSeconds);
}

double Planner::Reluctance(Time now) const { return std::max(1.0, RecentPlans(now) - kCalmPlans); }

bool Planner::HasMoved(const std::vector<double>& inputs) const {
  return !std::ranges::equal(
      inputs, inputs_, [](double a, double b) { return std::abs(a - b) <= kInputMoved * std::max(a, b); });
}

std::optional<wire::State> Planner::Replan(Time now, const SnapshotPtr& version, const ReportBook& reports,
                                           DemandTracker& demand, bool due, const LaneTotals& stranded) {
  const Snapshot& snapshot = *version;
  if (drafting_) return Collect(now, snapshot, due);
  demand.Follow(snapshot);
  const bool was_changed = snapshot.state().change().version() > Number(version_);
  if (!due && !was_changed && now - counted_at_ < kGapPerMatcher * reports.CountMatchers())
    return std::nullopt;
  const int pairs = snapshot.policy().regions_size() * snapshot.policy().regions_size();
  const Duration shortest_gap = std::max(std::clamp(kGapPerPair * pairs, kShortestGap, kStepGap), rest_);
  if (!due && !was_changed && now - solved_at_ < shortest_gap) return std::nullopt;
  const bool urgent = due || was_changed;
  counted_at_ = now;
  const bool busy = std::ranges::any_of(demand.Rates(), [](double rate) { return rate > 0; });
  Headcount& census = count_ = CountHeads(now, snapshot, reports, stranded, busy);
  paces_.Temper(now, snapshot, census.supply);
  busy_since_ = busy ? std::min(busy_since_, now) : kNever;
  census.supply.loads_settled = busy && now - busy_since_ >= kFirstCounts;
  std::vector<double> inputs = InputsOf(snapshot, census, demand);
  const Duration gap = snapshot.version() == version_ ? kLongestGap : kStepGap;
  if (!urgent && now - solved_at_ < gap && !HasMoved(inputs)) return std::nullopt;
  inputs_ = std::move(inputs);
  version_ = snapshot.version();
  solved_at_ = now;

  std::vector<Bid> bids = demand.Bids(snapshot);
  Thin(bids);
  rest_ =
      HasManySellers(census.supply) ? std::min<Duration>(kGapPerBid * bids.size(), kLongestGap) : Duration();
  first_counts_ |= !HasSeenDemand(snapshot.plan());
  SetMinimums(snapshot, bids, census.supply, /*afresh=*/first_counts_);
  first_counts_ &= !census.supply.loads_settled;
  KeepProbes(snapshot, census.supply);
  const bool seeks_models = census.supply.loads_settled && now - sought_models_at_ >= kModelsGap;
  if (seeks_models) sought_models_at_ = now;
  const bool large = IsLarge(bids);
  auto draft = [now, version, census, bids = std::move(bids), reluctance = Reluctance(now), seeks_models,
                launch = large ? launch_ : std::launch::deferred, grouper = grouper_] {
    Draft made = MakeDraft(*version, census, bids, reluctance, seeks_models, launch);
    grouper->Amend(now, *version, census, made);
    return made;
  };
  if (!large) return Conclude(now, snapshot, draft(), due);
  drafting_ = {std::async(launch_, std::move(draft)), version, now};
  return Collect(now, snapshot, due);
}

std::optional<wire::State> Planner::Collect(Time now, const Snapshot& snapshot, bool due) {
  // After a break, another may have planned meanwhile.
  if (now - std::exchange(drafting_->asked_at, now) > kLongestGap) drafting_->basis = nullptr;
  if (drafting_->draft.wait_for(Duration::zero()) != std::future_status::timeout) {
    Drafting done = *std::exchange(drafting_, std::nullopt);
    if (done.basis && DiffersOnlyInProducts(done.basis->policy(), snapshot.policy()))
      return Conclude(now, snapshot, done.draft.get(), due);
  }
  return due ? std::optional(After(snapshot)) : std::nullopt;
}

std::optional<wire::State> Planner::Conclude(Time now, const Snapshot& snapshot, Draft draft, bool due) {
  solves_ += draft.evaluations > 0 ? 1 : 0;
  wire::State next = After(snapshot);
  draft.MoveTo(*next.mutable_plan());
  if (!SetWishes(count_.supply, draft.allowances, Reluctance(now), next) && !draft.changed && !due)
    return std::nullopt;
  recent_plans_ = RecentPlans(now) + 1;
  planned_at_ = now;
  return next;
}

}  // namespace tariff
