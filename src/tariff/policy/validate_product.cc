#include <algorithm>

#include "tariff/economy/arms.h"
#include "tariff/economy/catalog.h"
#include "tariff/policy/fault_finder.h"
#include "tariff/policy/validate_rollout.h"

namespace tariff {
namespace {

using Policy = wire::Policy;

class ProductChecker : FaultFinder {
 public:
  ProductChecker(const Policy::Product& product, std::vector<std::string> path)
      : FaultFinder(std::move(path)), product_(product) {}

  std::optional<PolicyFault> Run() {
    // Each part may rely on those before it.
    for (const auto part : {&ProductChecker::Lists, &ProductChecker::Scorers, &ProductChecker::Depths,
                            &ProductChecker::Pin, &ProductChecker::Learning}) {
      if (!failed()) (this->*part)();
    }
    return TakeFault();
  }

 private:
  void Lists() {
    NamedList("scorers", product_.scorers(), 1, kMaxScorers);
    NamedList("depths", product_.depths(), 1, kMaxDepths);
    if (product_.has_deadline_ms()) Within({"deadline_ms"}, product_.deadline_ms(), 1, kMaxMillis);
  }

  void Scorers() {
    for (const auto& scorer : product_.scorers()) {
      Within({"scorers", scorer.name(), "item_cost_us"}, scorer.item_cost_us(), kMinFactor, kMaxMillis * 1e3);
      for (const auto& [hardware, speed] : scorer.speed())
        Within({"scorers", scorer.name(), "speed", hardware}, speed, kMinFactor, kMaxFactor);
      OneCall(scorer);
      if (!scorer.has_max_item_cost_us()) continue;
      Within({"scorers", scorer.name(), "max_item_cost_us"}, scorer.max_item_cost_us(), kMinFactor,
             kMaxMillis * 1e3);
      if (scorer.max_item_cost_us() < scorer.item_cost_us()) {
        Fail({"scorers", scorer.name(), "max_item_cost_us"},
             "is an upper bound, so it must be at least item_cost_us, which is ",
             FormatNumber(scorer.item_cost_us()));
      }
    }
  }

  void OneCall(const Policy::Scorer& scorer) {
    if (!scorer.one_call()) {
      if (scorer.no_second_calls())
        Fail({"scorers", scorer.name(), "second_calls"}, "false needs one_call = true");
      return;
    }
    const Path path = {"scorers", scorer.name(), "one_call"};
    if (product_.scorers_size() > 1) Fail(path, "it must then be its product's only scorer");
    if (!product_.learning().judge().empty()) Fail(path, "a judge would be a second call");
    for (const auto& depth : product_.depths()) {
      if (depth.stages_size() > 1) Fail(path, "the depth ", depth.name(), " has more than one stage");
    }
  }

  std::vector<Stage> Stages(const Policy::Depth& depth) {
    const Path path = {"depths", depth.name(), "stages"};
    if (depth.stages().empty() || depth.stages_size() > kMaxStages) {
      Fail(path, "there must be 1 to ", kMaxStages, ", not ", depth.stages_size());
    }
    std::vector<Stage> stages;
    uint32_t most = kMaxStageItems;
    for (const auto& stage : depth.stages()) {
      Refers(path, product_.scorers(), "scorer", stage.scorer());
      if (failed()) break;
      if (stage.items() < 1 || stage.items() > most) {
        Fail(path, stage.scorer(), " can score 1 to ", most, " items here, not ", stage.items());
      }
      most = stage.items();
      const auto scorer = std::ranges::find(product_.scorers(), stage.scorer(), &Policy::Scorer::name);
      stages.push_back(
          {static_cast<int>(scorer - product_.scorers().begin()), static_cast<int>(stage.items())});
    }
    return stages;
  }

  void Depths() {
    std::vector<std::vector<Stage>> earlier;
    const std::string& baseline = product_.depths(kBaseline).name();
    for (const auto& depth : product_.depths()) {
      Within({"depths", depth.name(), "quality"}, depth.quality(), 0, kMaxFactor);
      std::vector<Stage> stages = Stages(depth);
      if (failed()) return;
      if (const auto twin = std::ranges::find(earlier, stages); twin != earlier.end()) {
        Fail({"depths", depth.name()}, "has the same stages as ",
             product_.depths(static_cast<int>(twin - earlier.begin())).name());
      }
      if (!earlier.empty() && !IsPrefix(earlier[kBaseline], stages)) {
        Fail({"depths", depth.name()}, "must begin with the work of the baseline, which is the first depth (",
             baseline, ")");
      }
      earlier.push_back(std::move(stages));
    }
    if (const std::string* scorer = DisabledIn(product_.depths(kBaseline))) {
      Fail({"disabled"}, "the baseline needs ", *scorer);
    }
  }

  const std::string* DisabledIn(const Policy::Depth& depth) const {
    for (const auto& stage : depth.stages()) {
      if (Named(product_.scorers(), stage.scorer())->disabled()) return &stage.scorer();
    }
    return nullptr;
  }

  void Learning() {
    const Policy::Learning& learning = product_.learning();
    Within({"learning", "explore_share"}, learning.explore_share(), 0, 0.5);
    if (learning.holdout_share() != 0 || !learning.holdout_depth().empty()) {
      Refers({"learning", "holdout", "depth"}, product_.depths(), "depth", learning.holdout_depth());
      Within({"learning", "holdout", "share"}, learning.holdout_share(), 0, 0.5);
      if (learning.off())
        Fail({"learning", "holdout"}, "nothing would measure it, as learning is not enabled");
    }
    if (!learning.judge().empty() || learning.judge_items() != 0) Judge(learning);
    Within({"learning", "frozen_model"}, static_cast<double>(learning.frozen_model()), 0, UINT32_MAX);
  }

  void Judge(const Policy::Learning& learning) {
    const Path path = {"learning", "judge"};
    Within({"learning", "judge", "items"}, learning.judge_items(), 1, kMaxStageItems);
    Within({"learning", "judge", "share"}, learning.judge_share(), 0, 0.5);
    bool used = false;
    for (const auto& depth : product_.depths()) {
      used = used || std::ranges::count(depth.stages(), learning.judge(), &Policy::Stage::scorer) > 0;
      if (depth.stages_size() == kMaxStages)
        Fail(path, "it is a stage, and ", depth.name(), " has room for none");
    }
    if (!used) Fail(path, "no depth has a scorer ", Quote(learning.judge()));
    if (product_.depths_size() == kMaxDepths) Fail(path, "it counts as a depth, and there are ", kMaxDepths);
    if (!learning.holdout_depth().empty())
      Fail(path, "a holdout needs real outcomes, so there cannot be both");
  }

  void Pin() {
    if (product_.pinned_depth().empty()) {
      if (product_.shadow()) Fail({"shadow"}, "needs a pinned depth to serve");
      return;
    }
    Refers({"pinned_depth"}, product_.depths(), "depth", product_.pinned_depth());
    if (failed()) return;
    if (const std::string* scorer = DisabledIn(*Named(product_.depths(), product_.pinned_depth()))) {
      Fail({"pinned_depth"}, product_.pinned_depth(), " needs ", *scorer, ", which is disabled");
    }
  }

  const Policy::Product& product_;
};

}  // namespace

std::optional<PolicyFault> FindProductFault(const Policy::Product& product, std::vector<std::string> path) {
  std::optional<PolicyFault> fault = ProductChecker(product, path).Run();
  return fault || !IsUnderWay(product.rollout()) ? fault : FindRolloutFault(product, std::move(path));
}

}  // namespace tariff
