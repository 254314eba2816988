#pragma once

#include <vector>

#include "lab/check/host_account.h"
#include "lab/check/request_audit.h"
#include "lab/run_files.h"

namespace tariff::lab::check {

struct AuditOptions {
  // How many machines share the run. Each audits its own requests and its own hosts; with more than one,
  // samples shrink so that each summary stays small. A scenario with a cache needs one.
  int machines = 1;
  // False where hosts only pretend to rank.
  bool recompute_rankings = true;
};

// Takes a run's rows in any order and boils them down to a summary. All of a host's rows must go to the
// same audit.
class Audit final : public RunSink {
 public:
  // `scenario` outlives it.
  explicit Audit(const Scenario& scenario, const AuditOptions& options = {});
  Audit(const Audit&) = delete;
  Audit& operator=(const Audit&) = delete;

  void Add(const RecordRow& row) override { requests_.Add(row); }
  void Add(const GrantRow& row) override;
  void Add(const ChangeRow& row) override;
  // The hosts and routers that a fault selects follow from the scenario.
  void Add(const VictimRow& /*row*/) override {}
  void Add(const VersionRow& row) override;
  void Add(const RefusalRow& row) override;
  void Add(const CutRow& row) override;
  void Add(const ReadRow& row) override;

  // Says that no more of the hosts' rows start before `known`, so that old ones can be checked and dropped.
  void Settle(Duration known);
  // The last call.
  Summary Finish();

 private:
  // Null, and counted as malformed, if the scenario has no such host.
  HostAccount* Find(const HostId& host);
  void AddMidway(const GrantRow& row);

  Fleet fleet_;
  Outages outages_;
  Summary summary_;
  RequestAudit::Samples samples_;
  RequestAudit requests_;
  std::vector<HostAccount> hosts_;
  Duration settled_{};
  Duration granted_{};
  uint64_t cuts_ = 0;
  uint64_t refusals_ = 0;
};

}  // namespace tariff::lab::check
