#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/units.h"
#include "tariff/wire/link.pb.h"

// Rules 6 and 7 of README.md: how a host that restarts catches up while no read can be had.
namespace tariff::membership {

// A host must restart within this time. A version waits for as long, if all that a vow names have failed.
inline constexpr Duration kVowTerm = std::chrono::seconds(5);

// What stands for a name in a vow.
uint64_t VowKey(std::string_view name);

// A host's vows to take versions only from its contacts, and from the matchers that each vow names.
class Vows {
 public:
  struct Matcher {
    uint64_t key = 0;
    bool contact = false;
  };
  // A matcher's last beat, which came no later than `heard_at`.
  struct Word {
    Matcher from;
    const wire::Beat* beat = nullptr;
    Time heard_at;
  };

  // `host` is the same after a restart, and `seed` is not.
  Vows(Time started, uint64_t host, uint64_t seed);

  // The matchers that its next vows name.
  void Name(std::set<uint64_t> matchers);
  // For a beat. `version` is the host's if its machine has a claim to its name, and otherwise 0.
  wire::Vow Make(Time now, Version version);
  // A matcher has the vow of that number.
  void OnTaken(Matcher by, uint64_t number);
  // When it may first take a version from that matcher, unless a later vow is taken before.
  Time FreeAt(Matcher source) const;
  // Whether these show that no predecessor has served on a version above `version`. They must include all its
  // contacts' words.
  bool Vouch(std::span<const Word> words, Version version) const;

 private:
  struct Made {
    uint64_t number = 0;
    std::set<uint64_t> matchers;
    Time until;
  };

  Time started_;
  uint64_t host_;
  // Those that may still bind it, in order. Never empty.
  std::vector<Made> made_;
};

// The vows that a matcher has lately been made.
class VowBook {
 public:
  // Returns whether the beat has a vow that is new, and should be answered at once.
  bool OnBeat(Time now, const wire::Beat& beat);
  // Answers the vow of a host's last beat. `started` is when this matcher did.
  void Answer(Time now, Time started, const wire::Beat& asked, wire::Beat& beat) const;

 private:
  struct Entry {
    wire::Vow vow;
    // It was last made between these.
    Time made_at = kLongAgo;
    Time heard_at;
  };

  absl::flat_hash_map<uint64_t, std::vector<Entry>> hosts_;
  Time pruned_at_ = kLongAgo;
};

}  // namespace tariff::membership
