#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "tariff/economy/units.h"

// Who is in a region, and which matcher feeds which host. README.md in this folder states the invariant.
namespace tariff::membership {

// Members register, and lists are passed on, this often.
inline constexpr Duration kHeartbeat = std::chrono::seconds(1);
// Longer than a restart, so that one moves no host but the restarted matcher's.
inline constexpr Duration kRegistration = 10 * kHeartbeat;

struct Member {
  std::string name;
  std::string address;

  bool operator==(const Member&) const = default;
};

// One kind of a region's members, as far as one node has heard: from the members themselves at a coordinator,
// and from the lists of any number of sources elsewhere. Registrations age only while news arrives. So a node
// that is cut off keeps its last list, and a source that has just restarted removes nobody.
class Registry {
 public:
  // These are alive. A coordinator also calls it with none at each heartbeat. Returns whether members() has
  // changed.
  bool Hear(Time now, std::span<const Member> members);
  // For one that says it is leaving. Returns whether it was listed.
  bool Remove(const std::string& name) { return entries_.erase(name) > 0; }

  // In the order of their names.
  std::vector<Member> members() const;

 private:
  struct Entry {
    std::string address;
    Duration heard_at{};
  };

  std::map<std::string, Entry> entries_;
  // How long news has been arriving, which is the clock of the other durations here.
  Duration listened_{};
  Duration swept_at_{};
  Time heard_at_ = kLongAgo;
};

}  // namespace tariff::membership
