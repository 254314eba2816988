#include "tariff/matcher/assurances.h"

#include <algorithm>

#include "tariff/budget/terms.h"

namespace tariff {

using budget::kAssuranceTerm;

void Assurances::Give(Time now, const Peer& host, double lanes, wire::Beat& beat) {
  if (now >= pruned_at_ + kBeatPeriod) {
    pruned_at_ = now;
    std::erase_if(given_, [&](const auto& named) { return now >= named.second.until; });
  }
  given_[host.hello.name()] = {now + budget::NoShorter(kAssuranceTerm), lanes, host.hello.hardware()};
  stated_ = given_.size();
  answered_by_ = kNever;
  beat.mutable_uncapped()->set_hosts(static_cast<uint32_t>(stated_));
}

double Assurances::Unrevoked(Time now, const budget::LaneWeights& weights) {
  answered_by_ = std::min(answered_by_, now + kBeatPeriod);
  if (now < answered_by_) return 0;
  size_t hosts = 0;
  double lanes = 0;
  for (const auto& [host, given] : given_) {
    if (now >= given.until) continue;
    ++hosts;
    lanes += given.lanes * budget::WeightOf(weights, given.hardware);
  }
  return 2 * hosts > stated_ ? lanes : 0;
}

bool Assurances::Repeated(const std::vector<Peer*>& peers) const {
  uint64_t repeating = 0;
  uint64_t all = 0;
  for (const Peer* peer : peers) {
    const wire::Beat& beat = peer->beat;
    if (!peer->Is(wire::Hello::HOST) || !beat.has_uncapped() || !beat.has_echo_us()) continue;
    const Duration age = std::clamp(Duration(beat.uncapped().age_us()), {}, budget::kFloorTerm);
    if (budget::FromStamp(beat.echo_us()) - budget::NoShorter(age) + kAssuranceTerm <= started_) continue;
    ++repeating;
    all = std::max<uint64_t>(all, beat.uncapped().hosts());
  }
  return 2 * repeating > all;
}

}  // namespace tariff
