#pragma once

#include "tariff/matcher/market.h"

namespace tariff {

// Of a pool's usable hosts, against its `pace`. Both are 1 if there are none.
struct Speeds {
  float mean = 1;
  // That of the fastest quarter, since most of a pool may be slow.
  float brisk = 1;
};
Speeds SpeedsOf(const PoolView& pool);

// Whether a host has lately been far slower than its pool. A host without work shows no speed, so its record
// fades, in about half a minute.
class Slowness {
 public:
  // Without that, it may only repeat what it measured before a pause.
  void OnWork() { worked_ = true; }
  void Observe(Duration period, const HostView& host, const Speeds& pool);
  bool slow() const { return slow_; }
  // How many times slower it is, if an operator should hear of that, or else 0.
  float Outlying() const;

 private:
  // A running mean of the logarithm of how many times slower it is.
  float behind_ = 0;
  bool slow_ = false;
  bool worked_ = false;
};

}  // namespace tariff
