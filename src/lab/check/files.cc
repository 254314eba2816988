#include "lab/check/files.h"

#include "absl/strings/str_cat.h"
#include "lab/check/run_reader.h"
#include "tariff/disk/files.h"

namespace tariff::lab::check {
namespace {

absl::Status MergeBytes(const Fleet& fleet, const std::string& bytes, std::optional<Summary>& whole) {
  absl::StatusOr<Summary> part = Decode(fleet, bytes);
  if (!part.ok()) return part.status();
  if (whole) return Merge(*whole, *part);
  whole = *std::move(part);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Summary> AuditFolder(const Scenario& scenario, const std::filesystem::path& folder,
                                    const AuditOptions& options) {
  if (scenario.cache && options.machines > 1) {
    return absl::InvalidArgumentError(
        "a run with a cache is judged on all of each user's requests: join the machines' files, and check "
        "them as one");
  }
  Audit audit(scenario, options);
  if (absl::Status read = ReadRun(scenario, folder, audit); !read.ok()) return read;
  return audit.Finish();
}

absl::Status WriteSummary(Summary summary, const std::filesystem::path& path) {
  return WriteFile(path, Encode(std::move(summary)));
}

absl::StatusOr<Summary> MergeFiles(const Scenario& scenario, std::span<const std::filesystem::path> paths) {
  const Fleet fleet(scenario);
  std::optional<Summary> whole;
  for (const std::filesystem::path& path : paths) {
    const absl::StatusOr<std::string> bytes = ReadFile(path);
    if (!bytes.ok()) return bytes.status();
    const absl::Status status = MergeBytes(fleet, *bytes, whole);
    if (!status.ok()) return absl::Status(status.code(), absl::StrCat(path.string(), ": ", status.message()));
  }
  if (!whole) return absl::InvalidArgumentError("there are no summaries to merge");
  return *std::move(whole);
}

}  // namespace tariff::lab::check
