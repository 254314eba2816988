#pragma once

namespace tariff {

// Decides how far a mean rate follows each reading. It averages chance away, and starts afresh at a jump.
//
// Readings err by more than chance. A stall bunches requests, and when gateways change matchers, reports of
// different moments count them twice or not at all. Such errors are brief, so a jump must last to be
// believed, and the smaller it is, the longer.
class RateFilter {
 public:
  // A sum of counts, in requests a second.
  struct Reading {
    double rate = 0;
    double variance = 0;

    void Add(double count, double seconds) {
      rate += count / seconds;
      variance += count / (seconds * seconds);
    }
  };

  // From 0 to 1: the weight of `reading`, which came `seconds` after the last, against `mean`.
  double Weigh(const Reading& reading, double mean, double seconds);

 private:
  bool HasJumped(const Reading& reading, double mean, double seconds);

  // How many seconds of readings the mean stands on. Below 0 just after a jump.
  double memory_seconds_ = 0;
  // For how long readings have been further from the mean than chance explains. Below 0 if under it.
  double off_seconds_ = 0;
};

}  // namespace tariff
