#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tariff/store/etcd_store.h"
#include "tariff/store/guard/child.h"
#include "tariff/store/guard/etcd_command.h"
#include "tariff/store/guard/operations.h"

namespace tariff::store {

// Tries for up to a minute.
bool Eventually(const std::function<bool()>& holds);

// An operator's version, which `mark` tells from others of that number.
SnapshotPtr MakeVersion(uint64_t number, const std::string& mark = "", bool by_operator = true,
                        uint64_t previous = 0);
std::string MarkOf(const SnapshotPtr& snapshot);
// Text that the store can compress by no more than a fifth.
std::string Noise(size_t size);

// Flips a bit in place, wherever the file has `mark`.
void Garble(const std::filesystem::path& file, const std::string& mark);

// A backup of a store that has no coordinators.
inline absl::StatusOr<Version> BackUpAlone(const StoreAccess& access, const std::filesystem::path& file) {
  return Backup(access, file, /*accept_loss=*/true);
}

// The store's calls, made blocking.
class Client {
 public:
  explicit Client(const StoreAccess& access);

  absl::StatusOr<SnapshotPtr> Read();
  absl::Status Swap(uint64_t expected, const SnapshotPtr& next, uint64_t mark = 0);
  absl::Status SaveModel(uint64_t number, const std::string& bytes, const std::string& product = "default",
                         uint64_t oldest_kept = 0);
  Store& store() { return *store_; }

  // These retry until the store is available.
  SnapshotPtr Newest();
  std::vector<SnapshotPtr> History(uint64_t at_most, int limit);
  std::vector<std::string> Models(const std::string& product = "default");
  void Append(const std::string& mark, bool by_operator = true);

 private:
  std::unique_ptr<Store> store_;
};

// Real members on a loopback address of this process's own.
class Members {
 public:
  enum Disk { kKept, kEmpty, kOld };
  // Without a guard, a member is an etcd with the same settings.
  enum Mode { kGuarded, kBare };

  explicit Members(int count, Mode mode = kGuarded, Command flags = {});
  ~Members();

  void Create();
  void Start(int member, const Command& flags = {});
  void StartAll();
  void Kill(int member, Disk disk = kKept);
  void KillAll(Disk disk = kKept);
  // Makes the copy that kOld puts back.
  void SaveDisk(int member);
  void Signal(int member, int signal);
  pid_t GuardPid(int member) const { return processes_[member]->pid(); }
  absl::Status AwaitEnd(int member) { return processes_[member]->Wait(); }
  // 0 if none is running.
  pid_t EtcdPid(int member) const;

  Report ReportOf(int member) const;
  // Waits for these words in its note.
  bool Says(int member, const std::string& words) const;
  // Waits for an entry of its folder that begins so.
  bool Keeps(int member, const std::string& prefix) const;
  bool AllVoting() const;
  int Leader() const;

  int size() const { return static_cast<int>(processes_.size()); }
  const StoreAccess& access() const { return access_; }
  StoreAccess Only(int member) const { return {{access_.members[member]}, access_.certs, ""}; }
  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path DiskOf(int member) const { return folder_ / std::to_string(member); }
  // Of its latest copy.
  std::filesystem::path DatabaseOf(int member) const;
  // Replaces the list that members are started with.
  void List(std::vector<std::string> members) { access_.members = std::move(members); }
  // Goes before each guard's command.
  Command wrapper;

 private:
  Mode mode_;
  Command flags_;
  std::filesystem::path folder_;
  StoreAccess access_;
  std::vector<std::unique_ptr<Child>> processes_;
};

}  // namespace tariff::store
