#include "tariff/policy/routing.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "tariff/economy/demand.h"
#include "tariff/economy/random.h"
#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

constexpr Duration kRecallPeriod = FromMillis(20);

constexpr bool In(RegionSet set, int region) { return ((set >> region) & 1) != 0; }

std::span<const float> View(const wire::Routes::Shares& shares) {
  return {shares.to().data(), shares.to().data() + shares.to_size()};
}

// Compares a gateway's arrivals now with those before a region was lost.
class Surge {
 public:
  void Count(Time now, bool during_loss) {
    ++count_;
    if (counting_since_ == kLongAgo) counting_since_ = now;
    const double seconds = Seconds(now - counting_since_);
    if (seconds < kStepSeconds) return;
    const double rate = count_ / seconds;
    recent_ += (rate - recent_) * std::min(1.0, seconds / kRecentSeconds);
    // A gateway that starts during a loss has nothing to compare with.
    const bool frozen = during_loss && known_seconds_ >= kUsualSeconds;
    known_seconds_ = std::min(known_seconds_ + seconds, kUsualSeconds);
    if (!frozen) usual_ += (rate - usual_) * std::min(1.0, seconds / known_seconds_);
    count_ = 0;
    counting_since_ = now;
  }

  // The share of arrivals that is above the usual rate.
  double share() const { return recent_ > usual_ ? 1 - usual_ / recent_ : 0; }

 private:
  static constexpr double kStepSeconds = 0.1;
  static constexpr double kRecentSeconds = 0.25;
  static constexpr double kUsualSeconds = 4;

  Time counting_since_ = kLongAgo;
  int count_ = 0;
  double recent_ = 0;
  double usual_ = 0;
  double known_seconds_ = 0;
};

// If every value leaps, every request looks like one of the plan's dearest, and all would go where those go.
// So until a plan knows, a request is routed by its rank among the latest ones.
class Revaluation {
 public:
  // The segment that stood where this one stands now, when the mean level was `planned`.
  uint32_t AsPlanned(Time now, uint32_t segment, double planned) {
    const DemandKey key{segment};
    count_ = 1 + count_ * std::max(0.0, 1 - Seconds(now - std::exchange(at_, now)) / kSeconds);
    mean_ += (key.level() - mean_) / count_;
    const double shift = mean_ - planned;
    if (std::abs(shift) < 1 || shift * shift * count_ < kChance * kChance) return segment;
    return key.AtLevel(key.level() - static_cast<int>(std::lround(shift))).bits;
  }

 private:
  static constexpr double kSeconds = 0.1;
  static constexpr double kChance = 3 * kLevelDeviation;

  Time at_ = kLongAgo;
  double count_ = 0;
  double mean_ = 0;
};

class ShareRouter final : public RegionRouter {
 public:
  explicit ShareRouter(uint64_t seed) : seed_(seed), random_(seed) {}

  void Adopt(Time /*now*/, const SnapshotPtr& snapshot, int home) override {
    snapshot_ = snapshot;
    home_ = home;
    observed_at_ = kLongAgo;
    recalls_.clear();
    products_.Adopt(
        snapshot->pipelines(), [&](const PipelinePtr&) { return Product{EvenSequence(seed_++)}; },
        [](Product&, const PipelinePtr&) {});
    const PlannedRoutes planned(*snapshot);
    routes_ = &snapshot->plan().regions(home).routes();
    exports_ = routes_->has_otherwise();
    products_.ForEach([&](Product& product, const Pipeline& pipeline) {
      const wire::ProductRoutes& routes = planned.Of(pipeline.product());
      product.rows = RowsFrom(routes, home);
      product.mean_level = home < routes.mean_levels_size() ? routes.mean_levels(home) : 0;
      product.coarse = routes.coarse();
      exports_ = exports_ || !SharesOf(product.rows, DemandKey::Of(home, kAnySegment)).empty();
    });
    planned_lost_ = 0;
    for (int region = 0; region < snapshot->plan().regions_size(); ++region) {
      if (snapshot->plan().regions(region).lost()) planned_lost_ |= RegionSet{1} << region;
    }
  }

  void Observe(Time now, std::span<const Turnout> turnouts) override {
    if (now - observed_at_ < kRecallPeriod) return;
    observed_at_ = now;
    if (exports_) recalls_ = Recalls(*snapshot_, home_, turnouts);
  }

