#include "lab/run_files.h"

#include <algorithm>
#include <charconv>
#include <iterator>

#include "absl/container/fixed_array.h"
#include "fennel/ranker.h"
#include "fmt/compile.h"
#include "fmt/format.h"
#include "fmt/ranges.h"

namespace tariff::lab {
namespace {

// Removes and returns what stands before the first `separator`.
std::string_view Take(std::string_view& text, char separator) {
  const std::string_view first = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), first.size() + 1));
  return first;
}

bool ParseInt(std::string_view text, int& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

bool ReadHost(const Scenario& scenario, std::string_view name, HostId& host) {
  host.region = scenario.FindRegion(Take(name, '/')).value_or(-1);
  host.hardware = scenario.FindClass(Take(name, '/')).value_or(-1);
  // A replacement's name begins with the number of its place.
  return host.region >= 0 && host.hardware >= 0 && ParseInt(Take(name, '-'), host.number);
}

bool ReadAnswer(const Scenario& scenario, const v1::Answer& answer, RecordRow& row) {
  if (!ReadHost(scenario, answer.host(), row.host)) return false;
  row.first_stages = static_cast<int>(answer.first_stages());
  if (row.first_stages > 0 &&
      !(ReadHost(scenario, answer.first_host(), row.first_host) && row.first_host.region == row.host.region))
    return false;

  std::string_view depth = answer.depth();
  if (!ParseInt(Take(depth, '_'), row.candidates)) return false;
  const auto* model = std::ranges::find(kModelNames, Take(depth, '_'));
  row.model = static_cast<int>(model - kModelNames.begin());
  row.rerank = depth == "rerank";
  if (model == kModelNames.end() || !(row.rerank || depth.empty())) return false;

  if (answer.payload() != fennel::ProofOf(PayloadOf(scenario, row.request))) return false;
  row.version = answer.version();
  row.price = answer.price();
  if (!answer.items().empty() && answer.items_size() != std::ssize(row.items)) return false;
  std::ranges::transform(answer.items(), row.items.begin(), [](uint64_t item) {
    return static_cast<uint16_t>(std::min<uint64_t>(item, UINT16_MAX));
  });
  return true;
}

std::string_view ReasonName(v1::Refusal::Reason reason) {
  return kReasonNames[static_cast<size_t>(reason) < kReasonNames.size() ? reason : 0];
}

absl::Status StartFolder(const Scenario& scenario, const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error)
    return absl::UnavailableError(fmt::format("cannot create {}: {}", folder.string(), error.message()));
  CsvWriter file(folder / kScenarioFile, "# The scenario as it was run.");
  file.Write(FormatScenario(scenario));
  return file.Close();
}

}  // namespace

RecordRow MakeRecordRow(const Scenario& scenario, const Request& request, Duration received,
                        const v1::RankResponse& response) {
  RecordRow row;
  row.request = request;
  row.received = received;
  if (response.has_refusal()) {
    row.outcome = RecordRow::Outcome::kRefused;
    row.reason = response.refusal().reason();
    // The record has one word for all the ways in which no host could finish the baseline in time.
    if (row.reason >= v1::Refusal::NO_HOST) row.reason = v1::Refusal::NO_TIME;
    row.host.region = scenario.FindRegion(response.refusal().region()).value_or(-1);
  } else if (response.has_answer() && ReadAnswer(scenario, response.answer(), row)) {
    row.outcome = RecordRow::Outcome::kAnswered;
  }
  return row;
}

ReadRow MakeReadRow(const Scenario& scenario, Duration invoked, Duration returned, const wire::State& state) {
  ReadRow row{invoked, returned, state.version(), {}};
  for (int index = 0; index < std::ssize(scenario.events); ++index) {
    const Event& event = scenario.events[index];
    if (event.IsChange() && HoldsChange(scenario, event, state.policy())) row.holds.push_back(index);
  }
  return row;
}

CsvWriter::CsvWriter(std::filesystem::path path, std::string_view header)
    : path_(std::move(path)), out_(path_, std::ios::binary) {
  out_ << header << '\n';
}

absl::Status CsvWriter::Close() {
  out_.close();
  return out_ ? absl::OkStatus() : absl::DataLossError(fmt::format("cannot write {}", path_.string()));
}

RunWriter::RunWriter(const Scenario& scenario, const std::filesystem::path& folder)
    : scenario_(scenario),
      opened_(StartFolder(scenario, folder)),
      record_(folder / "record.csv",
              "request_id,origin,surface,value,breadth,ambiguity,history,sent_us,received_us,client_stall_us,"
              "outcome,reason,region,class,host,candidates,model,rerank,version,items,"
              "user_id,first_class,first_host,first_stages"),
      grants_(folder / "grants.csv", "region,class,host,request_id,start_us,duration_us,optional"),
      changes_(folder / "changes.csv", "event,submitted_us,acknowledged_us,version,read_back"),
      victims_(folder / "faults.csv", "event,node"),
      versions_(folder / "versions.csv", "region,class,host,at_us,version,allowance"),
      refusals_(folder / "refusals.csv",
                "region,class,host,at_us,request_id,reason,time_left_us,needed_ms,available_ms"),
      cuts_(folder / "cuts.csv", "region,class,host,at_us,rooms_ms,steps"),
      reads_(folder / "reads.csv", "invoked_us,returned_us,version,holds"),
      series_file_(folder / "series.csv", Series::kCsvHeader),
      series_(scenario) {}

