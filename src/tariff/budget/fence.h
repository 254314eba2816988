#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "tariff/budget/terms.h"
#include "tariff/wire/link.pb.h"

namespace tariff::budget {

// The census keeps a silent host and a silent matcher only if they fell silent together (rule 5 in
// README.md). So a host takes no work from a matcher that lost the coordinators at another time than it did.
class Fence {
 public:
  // The rest of the census's term is for reports that were lost, and for silence that is noticed late.
  static constexpr Duration kTogether = kAssuranceTerm - std::chrono::seconds(3);

  bool Allows(const wire::Beat& of_matcher) const {
    const std::optional<Time> its = HeardAt(of_matcher);
    if (of_matcher.unheard_us() == 0 || !its || !heard_at_) return true;
    // The two clocks drift apart for as long as the silence lasts.
    const Duration silence = FromStamp(of_matcher.echo_us()) - std::max(*its, *heard_at_);
    return std::chrono::abs(*its - *heard_at_) < kTogether + (NoShorter(silence) - silence);
  }
  // One that has restarted since does not know when it lost them, so the verdict on its predecessor stands.
  bool Allows(const std::string& matcher, const wire::Beat& beat) const {
    return HeardAt(beat) ? Allows(beat) : !barred_.contains(matcher);
  }
  void OnMatcher(const std::string& matcher, const wire::Beat& beat) {
    if (Allows(matcher, beat)) {
      barred_.erase(matcher);
    } else {
      barred_.insert(matcher);
    }
  }
  // A host is heard through the matcher that it is attached to.
  void OnOwnMatcher(const wire::Beat& beat) {
    if (Allows(beat)) heard_at_ = std::max(heard_at_, HeardAt(beat));
  }

 private:
  // By the host's clock. The echo keeps a beat that has waited from passing for a later one.
  static std::optional<Time> HeardAt(const wire::Beat& beat) {
    constexpr Duration kLongest = std::chrono::years(10);
    if (beat.unheard_us() < 0 || !beat.has_echo_us()) return std::nullopt;
    return FromStamp(beat.echo_us()) - std::min(Duration(beat.unheard_us()), kLongest);
  }

  std::optional<Time> heard_at_;
  std::set<std::string> barred_;
};

}  // namespace tariff::budget
