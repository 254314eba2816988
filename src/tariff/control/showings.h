#pragma once

#include <map>
#include <string>

#include "tariff/control/members.h"

namespace tariff {

// What coordinators have shown of the votes that they and their predecessors cast.
//
// Invariant: an empty or damaged folder shows nothing. Any other folder may be old, so the faulty one may
// have been the last with an acknowledged change.
class Showings {
 public:
  // A later word never takes back what an earlier one has shown.
  void Note(const std::string& name, wire::Beat::FolderFault fault, bool caught_up);
  bool Has(const std::string& name) const { return by_name_.contains(name); }

  // If all members are here and none has more than `version`: whether no later one can have been released.
  bool ShowEveryVote(const Members& members, const Snapshot& version) const;

 private:
  enum class Shown { kEmpty, kDamaged, kFolder, kCaughtUp };

  std::map<std::string, Shown> by_name_;
};

// The operator's command that keeps `version`, and gives up what it lacks.
std::string CommandToKeep(const wire::State& version);

}  // namespace tariff
