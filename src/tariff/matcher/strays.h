#pragma once

#include <set>
#include <string>

#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The hosts that a restore has given back to a cell. The backup lacks the handovers that took them away, so a
// cell that has not heard of the restore may still vouch for them. A matcher that ran before it can
// tell, and so can a coordinator, which says so in the next version. If neither can, any host may be one.
class Strays {
 public:
  explicit Strays(std::string cell) : cell_(std::move(cell)) {}

  // `caught_up` is about the version before.
  void Adopt(const SnapshotPtr& snapshot, bool caught_up);
  // A cell that must settle the restore before this one may have the host, or null. `held` is the host's
  // version.
  const std::string* AwaitedFor(const wire::Hello& host, Version held) const;
  // Whether a restore that this cell has missed may have given the host to another, so that only a read can
  // tell how new a version it has had.
  bool MayHaveStrayed(const wire::Hello& host) const { return OtherHome(host) != nullptr; }

 private:
  // Whether neither this matcher nor a coordinator can say which hosts the cell had before the last restore.
  bool IsInDoubt() const;
  bool Had(const Snapshot& snapshot, const std::string& region, const std::string& hardware,
           uint32_t number) const;
  const wire::Plan::Handover* OtherHome(const wire::Hello& host) const;
  void NoteGains(const Snapshot& before, const Snapshot& after);

  std::string cell_;
  SnapshotPtr newest_;
  // Until every cell has settled the last restore: the first version after it, if this matcher knew its hosts
  // then, and the hosts that it or an earlier one gave back.
  SnapshotPtr after_;
  std::set<std::string> gained_;
};

}  // namespace tariff
