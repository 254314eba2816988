#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "lab/layout.h"
#include "lab/sim/machine.h"

namespace tariff::lab::sim {

// Holds a run to the invariant of src/tariff/budget, by the messages that hosts send and get: at every
// instant, the subleases under a cap sum to no more than the loosest figure that one of their givers has for
// it.
class LeaseWatch {
 public:
  // The highest sum, against that figure.
  struct Peak {
    double share = 0;
    Instant at{};
    std::optional<int> region{};  // none for the fleet's cap

    // Caps travel as floats.
    bool Fits() const { return share <= 1 + 1e-5; }
  };

  // The watch outlives the machine's processes. `weight` is what each lane counts for.
  void Watch(const Node& host, double weight, Machine& machine);
  // Takes in what has happened since the last call. Only between the scheduler's runs.
  void Settle();
  const Peak& peak() const { return peak_; }
  // The sum of the subleases that run then. Only just after Settle.
  double Lanes(Instant now) const;

 private:
  struct Lease {
    Instant from{};
    Instant until{};
    double lanes = 0;
    // 0 if its giver knew of none.
    double region_cap = 0;
    double fleet_cap = 0;
  };
  struct Host {
    int region = 0;
    double weight = 1;
    uint64_t session = 0;
    Lease settled;
    std::vector<Lease> news;
  };
  struct Sum {
    double lanes = 0;
    std::map<double, int> figures;  // how many subleases state each
  };

  static void Hear(Host& host, const Machine& machine, const wire::Message& message);
  void Count(const Host& host, int sign);

  std::map<MachineId, Host> hosts_;
  // By their ends. These are what `sums_` counts.
  std::set<std::pair<Instant, MachineId>> running_;
  std::map<std::optional<int>, Sum> sums_;
  Peak peak_;
};

}  // namespace tariff::lab::sim
