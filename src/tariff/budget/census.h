#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "tariff/budget/class_lanes.h"
#include "tariff/budget/terms.h"
#include "tariff/wire/state.pb.h"

namespace tariff::budget {

// What the latest reports say of one region's nodes.
struct Attendance {
  enum class Presence { kHeard, kSilent, kLeft };
  struct Matcher {
    std::string name;
    Presence presence = Presence::kHeard;
    // The oldest among it and its hosts.
    Version version{};
    uint32_t lanes = 0;
    Version own_version{};
  };
  struct Host {
    uint64_t process = 0;
    Presence presence = Presence::kHeard;
    Version first_version{};
    uint32_t lanes = 0;
    // A name in the planner's version, or empty.
    std::string_view hardware{};
    // Its report is of the last change, so it no longer goes by earlier lanes of its class.
    bool current = true;
    // As in `Beat`.
    Version resumed_version{};
  };

  std::vector<Matcher> matchers;
  // One that has just moved may be here twice.
  std::vector<Host> hosts;
  // Of hosts that are heard, but have yet to be named.
  uint64_t unlisted_lanes = 0;
};

// The planner's count of one region's nodes. A node stays in it until it stops in order, is retired or has
// been replaced, so the count bounds what can be spending behind a partition. README.md has the rules.
class Census {
 public:
  // What the planner's version says.
  struct Basis {
    Version change{};
    Version restore{};
    uint64_t expected_lanes = 0;
    // Set while a restore may have lost matchers.
    std::optional<uint64_t> doubted_lanes{};
    Version generation{};
    // The end of the planner's last stall, in which it may have missed a silence.
    Time resumed_at = kLongAgo;
    // The classes state watts, so the row says whose its lanes are.
    bool weighted = false;
    // Of one host.
    ClassLanes class_lanes{};
    Version version{};
  };
  enum class News { kNone, kCanWait, kUrgent };

  Census(Time now, const wire::Census& stored);

  void Take(Time now, const Basis& basis, const Attendance& attendance);

  uint64_t SilentLanes() const;
  // The lanes of the hosts that may be working without the last change.
  uint64_t UnconfirmedLanes() const;
  // The same after a restore that left the census in doubt. Infinite if a matcher of the region is silent.
  double DoubtedLanes() const;
  // The most of either that each class has, apart from hosts that are only expected.
  ClassLanes SilentClasses() const { return Classes(/*with_heard=*/false); }
  // Whether hosts count that the policy expects, and that it has never heard.
  bool CountsExpected() const { return !counted_ || basis_.doubted_lanes; }
  // The most lanes that matchers which are not heard can be feeding, if so many hosts have been found in
  // session with the others. Nothing while it may lack hosts.
  std::optional<uint64_t> LanesElsewhere(size_t found) const;
  uint64_t heard_lanes() const { return heard_lanes_; }
  bool MissesMatchers() const { return heard_matchers_ < matchers_.size(); }
  bool heard() const { return heard_matchers_ > 0; }

  // Brings a stored row up to date, for the version `next`.
  News Update(Version next, wire::Census& row) const;

 private:
  struct Node {
    uint64_t lanes = 0;
    Time heard_at;
    bool heard = false;
    // The first version of its process, or of the earliest whose session that has resumed.
    Version joined{};
    // Its generation began no earlier than this.
    Time generation_from = kLongAgo;
    // Another matcher fell silent with it, as when the coordinators are lost.
    bool accompanied = false;
    std::string hardware{};
    // Of a host: the planner's version when it was first counted. Every later row has it.
    Version counted_in{};
  };

  void Note(Time now, const Attendance::Matcher& matcher);
  void Note(Time now, const Attendance::Host& host);
  // Takes the host for one of the stored ones, or takes that back.
  void Name(Time now, const Attendance::Host& host, bool added);
  void FollowLanes(const ClassLanes& class_lanes);
  void FollowGeneration(Time now, const Attendance& attendance);
  void FindCompany();
  bool HasSpareMatchers() const { return matchers_.size() > most_matchers_; }
  bool HasSpareHosts() const { return lanes_ > most_lanes_ && !basis_.doubted_lanes; }
  void DropReplaced(Time now);
  void WantGeneration(Time now);
  ClassLanes Classes(bool with_heard) const;
  // Returns whether a class has more hosts at work than the row had.
  bool UpdateClasses(wire::Census& row) const;

  std::map<std::string, Node> matchers_;
  // By process.
  absl::flat_hash_map<uint64_t, Node> hosts_;
  // Those that have stopped in order, while any report names them. A dead matcher's last one does for good.
  absl::flat_hash_set<uint64_t> left_;
  // Those of the stored lanes whose hosts this planner has not heard. They all began before `stored_in_`.
  Node unnamed_;
  // By process: the lanes of those that a host has lately been taken to stand for.
  absl::flat_hash_map<uint64_t, Node> named_;
  // The most of `unnamed_` that each class has.
  ClassLanes unnamed_classes_;
  Version stored_in_;
  // Until then, the expected hosts count too.
  bool counted_;
  uint64_t most_matchers_;
  uint64_t most_lanes_;

  Basis basis_;
  uint64_t heard_matchers_ = 0;
  uint64_t heard_lanes_ = 0;
  uint64_t lanes_ = 0;
  bool all_listed_ = false;
  // The range of its hosts' first versions.
  Version first_joined_{UINT64_MAX};
  Version last_joined_{};
  // The last change that all matchers were seen to have, since when, and the last that no node can lack.
  Version reached_{};
  Time reached_at_;
  Version confirmed_{};

  // The stored generation, a time before which it did not begin, and since when all heard matchers have it.
  Version generation_{};
  Time generation_from_ = kLongAgo;
  Time spread_at_ = kNever;
  // The first of those times, once every node that is heard has had it for long enough.
  Time known_from_ = kLongAgo;
  // Since when a replaced node waits for the next one, and whether that is worth a version.
  Time wanted_at_ = kNever;
  bool wanted_urgently_ = false;
};

}  // namespace tariff::budget
