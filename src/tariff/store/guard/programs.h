#pragma once

#include <string_view>

#include "absl/status/statusor.h"

namespace tariff::store {

// The N of etcd 3.N, from what `etcd --version` prints. An error if the guard cannot work with that release,
// which may depend on whether this is the store's only member.
absl::StatusOr<int> ParseEtcdRelease(std::string_view printed, bool alone);

// The program that restores snapshots for etcd 3.N.
constexpr const char* RestoreTool(int release) { return release >= 6 ? "etcdutl" : "etcdctl"; }

// Earlier releases read them from their log and its snapshots.
constexpr bool ReadsMembersFromDatabase(int release) { return release >= 6; }

// The release of the etcd on the PATH, once it and its restore tool have been seen to run.
absl::StatusOr<int> FindEtcd(int lock, bool alone);

}  // namespace tariff::store
