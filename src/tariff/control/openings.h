#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>

#include "tariff/control/report_book.h"

// The first moments of a divided budget.
namespace tariff {

// Gives each cap that `state` opens its floors: the wishes of its plan, divided among the matchers that
// report. Silent matchers and regions may be dead, so they are listed with only a token.
void OpenFloors(Time now, const ReportBook& reports, wire::State& state);

// Those may also be spending as if there were no cap, which the others make up for while they are listed.
class Unaware {
 public:
  // It borrows both.
  Unaware(Time now, const wire::Policy& policy, const ReportBook& reports);

  // The most that the entry's matcher or region may be spending so.
  double Lanes(const wire::Cap& cap, const wire::Floors::Entry& entry) const;
  // Of a matcher that has fallen silent.
  std::optional<Version> LastVersion(const std::string& matcher) const {
    const auto last = missing_.find(matcher);
    return last == missing_.end() ? std::nullopt : std::optional(Version{last->second->version()});
  }
  // No matcher of it has been heard lately, so only the policy tells of its hosts.
  bool IsUnheard(const std::string& region) const { return !heard_.contains(region); }

 private:
  const wire::Policy& policy_;
  std::map<std::string_view, const wire::CellReport*> missing_;
  std::set<std::string_view> heard_;
};

}  // namespace tariff
