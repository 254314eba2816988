#include "lab/table.h"

#include <csv.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "fmt/format.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr const char* kNoBreakSpace = "\xC2\xA0";
constexpr int kMostLinesAboveHeader = 50;

std::string Trim(std::string cell) {
  absl::StrReplaceAll({{kNoBreakSpace, " "}}, &cell);
  absl::StripAsciiWhitespace(&cell);
  return cell;
}

// Calls `on_row` for each row that has anything in it, until that returns false.
absl::Status Parse(std::string_view text, char separator, const std::function<bool(const Row&)>& on_row) {
  struct State {
    const std::function<bool(const Row&)>& on_row;
    Row row;
    int line = 0;
    bool more = true;
  } state{on_row, {.line = 1, .separator = separator, .cells = {}}};
  const auto on_cell = [](void* data, size_t size, void* user) {
    static_cast<State*>(user)->row.cells.push_back(size == 0 ? "" : Trim({static_cast<char*>(data), size}));
  };
  const auto on_end = [](int /*terminator*/, void* user) {
    State& it = *static_cast<State*>(user);
    if (it.more && !std::ranges::all_of(it.row.cells, &std::string::empty)) it.more = it.on_row(it.row);
    it.row.cells.clear();
    it.row.line = it.line + 1;
  };
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser, separator);
  csv_set_space_func(&parser, [](unsigned char c) { return c == ' ' ? 1 : 0; });
  while (state.more && !text.empty() && csv_error(&parser) == CSV_SUCCESS) {
    const std::string_view line = text.substr(0, std::min(text.find_first_of("\r\n"), text.size() - 1) + 1);
    text.remove_prefix(line.size() +
                       (line.ends_with('\r') && text.substr(line.size()).starts_with('\n') ? 1 : 0));
    ++state.line;
    csv_parse(&parser, line.data(), line.size(), on_cell, on_end, &state);
  }
  const bool sound = csv_error(&parser) == CSV_SUCCESS && csv_fini(&parser, on_cell, on_end, &state) == 0;
  csv_free(&parser);
  if (sound || !state.more) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{}: a quotation mark is stray or never closed", state.row.line));
}

absl::Status CheckIsText(std::string_view text) {
  if (text.find('\0') == std::string_view::npos) return absl::OkStatus();
  return absl::InvalidArgumentError("1: this is not UTF-8 text; save it as CSV UTF-8");
}

// False if `on_row` fails, and `error` then says why and on which line.
bool Take(const Row& row, const OnRow& on_row, absl::Status& error) {
  const absl::Status status = on_row(row);
  if (!status.ok())
    error = absl::InvalidArgumentError(fmt::format("{}: {}", row.line, std::string(status.message())));
  return status.ok();
}

}  // namespace

absl::Status ReadRows(std::string_view text, char separator, const OnRow& on_row) {
  if (absl::Status is_text = CheckIsText(text); !is_text.ok()) return is_text;
  absl::Status status;
  const absl::Status parsed =
      Parse(text, separator, [&](const Row& row) { return Take(row, on_row, status); });
  return status.ok() ? parsed : status;
}

absl::Status ReadTable(std::string_view text, std::string_view known_column, const OnRow& on_row) {
  if (absl::Status is_text = CheckIsText(text); !is_text.ok()) return is_text;
  for (const char separator : {',', ';', '\t', '|'}) {
    bool found = false;
    absl::Status status;
    const absl::Status parsed = Parse(text, separator, [&](const Row& row) {
      found = found || std::ranges::count(row.cells, known_column, ColumnName) > 0;
      return found ? Take(row, on_row, status) : row.line <= kMostLinesAboveHeader;
    });
    if (found) return status.ok() ? parsed : status;
  }
  return absl::InvalidArgumentError(fmt::format("1: found no header with a column '{}'", known_column));
}

std::string ColumnName(std::string_view cell) {
  std::string name;
  for (const char c : cell) {
    if (absl::ascii_isalnum(c)) {
      name += absl::ascii_tolower(c);
    } else if (!name.empty() && name.back() != '_') {
      name += '_';
    }
  }
  if (name.ends_with('_')) name.pop_back();
  return name;
}

}  // namespace tariff::lab
