#pragma once

#include <chrono>

#include "tariff/mesh/role.h"

namespace tariff::lab::sim {

// What the control plane costs one machine's processes.
class ControlMeter {
 public:
  struct Reading {
    // Sent and received, on links to all but hosts. The others are all but those of requests.
    double version_bytes = 0;
    double other_bytes = 0;
    // Of the real processor, so they differ from run to run.
    double seconds = 0;
    double longest_seconds = 0;
  };

  // If `timed`, it also does the encoding that simulated links skip.
  explicit ControlMeter(bool timed) : timed_(timed) {}

  void Count(const wire::Message& message, bool received);
  // As net/state_frames.h would send it.
  void Count(const SnapshotPtr& state, uint64_t& peer_tables);
  uint64_t own_tables() const { return newest_ ? newest_->packing().tables_digest() : 0; }
  void OnKill() { newest_ = nullptr; }
  template <class Work>
  void Time(const Work& work) {
    if (!timed_) return work();
    const double began = ThreadSeconds();
    work();
    const double took = ThreadSeconds() - began;
    reading_.seconds += took;
    reading_.longest_seconds = std::max(reading_.longest_seconds, took);
  }

  const Reading& reading() const { return reading_; }
  void Reset() { reading_ = {}; }

 private:
  static double ThreadSeconds();

  bool timed_;
  Reading reading_;
  SnapshotPtr newest_;
};

}  // namespace tariff::lab::sim
