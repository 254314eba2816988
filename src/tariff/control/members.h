#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// The coordinators that have a vote. The version names them, so no one coordinator's `--peers` can shrink a
// majority. Those lists only ask for a change, which is made once a majority asks for the same.
//
// Invariant: two successive sets of members differ by one, so their majorities meet.
class Members {
 public:
  // By name, each one's region.
  using Names = std::map<std::string, std::string>;
  // By name, the latest beats of the colleagues that are heard.
  using Beats = std::map<std::string, const wire::Beat*>;

  // The `revoked` count toward the majority until they are removed, but nobody waits to hear them.
  Members(const MeshRole& mesh, std::vector<std::string> revoked)
      : mesh_(mesh), revoked_(std::move(revoked)) {}

  // `peer` may be the coordinator itself, since all may be given the same list.
  void OnMet(const Peer& peer);
  // The coordinator and those at its addresses, once all of those have answered.
  std::optional<Names> Listed() const;
  // How many those are at most, until then.
  size_t CountListed() const;
  // Those of the version. If that names none, the list stands in for them, as far as it has answered.
  Names Current() const;
  bool Has(const std::string& name) const { return !AreNamed() || named().contains(name); }
  size_t size() const;
  size_t Majority() const { return size() / 2 + 1; }

  using Test = absl::FunctionRef<bool(const std::string&)>;
  // Whether all members are known, and each other one passes.
  bool HoldsOfAll(Test passes) const;
  // A store that has gone back may name the members of long ago, so this asks the same of its own list.
  bool HoldsOfAllListed(Test passes) const;

  // Says how its list differs from the members.
  void FillBeat(wire::Beat& beat) const;
  // The members of the next version, if they are to change. `committed` is the last committed version.
  std::optional<Names> Next(const Beats& colleagues, const Snapshot& committed) const;

 private:
  struct Met {
    std::string name;
    std::string region;
  };

  bool AreNamed() const { return mesh_.snapshot() && !named().empty(); }
  const google::protobuf::Map<std::string, std::string>& named() const {
    return mesh_.snapshot()->state().coordinators();
  }
  Names Answered() const;
  bool HoldsOfOthers(const Names& names, Test passes) const;

  const MeshRole& mesh_;
  std::vector<std::string> revoked_;
  std::map<std::string, Met> by_address_;
};

void NameMembers(const Members::Names& names, wire::State& state);

}  // namespace tariff
