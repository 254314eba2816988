#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "tariff/budget/terms.h"
#include "tariff/wire/link.pb.h"

namespace tariff::budget {

// A host takes work only from a matcher with which the census would keep it, were both silent (rule 5 in
// README.md). Either they lost the coordinators together, or they are of one generation and another matcher
// went with the later of them.
class Fence {
 public:
  // It covers reports that were lost, and silence that is noticed late.
  static constexpr Duration kNoticed = std::chrono::seconds(3);
  static constexpr Duration kTogether = kAssuranceTerm - kNoticed;

  bool Allows(const std::string& matcher, const wire::Beat& beat) const {
    const std::optional<Silence> its = SilenceOf(beat);
    // One that has restarted since does not know when it lost them, so the verdict on its predecessor stands.
    if (!its) return !barred_.contains(matcher);
    if (beat.unheard_us() == 0 || !heard_at_ || its->BeganNear(*heard_at_)) return true;
    const Time later = std::max(its->since, *heard_at_);
    return generation_ != 0 && beat.generation() == generation_ &&
           std::ranges::any_of(silences_, [&](const auto& named) {
             const auto& [other, silence] = named;
             return other != matcher && silence.BeganNear(later) && silence.until >= later + kNoticed;
           });
  }
  void OnMatcher(const std::string& matcher, const wire::Beat& beat) {
    if (const std::optional<Silence> its = SilenceOf(beat); its && its->until >= its->since + kNoticed)
      silences_[matcher] = *its;
    if (Allows(matcher, beat)) {
      barred_.erase(matcher);
    } else {
      barred_.insert(matcher);
    }
  }
  // A host is heard through the matcher that it is attached to.
  void OnOwnMatcher(const wire::Beat& beat) {
    const std::optional<Silence> its = SilenceOf(beat);
    if (!its) return;
    if (beat.unheard_us() == 0 || !heard_at_) {
      if (heard_at_ && !its->BeganNear(*heard_at_)) back_at_ = its->since;
      // Its matcher may have been away too, and get the generation a moment later.
      if (its->since < back_at_ + kNoticed && beat.generation() != generation_)
        returned_version_ = Version{beat.version()};
      generation_ = beat.generation();
      silences_.clear();
    } else if (!its->BeganNear(*heard_at_)) {
      return;
    }
    heard_at_ = std::max(heard_at_.value_or(its->since), its->since);
  }
  // The version with which the host came back, if the census may have dropped it while it was away. Else 0.
  Version returned_version() const { return returned_version_; }

 private:
  // A matcher's time without the coordinators, by the host's clock.
  struct Silence {
    Time since;
    Time until;

    // The two clocks drift apart for as long as it lasts.
    bool BeganNear(Time time) const {
      const Duration length = until - std::max(since, time);
      return std::chrono::abs(since - time) < kTogether + (NoShorter(length) - length);
    }
  };

  // The echo keeps a beat that has waited from passing for a later one.
  static std::optional<Silence> SilenceOf(const wire::Beat& beat) {
    constexpr Duration kLongest = std::chrono::years(10);
    if (beat.unheard_us() < 0 || !beat.has_echo_us()) return std::nullopt;
    const Time until = FromStamp(beat.echo_us());
    return Silence{until - std::min(Duration(beat.unheard_us()), kLongest), until};
  }

  std::optional<Time> heard_at_;
  Time back_at_ = kLongAgo;
  Version returned_version_{};
  uint64_t generation_ = 0;
  std::map<std::string, Silence> silences_;
  std::set<std::string> barred_;
};

}  // namespace tariff::budget