  int Route(Time now, frame::Work& work, RegionSet usable, RegionSet lost) override {
    const PipelinePtr& pipeline = snapshot_->pipelines().WithLayout(work.bid.layout);
    if (!pipeline) return Nearest(usable);
    work.entry.segment = SegmentOf(pipeline->catalog(), work.bid, work.entry.time_left, pipeline->deadline());
    const RegionSet surprises = lost & ~planned_lost_;
    surge_.Count(now, surprises != 0);

    // A key draws the same numbers at every gateway.
    Random of_key(work.entry.affinity);
    Random& random = work.entry.affinity != 0 ? of_key : random_;
    int region = Planned(now, *pipeline, work);
    if (In(lost, region)) return Displace(region, usable, random);
    if (surprises != 0 && random.Uniform() < surge_.share()) {
      return Displace(std::countr_zero(surprises), usable, random);
    }
    work.entry.turnout = region == home_;
    region = Recalled(region, random);
    return In(usable, region) ? region : Nearest(usable);
  }

 private:
  struct Product {
    EvenSequence picks;
    Revaluation revaluation{};
    // By the plan, for this gateway's region.
    RouteRows rows{};
    double mean_level = 0;
    bool coarse = false;
  };

  int Planned(Time now, const Pipeline& pipeline, const frame::Work& work) {
    Product& product = *products_.Find(pipeline.product());
    uint32_t segment = product.revaluation.AsPlanned(now, work.entry.segment, product.mean_level);
    if (product.coarse) segment = Coarsened(pipeline.catalog(), segment);
    const std::span<const uint32_t> shares = SharesOf(product.rows, DemandKey::Of(home_, segment));
    if (shares.empty() && routes_->otherwise().to().empty()) return home_;
    const double point =
        work.entry.affinity != 0 ? Random::ToUnit(work.entry.affinity) : product.picks.Next();
    if (AllAtHome(shares)) return home_;
    return (shares.empty() ? Pick(View(routes_->otherwise()), ~RegionSet{0}, point)
                           : Pick(shares, ~RegionSet{0}, point))
        .value_or(home_);
  }

  bool AllAtHome(std::span<const uint32_t> shares) const {
    return !shares.empty() && std::accumulate(shares.begin(), shares.end(), uint64_t{0}) == shares[home_];
  }

  int Recalled(int region, Random& random) const {
    if (recalls_.empty()) return region;
    double point = random.Uniform();
    for (const Recall& recall : recalls_) {
      if (recall.to != region) continue;
      point -= recall.part;
      if (point < 0) return recall.instead;
    }
    return region;
  }

  [[gnu::noinline]] int Displace(int lost, RegionSet usable, Random& random) const {
    if (lost >= routes_->if_lost_size()) return Nearest(usable);
    const std::optional<int> region = Pick(View(routes_->if_lost(lost)), usable, random.Uniform());
    return region ? *region : Nearest(usable);
  }

  template <class Share>
  [[gnu::noinline]] static std::optional<int> Pick(std::span<const Share> shares, RegionSet among,
                                                   double point) {
    double total = 0;
    for (int region = 0; region < std::ssize(shares); ++region)
      total += In(among, region) ? shares[region] : 0;
    double left = point * total;
    std::optional<int> picked;
    for (int region = 0; region < std::ssize(shares) && left >= 0; ++region) {
      if (!In(among, region) || shares[region] <= 0) continue;
      picked = region;
      left -= shares[region];
    }
    return picked;
  }

  [[gnu::noinline]] int Nearest(RegionSet usable) const {
    if (In(usable, home_)) return home_;
    int nearest = std::countr_zero(usable);
    for (int region = nearest + 1; region < snapshot_->policy().regions_size(); ++region) {
      if (In(usable, region) && snapshot_->RoundTrip(home_, region) < snapshot_->RoundTrip(home_, nearest)) {
        nearest = region;
      }
    }
    return nearest;
  }

  SnapshotPtr snapshot_;
  int home_ = 0;
  const wire::Routes* routes_ = nullptr;
  RegionSet planned_lost_ = 0;
  Time observed_at_ = kLongAgo;
  std::vector<Recall> recalls_;
  bool exports_ = false;
  // For the next product's picks.
  uint64_t seed_;
  ByProduct<Product> products_;
  // For the draws that follow a pick, which the same sequence would skew.
  Random random_;
  Surge surge_;
};

}  // namespace

std::unique_ptr<RegionRouter> MakeShareRouter(uint64_t seed) { return std::make_unique<ShareRouter>(seed); }

}  // namespace tariff
