#pragma once

#include <map>
#include <string>

#include "tariff/membership/registry.h"
#include "tariff/mesh/matcher_directory.h"

namespace tariff {

// Lists the matchers whose reports reach this coordinator, by whatever way.
class Registrar {
 public:
  void OnReport(Time now, const wire::CellReport& report);
  // Several times a second, so that many matchers which start together cost few lists.
  void Tick(Time now, MatcherDirectory& directory);

 private:
  struct Region {
    membership::Registry registry;
    Time first_heard_at = kNever;
    bool complete = false;
    bool changed = false;
  };

  std::map<std::string, Region> regions_;
};

}  // namespace tariff
