// Whole files. Each error names the file and the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "absl/status/statusor.h"

namespace tariff {

// NotFound if there is no such file, and InvalidArgument if it cannot be read or is too long.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path, size_t max_bytes = SIZE_MAX);

absl::Status WriteFile(const std::filesystem::path& path, const std::string& bytes);
// A reader sees either the old contents or all of the new. A link is followed, and a pipe or device refused.
absl::Status ReplaceFile(const std::filesystem::path& path, const std::string& bytes);
// The same, after a power cut too.
absl::Status WriteDurably(const std::filesystem::path& path, const std::string& bytes);
// Flushes a folder, all that is in it, and its name.
absl::Status SyncTree(const std::filesystem::path& folder);

}  // namespace tariff
