#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/join/call.h"
#include "tariff/join/enrol.h"

namespace tariff::join {

// A host that has its credentials and addresses from a fleet of servers.
class JoinedHost {
 public:
  // Joins, unless the folder has. Then it asks for news, but needs no answer. The class of `host` may be
  // empty.
  static absl::StatusOr<std::unique_ptr<JoinedHost>> Open(const JoinOptions& options, const Machine& host);

  const MachineFolder& folder() const { return *folder_; }

  // Keeps the folder up to date, and stops the loop if the host is revoked. The loop outlives this object.
  void Follow(Loop& loop);
  // OK unless it was revoked.
  const absl::Status& outcome() const { return outcome_; }

 private:
  JoinedHost() = default;
  static absl::StatusOr<std::unique_ptr<JoinedHost>> Start(const JoinOptions& options, const Machine& host);
  Request Question(bool with_part) const;
  bool TakeIn(const Answer& answer);
  absl::Status CatchUp(const std::string& first);
  void AskDue(Time now, Loop& loop);
  void Ask(const std::string& server, Loop& loop, bool with_part = false);
  void Save();

  std::shared_ptr<MachineFolder> folder_;
  TlsPtr trust_;
  // What the folder holds or is about to, so that the loop never waits for the disk.
  Registry registry_;
  // The newest that a server has sealed.
  SealedPart part_;
  // Set while an errand writes the folder.
  const std::shared_ptr<std::atomic<bool>> saving_ = std::make_shared<std::atomic<bool>>();
  size_t turn_ = 0;
  std::unique_ptr<Timer> timer_;
  Time turn_at_ = kLongAgo;
  // By address.
  std::map<std::string, std::unique_ptr<Exchange>> calls_;
  // Those to ask again soon, as a rule since they did not answer. One that returns may wait to hear a host.
  std::set<std::string> silent_;
  absl::Status outcome_;
};

}  // namespace tariff::join
