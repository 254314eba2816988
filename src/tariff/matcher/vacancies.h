#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// The numbers of a cell that a host without one may claim. One is vacant once no host has had it here for
// kNumberKept, in this matcher's life. So one that is vacant at both matchers has been given up.
class Vacancies {
 public:
  void Start(Time now);
  void OnJoin(const wire::Hello& host);
  // `with_notice` if the host has said that it is stopping.
  void OnLeave(Time now, const wire::Hello& host, bool with_notice);
  // Suggests a number to a claim without one. Otherwise grants its number, or nothing.
  std::optional<uint32_t> Answer(Time now, const Snapshot& snapshot, int cell, const wire::Hello& host,
                                 const wire::Claim& claim);
  // Tells which of the report's silent numbers are vacant or lost, in the pools whose hosts claim theirs, and
  // who had the drained ones.
  void Describe(Time now, const Snapshot& snapshot, int cell, wire::CellReport& report) const;

 private:
  struct Number {
    Time vacant_at = kLongAgo;
    Time suggested_at = kLongAgo;
    // Of the host that had it last, unless that has since had another.
    uint64_t origin = 0;
  };

  // A pool's hosts that went without notice and have not been replaced.
  struct Losses {
    // `returns` if it is the host that had the number.
    void OnJoin(uint32_t number, bool returns);

    // Those of the lost hosts, and then of hosts that have since left in good order. A newcomer takes one
    // off, so it replaces a lost host only once the others are replaced, and a rolling restart hides no loss.
    std::vector<uint32_t> numbers;
    // How many of them, from the first, count as lost. At most all, and 0 only if there are none.
    size_t missed = 0;
  };

  // The drained number that this host had, and so must take again.
  std::optional<uint32_t> DrainedAs(const Snapshot& snapshot, const wire::Policy::Pool& pool,
                                    const wire::Hello& host);

  Time opens_at_;
  // The classes whose latest host claimed its number.
  std::set<std::string> claiming_;
  // By class.
  std::map<std::string, Losses> losses_;
  // By host name.
  absl::flat_hash_map<std::string, Number> numbers_;
};

}  // namespace tariff
