#include "tariff/control/restore_witness.h"

#include <map>
#include <string>

#include "tariff/policy/lineage.h"

namespace tariff {

void RestoreWitness::OnBareRestore(uint64_t id) {
  restore_ = id;
  for (const Peer* colleague : mesh_.coordinators()) present_.insert(colleague->hello.token());
}

bool RestoreWitness::CameBefore(Time now, const wire::LineageTip& held) const {
  if (!LacksBlindRestore(held, mesh_.snapshot()->state(), restore_)) return false;
  const std::map<std::string, wire::LineageTip> heard = quorum_.Tips(now);
  std::set<std::string> witnesses = {mesh_.self().name()};
  for (const Peer* colleague : mesh_.coordinators()) {
    const wire::Hello& hello = colleague->hello;
    if (present_.contains(hello.token()) && heard.contains(hello.name()) &&
        colleague->beat.tip().restore() == restore_ && heard.at(hello.name()).restore() == restore_)
      witnesses.insert(hello.name());
  }
  return quorum_.IsMajority(witnesses);
}

}  // namespace tariff
