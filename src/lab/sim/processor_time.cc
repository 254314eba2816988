#include "lab/sim/processor_time.h"

#include <algorithm>

namespace tariff::lab::sim {
namespace {

using enum Node::Kind;
constexpr std::array kRoles = {kUsers, kGateway, kMatcher, kHost, kCoordinator, kRelay};

}  // namespace

ProcessorTime::ProcessorTime(const Fleet& fleet) : fleet_(fleet) {
  for (const Node::Kind kind : kRoles) before_[kind] = {};
  for (const Node::Kind kind : kRoles) before_[kind] = Of(kind);
}

ProcessorTime::Use ProcessorTime::Of(Node::Kind kind) const {
  const Use& before = before_.at(kind);
  Use use;
  for (const Machine* machine : fleet_.MachinesOf(kind)) {
    for (int chore = 0; chore < kChoreCount; ++chore) {
      use.chores[chore] += machine->chores()[chore];
      use.us += machine->chores()[chore] * machine->spec().costs[chore];
    }
  }
  use.us -= before.us;
  for (int chore = 0; chore < kChoreCount; ++chore) use.chores[chore] -= before.chores[chore];
  return use;
}

Duration ProcessorTime::OfRequestPath() const {
  return FromSeconds((Of(kGateway).us + Of(kMatcher).us + Of(kHost).us) / 1e6);
}

nlohmann::ordered_json ProcessorTime::ToJson(int64_t requests, bool itemised) const {
  const double each = 1 / static_cast<double>(std::max<int64_t>(requests, 1));
  nlohmann::ordered_json json = nlohmann::ordered_json::object();
  for (const Node::Kind kind : kRoles) {
    const Use use = Of(kind);
    if (use.us == 0) continue;
    const std::string role(kind == kUsers ? "client" : KindName(kind));
    json[role] = use.us * each;
    for (int chore = 0; itemised && chore < kChoreCount; ++chore) {
      json[role + "_" + std::string(kChoreNames[chore])] = use.chores[chore] * each;
    }
  }
  return json;
}

}  // namespace tariff::lab::sim
