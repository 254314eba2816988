#include <cmath>

#include "tariff/budget/terms.h"
#include "tariff/control/budgeting.h"

namespace tariff {
namespace {

// Without a cap, wishes only tell a later cut where the hosts are, so this part of a region's may be wrong.
constexpr double kRoughly = 0.2;

// A plan states wishes, which leases and subleases follow. It grants nothing, so it need wait for nobody.
class LeasedBudgeting final : public Budgeting {
 public:
  Headcount& Count(Time now, const Snapshot& snapshot, const ReportBook& reports, const LaneTotals& stranded,
                   bool busy, wire::Plan& /*plan*/) override {
    return count_ = CountHeads(now, snapshot, reports, stranded, busy);
  }

  bool Allot(Time /*now*/, const std::vector<double>& allowances, double reluctance,
             wire::State& next) override {
    const Supply& supply = count_.supply;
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
        moved += std::abs(wish - before);
        changed = changed || (wish > 0) != (before > 0);
        region.set_class_wishes(hardware++, static_cast<float>(wish));
        region.set_wish(region.wish() + wish);
      }
      changed = changed || moved > tolerance * region.wish();
    }
    return changed;
  }

 private:
  Headcount count_;
};

}  // namespace

std::unique_ptr<Budgeting> MakeLeasedBudgeting() { return std::make_unique<LeasedBudgeting>(); }

}  // namespace tariff
