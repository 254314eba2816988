#pragma once

#include <set>
#include <string>

#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The hosts that a restore has given back to a cell. The backup lacks the handovers that took them away, so a
// cell that has not heard of the restore may still vouch for them. A matcher that ran before it can
// tell, and so can a coordinator, which says so in the next version.
class Strays {
 public:
  explicit Strays(std::string cell) : cell_(std::move(cell)) {}

  void Adopt(const SnapshotPtr& snapshot);
  // A cell that must settle the restore before this one may have the host, or null.
  const std::string* AwaitedFor(const wire::Hello& host) const;
  // Whether a restore that this cell has missed may have given the host to another, so that only a read can
  // tell how new a version it has had.
  bool MayHaveStrayed(const wire::Hello& host) const { return OtherHome(host) != nullptr; }

 private:
  bool Had(const Snapshot& snapshot, const std::string& region, const std::string& hardware,
           uint32_t number) const;
  const wire::Plan::Handover* OtherHome(const wire::Hello& host) const;
  void NoteGains(const Snapshot& before, const Snapshot& after);

  std::string cell_;
  SnapshotPtr newest_;
  // Until every cell has settled the last restore: the first version after it, if this matcher ran before it,
  // and the hosts that it or an earlier one gave back.
  SnapshotPtr after_;
  std::set<std::string> gained_;
};

}  // namespace tariff
