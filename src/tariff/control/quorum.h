#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/control/coordinator.h"
#include "tariff/control/members.h"
#include "tariff/control/showings.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Invariant: a version is *released* to routers, and its change acknowledged, only once a majority of the
// members have saved it in their folders. So a *poll* of a majority finds every version that a router or host
// ever had, even while the store is down or has gone back. model/README.md has the argument.
//
// A folder may be old, empty or damaged, and so lack a vote that it has cast. A coordinator that starts
// therefore casts no new vote until it has polled a majority of the others, or holds what every member has
// shown it (showings.h), or an operator has given up the rest. If its folder has a version, a read of a
// *complete* store (mesh/store.h) is enough. It answers polls once it has also caught up.
//
// While most folders take no writes, nothing more is released. Reads then get the released version, once a
// majority have said that they have voted for no later one.
class Quorum {
 public:
  // A colleague's beat counts for this long, since it may restart with another folder.
  static constexpr Duration kWordLasts = std::chrono::seconds(1);

  // `mesh` is the coordinator.
  Quorum(MeshRole& mesh, Network& network, const CoordinatorConfig& config)
      : mesh_(mesh), network_(network), members_(mesh, config.revoked), accepts_loss_(config.accepts_loss) {}

  enum class Folder { kEmpty, kDamaged, kMayBeOld, kTrusted };
  void Start(Time now, Folder folder) {
    started_at_ = now;
    folder_ = folder;
  }
  // It has read its folder again, for the fleet of its version.
  void SetFolder(Folder folder);
  bool folder_is_unknown() const { return folder_ == Folder::kEmpty || folder_ == Folder::kDamaged; }
  // What a read has found the store to be. The fleet has left a former one for another.
  enum class StoreWord { kDoubted, kComplete, kFormer };
  void OnStoreRead(Time now, StoreWord word);
  // Since this process began, an operator has given up whatever the stored version lacks.
  void OnLossAccepted(Time now);
  // The members, itself included, that it knows to have a folder with this fault.
  std::vector<std::string> WithFault(Time now, wire::Beat::FolderFault fault) const;
  // What its folder held at the start, and whether that is the coordinator's first version.
  void NoteFolder(Version held, bool adopted) {
    earlier_votes_ = held;
    if (adopted) found_saved_ = held;
  }
  // The coordinator has a newer version.
  void OnVersion(Time now);
  void OnSaved(Time now, Version version);
  void OnSaveFailed(Time now);
  // The version to put in the folder, or null. A save is a vote, even after a restart.
  SnapshotPtr Unsaved() const { return !trusted() || saved_ == mesh_.version() ? nullptr : mesh_.snapshot(); }
  // `in_folder` is what the folder held at the start.
  void FillBeat(Version in_folder, wire::Beat& beat);
  // Any message of another coordinator.
  void OnColleagueMessage(Time now, const Peer& colleague, const wire::Message& message);
  void OnTick(Time now);
  void OnLinkGone(LinkId link);
  // Whether a linearizable read has found the store no older than the coordinator.
  void SetReadStore(bool read) { read_store_ = read; }

  // The newest version that routers may have, or null.
  const SnapshotPtr& released() const { return released_; }
  // When a majority was found to have saved that version, or kNever if none had to.
  Time released_at() const { return released_at_; }
  // One that was released before this process began.
  void NoteReleased(const SnapshotPtr& version) {
    if (!released_) released_ = version;
  }
  // Whether it hears a majority: of any members, of those that can save, and of those that answer polls.
  bool HearsMajority(Time now) const;
  bool CanRelease(Time now) const;
  bool CanPoll(Time now) const;
  // Whether it could release an operator's restore, which ends every doubt of a folder.
  bool CanRestore(Time now) const;
  // Whether every member, and each that it lists, has said since then that it has no more than this one.
  bool HasAllThatMembersHold(Time now, Time since) const;
  // Whether so many folders have failed, by words since that time, that no later version has been released.
  bool IsStuckAtReleased(Time now, Time since = kLongAgo) const;
  // Whether it and all that it lists have begun with empty folders, and wait for members that they do not
  // hear.
  bool AllAreBlank(Time now) const;
  // Why it cannot release, in words for an operator.
  std::string Shortfall(Time now) const;
  // Its version is as new as any that was released on the word of its predecessors.
  bool caught_up() const { return trusted() && (read_store_ || polled_); }

  // Which members have said since a time that they hold no version above `newest` and no change that `kept`
  // lacks, this coordinator included. A majority counts only those that have caught up.
  enum class Assent { kContradicted, kFew, kMajority, kAll };
  Assent HoldsNewest(Time now, Time since, Version newest, const Snapshot& kept) const;
  // By name, the histories of the colleagues that it hears.
  std::map<std::string, wire::LineageTip> Tips(Time now) const;
  // Whether one of those has a change that the coordinator lacks, and no higher number with which to offer
  // it.
  bool HearsAnotherHistory(Time now) const;
  // Two stores would not order their writes. So this fails if a colleague uses another, unless a majority
  // uses this one.
  absl::Status CheckShared(Time now, uint64_t store) const;
  bool AllUse(Time now, uint64_t store) const;

