#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tariff/economy/hull.h"
#include "tariff/host/ledger.h"

namespace tariff {

// Chooses which optional steps a host buys. It takes them in falling order of worth per cost. A step that
// does not fit beside the better ones is cut, with the rest of its job; the first step below the price ends
// the buying. So no step is ever cut for the sake of a worse one.
class Knapsack {
 public:
  struct Terms {
    // The cell's price, which rises and falls with the backlog, and the operator's floor under it.
    Price price;
    Price floor;
    // The backlog before any step, and what the host can spend in one deadline.
    Compute committed;
    Compute horizon;
  };
  // Of a job's bought steps, if they had to clear the price.
  struct Standing {
    // The worth per cost of the first and of the last.
    Price best;
    Price least;
    // What they and better steps leave of its room.
    Compute slack;
  };
  struct Choice {
    // The job's first `steps` are bought.
    int steps = 0;
    Ledger::Step::Fate next = Ledger::Step::Fate::kKept;
    std::optional<Standing> standing;
  };

  void Clear();
  // In deadline order. `room` is the optional work that can be done by this job's deadline. The steps of
  // a `fixed` job need not clear the price.
  void Add(std::span<const Step> steps, Compute room, bool fixed);
  void Solve(const Terms& terms);

  const Choice& choice(size_t job) const { return choices_[job]; }
  // What the bought steps leave of a job's room.
  Compute left(size_t job) const { return {static_cast<float>(left_[job])}; }
  Compute bought() const { return bought_; }
  // Every bought step's worth per cost is at least this.
  Price cleared() const { return cleared_; }
  std::span<const Compute> rooms() const { return rooms_; }
  std::span<const Ledger::Step> steps() const { return steps_; }

 private:
  bool Fits(const Ledger::Step& step) const;

  std::vector<Ledger::Step> steps_;
  std::vector<Compute> rooms_;
  // Hundreds of steps may be taken from each, and a float's errors would add up.
  std::vector<double> left_;
  std::vector<bool> fixed_;
  std::vector<Choice> choices_;
  std::vector<std::pair<float, size_t>> order_;
  Compute bought_;
  Price cleared_;
};

}  // namespace tariff
