// The files of a run, real or simulated. docs/lab.md lists their columns. Times count from the scenario's
// start, on the true clock.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "lab/layout.h"
#include "lab/scenario.h"
#include "lab/series.h"
#include "lab/traffic.h"
#include "tariff/host/ledger.h"
#include "tariff/v1/ranking.pb.h"
#include "tariff/wire/state.pb.h"

namespace tariff::lab {

// The scenario as it was run, with its seed and any random faults.
inline constexpr std::string_view kScenarioFile = "scenario.toml";

// How record.csv spells RecordRow::model and v1::Refusal::Reason.
inline constexpr std::array<std::string_view, 3> kModelNames = {"none", "medium", "large"};
inline constexpr std::array<std::string_view, 6> kReasonNames = {
    "unspecified", "over_hard_limit", "no_time", "unreachable", "ranker_failed", "too_many_requests"};

// A host, by indices into the scenario's regions and classes.
struct HostId {
  int region = -1;
  int hardware = -1;
  int number = -1;

  auto operator<=>(const HostId&) const = default;
};
inline HostId HostOf(const Node& node) { return {node.region, node.hardware, node.number}; }

// record.csv: one request, as its client saw it.
struct RecordRow {
  enum class Outcome { kLost, kAnswered, kRefused };

  Request request;
  Duration received{};
  Duration client_stall{};
  Outcome outcome = Outcome::kLost;
  v1::Refusal::Reason reason = v1::Refusal::REASON_UNSPECIFIED;
  HostId host;  // that ran the last stage; of a refusal, at most the region
  // After a handoff, the other host, which is of the same region, and how many stages it ran. Otherwise 0.
  HostId first_host;
  int first_stages = 0;
  int candidates = 0;
  int model = 0;  // an index into kModelNames
  bool rerank = false;
  uint64_t version = 0;
  std::array<uint16_t, 10> items{};  // all 0 if a simulation skips scoring
  float price = 0;                   // for series.csv only

  // Its place in fennel::Depths(), if it states one of those.
  std::optional<int> Depth() const { return fennel::FindDepth(candidates, model, rerank); }
};

// A response that is neither a well-formed answer nor a refusal counts as lost. So does an answer that does
// not prove that the request's payload reached the ranker.
RecordRow MakeRecordRow(const Scenario& scenario, const Request& request, Duration received,
                        const v1::RankResponse& response);

// grants.csv: one unbroken run of work on a lane.
struct GrantRow {
  HostId host;
  uint64_t request_id = 0;
  Duration start{};
  Duration duration{};
  bool optional = false;
};

// changes.csv: an operator's event that was acknowledged.
struct ChangeRow {
  int event = 0;
  Duration submitted{};
  Duration acknowledged{};
  uint64_t version = 0;
  bool read_back = false;
};

// faults.csv: one node that a fault selected.
struct VictimRow {
  int event = 0;
  std::string node;
};

// versions.csv: a host began to serve under a version and an allowance.
struct VersionRow {
  HostId host;
  Duration at{};
  uint64_t version = 0;
  double allowance = 0;
};

// refusals.csv: a host would not run a baseline.
struct RefusalRow {
  HostId host;
  Duration at{};
  Ledger::Refusal refusal;
};

// cuts.csv: a host's knapsack cut a step that it had bought.
struct CutRow {
  HostId host;
  Duration at{};
  std::vector<Compute> rooms;
  std::vector<Ledger::Step> steps;
};

// reads.csv: an operator's linearizable read of the policy.
struct ReadRow {
  Duration invoked{};
  Duration returned{};
  uint64_t version = 0;
  std::vector<int> holds;  // the operators' events whose setting the policy agreed with
};

ReadRow MakeReadRow(const Scenario& scenario, Duration invoked, Duration returned, const wire::State& state);

// Writes one CSV file through a buffer.
class CsvWriter {
 public:
  CsvWriter(std::filesystem::path path, std::string_view header);

  // One or more whole lines.
  void Write(std::string_view lines) { out_.write(lines.data(), static_cast<std::streamsize>(lines.size())); }
  // Reports any failure since the file was opened.
  absl::Status Close();

 private:
  std::filesystem::path path_;
  std::ofstream out_;
};

// Where a run's rows go: to files, or straight to a checker. Rows of one kind come in no set order.
class RunSink {
 public:
  virtual ~RunSink() = default;
  virtual void Add(const RecordRow& row) = 0;
  virtual void Add(const GrantRow& row) = 0;
  virtual void Add(const ChangeRow& row) = 0;
  virtual void Add(const VictimRow& row) = 0;
  // Only the checker needs these.
  virtual void Add(const VersionRow& /*row*/) {}
  virtual void Add(const RefusalRow& /*row*/) {}
  virtual void Add(const CutRow& /*row*/) {}
  virtual void Add(const ReadRow& /*row*/) {}
};

class RunWriter final : public RunSink {
 public:
  // Creates `folder` and writes the scenario into it. `scenario` outlives the writer.
  RunWriter(const Scenario& scenario, const std::filesystem::path& folder);

  void Add(const RecordRow& row) override;
  void Add(const GrantRow& row) override;
  void Add(const ChangeRow& row) override;
  void Add(const VictimRow& row) override;
  void Add(const VersionRow& row) override;
  void Add(const RefusalRow& row) override;
  void Add(const CutRow& row) override;
  void Add(const ReadRow& row) override;
  absl::Status Close();
  const Series& series() const { return series_; }

 private:
  // The first columns of a host's ledger rows.
  std::string Stamp(const HostId& host, Duration at) const;

  const Scenario& scenario_;
  absl::Status opened_;
  CsvWriter record_;
  CsvWriter grants_;
  CsvWriter changes_;
  CsvWriter victims_;
  CsvWriter versions_;
  CsvWriter refusals_;
  CsvWriter cuts_;
  CsvWriter reads_;
  CsvWriter series_file_;
  Series series_;
};

}  // namespace tariff::lab
