#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Lets restarted nodes catch up while the store is down. A version is *released* to routers only once half of
// the coordinators hold it, so a *poll* of over half finds every version that a router or host ever had. Only
// coordinators that have caught up since their own start answer a poll. A poll of just half is *partial*.
// model/README.md has the argument.
//
// A coordinator with a folder counts towards an acknowledgement only once it has saved the version. A release
// waits for that too, but only briefly: a bad disk must hold up no cap.
class Quorum {
 public:
  // A colleague's word that it holds a version counts for this long, since it may restart and forget.
  static constexpr Duration kWordLasts = std::chrono::seconds(1);

  // `mesh` is the coordinator, and `others` how many more the fleet has.
  Quorum(MeshRole& mesh, Network& network, std::string name, std::string region, size_t others)
      : mesh_(mesh), network_(network), name_(std::move(name)), others_(others) {
    members_[""] = {name_, std::move(region)};
  }

  void Start(Time now, bool has_folder) {
    started_at_ = now;
    if (has_folder) saved_ = Version{};
  }
  // The coordinator has a newer version.
  void OnVersion(Time now);
  void OnSaved(Time now, Version version);
  // The newest that this process has put in its folder. Absent if it has none.
  std::optional<Version> saved() const { return saved_; }
  // Any message of another coordinator.
  void OnColleagueMessage(Time now, const Peer& colleague, const wire::Message& message);
  void OnTick(Time now);
  void OnLinkGone(LinkId link);
  // Whether a linearizable read has found the store no older than the coordinator.
  void SetReadStore(bool read) { read_store_ = read; }

  // The newest version that routers may have, or null.
  const SnapshotPtr& released() const { return released_; }
  // One that was released before this process began.
  void NoteReleased(const SnapshotPtr& version) {
    if (!released_) released_ = version;
  }
  // Whether it hears enough colleagues to release a version, and to finish a poll.
  bool CanRelease(Time now) const;
  bool CanPoll(Time now) const;
  bool HearsMajority(Time now) const { return Words(now).size() + 1 >= Majority(); }
  // Its version is as new as any that was released on the word of its predecessors.
  bool caught_up() const { return read_store_ || polled_; }

  // Who has said since a time that it holds no version above `newest` and no change that `kept` lacks, this
  // coordinator included. A majority counts only those that have caught up, and so meets every half that has
  // acknowledged a change.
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
  // How many more the fleet has.
  size_t others() const { return size() - 1; }
  // Any two such sets of coordinators meet.
  size_t Half() const { return (size() + 1) / 2; }
  size_t Majority() const { return size() - Half() + 1; }
  // Whether one of the addresses that it was given for the others is known to be its own.
  bool lists_itself() const;

  // Records who the coordinators are, if it has met them all. One that restarts cannot meet those that are
  // down.
  void NoteMembers(wire::State& state) const;

  // Answers a router's read request by a poll that starts after this call.
  void Poll(Time now, LinkId link, const wire::ReadRequest& request);
  void PollForItself(Time now) { Poll(now, LinkId{}, {}); }
  // When the last whole poll began. The coordinator has every version that had been released by then.
  Time current_at() const { return current_at_; }
  // Answers it with what the store or a poll has found.
  void Answer(LinkId link, const wire::ReadRequest& request, const Snapshot& found, bool partial = false);
  // Sends the message once the version is released, and routers have been sent it. An acknowledgement also
  // waits for half of the folders.
  void SendAfter(Version version, LinkId link, wire::Message message);

 private:
  struct Waiting {
    Version version{};
    LinkId link{};
    wire::Message message;
  };
  struct Unreleased {
    SnapshotPtr version;
    Time since;
  };
  struct Member {
    std::string name;
    std::string region;
  };
  // The latest question of each link. The coordinator itself asks as link 0.
  using Askers = std::map<LinkId, wire::ReadRequest>;

  size_t size() const { return others_ + 1 - (lists_itself() ? 1 : 0); }
  // By name, the latest beat of each colleague whose word still counts.
  std::map<std::string, const wire::Beat*> Words(Time now) const;
  // By name, the regions of those that it has met. Two addresses may have led to one of them.
  std::map<std::string, std::string> Met() const;
  // The same, or of all if its version names them and is not outdated.
  std::map<std::string, std::string> Regions() const;
  // Whether `names` are all the coordinators of one region, by those that it knows of.
  bool AreOneRegion(const std::set<std::string>& names) const;
  bool Holds(const wire::Beat& word, const Snapshot& version) const;
  // The newest version that half of the coordinators have saved, among those that hold `version`. One
  // without a folder need only hold it. Nothing if fewer than half do.
  std::optional<Version> SavedByHalf(const std::map<std::string, const wire::Beat*>& words,
                                     const Snapshot& version) const;
  void Announce(Time now);
  void Release(Time now);
  bool TryToSend(Waiting& waiting);
  // Those that have answered the poll with a version that the coordinator has, or has passed.
  std::set<std::string> Answered() const;
  bool IsPartial(Time now) const;
  void StartPoll(Time now);
  void AskColleagues(Time now);
  void FinishPoll(Time now);

  MeshRole& mesh_;
  Network& network_;
  std::string name_;
  size_t others_;
  // Invariant: size() is never below the fleet's, whatever a name server says. A colleague's name may lead
  // here for a while, so to have dialled itself proves nothing. But a colleague's list names this
  // coordinator, so if the two lists are the same, then its own does too. So it does if the list is as long
  // as the whole fleet that the version names, unless that is growing, and then its former size holds.
  bool met_itself_ = false;
  bool shares_list_ = false;
  // By the address that it dials, which is empty for itself.
  std::map<std::string, Member> members_;
  Time started_at_;
  bool read_store_ = false;
  bool polled_ = false;

  SnapshotPtr released_;
  std::optional<Version> saved_;
  // No later than the released one.
  Version saved_by_half_{};
  // Since when that has been behind and has not risen, and whether that is too long to wait.
  Time unsaved_since_ = kNever;
  bool folders_fail_ = false;
  std::deque<Unreleased> unreleased_;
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
