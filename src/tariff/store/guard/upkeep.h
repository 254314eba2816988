#pragma once

#include <future>
#include <string>

#include "tariff/store/etcd_api.h"
#include "tariff/store/guard/options.h"
#include "tariff/store/guard/rules.h"

namespace tariff::store {

// Keeps one running member small. The leader also trims the history, compacts, lifts a space alarm once there
// is room, and removes former identities that a dead guard left behind.
class Upkeep {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(2);

  explicit Upkeep(const GuardOptions& options);
  ~Upkeep();

  // Starts a round, unless one is under way. It has a thread of its own, since its calls hang when the quorum
  // goes, and the guard must then say so at once.
  void Begin(const std::filesystem::path& database);

 private:
  absl::Status Run();
  absl::Status Lead(const etcd::StatusResponse& member);
  absl::Status TrimHistory(bool crowded);
  absl::Status TidyRoster();

  const GuardOptions& options_;
  Rpc rpc_;
  std::string url_;
  std::filesystem::path database_;
  int64_t last_revision_ = 0;
  int64_t compacted_ = 0;
  int64_t seen_revision_ = 0;
  int64_t quiet_periods_ = 0;
  std::optional<Seat> removable_;
  std::future<void> round_;
};

// Succeeds too if that revision is already compacted.
absl::Status Compact(Rpc& rpc, const std::string& url, int64_t revision, Duration limit);
absl::Status ClearSpaceAlarms(Rpc& rpc, const std::string& url);

}  // namespace tariff::store
