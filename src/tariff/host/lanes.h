#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tariff/host/ranker.h"

namespace tariff {

// Items [begin, end) of one stage.
struct Batch {
  // Also keeps the ranking's catalog alive.
  std::shared_ptr<Ranking> ranking;
  int stage = 0;
  int scorer = 0;
  int begin = 0;
  int end = 0;
  // After its first item, the lane starts none that it expects to end past this much lane time.
  Duration limit{};
  Duration expected_item_time{};
};

struct BatchResult {
  // The first `scored` items were done, in one unbroken run of lane time.
  int scored = 0;
  Time started;
  Duration took{};
  bool failed = false;
  // Set with `failed`, if the fault is the request's and not the ranker's.
  std::string malformed{};
};

// A batch that waits behind others on a lane.
struct PlannedBatch {
  Batch batch;
  // The depth that it works towards. With `opens`, the lane first opens the batch's stage for that depth.
  const Depth* depth = nullptr;
  bool opens = false;
  // The lane idles this long before it.
  Duration rest{};
};

// A host's only lane, if it can go from batch to batch without waking the host. The host recalls the plan
// before it calls anything else, of the lane or of the ranker.
class PlannedLane {
 public:
  virtual ~PlannedLane() = default;

  // The lane takes these up in turn, for as long as each batch scores all of its items. Only the batch after
  // which it stops goes to Host::OnBatchDone. If that has happened already, it takes up none. Otherwise the
  // host will be back by `recall_at`.
  virtual void Plan(Time now, std::span<const PlannedBatch> plan, Time recall_at) = 0;
  // Drops the batches that have not begun, and appends the results that the lane went on from. Returns the
  // start of the batch that is still to go to Host::OnBatchDone, if any.
  virtual std::optional<Time> Recall(Time now, std::vector<BatchResult>& passed) = 0;
  // In place of Lanes::Interrupt. Cuts the running batch to as few items as it can, and returns how many.
  virtual int Shorten(Time now) = 0;
};

// Where batches run. Each Run is followed by one Host::OnBatchDone, never from inside these calls.
class Lanes {
 public:
  virtual ~Lanes() = default;

  virtual int count() const = 0;
  // False if a batch always runs to its end. The host then sizes batches to fit their limit.
  virtual bool interruptible() const = 0;
  // The lane is idle.
  virtual void Run(Time now, int lane, Batch batch) = 0;
  // Asks the lane to stop after the item that it is on.
  virtual void Interrupt(Time now, int lane) = 0;
  // Null if the lanes take one batch at a time.
  virtual PlannedLane* planned() { return nullptr; }
};

}  // namespace tariff
