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

    Price PriceAt(Compute bought) const;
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
    // What all bought steps leave of its room.
    Compute spare;
  };

  void Clear();
  // In deadline order. `room` is the optional work that can be done by this job's deadline. The steps of
  // a `fixed` job need not clear the price.
  void Add(std::span<const Step> steps, Compute room, bool fixed);
  void Solve(const Terms& terms);
  // What the last solution would choose for one more job, which comes last. Nothing if that would change the
  // solution: the job needs others' room, or the price has moved. `bought` is what is left of the
  // others' steps.
  std::optional<Choice> Extend(std::span<const Step> steps, Compute room, bool fixed, const Terms& terms,
                               Compute bought) const;

  const Choice& choice(size_t job) const { return choices_[job]; }
  Compute left(size_t job) const { return choices_[job].spare; }
  Compute bought() const { return bought_; }
  // Every bought step's worth per cost is at least this.
  Price cleared() const { return cleared_; }
  // What one more step would have had to clear.
  Price margin() const { return margin_; }
  std::span<const Compute> rooms() const { return rooms_; }
  std::span<const Ledger::Step> steps() const { return steps_; }

 private:
  // Of a range of jobs: the cost of their bought steps, and the least that those leave of any of their
  // rooms. Hundreds of steps may be taken from each, and a float's errors would add up.
  struct Range {
    double bought = 0;
    double least_left = 0;
  };
  // A step's yield and its place, in one number that is greater for the step that comes first.
  using Bid = uint64_t;

  Bid BidOf(size_t step) const;
  void Join(size_t node);
  bool Fits(const Ledger::Step& step);
  // Returns what is then left of its job's room.
  Compute Buy(const Ledger::Step& step);
  // With the rest of its job.
  void Cut(size_t step, Ledger::Step::Fate fate);

  std::vector<Ledger::Step> steps_;
  std::vector<Compute> rooms_;
  std::vector<uint8_t> fixed_;
  std::vector<Choice> choices_;
  // A heap of each job's next step.
  std::vector<Bid> bids_;
  // A segment tree over the jobs: node n has the children 2n and 2n + 1, and the leaves are its second half.
  // Above the leaves, `least_left` is kept only once some step might not have fitted.
  std::vector<Range> ranges_;
  bool tight_ = false;
  double least_room_ = 0;
  Compute bought_;
  Price cleared_;
  Price margin_;
};

}  // namespace tariff
