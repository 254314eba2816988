#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tariff/store/access.h"
#include "tariff/store/guard/rules.h"

// What operators do to the store as a whole. Each blocks until it is done.
namespace tariff::store {

struct MemberStatus {
  std::string address;
  absl::StatusOr<Report> report;
};

absl::StatusOr<std::vector<MemberStatus>> ReadStatus(const StoreAccess& access);

// The file holds every change that was acknowledged before the call, and the result is the newest version in
// it. It is checked whole, and replaces no backup of a later version or of another fleet. Only coordinators
// can tell that the store has lost changes, so it fails unless a majority confirms that it has not. With
// `accept_loss`, it saves what the store has.
absl::StatusOr<Version> Backup(const StoreAccess& access, const std::filesystem::path& file,
                               bool accept_loss = false);

// Every member must be running, on an empty disk. Returns the new version, which is over `above`.
absl::StatusOr<Version> Restore(const StoreAccess& access, const std::filesystem::path& file, Version above);

// Restarts a store that has no quorum from the best log of a majority. Unless `accept_loss` is set, it only
// says what could be lost. Returns the new version.
absl::StatusOr<Version> Recover(const StoreAccess& access, bool accept_loss, Version above);

}  // namespace tariff::store
