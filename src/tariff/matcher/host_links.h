#pragma once

#include <map>
#include <string>

#include "tariff/matcher/roster.h"

namespace tariff {

// Decides which of the hosts that link to a matcher are on its roster: those that are attached to it. A
// matcher that has none stands by with the hosts of one other, so that a gateway which loses that one need
// not wait for them to move.
class HostLinks {
 public:
  HostLinks(std::string matcher, Roster& roster) : name_(std::move(matcher)), roster_(roster) {}

  // A host that has not been sent the last change is not `current`, and gets no work.
  void OnBeat(Time now, Peer& host, bool current);
  void OnGone(Time now, const Peer& host);
  // Returns whether it stands by, and has just been turned to.
  bool OnWork(Time now);
  Time NextWake() const { return wake_at_; }
  void Update(Time now);

  int attached() const { return attached_; }
  // Whether some of the hosts that it sees work for another matcher, under a cap or in a shard of which
  // it has the rest. It need not wait for those.
  bool OthersWork() const;
  // The matcher whose hosts most of the roster's are. Empty if they are its own.
  const std::string& stands_by_for() const { return stands_by_for_; }

 private:
  struct Host {
    Peer* peer = nullptr;
    std::string matcher;
    // It is on the roster until then.
    Time until = kLongAgo;
  };

  std::string name_;
  Roster& roster_;
  std::map<LinkId, Host> hosts_;
  int attached_ = 0;
  std::string stands_by_for_;
  Time worked_at_ = kLongAgo;
  Time wake_at_ = kNever;
};

}  // namespace tariff
