#pragma once

#include <optional>

#include "tariff/policy/snapshot.h"

namespace tariff {

// The last version that a coordinator had before a restore. It shows which hosts and how much of each budget
// a silent cell may still have, which the backup does not, nor matchers that have restarted.
class LostVersion {
 public:
  // `was_current` says that no later version than its last had been released until now.
  void Adopt(SnapshotPtr snapshot, bool was_current);

  bool known() const { return lost_.has_value(); }
  // Whether no coordinator has entered it yet, nor a later one.
  bool IsNews() const { return newest_ && IsNews(newest_->state()); }
  // `state` follows the same restore as the newest.
  void EnterIn(wire::State& state) const;

 private:
  bool IsNews(const wire::State& state) const { return lost_ && (IsNewsTo(state) || Settles(state)); }
  bool IsNewsTo(const wire::State& state) const {
    return lost_->version() > state.plan().restore().recalled_version();
  }
  bool Settles(const wire::State& state) const { return was_last_ && state.plan().restore().unrecalled(); }

  SnapshotPtr newest_;
  // Until every cell has confirmed the restore.
  std::optional<wire::State> lost_;
  // It is known to be the last of the lost versions, and to show all that cells had.
  bool was_last_ = false;
};

}  // namespace tariff
