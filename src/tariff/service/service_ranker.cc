#include "tariff/service/service_ranker.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/economy/inventory.h"

namespace tariff::service {

absl::Status ServiceRanking::Score(int /*stage*/, int /*begin*/, int /*end*/) {
  return absl::FailedPreconditionError("a service needs lanes that call it");
}

absl::StatusOr<int> ServiceRanking::Take(int items, int status, std::string packed) {
  const auto words = [&] { return absl::StrCat("the service answered ", status); };
  if (status == 429 || status == 503) return absl::ResourceExhaustedError(words());
  if (status >= 500) return absl::InternalError(words());
  // A 304 says that the caller has this depth's answer already.
  const bool serves = status < 300 || status == 304;
  // It has done better for this request at another depth, so only the depth can be at fault.
  if (status >= 400 ? !responses_.empty() : served_ && !serves) return absl::InvalidArgumentError(words());
  rejected_ = status >= 400;
  served_ = serves;
  responses_.emplace_back(items, std::move(packed));
  return rejected_ ? 0 : items;
}

Ranked ServiceRanking::Conclude(const Depth& depth) {
  const auto* found =
      std::ranges::find(responses_, depth.stages.front().items, &std::pair<int, std::string>::first);
  return {.payload = found != responses_.end() ? found->second : "", .rejected = rejected_};
}

std::vector<std::string> ServiceRanker::Scorers() const {
  std::vector<std::string> scorers;
  scorers.reserve(service_.values.size() + 1);
  for (const auto& [items, value] : service_.values) scorers.push_back(Inventory::Size(items));
  if (!scorers.empty()) scorers.emplace_back("*");
  return scorers;
}

absl::StatusOr<std::unique_ptr<Ranking>> ServiceRanker::Begin(const v1::RankRequest& request,
                                                              const Catalog& catalog) {
  absl::StatusOr<ServiceRequest> made = ServiceRequest::Make(service_, request);
  if (!made.ok()) return made.status();
  DepthSet excluded = 0;
  for (int depth = 0; depth < catalog.depth_count(); ++depth) {
    const std::vector<Stage>& stages = catalog.depths()[depth].stages;
    const bool can_ask = stages.size() == 1 && service_.ValueFor(stages.front().items);
    if (!can_ask) excluded |= DepthSet{1} << depth;
  }
  if (Has(excluded, kBaseline))
    return absl::FailedPreconditionError(
        "a service's baseline must be one stage, and among any --depth-values");
  return std::make_unique<ServiceRanking>(*std::move(made), excluded);
}

}  // namespace tariff::service
