#include "lab/sim/paths.h"

namespace tariff::lab::sim {

void Paths::Place(MachineId node, int site, int rack, const std::string& address) {
  spots_.resize(node + 1);
  spots_[node] = {site, rack};
  if (!address.empty()) addresses_[address] = node;
}

void Paths::Readdress(const std::string& old, const std::string& address) {
  const MachineId node = addresses_.extract(old).mapped();
  addresses_[address] = node;
}

void Paths::SetRoundTrip(int site, int other_site, Duration round_trip) {
  one_way_[site][other_site] = one_way_[other_site][site] = round_trip / 2;
}

std::optional<MachineId> Paths::Find(const std::string& address) const {
  const auto found = addresses_.find(address);
  return found == addresses_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tariff::lab::sim
