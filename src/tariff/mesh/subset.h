#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/economy/units.h"

namespace tariff {

// Which of many peers a node links to: the first few in an order of its own, and a spare for each of those
// that is lost. Without extras that is at most twice `size`, and for a moment those that are leaving.
class Subset {
 public:
  using Works = absl::FunctionRef<bool(const std::string& member)>;

  enum class Place {
    kRegular,
    // A regular that has not worked for kDeadAfter. It is still dialled, so that its return is noticed.
    kLost,
    kSpare,
    // No longer chosen. It gets work only while no chosen member works, and its link stays for that work.
    kLeaving,
  };
  struct Member {
    Place place = Place::kRegular;
    // When it last worked or was first chosen. For one that leaves, when it was last of use.
    Time seen_at;
  };
  using Members = std::map<std::string, Member>;

  // Call it a few times a second. `order` has no member twice. Work that was sent ends within `deadline`.
  // `extra` spares are kept beside those for the lost. Returns whether any member or place has changed.
  bool Update(Time now, const std::vector<std::string>& order, size_t size, Duration deadline, Works works,
              size_t extra = 0);
  // A regular for which this holds is lost at the next Update, without the wait.
  void GiveUp(Works is_lost) {
    for (auto& [name, member] : members_) {
      if (member.place == Place::kRegular && is_lost(name)) member.seen_at = kLongAgo;
    }
  }
  const Members& members() const { return members_; }
  // Whether it is to get no more work, because it is leaving and a chosen member works.
  bool Retired(const std::string& name) const {
    const auto member = members_.find(name);
    return member == members_.end() || (member->second.place == Place::kLeaving && replaced_);
  }

 private:
  void AddSpares(Time now, std::span<const std::string> candidates, size_t needed, const Members& before,
                 Works works);

  Members members_;
  size_t next_spare_ = 0;
  bool replaced_ = false;
};

}  // namespace tariff
