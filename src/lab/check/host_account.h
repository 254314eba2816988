#pragma once

#include <vector>

#include "lab/check/outages.h"
#include "lab/check/spend_curve.h"
#include "lab/check/summary.h"

namespace tariff::lab::check {

// Checks one host's ledger against its budget, its allowance and itself. It holds rows only until they are
// settled.
class HostAccount {
 public:
  // The references outlive it.
  HostAccount(const Fleet& fleet, const Outages& outages, int host, Summary& summary);

  void Add(const GrantRow& row);
  void Add(const VersionRow& row) { terms_.push_back({row.at, row.version, row.allowance}); }
  void Add(const RefusalRow& row) { refusals_.push_back(row); }

  // Checks all that ends by `known`, before which no more rows will start.
  void Settle(Duration known);
  void Finish();

 private:
  struct Term {
    Duration at;
    uint64_t version;
    double allowance;
  };
  struct CallPart {
    uint64_t owner;  // the request, or 0 where requests share calls
    Duration start;
    Duration end;

    auto operator<=>(const CallPart&) const = default;
  };
  struct SecondsSpend {
    float spent;
    float allowed;
  };

  // The lowest and the highest in [from, to). Before its first version, a host has none.
  std::pair<double, double> Allowances(Duration from, Duration to) const;
  // In milliseconds of one lane, with each allowance counted as `most` at most.
  double Accrued(Duration from, Duration to, double most) const;
  void CheckVersions(Duration until);
  void CheckWindows(const SpendCurve& curve, Duration until);
  void CheckCalls(Duration until);
  void CheckRefusal(const SpendCurve& curve, const RefusalRow& row);
  bool KnowsItsSpend(const SpendCurve& curve, Duration time) const;
  void NoteUnspent();
  const HardwareClass& hardware() const { return fleet_.scenario().classes[fleet_.ClassOf(pool_)]; }
  std::string Where(Duration time) const { return At(fleet_.HostName(host_), time); }

  const Fleet& fleet_;
  const Outages& outages_;
  int host_;
  int pool_;
  Summary& summary_;

  // Windows that start before this have been checked.
  Duration settled_ = kLongAgo.time_since_epoch();
  std::vector<Run> runs_;
  std::vector<CallPart> calls_;  // only where calls take time
  std::vector<Term> terms_;
  std::vector<RefusalRow> refusals_;
  std::vector<Duration> starts_;  // the first version of each of its lives
  Duration last_term_at_ = kLongAgo.time_since_epoch();
  uint64_t highest_version_ = 0;
  bool has_grants_ = false;
  std::vector<SecondsSpend> seconds_;
};

}  // namespace tariff::lab::check
