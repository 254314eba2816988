#pragma once

#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "tariff/host/pace.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A request's surface, its tenant and the order of its value.
enum class RequestKind : uint64_t {};
RequestKind KindOf(const wire::Work& work);

// Work that fails is over at once, so a host with a broken model would look idle and draw the requests that
// want that model most. So the matchers hear of any failure, and prefer other hosts: for longer each time,
// until the scorer works. But the fault may be the request's. The host itself takes the scorer only from a
// kind of request on which it has done nothing but fail, so that those get the best of the other depths.
class FailingScorers {
 public:
  void OnBatch(Time now, ScorerKey scorer, RequestKind kind, uint64_t request, bool failed);

  // For the matchers. Never the baseline, for which they bench the whole host. `keys` are of the catalog's
  // scorers.
  DepthSet Withdrawn(Time now, const Catalog& catalog, std::span<const ScorerKey> keys) const;
  DepthSet WithdrawnFrom(Time now, RequestKind kind, const Catalog& catalog,
                         std::span<const ScorerKey> keys) const;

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
    Spell spell{};
  };

  absl::flat_hash_map<ScorerKey, Spell> spells_;
  absl::flat_hash_map<std::pair<ScorerKey, RequestKind>, Run> runs_;
};

}  // namespace tariff
