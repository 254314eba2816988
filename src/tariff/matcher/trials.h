#pragma once

#include <array>

#include "tariff/matcher/market.h"

namespace tariff {

// A baseline that is forecast to take too long on every host is never run, so nothing would correct the
// forecast. A few such requests therefore go on trial to a host that has time to spare: one every so often,
// and more as long as they are answered.
class Trials {
 public:
  // Whether the match leaves so little time that its host, which has more to allow for, may refuse it.
  static bool Tight(std::span<const PoolView> pools, const Match& match, Duration time_left);
  // The baseline on the least busy host that only its run time rules out.
  static std::optional<Match> Place(Time now, const Catalog& catalog, std::span<const PoolView> pools,
                                    const wire::Work& work, Duration time_left);
  // The pools with only the host that has the most allowance. It has the most room for an item that tests a
  // caller's unit, and if it must save up for one, the next comes to it too.
  static std::vector<PoolView> OnlyRoomiest(std::span<const PoolView> pools);

  bool MayBegin(Time now, const wire::Work& work) const;
  // Returns whether trials like it have lately been answered.
  bool Begin(Time now, const wire::Work& work);
  void OnAnswer(const wire::Work& work);

 private:
  struct Gate {
    Time opens_at = kLongAgo;
    int earned = 0;
  };

  // Surfaces are kept apart, as far as there are gates, so that a hopeless one does not use up others' turns.
  size_t GateOf(const wire::Work& work) const;

  std::array<Gate, 16> gates_;
};

}  // namespace tariff
