#include "lab/check/run_reader.h"

// The parser's header leaves these out.
#include <cstdint>
#include <limits>
// Without this it starts a thread for each file.
#define CSV_IO_NO_THREAD
#include <libfccp/csv.h>

#include <charconv>
#include <stdexcept>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"

namespace tariff::lab::check {
namespace {

// The parser reports errors by exception, so the cells do too. ReadFile turns both into a status.
[[noreturn]] void Reject(std::string_view cell, const char* wanted) {
  throw std::invalid_argument(
      absl::StrFormat("\"%s\" is not %s", absl::CHexEscape(std::string(cell)), wanted));
}

template <class Number>
Number Parse(std::string_view cell) {
  Number number{};
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), number);
  if (error != std::errc() || end != cell.end()) {
    Reject(cell, std::is_integral_v<Number> ? "a whole number in range" : "a number");
  }
  return number;
}

Duration ParseTime(std::string_view cell) {
  constexpr int64_t kMostUs = int64_t{1} << 50;
  const auto us = Parse<int64_t>(cell);
  if (us < -kMostUs || us > kMostUs) Reject(cell, "a time in a run");
  return Duration(us);
}

uint64_t ParseUser(std::string_view cell) {
  if (cell.empty()) Reject(cell, "a user_id, which every row needs where there is a cache");
  return Parse<uint64_t>(cell);
}

bool ParseFlag(std::string_view cell) {
  if (cell != "0" && cell != "1") Reject(cell, "0 or 1");
  return cell == "1";
}

int Known(std::optional<int> index, std::string_view cell) {
  if (!index) Reject(cell, "a name in the scenario");
  return *index;
}

int IndexIn(std::span<const std::string_view> names, std::string_view cell, const char* wanted) {
  const auto found = std::ranges::find(names, cell);
  if (found == names.end()) Reject(cell, wanted);
  return static_cast<int>(found - names.begin());
}

v1::Refusal::Reason ParseReason(std::string_view cell) {
  return static_cast<v1::Refusal::Reason>(IndexIn(kReasonNames, cell, "a reason"));
}

std::vector<std::string_view> Split(std::string_view cell, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part :
       absl::StrSplit(absl::string_view(cell.data(), cell.size()), separator, absl::SkipEmpty())) {
    parts.emplace_back(part.data(), part.size());
  }
  return parts;
}

// Skips empty lines, and the rows of bare commas that a spreadsheet leaves.
struct BlankRow {
  static bool is_comment(const char* line) { return line[std::strspn(line, ", \t")] == '\0'; }
};

// Calls `take` with the cells of the named columns, row by row. The last `kOptional` of them may be absent,
// and their cells are then empty.
template <size_t kOptional = 0, class Take, class... Names>
absl::Status ReadFile(const std::filesystem::path& path, const Take& take, Names... names) {
  using Reader = io::CSVReader<sizeof...(names), io::trim_chars<' ', '\t'>, io::double_quote_escape<',', '"'>,
                               io::throw_on_overflow, BlankRow>;
  std::optional<Reader> reader;
  try {
    reader.emplace(path.string());
    reader->read_header(io::ignore_extra_column | io::ignore_missing_column, names...);
    const std::array<const char*, sizeof...(names)> columns{names...};
    for (const char* column : std::span(columns).first(columns.size() - kOptional)) {
      if (!reader->has_column(column))
        throw std::invalid_argument(absl::StrFormat("the header lacks the column \"%s\"", column));
    }
    std::array<const char*, sizeof...(names)> cells{};
    cells.fill("");
    while (std::apply([&](auto&... cell) { return reader->read_row(cell...); }, cells))
      std::apply(take, cells);
  } catch (const io::error::base& error) {
    return absl::InvalidArgumentError(error.what());
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s:%d: %s", path.string(), reader->get_file_line(), error.what()));
  }
  return absl::OkStatus();
}

class RunReader {
 public:
  using Cell = std::string_view;

  RunReader(const Scenario& scenario, const std::filesystem::path& folder, RunSink& sink)
      : scenario_(scenario), folder_(folder), sink_(sink) {}

  absl::Status Record() {
    const auto take = [&](Cell id, Cell origin, Cell surface, Cell value, Cell breadth, Cell ambiguity,
                          Cell history, Cell sent, Cell received, Cell stall, Cell outcome, Cell reason,
                          Cell region, Cell hardware, Cell host, Cell candidates, Cell model, Cell rerank,
                          Cell version, Cell items, Cell user, Cell first_class, Cell first_host,
                          Cell first_stages) {
      RecordRow row;
      row.request = {.id = Parse<uint64_t>(id),
                     .user = user.empty() && !scenario_.cache ? 0 : ParseUser(user),
                     .due = ParseTime(sent),
                     .value = Parse<double>(value),
                     .history = Parse<double>(history),
                     .origin = Known(scenario_.FindRegion(origin), origin),
                     .surface = Known(scenario_.FindSurface(surface), surface),
                     .breadth = Parse<int>(breadth),
                     .ambiguity = Parse<int>(ambiguity)};
      if (outcome != "lost") {
        row.received = ParseTime(received);
        row.client_stall = ParseTime(stall);
      }
      if (outcome == "answered") {
        row.outcome = RecordRow::Outcome::kAnswered;
        row.host = Host(region, hardware, host);
        row.candidates = Parse<int>(candidates);
        row.model = IndexIn(kModelNames, model, "a model");
        row.rerank = ParseFlag(rerank);
        row.version = Parse<uint64_t>(version);
        const std::vector<Cell> positions = Split(items, ' ');
        if (positions.size() != row.items.size()) Reject(items, "ten positions");
        std::ranges::transform(positions, row.items.begin(), Parse<uint16_t>);
        if (!first_stages.empty()) row.first_stages = Parse<int>(first_stages);
        if (row.first_stages != 0) row.first_host = Host(region, first_class, first_host);
      } else if (outcome == "refused") {
        row.outcome = RecordRow::Outcome::kRefused;
        row.reason = ParseReason(reason);
        if (!region.empty()) row.host.region = Known(scenario_.FindRegion(region), region);
      } else if (outcome != "lost") {
        Reject(outcome, "an outcome");
      }
      sink_.Add(row);
    };
    return ReadFile<4>(folder_ / "record.csv", take, "request_id", "origin", "surface", "value", "breadth",
                       "ambiguity", "history", "sent_us", "received_us", "client_stall_us", "outcome",
                       "reason", "region", "class", "host", "candidates", "model", "rerank", "version",
                       "items", "user_id", "first_class", "first_host", "first_stages");
  }

