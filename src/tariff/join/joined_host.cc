#include "tariff/join/joined_host.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <vector>

#include "tariff/disk/state_folder.h"
#include "tariff/net/errands.h"
#include "tariff/net/log.h"

namespace tariff::join {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(3);
// For a server that is silent. It is within the time for which a sole voter listens at its start.
constexpr Duration kAskPeriod = std::chrono::milliseconds(500);
// A dead server delays a host's start by this much.
constexpr Duration kTimeoutAtStart = std::chrono::seconds(1);

}  // namespace

absl::StatusOr<std::unique_ptr<JoinedHost>> JoinedHost::Open(const JoinOptions& options,
                                                             const Machine& host) {
  const absl::StatusOr<std::string> server = ServerAddress(options.server);
  if (!server.ok()) return server.status();
  auto folder = MachineFolder::Open(options.data.empty() ? StateFolder("host-" + host.name()) : options.data);
  if (!folder.ok()) return folder.status();
  const bool joined = (*folder)->identity().joined();
  absl::Status own = joined ? (*folder)->CheckIs(host) : Enrol(**folder, host, options);
  if (own.ok()) own = CheckSameFleet(**folder, options);
  if (!own.ok()) return own;
  const absl::StatusOr<TlsPtr> trust = Tls::Anonymous((*folder)->certs(), "ca");
  if (!trust.ok()) return trust.status();
  std::unique_ptr<JoinedHost> made(new JoinedHost);
  made->folder_ = *std::move(folder);
  made->trust_ = *trust;
  made->registry_ = made->folder_->registry();
  if (absl::Status current = joined ? made->CatchUp(*server) : absl::OkStatus(); !current.ok())
    return current;
  return made;
}

Request JoinedHost::Question() const {
  Request request;
  request.set_password(folder_->identity().password());
  request.mutable_sync()->set_digest(DigestOf(registry_));
  request.mutable_sync()->set_growth_proof(registry_.growth_proof());
  return request;
}

absl::Status JoinedHost::CatchUp(const std::string& first) {
  std::vector<std::string> servers = AddressesOf(Servers(registry_), Port::kJoin);
  std::erase(servers, first);
  servers.insert(servers.begin(), first);
  for (const std::string& server : servers) {
    const absl::StatusOr<Answer> answer = CallAndWait(server, trust_, Question(), kTimeoutAtStart);
    if (absl::IsPermissionDenied(answer.status())) return answer.status();
    if (answer.ok()) {
      absl::Status merged = folder_->Merge(answer->registry());
      registry_ = folder_->registry();
      return merged;
    }
    silent_.insert(server);
    spdlog::warn("{}", IsOfAnotherFleet(answer.status()) ? server + " is a server of another fleet"
                                                         : std::string(answer.status().message()));
  }
  return absl::OkStatus();
}

void JoinedHost::Follow(Loop& loop) {
  timer_ = std::make_unique<Timer>(loop, [this, &loop](Time now) {
    timer_->Set(now + kAskPeriod);
    AskDue(now, loop);
  });
  turn_at_ = Now() + kPeriod;
  timer_->Set(Now() + kAskPeriod);
}

void JoinedHost::AskDue(Time now, Loop& loop) {
  const std::vector<std::string> servers = AddressesOf(Servers(registry_), Port::kJoin);
  if (now >= turn_at_ && !servers.empty()) {
    turn_at_ = now + kPeriod;
    Ask(servers[++turn_ % servers.size()], loop);
  }
  for (const std::string& server : servers) {
    if (silent_.contains(server)) Ask(server, loop);
  }
}

void JoinedHost::Ask(const std::string& server, Loop& loop) {
  if (calls_.contains(server)) return;
  calls_[server] = Call(loop, server, trust_, Question(), kPeriod, [this, &loop, server](const auto& answer) {
    OnAnswer(server, answer);
    if (!outcome_.ok()) loop.Stop();
  });
}

void JoinedHost::OnAnswer(const std::string& server, const absl::StatusOr<Answer>& answer) {
  calls_.erase(server);
  if (absl::IsPermissionDenied(answer.status())) outcome_ = answer.status();
  if (!answer.ok()) {
    silent_.insert(server);
    return;
  }
  silent_.erase(server);
  registry_ = Merged(registry_, answer->registry());
  RunErrand([folder = folder_, registry = registry_] {
    if (const absl::Status kept = folder->Merge(registry); !kept.ok())
      WarnRarely(std::string(kept.message()));
  });
}

}  // namespace tariff::join
