// The checker, from files to files.
#pragma once

#include <filesystem>
#include <span>

#include "lab/check/audit.h"
#include "lab/check/verdict.h"

namespace tariff::lab::check {

absl::StatusOr<Summary> AuditFolder(const Scenario& scenario, const std::filesystem::path& folder,
                                    const AuditOptions& options = {});

absl::Status WriteSummary(Summary summary, const std::filesystem::path& path);
// An error names the file.
absl::StatusOr<Summary> MergeFiles(const Scenario& scenario, std::span<const std::filesystem::path> paths);

}  // namespace tariff::lab::check
