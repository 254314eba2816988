#include "tariff/control/pool_book.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "absl/hash/hash.h"
#include "tariff/economy/rota.h"

namespace tariff {
namespace {

// A product's longest wait for a turn, and a quarter more for the way.
constexpr Duration kPaceLife = Rota::kLongestWait * 5 / 4;
constexpr Duration kInventoryLife = std::chrono::minutes(1);
// A matcher that has seen no saving in so many answers has no cache, whatever other regions have.
constexpr uint64_t kAnswersWithoutCache = 2000;
// In lanes. A saving that nobody has stated for about half a minute is below this.
constexpr float kFaded = 1e-3F;

bool IsWeight(float weight) { return weight > 0 && weight < 1e9F; }

bool HasSavings(const wire::ProductReport& product) {
  return std::ranges::any_of(product.paces(), [](const auto& said) { return !said.warm_saving().empty(); });
}

}  // namespace

void PoolBook::Discount(Time now, const wire::ProductReport& product, const wire::ProductReport::Pace& said,
                        Pace& pace) {
  const std::pair key(PoolKey{said.pool()}, product.demand().layout());
  if (said.warm_saving().empty() && !savings_.contains(key)) return;
  Savings& savings = savings_[key];
  const auto kept = static_cast<float>(std::exp(-Seconds(now - savings.at) / Seconds(Rota::kLongestWait)));
  for (int scorer = 0; scorer < said.warm_saving_size() && scorer < kMaxScorers; ++scorer) {
    const float saving = said.warm_saving(scorer);
    const float lanes = saving > 0 && saving < 1 && IsWeight(said.weight()) ? said.weight() : 0;
    savings.saved[scorer] = savings.saved[scorer] * kept + (lanes > 0 ? lanes * saving : 0);
    savings.lanes[scorer] = savings.lanes[scorer] * kept + lanes;
    savings.at = now;
  }
  for (int scorer = 0; scorer < kMaxScorers && pace.cold_answers < kAnswersWithoutCache; ++scorer) {
    if (savings.lanes[scorer] > kFaded)
      pace.pace[scorer] *= 1 - savings.saved[scorer] / savings.lanes[scorer];
  }
}

void PoolBook::Add(Time now, const wire::CellReport& report) {
  if (now - pruned_at_ > kPaceLife) Prune(now);
  for (const wire::PoolInventory& said : report.inventories()) {
    if (pools_.contains(PoolKey{said.pool()})) continue;
    const std::vector<std::string> names(said.scorers().begin(), said.scorers().end());
    if (absl::StatusOr<Inventory> inventory = Inventory::Parse(names); inventory.ok())
      pools_.emplace(PoolKey{said.pool()}, Pool{said.hardware(), *std::move(inventory), now});
  }
  for (const wire::PoolReport& pool : report.pool_reports()) {
    const auto known = pools_.find(PoolKey{pool.pool()});
    if (known == pools_.end()) continue;
    known->second.heard_at = now;
    if (pool.resumes()) known->second.resumes_at = now;
  }
  const size_t matcher = absl::HashOf(report.matcher());
  auto& of_region = paces_[report.region()];
  for (const wire::ProductReport& product : report.products()) {
    const bool saves = HasSavings(product);
    const uint64_t answers = std::accumulate(product.answers().begin(), product.answers().end(), uint64_t{0});
    for (const wire::ProductReport::Pace& said : product.paces()) {
      std::vector<Pace>& all = of_region[{PoolKey{said.pool()}, product.demand().layout()}];
      const auto known = std::ranges::find(all, matcher, &Pace::matcher);
      Pace& pace = known == all.end() ? all.emplace_back() : *known;
      pace = {matcher, now, said.weight(), {}, {}, saves ? 0 : pace.cold_answers + answers};
      std::copy_n(said.pace().begin(), std::min(said.pace_size(), kMaxScorers), pace.pace.begin());
      for (int scorer = 0; scorer < std::min(said.call_ms_size(), kMaxScorers); ++scorer)
        pace.call[scorer] = {said.call_ms(scorer)};
      Discount(now, product, said, pace);
    }
  }
}

void PoolBook::Prune(Time now) {
  pruned_at_ = now;
  absl::erase_if(pools_, [&](const auto& pool) { return now - pool.second.heard_at > kInventoryLife; });
  absl::erase_if(savings_, [&](const auto& entry) { return now - entry.second.at > kPaceLife; });
  for (auto& [region, of_region] : paces_) {
    for (auto& [key, all] : of_region)
      std::erase_if(all, [&](const Pace& pace) { return now - pace.at > kPaceLife; });
    absl::erase_if(of_region, [](const auto& entry) { return entry.second.empty(); });
  }
  absl::erase_if(paces_, [](const auto& entry) { return entry.second.empty(); });
}

const PoolBook::Pool* PoolBook::Find(PoolKey pool) const {
  const auto found = pools_.find(pool);
  return found == pools_.end() ? nullptr : &found->second;
}

std::vector<const PoolBook::Pace*> PoolBook::Paces(Time now, const std::string& region, PoolKey pool,
                                                   const Pipeline& pipeline) const {
  const auto of_region = paces_.find(region);
  if (of_region == paces_.end()) return {};
  const auto all = of_region->second.find({pool, pipeline.id()});
  if (all == of_region->second.end()) return {};
  std::vector<const Pace*> recent;
  for (const Pace& pace : all->second) {
    if (now - pace.at <= kPaceLife && IsWeight(pace.weight)) recent.push_back(&pace);
  }
  return recent;
}

}  // namespace tariff
