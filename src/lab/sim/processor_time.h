#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "lab/sim/fleet.h"

namespace tariff::lab::sim {

// The processor time that a fleet has used since this was made, at its cores' full speed.
class ProcessorTime {
 public:
  // `fleet` outlives it.
  explicit ProcessorTime(const Fleet& fleet);

  // Of gateways, matchers and hosts.
  Duration OfRequestPath() const;
  // Microseconds a request by role, and how often each chore was done if `itemised`. Empty if they are free.
  nlohmann::ordered_json ToJson(int64_t requests, bool itemised) const;

 private:
  struct Use {
    double us = 0;
    ByChore chores{};
  };

  Use Of(Node::Kind kind) const;

  const Fleet& fleet_;
  std::map<Node::Kind, Use> before_;
};

}  // namespace tariff::lab::sim
