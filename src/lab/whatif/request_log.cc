#include "lab/whatif/request_log.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/time/time.h"
#include "fmt/format.h"
#include "lab/table.h"
#include "tariff/economy/estimate.h"

namespace tariff::lab::whatif {
namespace {

constexpr size_t kMostNames = 32;
constexpr size_t kLeastRequests = 10;
constexpr double kMostSeconds = 1e11;
// Requests that come this much too early or late change no result.
constexpr Duration kFineTick = std::chrono::milliseconds(5);

// Each with its unit in seconds; 0 for a date and time.
constexpr std::array<std::pair<std::string_view, double>, 6> kTimeColumns = {
    {{"sent_us", 1e-6}, {"time_us", 1e-6}, {"time_ms", 1e-3}, {"time_s", 1}, {"timestamp", 0}, {"time", 0}}};

// The unit to which an origin's clock has rounded most of its times, as far as requests that share a time
// show.
std::optional<Duration> CoarseTick(const std::vector<Request>& requests, int origin) {
  std::map<int64_t, size_t> counts;
  size_t all = 0;
  for (const Request& request : requests) {
    if (request.origin != origin) continue;
    ++counts[request.due.count()];
    ++all;
  }
  int64_t tick = 0;
  int shared = 0;
  for (const auto& [time, count] : counts) {
    if (count == 1) continue;
    tick = std::gcd(tick, time);
    ++shared;
  }
  if (shared < 2 || Duration(tick) <= kFineTick) return std::nullopt;
  size_t rounded = 0;
  for (const auto& [time, count] : counts) rounded += time % tick == 0 ? count : 0;
  return 2 * rounded > all ? std::optional(Duration(tick)) : std::nullopt;
}

// Replayed as they stand, all the requests of one tick would come at the same instant.
void SpreadCoarseTimes(RequestLog& log) {
  Duration coarsest{};
  for (int origin = 0; origin < std::ssize(log.origins); ++origin) {
    const std::optional<Duration> tick = CoarseTick(log.requests, origin);
    if (!tick) continue;
    coarsest = std::max(coarsest, *tick);
    for (Request& request : log.requests) {
      if (request.origin != origin || request.due % *tick != Duration::zero()) continue;
      request.due += Duration(Random::Mix(request.id) % static_cast<uint64_t>(tick->count()));
    }
  }
  if (coarsest == Duration::zero()) return;
  log.assumptions.push_back(
      fmt::format("The log's times are rounded to {:g} s, so each request came at a random moment of that. "
                  "Shorter bursts are not seen.",
                  Seconds(coarsest)));
}

class LogReader {
 public:
  absl::Status Add(const Row& row) {
    row_ = &row;
    if (columns_.empty()) return ReadHeader();
    if (row.cells == header_) return absl::OkStatus();  // files that were joined
    if (std::any_of(row.cells.begin() + std::min(std::ssize(header_), std::ssize(row.cells)), row.cells.end(),
                    [](const std::string& cell) { return !cell.empty(); })) {
      return absl::InvalidArgumentError("the row has more cells than the header");
    }
    Request request;
    request.id = Random::Mix(log_.requests.size() + 1);
    request.due = When();
    request.value = Number("value", 0, kMaxValue, 0);
    request.breadth = static_cast<int>(Number("breadth", 0, 255, static_cast<double>(request.id & 255)));
    request.ambiguity =
        static_cast<int>(Number("ambiguity", 0, 255, static_cast<double>((request.id >> 8) & 255)));
    request.history = Number("history", 0.4, 3, 1);
    request.origin = Name(columns_.contains("origin") ? "origin" : "region", log_.origins);
    log_.requests.push_back(request);
    return status_;
  }

  absl::StatusOr<RequestLog> Finish() {
    std::vector<Request>& requests = log_.requests;
    if (requests.size() < kLeastRequests) {
      return absl::InvalidArgumentError(
          fmt::format(" {} requests are too few; it takes {}", requests.size(), kLeastRequests));
    }
    SpreadCoarseTimes(log_);
    std::ranges::stable_sort(requests, {}, &Request::due);
    const Duration first = requests.front().due;
    for (Request& request : requests) request.due -= first;
    if (requests.back().due == Duration::zero())
      return absl::InvalidArgumentError(" all requests have the same time");
    return std::move(log_);
  }

