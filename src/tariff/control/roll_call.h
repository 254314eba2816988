#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "tariff/budget/giver.h"
#include "tariff/control/quorum.h"
#include "tariff/economy/random.h"

namespace tariff {

// Carries a planner's rolls to its successor (budget/README.md, rule 10). A majority of the coordinators keep
// them in memory, and the successor asks until a majority has answered. So it works while the store is down.
// A planner that gets no majority says so in the store, and goes on without rolls.
class RollCall {
 public:
  using Givers = std::map<std::string, budget::Giver>;

  RollCall(MeshRole& mesh, const Quorum& quorum, uint64_t seed)
      : mesh_(mesh), quorum_(quorum), random_(seed) {}

  // Returns whether Tick has something to do.
  bool OnMessage(const Peer& colleague, const wire::Rolls& rolls);
  // It may come back with no memory, and is then told again.
  void OnLost(const std::string& colleague) {
    if (proposal_) proposal_->answered.erase(colleague);
  }
  // For a planner, once its givers have their aims and before they grant.
  void Tick(Time now, const budget::Office& office, Givers& givers);

  // Whether the planner should store a version, to begin or end a series.
  bool NeedsVersion(Time now) const { return Keeps(now) != (stored_series() != 0); }
  // For each version that it is about to store as the planner, after its claim.
  void Sign(Time now, wire::State& next);

 private:
  // A question to all coordinators, this one included.
  struct Round {
    wire::Rolls question{};
    std::set<std::string> answered{};
    // The highest of the answers.
    wire::Rolls latest{};
    // kNever once enough have answered.
    Time began_at = kNever;
    Time asked_at = kLongAgo;
  };

  uint64_t stored_series() const { return mesh_.snapshot() ? mesh_.snapshot()->state().rolls() : 0; }
  bool Keeps(Time now) const;
  std::optional<wire::Rolls> Answer(const wire::Rolls& question);
  static void Note(Round& round, const std::string& name, const wire::Rolls& answer);
  // Asks those that have yet to answer, if that is due. Returns whether a majority has.
  bool Ask(Time now, Round& round);
  void Inherit(Time now, const budget::Office& office, Givers& givers);

  MeshRole& mesh_;
  const Quorum& quorum_;
  Random random_;
  // The last of each of the latest series.
  std::deque<wire::Rolls> kept_;

  // The series that the givers keep to, and its last number.
  uint64_t series_ = 0;
  uint64_t number_ = 0;
  std::optional<Round> proposal_;
  Time given_up_at_ = kLongAgo;
  // For the series that the claim of this epoch ended.
  std::optional<Round> inquiry_;
  Version inquirer_{};
};

}  // namespace tariff
