#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tariff/matcher/market.h"
#include "tariff/mesh/role.h"

namespace tariff {

// A sampled request with its outcome. The references hold only during the call.
struct Decision {
  const Catalog& catalog;
  const frame::Work& work;
  // Empty if the cell refused the request.
  const v1::Answer& answer;
  std::optional<v1::Refusal::Reason> refusal{};
};

struct MatcherConfig {
  // If empty, that of its cell in the policy, or else of its first coordinator.
  std::string region;
  // HOST:PORT at which hosts and gateways reach it.
  std::string advertise;
  // No other matcher has it, and it outlasts restarts. If empty, CELL/matcher/SEAT or else `advertise`.
  std::string name;
  // A label by which it can be drained.
  std::string cell;
  // If it has no name and the policy lists its cell: which of that cell's addresses replaces `advertise`.
  uint32_t seat = 0;
  // HOST:PORT of its region's coordinators.
  std::vector<std::string> coordinators;
  uint64_t seed = 0;
  // Gets the policy's `sample_share` of decisions. May be empty.
  std::function<void(const Decision&)> on_decision;
  std::function<std::unique_ptr<Market>()> make_market = MakePricedMarket;
  // If set, it is called now and then, and says whether it has changed `coordinators`.
  std::function<bool(std::vector<std::string>& coordinators)> update_coordinators{};
};

// Feeds its hosts: picks the class and host for each request, and retries when one goes silent.
std::unique_ptr<Role> MakeMatcher(MatcherConfig config, Network& network);

}  // namespace tariff
