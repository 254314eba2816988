#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "tariff/membership/attachment.h"
#include "tariff/membership/placement.h"
#include "tariff/membership/vigil.h"
#include "tariff/mesh/matcher_directory.h"

namespace tariff {

// The matchers that a host links to, and the one that it is attached to. See membership/README.md.
class MatcherLinks {
 public:
  struct Hooks {
    // Whether the host could spend anything under that matcher.
    std::function<bool(const Peer&)> can_feed;
    std::function<membership::Shelter(Time, const Peer&)> shelter;
    std::function<Time()> leaves_heir_at;
    std::function<void(Time, const membership::Place&)> on_move;
    // Whether it needs its contacts' word, though a matcher answers.
    std::function<bool(Time)> needs_contacts;
    // Whether it has no baseline, and so is of use only at a matcher that has other hosts.
    std::function<bool()> needs_company;
    // After a move, once the new matcher has been told.
    std::function<void(Time, const Peer& matcher)> on_attached = [](Time, const Peer&) {};
  };

  // `contacts` can tell it of its region's matchers. They are dialled only while none of those answers.
  MatcherLinks(MeshRole& mesh, std::vector<std::string> contacts, Hooks hooks)
      : mesh_(mesh), contacts_(std::move(contacts)), hooks_(std::move(hooks)), directory_(mesh) {}

  // `resumed` is where the host's last process was, if it has that one's session.
  void Start(Time now, const membership::Place& resumed) {
    resumed_ = resumed;
    mesh_.KeepLinks(now, contacts_);
  }
  void OnVersion(Time now);
  void OnPeerDown(Time now, const Peer& peer);
  // These three see all that a peer sends.
  void OnWork(Time now, const Peer& peer) {
    &peer == attached_ ? OnOwnWork(now) : OnOthersWork(now, peer);
    OnHeard(now, peer);
  }
  void OnHeard(Time now, const Peer& peer) {
    if (&peer == attached_) asked_at_ = kNever;
    if (directory_.revision() != ordered_) wake_at_ = now;
  }
  void OnMessage(Time now, const Peer& peer, const wire::Message& message);
  void FillBeat(Time now, const Peer& to, wire::Beat& beat) const;
  Time NextWake() const;
  void OnWake(Time now);

  // Empty until one has answered.
  const std::string& matcher() const { return attachment_.matcher(); }
  uint64_t shard() const { return shard_key_; }
  // Whether a matcher that has caught up answers, and has sent it every change.
  bool HasCurrentVersion(Time now) const;

 private:
  using Candidate = membership::Attachment::Candidate;
  // A matcher that is linked or being dialled.
  struct Wanted {
    std::string address;
    // Until then it is waited for, and takes a link's place though it does not answer.
    Time awaited_until;
    // Until then its link is kept for work that may be open.
    Time kept_until;
  };

  Peer* Find(const std::string& name) const;
  bool Answers(Time now, const Peer* peer) const;
  Duration Timeout() const;
  Time AskAt() const;
  void OnOwnWork(Time now) {
    vigil_.OnWork(now);
    new_until_ = kLongAgo;
    feeder_ = {};
    taken_over_ = false;
  }
  void OnOthersWork(Time now, const Peer& from);
  void Reorder();
  void Watch(Time now);
  void Relink(Time now);
  void Attach(Time now);
  // Whether a host that is being fed should not be there.
  bool Shuns(Time now, const Peer& other) const;
  bool AwaitsBetter(Time now, std::span<const Candidate> candidates);

  MeshRole& mesh_;
  std::vector<std::string> contacts_;
  Hooks hooks_;
  MatcherDirectory directory_;
  std::vector<membership::Group> groups_;
  membership::Pool pool_;
  // The region's matchers, best first, by that revision of the directory.
  std::vector<membership::Member> order_;
  uint64_t ordered_ = 0;
  // No shard is placed at the second.
  bool second_is_spare_ = false;
  uint64_t shard_key_ = 0;
  uint64_t own_key_ = 0;
  bool capped_ = false;
  std::map<std::string, Wanted> wanted_;
  membership::Attachment attachment_{0};
  membership::Place resumed_;
  membership::Vigil vigil_;
  // The link to matcher(), or null.
  Peer* attached_ = nullptr;
  // When that was sent a question that it has yet to answer, and whether the others have been asked since.
  Time asked_at_ = kNever;
  bool asked_others_ = false;
  // When another matcher last gave a sign that its own has failed.
  Time doubted_at_ = kLongAgo;
  // When the link to its own last closed. Under a cap, what the others said before may no longer hold.
  Time orphaned_at_ = kLongAgo;
  // When it asked the matchers that it would pass over.
  Time awaiting_since_ = kNever;
  // Some matcher has answered since then.
  Time in_touch_since_ = kNever;
  // Its own has not, since then.
  Time unfed_since_ = kNever;
  // Until then it is new: it has only just chosen its first matcher, and has had no work.
  Time new_until_ = kLongAgo;
  // The matcher from which all its work has come since then, if that is not its own.
  LinkId feeder_{};
  Time feeder_since_ = kNever;
  // That matcher has taken over its shard.
  bool taken_over_ = false;
  // The last one that it left for its silence, and when.
  std::string stalled_;
  Time stalled_at_ = kLongAgo;
  Time wake_at_ = kNever;
};

}  // namespace tariff
