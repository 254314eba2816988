#include "tariff/store/guard/auditor.h"

#include "tariff/net/loop.h"

namespace tariff::store {
namespace {

constexpr Duration kLeastPause = std::chrono::seconds(2);
constexpr Duration kLongestPause = std::chrono::minutes(2);
constexpr int kPausePerWork = 100;

}  // namespace

std::optional<Holdings> Auditor::Poll(const std::filesystem::path& database, bool waiting) {
  if (check_.valid()) {
    if (check_.wait_for(Duration(0)) == std::future_status::timeout) return std::nullopt;
    Finding finding = check_.get();
    due_ = Now() + std::clamp(finding.holdings ? kPausePerWork * finding.took : finding.took, kLeastPause,
                              kLongestPause);
    return finding.database == database ? std::move(finding.holdings) : std::nullopt;
  }
  if (!waiting && Now() < due_) return std::nullopt;
  // Without a thread, the next call does the work.
  check_ = std::async(std::launch::async | std::launch::deferred, [database, began = Now()] {
    std::optional<Holdings> holdings = TakeStockOfFile(database);
    return Finding{database, std::move(holdings), Now() - began};
  });
  return std::nullopt;
}

}  // namespace tariff::store