  absl::Status Grants() {
    const auto take = [&](const HostId& host, Cell id, Cell start, Cell duration, Cell optional) {
      sink_.Add(
          GrantRow{host, Parse<uint64_t>(id), ParseTime(start), ParseTime(duration), ParseFlag(optional)});
    };
    return ReadHosts("grants.csv", take, "request_id", "start_us", "duration_us", "optional");
  }

  absl::Status Changes() {
    const auto take = [&](Cell event, Cell submitted, Cell acknowledged, Cell version, Cell read_back) {
      sink_.Add(ChangeRow{Parse<int>(event), ParseTime(submitted), ParseTime(acknowledged),
                          Parse<uint64_t>(version), ParseFlag(read_back)});
    };
    return ReadFile(folder_ / "changes.csv", take, "event", "submitted_us", "acknowledged_us", "version",
                    "read_back");
  }

  absl::Status Versions() {
    const auto take = [&](const HostId& host, Cell at, Cell version, Cell allowance) {
      sink_.Add(VersionRow{host, ParseTime(at), Parse<uint64_t>(version), Parse<double>(allowance)});
    };
    return ReadHosts("versions.csv", take, "at_us", "version", "allowance");
  }

  absl::Status Refusals() {
    const auto take = [&](const HostId& host, Cell at, Cell id, Cell reason, Cell left, Cell needed,
                          Cell available) {
      sink_.Add(RefusalRow{host,
                           ParseTime(at),
                           {Parse<uint64_t>(id),
                            ParseReason(reason),
                            ParseTime(left),
                            {Parse<float>(needed)},
                            {Parse<float>(available)}}});
    };
    return ReadHosts("refusals.csv", take, "at_us", "request_id", "reason", "time_left_us", "needed_ms",
                     "available_ms");
  }

  absl::Status Cuts() {
    const auto take = [&](const HostId& host, Cell at, Cell rooms, Cell steps) {
      CutRow row{host, ParseTime(at), {}, {}};
      for (const Cell room : Split(rooms, ' ')) row.rooms.push_back({Parse<float>(room)});
      for (const Cell step : Split(steps, ' ')) {
        constexpr std::array<Cell, 3> kFates = {"0", "1", "2"};
        const std::vector<Cell> parts = Split(step, ':');
        if (parts.size() != 4) Reject(step, "job:worth:cost:fate");
        row.steps.push_back({Parse<int>(parts[0]),
                             {Parse<float>(parts[1])},
                             {Parse<float>(parts[2])},
                             static_cast<Ledger::Step::Fate>(IndexIn(kFates, parts[3], "a step's fate"))});
      }
      sink_.Add(row);
    };
    return ReadHosts("cuts.csv", take, "at_us", "rooms_ms", "steps");
  }

  absl::Status Reads() {
    const auto take = [&](Cell invoked, Cell returned, Cell version, Cell holds) {
      ReadRow row{ParseTime(invoked), ParseTime(returned), Parse<uint64_t>(version), {}};
      for (const Cell event : Split(holds, ' ')) row.holds.push_back(Parse<int>(event));
      sink_.Add(row);
    };
    return ReadFile(folder_ / "reads.csv", take, "invoked_us", "returned_us", "version", "holds");
  }

 private:
  HostId Host(Cell region, Cell hardware, Cell number) const {
    return {Known(scenario_.FindRegion(region), region), Known(scenario_.FindClass(hardware), hardware),
            Parse<int>(number)};
  }

  template <class Take, class... Names>
  absl::Status ReadHosts(const char* file, const Take& take, Names... names) {
    const auto with_host = [&](Cell region, Cell hardware, Cell number, auto... rest) {
      take(Host(region, hardware, number), rest...);
    };
    return ReadFile(folder_ / file, with_host, "region", "class", "host", names...);
  }

  const Scenario& scenario_;
  const std::filesystem::path& folder_;
  RunSink& sink_;
};

}  // namespace

absl::Status ReadRun(const Scenario& scenario, const std::filesystem::path& folder, RunSink& sink) {
  RunReader reader(scenario, folder, sink);
  const auto has = [&](const char* file) {
    std::error_code error;
    return std::filesystem::exists(folder / file, error);
  };
  absl::Status status = reader.Record();
  if (status.ok()) status = reader.Grants();
  if (status.ok()) status = reader.Changes();
  if (status.ok() && has("versions.csv")) status = reader.Versions();
  if (status.ok() && has("refusals.csv")) status = reader.Refusals();
  if (status.ok() && has("cuts.csv")) status = reader.Cuts();
  if (status.ok() && has("reads.csv")) status = reader.Reads();
  return status;
}

}  // namespace tariff::lab::check
