#include "tariff/node/server/departure.h"

#include <algorithm>
#include <set>
#include <string>

#include "tariff/policy/succession.h"
#include "tariff/store/schema.h"

namespace tariff::server {
namespace {

std::vector<std::string> Members(const join::Registry& registry) {
  return join::AddressesOf(join::Voters(registry), join::Port::kStore);
}

std::set<std::string> Departed(const join::Registry& registry) {
  std::set<std::string> departed;
  for (const join::Machine& machine : registry.machines()) {
    if (machine.votes()) departed.insert(join::AddressOf(machine.address(), join::Port::kStore));
  }
  for (const std::string& member : Members(registry)) departed.erase(member);
  return departed;
}

}  // namespace

bool MayHaveDeparted(const join::Registry& registry) { return !Departed(registry).empty(); }

bool MayGoOnWithoutRevoked(const std::vector<store::MemberStatus>& voters, const join::Registry& registry) {
  const std::vector<std::string> members = Members(registry);
  std::set<std::string> lacking;
  for (const auto& [address, report] : voters) {
    if (!report.ok() || report->phase() != store::Report::WAITING || !report->has_position() ||
        report->damage() != store::Report::INTACT ||
        !std::ranges::is_permutation(report->members(), members)) {
      return false;
    }
    lacking.insert(report->former_members().begin(), report->former_members().end());
  }
  for (const std::string& member : members) lacking.erase(member);
  return voters.size() == members.size() && members.size() > 1 && lacking.size() == 1 &&
         Departed(registry).contains(*lacking.begin());
}

std::vector<join::Machine> NeverSeated(const store::Report& own, const join::Registry& registry,
                                       const std::set<std::string>& heard) {
  if (own.phase() != store::Report::WAITING || !own.has_position() || own.former_members().empty()) return {};
  std::vector<join::Machine> voters = join::Voters(registry);
  std::erase_if(voters, [&](const join::Machine& voter) {
    return heard.contains(voter.address()) ||
           std::ranges::count(own.former_members(), join::AddressOf(voter.address(), join::Port::kStore)) > 0;
  });
  return voters;
}

bool AwaitsCoordinators(const std::string& member, const std::filesystem::path& certs) {
  store::Rpc rpc({.members = {}, .certs = certs, .bind = ""});
  const auto read = rpc.Await(store::UrlOf(member, store::Port::kClient), store::kRange, store::ReadState());
  const absl::StatusOr<SnapshotPtr> newest = read.ok() ? store::StateIn(*read) : read.status();
  return !newest.ok() || (*newest && IsBareRestore((*newest)->state()));
}

}  // namespace tariff::server
