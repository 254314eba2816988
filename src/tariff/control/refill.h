#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tariff/control/coordinator.h"
#include "tariff/control/former_store.h"
#include "tariff/control/quorum.h"
#include "tariff/control/report_book.h"
#include "tariff/control/restore_witness.h"
#include "tariff/control/store_link.h"

namespace tariff {

// What to write to a store that lacks the fleet's newest version: one that is new, has lost versions, or has
// been restored from a backup.
//
// Invariant: no refill gives up a change, or lets one be made beside a change that a coordinator still holds.
// So it writes only a copy that accounts for all others, once it is sure to have seen the newest. Anything
// else takes an operator's restore.
class Refill {
 public:
  Refill(const CoordinatorConfig& config, const MeshRole& mesh, const StoreLink& store, const Quorum& quorum,
         const ReportBook& reports, FormerStore& former)
      : config_(config), mesh_(mesh), store_(store), quorum_(quorum), reports_(reports), former_(former) {}

  // By node, the lost version that it says it holds.
  using Claims = std::map<std::string, wire::LineageTip>;

  // Nothing, until enough colleagues have said what they hold. The store must be behind.
  std::optional<wire::State> Propose(Time now, const wire::FleetTime& time, const Claims& claims);
  // Whether it knows of two versions, each with a change that the other lacks.
  bool Forked() const {
    return mesh_.snapshot() && (store_.Behind() || !store_.rivals().empty()) && !store_.BareRestore() &&
           !Fullest();
  }
  // A copy, be it only the routers', between which and its own version an operator must choose. Or null.
  SnapshotPtr OtherHistory() const;
  // What must happen before the store is whole again, in words for an operator. Empty if nothing must.
  std::string Awaited() const;
  // A version that only routers had. Their keys must not choose between two histories, but an operator may.
  void KeepRoutersCopy(SnapshotPtr copy) { routers_copy_ = std::move(copy); }
  // The next version, if the store has yet to keep that copy. Its holders may restart, and so may the
  // coordinators.
  std::optional<wire::State> StoreRoutersCopy() const;
  // The next version, if nodes have returned with histories that came before a blind restore.
  std::optional<wire::State> GiveUpEarlier(Time now, const Claims& claims) const;
  // The coordinator has a newer version.
  void OnVersion();
  // Whether a change is known that its version lacks, and that no operator has given up.
  bool AwaitsChoice() const {
    return OtherHistory() || (mesh_.snapshot() && AwaitsRestore(mesh_.snapshot()->state(), kRoutersAsHolder));
  }

  using Request = wire::AdminRequest::Restore;
  // The request with the name of the history that it keeps, and with those that it gives up. It fails if it
  // could mean either of two.
  absl::StatusOr<Request> Preview(Time now, Request request, const Claims& claims) const;
  // An ordinary change to the policy of one of its copies, under a number above all. It fails if it would
  // give up more than its preview did.
  absl::StatusOr<wire::State> Restore(Time now, const wire::FleetTime& time, const Request& request,
                                      const std::string& author, const Claims& claims) const;
  // Says why an empty store gets no first policy, if that is for want of a colleague or its folder.
  absl::Status CheckCanStart(Time now) const;

 private:
  // The highest number that it has seen in the store or at a colleague.
  Version Highest() const;
  bool MayStartFleet(Time now) const;
  bool IsAtThirdSite() const;
  // The address of one that is not heard, or null.
  const std::string* SilentColleague() const;
  // Its own version, other nodes' and the store's, as far as it has those.
  std::vector<SnapshotPtr> Copies() const;
  // The same, but for those that a restore in the store has given up.
  std::vector<SnapshotPtr> Standing() const;
  // Of those, the one that accounts for the others, or null.
  SnapshotPtr Fullest() const;
  // Copies() and the routers' copies.
  std::vector<SnapshotPtr> Choices() const;
  absl::StatusOr<const wire::State*> Find(Time now, const Request& request, const Claims& claims) const;
  // Every history that it knows of, by the name of a holder.
  Claims Histories(Time now, Claims claims) const;
  bool HasSeenTheNewest(Time now, const Snapshot& kept) const;
  wire::State Refilled(const Snapshot& kept) const;
  std::optional<wire::State> First(Time now) const;
  std::optional<wire::State> TakenUp(Time now, const wire::FleetTime& time, const Snapshot& restored,
                                     const Claims& claims) const;

  const CoordinatorConfig& config_;
  const MeshRole& mesh_;
  const StoreLink& store_;
  const Quorum& quorum_;
  const ReportBook& reports_;
  FormerStore& former_;
  SnapshotPtr routers_copy_;
  // The one that its version keeps, and the bytes of that.
  SnapshotPtr stored_copy_;
  std::string stored_bytes_;
  RestoreWitness witness_{mesh_, quorum_};
};

}  // namespace tariff
