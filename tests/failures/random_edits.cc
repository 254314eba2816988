#include "failures/random_edits.h"

#include <algorithm>
#include <array>
#include <initializer_list>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"

namespace tariff::lab {
namespace {

using absl::StrCat;
using Policy = wire::Policy;

class Editor {
 public:
  Editor(Random& random, const Policy& first, Policy& policy)
      : random_(random), first_(first), policy_(policy) {}

  std::string Any() {
    switch (Below(12)) {
      case 0:
      case 1:
        return Budget();
      case 2:
      case 3:
        return Drain();
      case 4:
      case 5:
        return Figures();
      case 6:
      case 7:
        return Hosts();
      case 8:
        return Override();
      case 9:
        return Depths();
      case 10:
        return Places();
      default:
        return Undo();
    }
  }

 private:
  int Below(int count) { return static_cast<int>(random_.Next() % count); }
  template <class T>
  T OneOf(std::initializer_list<T> choices) {
    return choices.begin()[Below(static_cast<int>(choices.size()))];
  }
  template <class T>
  T& OneOf(google::protobuf::RepeatedPtrField<T>* list) {
    return *list->Mutable(Below(list->size()));
  }

  std::string Budget() {
    const double share = OneOf({0.05, 0.3, 0.5, 0.7, 1.0});
    Policy::Region& region = OneOf(policy_.mutable_regions());
    switch (Below(4)) {
      case 0:
        policy_.set_host_budget(share * first_.host_budget());
        return StrCat("host budget x", share);
      case 1:
        region.set_budget(share * first_.host_budget());
        return StrCat("budget of ", region.name(), " x", share);
      default:
        policy_.set_fleet_budget(share * first_.fleet_budget());
        if (first_.has_fleet_budget_lanes())
          policy_.set_fleet_budget_lanes(share * first_.fleet_budget_lanes());
        return StrCat("fleet budget x", share);
    }
  }

  std::string Drain() {
    if (!policy_.drained().empty() && Below(2) == 0) {
      policy_.mutable_drained()->RemoveLast();
      return "undrain the last";
    }
    const std::string region = OneOf(policy_.mutable_regions()).name();
    const std::string host = StrCat(region, "/", OneOf(policy_.mutable_classes()).name(), "/0");
    policy_.add_drained(OneOf({region, host}));
    return "drain " + *policy_.drained().rbegin();
  }

  std::string Override() {
    switch (Below(4)) {
      case 0:
        policy_.set_pinned_depth(policy_.pinned_depth().empty() ? OneOf(policy_.mutable_depths()).name()
                                                                : "");
        policy_.set_shadow(!policy_.pinned_depth().empty() && Below(2) == 0);
        return "pin " + policy_.pinned_depth();
      case 1: {
        Policy::PriceFloor& floor = *policy_.add_price_floors();
        floor.set_hardware(OneOf(policy_.mutable_classes()).name());
        floor.set_price(OneOf({0.05, 1000.0}));
        return StrCat("floor of ", floor.price(), " on ", floor.hardware());
      }
      case 2: {
        const double share = OneOf({0.01, 0.3});
        (*policy_.mutable_shares())["surface/feed"] = share;
        return StrCat("share ", share);
      }
      default: {
        Policy::Scorer& scorer = OneOf(policy_.mutable_scorers());
        scorer.set_disabled(!scorer.disabled());
        return "toggle " + scorer.name();
      }
    }
  }

  std::string Depths() {
    auto& depths = *policy_.mutable_depths();
    if (depths.size() < 3) return Undo();
    const int depth = 1 + Below(depths.size() - 1);
    switch (Below(3)) {
      case 0:
        depths.SwapElements(1, depth);
        return "reorder depths";
      case 1:
        policy_.mutable_scorers()->SwapElements(0, Below(policy_.scorers_size()));
        return "reorder scorers";
      default:
        depths.DeleteSubrange(depth, 1 + Below(depths.size() - depth));
        return StrCat("keep ", depths.size(), " depths");
    }
  }

  std::string Figures() {
    const double factor = OneOf({0.01, 0.3, 3.0, 100.0});
    Policy::Scorer& scorer = OneOf(policy_.mutable_scorers());
    Policy::HardwareClass& hardware = OneOf(policy_.mutable_classes());
    switch (Below(5)) {
      case 0:
        scorer.set_item_cost_us(scorer.item_cost_us() * factor);
        return StrCat("cost of ", scorer.name(), " x", factor);
      case 1:
        (*hardware.mutable_speed())[scorer.name()] *= factor;
        return StrCat("speed of ", scorer.name(), " on ", hardware.name(), " x", factor);
      case 2:
        hardware.set_lanes(OneOf({1, 2, 16}));
        return StrCat(hardware.lanes(), " lanes on ", hardware.name());
      case 3:
        for (Policy::Region& region : *policy_.mutable_regions()) {
          for (auto& [to, rtt_ms] : *region.mutable_rtt_ms()) rtt_ms *= factor;
        }
        return StrCat("round trips x", factor);
      default:
        policy_.set_deadline_ms(OneOf({5.0, 40.0, 100.0, 2000.0, 60000.0}));
        return StrCat("deadline ", policy_.deadline_ms());
    }
  }

  std::string Hosts() {
    Policy::Region& region = OneOf(policy_.mutable_regions());
    const std::string& hardware = OneOf(policy_.mutable_classes()).name();
    const uint32_t expected = (*region.mutable_hosts())[hardware] = OneOf({1, 2, 40});
    return StrCat(expected, " of ", hardware, " in ", region.name());
  }

  std::string Places() {
    auto& regions = *policy_.mutable_regions();
    regions.SwapElements(regions.size() - 1, Below(regions.size()));
    policy_.mutable_classes()->SwapElements(0, Below(policy_.classes_size()));
    if (regions.size() == 1 || Below(2) == 0) return "reorder regions and classes";
    const std::string region = regions.rbegin()->name();
    regions.RemoveLast();
    for (Policy::Region& other : regions) other.mutable_rtt_ms()->erase(region);
    ClearOverrides(wire::Policy(policy_), policy_);
    return "remove " + region;
  }

  std::string Undo() {
    policy_ = first_;
    return "apply the first policy";
  }

  Random& random_;
  const Policy& first_;
  Policy& policy_;
};

}  // namespace

std::string EditAnything(Random& random, const wire::Policy& first, wire::Policy& policy) {
  return Editor(random, first, policy).Any();
}

}  // namespace tariff::lab
