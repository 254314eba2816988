#include "tariff/join/joined_host.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <vector>

#include "tariff/disk/state_folder.h"
#include "tariff/join/refusal.h"
#include "tariff/net/errands.h"
#include "tariff/net/log.h"

namespace tariff::join {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(3);
// For a server that is silent. It is within the time for which a voter listens at its start.
constexpr Duration kAskPeriod = std::chrono::milliseconds(500);
// A dead server delays a host's start by this much.
constexpr Duration kTimeoutAtStart = std::chrono::seconds(1);

// The host goes on with what it has in memory.
void Keep(MachineFolder& folder, const Registry& registry, const SealedPart& part) {
  absl::Status kept = folder.Merge(registry);
  if (!part.seal().empty()) kept.Update(folder.SavePart(part));
  if (!kept.ok()) WarnRarely(std::string(kept.message()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<JoinedHost>> JoinedHost::Open(const JoinOptions& options,
                                                             const Machine& host) {
  auto started = Start(options, host);
  if (!started.ok()) return DeniedOnlyIfRefused(started.status());
  return started;
}

absl::StatusOr<std::unique_ptr<JoinedHost>> JoinedHost::Start(const JoinOptions& options,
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
  made->part_ = made->folder_->ReadPart();
  if (absl::Status current = joined ? made->CatchUp(*server) : absl::OkStatus(); !current.ok())
    return current;
  return made;
}

Request JoinedHost::Question(bool with_part) const {
  Request request;
  request.set_password(folder_->identity().password());
  request.mutable_sync()->set_digest(DigestOf(registry_));
  request.mutable_sync()->set_wants_seal(part_.seal().empty());
  // Even an empty part tells it from a host of release 0.6.0.
  *request.mutable_sync()->mutable_part() = with_part ? part_ : SealedPart();
  return request;
}

// Returns whether the server has yet to see that it knows all that this host does.
bool JoinedHost::TakeIn(const Answer& answer) {
  registry_ = Merged(registry_, answer.registry());
  if (answer.seal().empty()) return false;
  Registry sealed;
  if (!sealed.ParseFromString(part_.registry()) || Covers(answer.registry(), sealed))
    part_ = SealedPartIn(answer);
  return true;
}

absl::Status JoinedHost::CatchUp(const std::string& first) {
  std::vector<std::string> servers = AddressesOf(Servers(registry_), Port::kJoin);
  std::erase(servers, first);
  servers.insert(servers.begin(), first);
  for (const std::string& server : servers) {
    const absl::StatusOr<Answer> answer =
        CallAndWait(server, trust_, Question(/*with_part=*/true), kTimeoutAtStart);
    if (IsRevocation(answer.status())) return answer.status();
    if (answer.ok()) {
      if (TakeIn(*answer)) silent_.insert(server);
      Keep(*folder_, registry_, part_);
      return absl::OkStatus();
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
    // One that has gone back may not know this host without its part.
    if (silent_.contains(server)) Ask(server, loop, /*with_part=*/true);
  }
}

void JoinedHost::Ask(const std::string& server, Loop& loop, bool with_part) {
  if (calls_.contains(server)) return;
  const auto on_answer = [this, &loop, server, with_part](const absl::StatusOr<Answer>& answer) {
    calls_.erase(server);
    if (IsRevocation(answer.status())) {
      outcome_ = answer.status();
      return loop.Stop();
    }
    if (!answer.ok()) {
      silent_.insert(server);
      return;
    }
    silent_.erase(server);
    const std::string before = DigestOf(registry_);
    // After news, the server has yet to see this host's new digest.
    if (TakeIn(*answer) && (!with_part || DigestOf(registry_) != before))
      Ask(server, loop, /*with_part=*/true);
    Save();
  };
  calls_[server] = Call(loop, server, trust_, Question(with_part), kPeriod, on_answer);
}

// One errand at a time, so that no older part is written last. The next answer makes up for one left out.
void JoinedHost::Save() {
  folder_->Heed(registry_);
  if (saving_->exchange(true)) return;
  RunErrand([folder = folder_, registry = registry_, part = part_, saving = saving_] {
    Keep(*folder, registry, part);
    *saving = false;
  });
}

}  // namespace tariff::join
