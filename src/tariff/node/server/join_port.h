#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "tariff/join/call.h"
#include "tariff/net/listener.h"
#include "tariff/node/server/authority.h"
#include "tariff/node/server/standing_keeper.h"

namespace tariff::server {

// The port that machines join at. It also compares registries with every other server, twice a second. That
// needs no majority, so a server learns of new voters even while the store waits for it.
class JoinPort {
 public:
  // Within this time, a server that starts hears from each other one that runs and can reach it.
  static constexpr Duration kHearsWithin = std::chrono::milliseconds(1500);

  using Reply = std::function<void(absl::StatusOr<join::Answer>)>;
  struct Hooks {
    // Gets each join, revocation and recovery whose sender has a secret. Any thread may reply.
    std::function<void(join::Request, Reply)> on_change;
    // The folder has turned out to be old. `done` is called once no role acts on it, on any thread.
    std::function<void(std::function<void()> done)> on_setback;
    // Another server has said that this one is revoked.
    std::function<void(absl::Status)> on_revoked;
  };

  JoinPort(Loop& loop, join::MachineFolder& folder, const Authority& authority, StandingKeeper& standing,
           Hooks hooks);

  absl::Status Listen();

 private:
  void OnRequest(uint64_t number, const absl::StatusOr<std::string>& body);
  void OnSync(uint64_t number, const join::Request& request);
  void Send(uint64_t number, const absl::StatusOr<join::Answer>& answer);
  absl::Status CheckSender(const join::Request& request, const Registry& registry) const;
  absl::StatusOr<join::Answer> Sync(const join::Request& request);
  void Learn(const Registry& news);
  join::Answer Waits() const;
  void AskAll(Time now);
  void Ask(const Machine& server, bool with_registry);
  void OnAnswer(const Machine& server, bool had_registry, const absl::StatusOr<join::Answer>& answer);

  Loop& loop_;
  join::MachineFolder& folder_;
  const Authority& authority_;
  StandingKeeper& standing_;
  const Hooks hooks_;
  const join::Identity identity_;
  TlsPtr trust_;
  std::unique_ptr<Listener> listener_;
  uint64_t accepted_ = 0;
  std::map<uint64_t, std::unique_ptr<join::Exchange>> exchanges_;
  // Given to `on_change`, and not yet answered. Hosts' joins are counted apart, so that they crowd out
  // nothing.
  int host_joins_ = 0;
  int other_changes_ = 0;
  // By the address of the server that is being asked.
  std::map<std::string, std::unique_ptr<join::Exchange>> calls_;
  Timer ask_{loop_, [this](Time now) { AskAll(now); }};
};

}  // namespace tariff::server
