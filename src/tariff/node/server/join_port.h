#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "tariff/join/call.h"
#include "tariff/net/listener.h"
#include "tariff/node/server/authority.h"

namespace tariff::server {

// The port that machines join at. It also compares registries with every other server, twice a second. That
// needs no majority, so a server learns of new voters even while the store waits for it.
class JoinPort {
 public:
  // Within this time, a server that starts hears from each other one that runs and can reach it.
  static constexpr Duration kHearsWithin = std::chrono::milliseconds(1500);

  using Reply = std::function<void(absl::StatusOr<join::Answer>)>;
  struct Hooks {
    // Gets each join and revocation whose sender has a secret, and a proof of growth that is news. Any thread
    // may reply.
    std::function<void(join::Request, Reply)> on_change;
    // Another server has said that this one is revoked.
    std::function<void(absl::Status)> on_revoked;
  };

  JoinPort(Loop& loop, join::MachineFolder& folder, const Authority& authority, Hooks hooks);

  absl::Status Listen();
  // The ids of the other servers that answered when last asked. For any thread.
  std::set<std::string> Running() const;

 private:
  void OnRequest(uint64_t number, const absl::StatusOr<std::string>& body);
  bool ProvesGrowth(const join::Request& request) const;
  void Send(uint64_t number, const absl::StatusOr<join::Answer>& answer);
  absl::Status CheckSender(const join::Request& request, const Registry& registry) const;
  absl::StatusOr<join::Answer> Sync(const join::Request& request);
  void AskAll(Time now);
  void Ask(const Machine& server, bool with_registry);
  void OnAnswer(const Machine& server, bool had_registry, const absl::StatusOr<join::Answer>& answer);

  Loop& loop_;
  join::MachineFolder& folder_;
  const Authority& authority_;
  const Hooks hooks_;
  const join::Identity identity_;
  TlsPtr trust_;
  std::unique_ptr<Listener> listener_;
  uint64_t accepted_ = 0;
  std::map<uint64_t, std::unique_ptr<join::Exchange>> exchanges_;
  // Given to `on_change`, and not yet answered.
  int changes_ = 0;
  // By the id of the server that is being asked.
  std::map<std::string, std::unique_ptr<join::Exchange>> calls_;
  Timer ask_{loop_, [this](Time now) { AskAll(now); }};
  mutable std::mutex mutex_;
  std::set<std::string> running_;
};

}  // namespace tariff::server
