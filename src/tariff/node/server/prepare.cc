#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/disk/state_folder.h"
#include "tariff/join/enrol.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/listener.h"
#include "tariff/net/networks.h"
#include "tariff/node/machine.h"
#include "tariff/node/server/admission.h"
#include "tariff/node/server/authority.h"
#include "tariff/node/server/mark_file.h"
#include "tariff/node/server/server.h"
#include "tariff/node/server/server_roles.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/store/access.h"
#include "tariff/store/guard/programs.h"

namespace tariff::server {
namespace {

using join::Port;

// The address from which this machine would reach `server`. A datagram socket sends nothing to find it.
absl::StatusOr<std::string> SourceTowards(const std::string& server) {
  const absl::StatusOr<std::string> address = join::ServerAddress(server);
  const Endpoints found = address.ok() ? Resolve(*address) : address.status();
  if (!found.ok()) return found.status();
  Endpoint end = found->front();
  auto size = static_cast<socklen_t>(end.size());
  const Descriptor probe(socket(end.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), end.data(), size) != 0 || getsockname(probe.get(), end.data(), &size) != 0)
    return absl::UnavailableError(absl::StrCat("cannot reach ", server, ": ", LastError()));
  return end.address().to_string();
}

absl::StatusOr<std::string> ChooseAddress(const ServerOptions& options) {
  absl::StatusOr<std::string> address = options.listen;
  if (options.listen.empty())
    address = options.join.server.empty() ? "127.0.0.1" : SourceTowards(options.join.server);
  if (address.ok()) address = join::ServerAddress(*address);
  if (!address.ok() || !IsWildcard(*address)) return address;
  return absl::InvalidArgumentError("--listen must be an address at which the other machines reach this one");
}

// The fleet must not come to depend on a server that cannot run.
absl::Status CheckCanRun(const std::string& server, const std::string& listen_http, int lock) {
  const std::string member = join::AddressOf(server, Port::kStore);
  Loop loop;
  ListenLimits limits;
  limits.for_anyone = true;
  for (const std::string& address :
       {server, join::AddressOf(server, Port::kCoordinator), join::AddressOf(server, Port::kMatcher),
        join::AddressOf(server, Port::kGrpc), member, store::AddressOf(member, store::Port::kPeer),
        store::AddressOf(member, store::Port::kGuard)}) {
    if (const auto open = Listener::Open(loop, address, {}, nullptr, limits); !open.ok())
      return absl::InvalidArgumentError(absl::StrCat(open.status().message(), "; give another --listen"));
  }
  const std::string http = listen_http.empty() ? join::AddressOf(server, Port::kHttp) : listen_http;
  if (const auto open = Listener::Open(loop, http, {}, nullptr, limits); !open.ok())
    return absl::InvalidArgumentError(absl::StrCat(open.status().message(), "; give another --listen-http"));
  return store::FindEtcd(lock, /*alone=*/true).status();
}

absl::Status Found(join::MachineFolder& folder, const Machine& server, const std::filesystem::path& file) {
  const absl::StatusOr<std::string> text = ReadFile(file);
  const absl::StatusOr<wire::Policy> policy = text.ok() ? ParsePolicy(*text, file) : text.status();
  if (!policy.ok()) return policy.status();
  if (const absl::Status fits = CheckServersCanRun(*policy, ""); !fits.ok())
    return absl::InvalidArgumentError(absl::StrCat(file.string(), ": ", fits.message()));
  absl::Status made = folder.Begin(server);
  if (made.ok()) made = WriteDurably(folder.path() / kFirstPolicyFile, *text);
  if (made.ok()) made = WriteMark(folder.path(), Mark::kCurrent, /*sole_voter=*/true);
  if (made.ok()) made = Authority::Found(folder, policy->regions(0).name());
  if (made.ok()) spdlog::info("made a new fleet, whose folder is {}", folder.path().string());
  return made;
}

absl::Status CheckFits(const join::MachineFolder& folder, const ServerOptions& options) {
  const absl::StatusOr<std::string> address = options.listen.empty() ? "" : ChooseAddress(options);
  if (!address.ok()) return address.status();
  Machine wanted;
  wanted.set_kind(Machine::SERVER);
  wanted.set_name(options.name);
  wanted.set_address(*address);
  if (absl::Status same = folder.CheckIs(wanted); !same.ok()) return same;
  if (!options.new_policy.empty() && !folder.identity().founds()) {
    spdlog::warn("{} already holds a fleet, so {} is not read; `tariff policy apply` changes the policy",
                 folder.path().string(), options.new_policy.string());
  }
  return options.join.server.empty() ? absl::OkStatus() : join::CheckSameFleet(folder, options.join);
}

}  // namespace

std::filesystem::path ServerFolder(const std::filesystem::path& data) {
  if (!data.empty()) return data;
  return geteuid() == 0 ? "/var/lib/tariff-server" : StateFolder("server");
}

absl::Status Prepare(join::MachineFolder& folder, const ServerOptions& options) {
  // The folder would remember a mistake, which would show only when a unit starts.
  if (const auto networks = Networks::Parse(options.gateway.plain_networks); !networks.ok())
    return networks.status();
  if (folder.identity().joined()) return CheckFits(folder, options);
  if (options.new_policy.empty() && options.join.server.empty()) {
    return absl::FailedPreconditionError(
        folder.path().string() +
        " holds no server. Give --new POLICY to make a fleet, or --join to join one, with --replace if this "
        "server's folder is lost");
  }
  const absl::StatusOr<std::string> address = ChooseAddress(options);
  absl::Status fit =
      address.ok() ? CheckCanRun(*address, options.gateway.listen_http, folder.lock()) : address.status();
  if (!fit.ok()) return fit;
  Machine server;
  server.set_kind(Machine::SERVER);
  server.set_name(options.name.empty() ? DefaultHostName() : options.name);
  server.set_address(*address);
  if (!options.new_policy.empty()) return Found(folder, server, options.new_policy);
  const absl::Status joined = join::Enrol(folder, server, options.join);
  return joined.ok() ? WriteMark(folder.path(), Mark::kBlank, /*sole_voter=*/false) : joined;
}

}  // namespace tariff::server
