#include "tariff/store/guard/programs.h"

#include <regex>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "tariff/store/guard/child.h"

namespace tariff::store {
namespace {

absl::StatusOr<std::string> OutputOf(std::vector<std::string> command, int lock) {
  const auto child = Child::Start(std::move(command), lock, ".", Child::kQuiet);
  if (absl::Status ran = child.ok() ? (*child)->Wait() : child.status(); !ran.ok()) return ran;
  return (*child)->Output();
}

}  // namespace

absl::StatusOr<int> ParseEtcdRelease(std::string_view printed, bool alone) {
  std::match_results<std::string_view::const_iterator> found;
  if (!std::regex_search(printed.begin(), printed.end(), found,
                         std::regex(R"(etcd Version: ((\d{1,4})\.(\d{1,4})\.(\d{1,4})))"))) {
    return absl::FailedPreconditionError("`etcd --version` names no version");
  }
  const int minor = std::stoi(found[3]);
  const std::tuple version(std::stoi(found[2]), minor, std::stoi(found[4]));
  // Before 3.4.21, an only member acknowledges a write before its log has it.
  const int least_patch = alone ? 21 : 16;
  // The guard reads etcd's log, so it cannot take a later release on trust. Early 3.5 has no TLS 1.3.
  if ((version >= std::tuple(3, 4, least_patch) && version < std::tuple(3, 5, 0)) ||
      (version >= std::tuple(3, 5, 8) && version < std::tuple(3, 7, 0))) {
    return minor;
  }
  return absl::FailedPreconditionError(
      absl::StrCat("the etcd on the PATH is ", found.str(1), "; the store needs 3.4 from 3.4.", least_patch,
                   alone ? " if it has one member" : "", ", 3.5 from 3.5.8, or 3.6"));
}

absl::StatusOr<int> FindEtcd(int lock, bool alone) {
  const absl::StatusOr<std::string> printed = OutputOf({"etcd", "--version"}, lock);
  absl::StatusOr<int> release = printed.ok() ? ParseEtcdRelease(*printed, alone) : printed.status();
  if (!release.ok()) return release;
  const absl::Status tool = OutputOf({RestoreTool(*release), "version"}, lock).status();
  return tool.ok() ? release : tool;
}

}  // namespace tariff::store
