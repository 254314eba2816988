#pragma once

#include <string_view>

#include "absl/status/statusor.h"

namespace tariff::store {

// The N of etcd 3.N, from what `etcd --version` prints. An error if the guard cannot work with that release.
absl::StatusOr<int> ParseEtcdRelease(std::string_view printed);

// The program that restores snapshots for etcd 3.N.
constexpr const char* RestoreTool(int release) { return release >= 6 ? "etcdutl" : "etcdctl"; }

// The release of the etcd on the PATH, once it and its restore tool have been seen to run.
absl::StatusOr<int> FindEtcd(int lock);

}  // namespace tariff::store
