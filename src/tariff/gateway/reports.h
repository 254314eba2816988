#pragma once

#include <deque>
#include <memory>

#include "tariff/gateway/estimators.h"
#include "tariff/gateway/streams.h"

namespace tariff {

// Callers' reports of outcomes. A large one takes longer than requests have to spare, so it is read a slice
// at a time, between the gateway's other work.
class Reports {
 public:
  // The references outlive it.
  Reports(Estimators& estimators, Streams& streams) : estimators_(estimators), streams_(streams) {}

  void Add(Time now, const Addressee& caller, v1::Outcomes&& outcomes);
  // What it has not read of that link's reports is no longer on any caller's account, so it is dropped.
  void OnGone(LinkId link);
  bool empty() const { return waiting_.empty(); }

  Time NextWake() const { return empty() ? kNever : read_at_; }
  void OnWake(Time now);

 private:
  struct Report {
    Addressee caller;
    // The first last.
    v1::Outcomes unread;
    v1::Reported reported{};
  };

  // Responds, and returns true, if that was the last slice.
  bool ReadSlice(Time now, Report& report);

  Estimators& estimators_;
  Streams& streams_;
  std::deque<Report> waiting_;
  Time read_at_;
};

}  // namespace tariff
