#include "tariff/node/host/real_lanes.h"

#include <spdlog/spdlog.h>

#include "absl/strings/escaping.h"

namespace tariff {
namespace {

constexpr Duration kLogEvery = std::chrono::seconds(10);

}  // namespace

void RealLanes::Finished(Time now, int lane, BatchResult result, const absl::Status& status) {
  result.failed = !status.ok();
  if (absl::IsInvalidArgument(status)) {
    result.malformed = "the ranker rejects the request: " + std::string(status.message());
  } else if (result.failed && now - logged_at_ >= kLogEvery) {
    logged_at_ = now;
    spdlog::warn("the ranker failed: {}", absl::CHexEscape(status.ToString().substr(0, 500)));
  }
  done_(now, lane, result);
}

}  // namespace tariff