void RunWriter::Add(const RecordRow& row) {
  series_.Add(row);
  const Request& request = row.request;
  const std::string_view origin = scenario_.regions[request.origin].name;
  const std::string_view surface = scenario_.surfaces[request.surface].name;
  const std::string_view region =
      row.host.region < 0 ? std::string_view() : scenario_.regions[row.host.region].name;
  const bool answered = row.outcome == RecordRow::Outcome::kAnswered;
  const bool handed_off = answered && row.first_stages > 0;
  const std::string_view hardware = answered ? scenario_.classes[row.host.hardware].name : std::string_view();
  const std::string_view first_hardware =
      handed_off ? scenario_.classes[row.first_host.hardware].name : std::string_view();
  // Writing through a pointer is several times as quick as appending, and a run may have a million rows a
  // second.
  constexpr size_t kMostBytesBesidesNames = 512;
  absl::FixedArray<char, 2 * kMostBytesBesidesNames> line(kMostBytesBesidesNames + origin.size() +
                                                          surface.size() + region.size() + hardware.size() +
                                                          first_hardware.size());
  char* out =
      fmt::format_to(line.data(), FMT_COMPILE("{},{},{},{},{},{},{},{},"), request.id, origin, surface,
                     request.value, request.breadth, request.ambiguity, request.history, request.due.count());
  if (row.outcome == RecordRow::Outcome::kLost) {
    out = fmt::format_to(out, ",{},lost,,,,,,,,,,", row.client_stall.count());
  } else if (row.outcome == RecordRow::Outcome::kRefused) {
    out = fmt::format_to(out, FMT_COMPILE("{},{},refused,{},{},,,,,,,,"), row.received.count(),
                         row.client_stall.count(), ReasonName(row.reason), region);
  } else {
    out = fmt::format_to(out, FMT_COMPILE("{},{},answered,,{},{},{},{},{},{},{},"), row.received.count(),
                         row.client_stall.count(), region, hardware, row.host.number, row.candidates,
                         kModelNames[row.model], row.rerank ? 1 : 0, row.version);
    for (const uint16_t item : row.items) out = fmt::format_to(out, FMT_COMPILE("{} "), item);
    out[-1] = ',';
  }
  if (handed_off) {
    out = fmt::format_to(out, FMT_COMPILE("{},{},{},{}\n"), request.user, first_hardware,
                         row.first_host.number, row.first_stages);
  } else {
    out = fmt::format_to(out, FMT_COMPILE("{},,,\n"), request.user);
  }
  record_.Write({line.data(), out});
}

void RunWriter::Add(const GrantRow& row) {
  series_.Add(row);
  fmt::memory_buffer line;
  fmt::format_to(fmt::appender(line), FMT_COMPILE("{},{},{},{},{},{},{:d}\n"),
                 scenario_.regions[row.host.region].name, scenario_.classes[row.host.hardware].name,
                 row.host.number, row.request_id, row.start.count(), row.duration.count(), row.optional);
  grants_.Write({line.data(), line.size()});
}

void RunWriter::Add(const ChangeRow& row) {
  changes_.Write(fmt::format("{},{},{},{},{:d}\n", row.event, row.submitted.count(), row.acknowledged.count(),
                             row.version, row.read_back));
}

void RunWriter::Add(const VictimRow& row) { victims_.Write(fmt::format("{},{}\n", row.event, row.node)); }

std::string RunWriter::Stamp(const HostId& host, Duration at) const {
  return fmt::format("{},{},{},{}", scenario_.regions[host.region].name,
                     scenario_.classes[host.hardware].name, host.number, at.count());
}

void RunWriter::Add(const VersionRow& row) {
  versions_.Write(fmt::format("{},{},{}\n", Stamp(row.host, row.at), row.version, row.allowance));
}

void RunWriter::Add(const RefusalRow& row) {
  const Ledger::Refusal& refusal = row.refusal;
  refusals_.Write(fmt::format("{},{},{},{},{},{}\n", Stamp(row.host, row.at), refusal.request_id,
                              ReasonName(refusal.reason), refusal.time_left.count(), refusal.needed.amount,
                              refusal.available.amount));
}

void RunWriter::Add(const CutRow& row) {
  std::string line = Stamp(row.host, row.at) + ",";
  const auto out = std::back_inserter(line);
  for (const Compute room : row.rooms) fmt::format_to(out, FMT_COMPILE(" {}"), room.amount);
  line += ',';
  for (const Ledger::Step& step : row.steps) {
    fmt::format_to(out, FMT_COMPILE(" {}:{}:{}:{}"), step.job, step.worth.amount, step.cost.amount,
                   static_cast<int>(step.fate));
  }
  cuts_.Write(line + "\n");
}

void RunWriter::Add(const ReadRow& row) {
  reads_.Write(fmt::format("{},{},{},{}\n", row.invoked.count(), row.returned.count(), row.version,
                           fmt::join(row.holds, " ")));
}

absl::Status RunWriter::Close() {
  series_file_.Write(series_.CsvLines());
  absl::Status status = opened_;
  for (CsvWriter* file :
       {&record_, &grants_, &changes_, &victims_, &versions_, &refusals_, &cuts_, &reads_, &series_file_})
    status.Update(file->Close());
  return status;
}

}  // namespace tariff::lab
