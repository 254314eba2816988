#pragma once

#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "tariff/cost/pace.h"
#include "tariff/frame/types.h"

namespace tariff {

// A request's surface, its tenant and the order of its value.
enum class RequestKind : uint64_t {};
RequestKind KindOf(const frame::Work& work);

// Work that fails is over at once, so a host with a broken model would look idle and draw the requests that
// want that model most. So the matchers hear of any failure, and prefer other hosts: for longer each time,
// until the scorer works. But the fault may be the request's. The host itself takes the scorer only from a
// kind of request on which it has done nothing but fail, so that those get the best of the other depths.
// Once it has only failed on several kinds, one failure is enough to show that of another.
class FailingScorers {
 public:
  // A `costly` failure held its lane for longer than success would have, or took the ranker down.
  void OnBatch(Time now, ScorerKey scorer, RequestKind kind, uint64_t request, bool failed,
               bool costly = false);

  // For the matchers. Never the baseline, for which they bench the whole host. `keys` are of the catalog's
  // scorers.
  DepthSet Withdrawn(Time now, const Catalog& catalog, std::span<const ScorerKey> keys) const;
  DepthSet WithdrawnFrom(Time now, RequestKind kind, const Catalog& catalog,
                         std::span<const ScorerKey> keys) const;
  // The depths whose scorers' last failure was costly.
  DepthSet Costly(const Catalog& catalog, std::span<const ScorerKey> keys) const;

 private:
  struct Spell {
    Time until = kLongAgo;
    Duration length{};

    void Renew(Time now);
  };
  // Of failures, with no success between them.
  struct Run {
    Time since;
    int requests = 0;
    uint64_t last_request = 0;
    Time last_at{};
    Spell spell{};
  };
  // Of one scorer, since it last worked on any kind.
  struct Outage {
    Time since;
    int kinds = 0;
    bool costly = false;
    Spell for_matchers{};
    Spell for_kinds{};
  };

  absl::flat_hash_map<ScorerKey, Outage> outages_;
  absl::flat_hash_map<std::pair<ScorerKey, RequestKind>, Run> runs_;
};

}  // namespace tariff
