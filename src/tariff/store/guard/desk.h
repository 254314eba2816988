#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tariff/store/guard/options.h"
#include "tariff/store/guard/rules.h"
#include "tariff/store/guard_api.h"

namespace tariff::store {

inline constexpr uint32_t kReportFormat = 1;
inline constexpr int kMaxDatabaseBytes = 512 << 20;

// Answers other guards and operators on threads of its own, so that the guard may block.
class Desk {
 public:
  static absl::StatusOr<std::unique_ptr<Desk>> Open(const GuardOptions& options);
  virtual ~Desk() = default;

  // The report and the seed on offer, if any, change together.
  virtual void Publish(const Report& report, std::shared_ptr<const std::string> seed) = 0;
  virtual std::optional<wire::GuardOrder> TakeOrder() = 0;
};

// Asks these members' guards at once.
std::vector<absl::StatusOr<Report>> Survey(Rpc& rpc, const std::vector<std::string>& members);

}  // namespace tariff::store
