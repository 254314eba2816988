#pragma once

#include <cstdint>
#include <vector>

#include "lab/check/fleet.h"
#include "tariff/lab/summary.pb.h"

namespace tariff::lab::check {

// A request, and what it got.
struct Served {
  Request request;
  int crowd = 0;
  // These four are as in summary::Sample, and so is `cached`.
  int pool = -1;
  int depth = 0;
  int first_stages = 0;
  int first_pool = 0;
  double cached = 1;
};

// Picks requests by their id alone, so that all machines pick the same ones.
class HashSample {
 public:
  // Picks about `wanted` of `expected` requests, or all.
  HashSample(double wanted, double expected) : share_(wanted / std::max(expected, 1.0)) {}
  bool Has(uint64_t request_id) const;

 private:
  double share_;
};

// Keeps `size` of one second's requests, the valuable ones more often, and weighs them so that every sum
// over the sample is unbiased (priority sampling, by Duffield, Lund and Thorup).
class PrioritySample {
 public:
  explicit PrioritySample(int size) : size_(size) {}

  // `importance` is above 0.
  void Add(const Served& served, double importance);
  void Write(summary::Sample& sample);

 private:
  struct Entry {
    float priority;
    float importance;
    float value;
    float history;
    float cached;
    int crowd;
    int16_t pool;
    int16_t first_pool;
    uint8_t first_stages;
    uint8_t breadth;
    uint8_t ambiguity;
    uint8_t depth;
  };

  void Trim();

  size_t size_;
  float threshold_ = 0;  // the highest priority that was dropped
  std::vector<Entry> entries_;
};

}  // namespace tariff::lab::check