  const Members& members() const { return members_; }
  // How many members the fleet has, but for one.
  size_t others() const { return members_.size() - 1; }
  // Whether a majority of the members are among these.
  bool IsMajority(const std::set<std::string>& names) const;
  // The members of the next version, if they are to change.
  std::optional<Members::Names> NextMembers(Time now) const {
    return released_ ? members_.Next(Words(now), *released_) : std::nullopt;
  }

  // Answers a router's read request by a poll that starts after this call.
  void Poll(Time now, LinkId link, const wire::ReadRequest& request);
  void PollForItself(Time now) { Poll(now, LinkId{}, {}); }
  // When the last poll that has ended began. The coordinator has every version that had been released by
  // then.
  Time current_at() const { return current_at_; }
  // Answers it with what the store or a poll has found.
  void Answer(Time now, LinkId link, const wire::ReadRequest& request, const Snapshot& found);
  // Sends the message once the version is released, and routers have been sent it.
  void SendAfter(Version version, LinkId link, wire::Message message) {
    Send({version, link, std::move(message)});
  }

 private:
  struct Waiting {
    Version version{};
    LinkId link{};
    wire::Message message;
    // Of a read: the request, which came no later than `asked_by`.
    wire::ReadRequest request{};
    Time asked_by{};
  };
  // The latest question of each link. The coordinator itself asks as link 0.
  using Askers = std::map<LinkId, wire::ReadRequest>;
  using BeatTest = absl::FunctionRef<bool(const wire::Beat&)>;

  const std::string& name() const { return mesh_.self().name(); }
  // By name, the latest beat of each colleague whose word still counts.
  Members::Beats Words(Time now) const;
  // The members whose words pass, and the coordinator if it is one and `itself` is set.
  size_t Count(const Members::Beats& words, bool itself, BeatTest passes) const;
  bool trusted() const { return folder_ == Folder::kTrusted; }
  bool Votes() const { return !save_fails_ && (trusted() || HasHeardAll()); }
  bool DoubtsFolder() const { return folder_ == Folder::kMayBeOld && !save_fails_; }
  wire::Beat::FolderFault OwnFault() const;
  Showings WithOwn(Showings showings) const;
  void NoteHeard(const Peer& colleague);
  bool HasHeardAll() const;
  void TrustIfSure();
  bool HasSaved(const wire::Beat& word, const Snapshot& version) const;
  void Announce(Time now);
  void Release(Time now);
  // The newest version that its folder is known to hold.
  Version Kept() const { return IsStuck() ? std::max(saved_, found_saved_) : saved_; }
  bool IsStuck() const { return folder_ == Folder::kMayBeOld || (save_fails_ && trusted()); }
  // `Beat.last_vote`, or 0.
  Version LastVote() const;
  void Send(Waiting next);
  bool TryToSend(Waiting& waiting);
  void AnswerStuckReads(Time now);
  void FailUnsaved(Time now);
  // Those that have answered the poll with a version that the coordinator has, or has passed.
  std::set<std::string> Answered() const;
  void StartPoll(Time now);
  void AskColleagues(Time now);
  void FinishPoll(Time now);

  MeshRole& mesh_;
  Network& network_;
  Members members_;
  bool accepts_loss_;
  Time started_at_;
  bool read_store_ = false;
  bool polled_ = false;
  Folder folder_ = Folder::kTrusted;
  // Until that is trusted: the colleagues that have stated a version which the coordinator's covers.
  Showings heard_;
  // By any read, and by the last one.
  bool store_was_complete_ = false;
  StoreWord store_word_ = StoreWord::kComplete;

  SnapshotPtr released_;
  Time released_at_ = kNever;
  // The newest that this process has put in its folder.
  Version saved_{};
  Version found_saved_{};
  bool save_fails_ = false;
  // No predecessor has voted for a higher version. That is sure only once `knows_earlier_votes_`.
  Version earlier_votes_{};
  bool knows_earlier_votes_ = false;
  std::deque<SnapshotPtr> unreleased_;
  std::vector<Waiting> waiting_;

  // The poll under way is for `served_`, who asked before it started.
  Askers served_;
  Askers next_;
  uint64_t poll_id_ = 0;
  Time began_at_;
  Time current_at_ = kLongAgo;
  Time asked_at_;
  std::map<std::string, wire::LineageTip> answers_;
  Version found_{};
};

}  // namespace tariff
