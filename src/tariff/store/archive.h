#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "tariff/policy/snapshot.h"
#include "tariff/store/archive_folder.h"
#include "tariff/store/key_prefix.h"
#include "tariff/store/last_version.h"

namespace tariff::store {

// A coordinator's copy of the history and of the learned models, which it keeps on a thread of its own. A
// refill writes only the newest version, so this then gives the store back what lay below that.
//
// Invariant: it adds to the store only keys that are absent, and forgets a key only beside a store that has
// the coordinator's version.
class Archive {
 public:
  // `on_models` runs on the archive's thread, once the store has all of its models again.
  Archive(LastVersion disk, const StoreAccess& access, std::function<void()> on_models);
  ~Archive();

  // Each version that the coordinator takes. It does not block.
  void OnVersion(const SnapshotPtr& version);

 private:
  using Keys = std::set<std::string>;

  void Run();
  // Writes the changes that wait, and returns the newest version.
  SnapshotPtr KeepChanges();
  absl::Status Sync(const Snapshot& known);
  absl::StatusOr<std::string> ValueOf(const std::string& key);
  absl::Status Fetch(const Keys& stored, bool again);
  // Writes what the store lacks below that entry, and adds it to `stored`. Returns whether the entry is a
  // break.
  absl::StatusOr<bool> PutBack(uint64_t version, Keys& stored);
  template <class Request, class Response>
  absl::StatusOr<Response> Ask(Method<Request, Response> method, Request request);

  LastVersion disk_;
  std::vector<std::string> members_;
  KeyPrefix prefix_;
  std::function<void()> on_models_;
  Rpc rpc_;
  size_t member_ = 0;
  std::optional<ArchiveFolder> folder_;
  // The keys that it had no room for at the last try, which are not fetched again.
  Keys left_out_;

  std::atomic<bool> stopping_ = false;
  std::atomic<Time> sync_at_ = kLongAgo;
  std::mutex mutex_;
  SnapshotPtr newest_;
  std::deque<SnapshotPtr> changes_;
  std::jthread thread_;
};

}  // namespace tariff::store
