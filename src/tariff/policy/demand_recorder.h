#pragma once

#include <string>
#include <vector>

#include "tariff/economy/demand.h"
#include "tariff/economy/last_found.h"
#include "tariff/economy/rota.h"
#include "tariff/frame/types.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// Gathers a matcher's demand between reports. Each report counts every product's requests, and carries the
// curves of those whose turn it is.
class DemandRecorder {
 public:
  // Comes first.
  void Adopt(const Snapshot& snapshot);
  // `work` follows the pipeline, which is one of the snapshot's, and its gains are already corrected.
  void Add(const Pipeline& pipeline, const frame::Work& work) { Count(pipeline, work, 1); }
  // Undoes an Add since the last Adopt or Flush.
  void TakeBack(const Pipeline& pipeline, const frame::Work& work) { Count(pipeline, work, -1); }
  // Takes an earlier one off the next report's count. It stays in the curves.
  void Discount(ProductId product, const frame::Work& work);
  // Whether requests have come so much faster or slower over this `period` than over the last that the
  // planner should hear of it now, or did so only a few short periods ago.
  bool HasJumped(Duration period) const;
  // Moves what was gathered into `report`. `period` has passed since the last time.
  void Flush(Duration period, wire::CellReport& report);

 private:
  struct Record {
    DemandCurves curves;
    bool coarse = false;
    // By source, since the last report.
    std::vector<int> counts;
    // Since its last turn, or the last report at which it had nothing to say.
    Duration period{};
    // The second of two turns has the last answers, and says that its traffic has ended.
    int turns_due = 0;
  };

  void Count(const Pipeline& pipeline, const frame::Work& work, int weight);
  bool IsJump(Duration period) const;

  std::vector<std::string> regions_;
  ByProduct<Record> records_;
  LastFound<ProductId, Record> last_record_;
  Rota rota_;
  // The sum of all periods.
  Time clock_;
  int follow_ups_ = 0;
  double count_ = 0;
  double last_count_ = 0;
  Duration last_period_{};
};

}  // namespace tariff
