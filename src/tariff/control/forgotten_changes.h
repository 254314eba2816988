#pragma once

#include <map>
#include <optional>
#include <string>

#include "tariff/mesh/store.h"

namespace tariff {

// A node that was away for long may hold a change that the lineage no longer reaches back to, and so looks
// like one of another history. If the store's history has that very change, a version says so.
class ForgottenChanges {
 public:
  explicit ForgottenChanges(Store& store) : store_(store) {}

  // The version after `own`, if one of the changes that nodes hold has been found. It looks one up at a time.
  std::optional<wire::State> Propose(Time now, const Snapshot& own,
                                     const std::map<std::string, wire::LineageTip>& held);

 private:
  Store& store_;
  std::optional<wire::LineageTip> found_;
  // The holder of the last one that was looked up.
  std::string asked_for_;
  Time ask_at_ = kLongAgo;
};

}  // namespace tariff
