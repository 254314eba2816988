#include "lab/outcomes.h"

#include "fennel/quality_table.h"
#include "fennel/scoring.h"
#include "fennel/value_model.h"

namespace tariff::lab {
namespace {

// An outcome waits this long at most for others to share its report.
constexpr Duration kGather = FromMillis(100);
constexpr size_t kMostReceiptBytes = 256 << 10;

double TrueQuality(const Scenario& scenario, const Request& request, const v1::Answer& answer) {
  // Without scoring, answers have no items.
  if (answer.items().empty()) {
    return fennel::ExpectedQuality(request.breadth,
                                   request.ambiguity)[fennel::FindDepth(answer.depth()).value_or(0)];
  }
  std::vector<fennel::Key> keys;
  for (const uint64_t position : answer.items()) keys.push_back(~static_cast<fennel::Key>(position));
  const uint64_t seed = scenario.products[ProductOf(scenario, request)].models.Seed(request.id);
  return fennel::Candidates(seed, {request.breadth, request.ambiguity, request.history}).Quality(keys);
}

}  // namespace

void OutcomeReporter::OnResponse(Time now, const Request& request, const v1::RankResponse& response) {
  if (!scenario_.outcomes || response.answer().receipt().empty()) return;
  Random random(Random::Mix(request.id + scenario_.seed) + 1);
  if (random.Uniform() >= scenario_.outcomes->share) return;
  v1::Outcomes::Outcome outcome;
  outcome.set_receipt(response.answer().receipt());
  outcome.set_quality(static_cast<float>(TrueQuality(scenario_, request, response.answer()) +
                                         scenario_.outcomes->noise * fennel::Normal(random)));
  waiting_.emplace_back(now + scenario_.outcomes->delay, std::move(outcome));
}

std::optional<v1::RankRequest> OutcomeReporter::TakeDue(Time now) {
  if (waiting_.empty() || now < waiting_.front().first + kGather) return std::nullopt;
  v1::RankRequest request;
  for (size_t bytes = 0; !waiting_.empty() && waiting_.front().first <= now && bytes < kMostReceiptBytes;
       waiting_.pop_front()) {
    bytes += waiting_.front().second.receipt().size();
    *request.mutable_report()->add_outcomes() = std::move(waiting_.front().second);
  }
  return request;
}

}  // namespace tariff::lab