 private:
  absl::Status ReadHeader() {
    header_ = row_->cells;
    for (size_t column = 0; column < header_.size(); ++column) {
      const std::string name = ColumnName(header_[column]);
      if (!columns_.emplace(name, column).second && !name.empty()) {
        return absl::InvalidArgumentError(fmt::format("two columns are named '{}'", name));
      }
    }
    const auto* time =
        std::ranges::find_if(kTimeColumns, [&](const auto& each) { return columns_.contains(each.first); });
    if (time == kTimeColumns.end()) {
      return absl::InvalidArgumentError("no column of times; name one time_s, time_ms, time_us or timestamp");
    }
    time_ = *time;
    for (const auto& [column, instead] :
         {std::pair{"breadth", "drawn evenly"}, {"ambiguity", "drawn evenly"}, {"history", "1"}}) {
      if (!columns_.contains(column))
        log_.assumptions.push_back(fmt::format("The log has no {}, so it is {}.", column, instead));
    }
    return absl::OkStatus();
  }

  std::string Cell(std::string_view column) const {
    const size_t index = columns_.find(column)->second;
    return index < row_->cells.size() ? row_->cells[index] : "";
  }

  void Reject(std::string_view column, std::string_view expected) {
    status_.Update(absl::InvalidArgumentError(
        fmt::format("{} is '{}', and must be {}", column, Cell(column), expected)));
  }

  double Number(std::string_view column, double least, double most, double if_absent) {
    if (!columns_.contains(column)) return if_absent;
    std::string text = Cell(column);
    // Spreadsheets that part cells with semicolons do so because their decimal mark is the comma.
    if (row_->separator == ';') {
      points_ = points_ || absl::StrContains(text, '.');
      commas_ = commas_ || absl::StrContains(text, ',');
      if (points_ && commas_)
        Reject(column, "written with the file's one decimal mark, and no thousands mark");
      std::ranges::replace(text, ',', '.');
    }
    double number = 0;
    if (absl::SimpleAtod(text, &number) && number >= least && number <= most) return number;
    Reject(column, fmt::format("a plain number from {:g} to {:g}", least, most));
    return if_absent;
  }

  Duration When() {
    const auto [column, unit] = time_;
    if (unit > 0)
      return Duration(
          std::llround(1e6 * unit * Number(column, -kMostSeconds / unit, kMostSeconds / unit, 0)));
    for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S",
                               "%Y-%m-%d %H:%M:%E*S"}) {
      absl::Time time;
      if (absl::ParseTime(format, Cell(column), &time, nullptr) &&
          absl::AbsDuration(time - absl::UnixEpoch()) < absl::Seconds(kMostSeconds)) {
        return Duration(absl::ToUnixMicros(time));
      }
    }
    Reject(column, "like 2030-01-31 23:59:59.125; for numbers, name the column time_s, time_ms or time_us");
    return {};
  }

  int Name(std::string_view column, std::vector<std::string>& names) {
    const bool present = columns_.contains(column);
    const std::string cell = present ? Cell(column) : "";
    const std::string name = ColumnName(cell);
    const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || absl::StrContains(" _-.", c); };
    if (present && (name.empty() || !std::ranges::all_of(cell, is_plain)))
      Reject(column, "a name of ASCII letters and digits");
    const auto index = std::ranges::find(names, name) - names.begin();
    if (index == std::ssize(names)) names.push_back(name);
    if (names.size() > kMostNames) Reject(column, fmt::format("one of at most {} names", kMostNames));
    return static_cast<int>(index);
  }

  RequestLog log_;
  std::vector<std::string> header_;
  std::map<std::string, size_t, std::less<>> columns_;
  std::pair<std::string_view, double> time_;
  const Row* row_ = nullptr;
  bool points_ = false;
  bool commas_ = false;
  absl::Status status_;
};

}  // namespace

Duration RequestLog::Span() const {
  return requests.back().due + std::max(Duration(1), requests.back().due / (std::ssize(requests) - 1));
}

absl::StatusOr<RequestLog> ParseRequestLog(std::string_view text, const std::string& source) {
  LogReader reader;
  const absl::Status read = ReadTable(text, "value", [&](const Row& row) { return reader.Add(row); });
  absl::StatusOr<RequestLog> log = read.ok() ? reader.Finish() : read;
  if (!log.ok()) return absl::InvalidArgumentError(source + ":" + std::string(log.status().message()));
  return log;
}

}  // namespace tariff::lab::whatif
