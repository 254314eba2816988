#pragma once

#include <optional>
#include <string>

#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Translates a coordinator's link to a matcher of 0.1.0, so that allowance can leave its cell during an
// upgrade. Versions go down and reports come up, and nothing else does: the two releases catch up by
// different rules, so neither may take the other's word for that.
class FormerMatcher {
 public:
  static bool Says(const wire::Hello& hello);

  // These return nothing for a message that is not to cross.
  std::optional<wire::Message> Read(wire::Message message) const;
  static std::optional<wire::Message> Write(wire::Message message);
  void AppendState(std::string& out, const Snapshot& snapshot);

 private:
  // It could not confirm a restore, so it is not told of one, and goes on as a silent cell does.
  bool cut_off_ = false;
};

}  // namespace tariff
