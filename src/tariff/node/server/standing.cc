#include "tariff/node/server/standing.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/node/server/admission.h"

namespace tariff::server {

Standing::Standing(std::string id, const Registry& registry, Mark mark) : id_(std::move(id)), mark_(mark) {
  for (const Machine& machine : registry.machines()) {
    if (machine.id() == id_) address_ = machine.address();
    if (machine.id() == id_ || machine.revoked()) continue;
    machine.kind() == Machine::HOST ? known_hosts_.insert(machine.id())
                                    : known_servers_.insert(machine.address());
  }
}

void Standing::OnHost(const std::string& id) { heard_host_ = heard_host_ || known_hosts_.contains(id); }

void Standing::OnServer(const std::string& address, std::optional<Report> report) {
  heard_.erase(address);
  if (report && address != address_) heard_[address] = *std::move(report);
}

void Standing::OnNews(const Registry& before, const Registry& after) {
  // The only voter gives every vote itself, so it can never rightly be told of one.
  const bool expects_news = confirmed_ && join::Voters(before).size() > 1;
  if (expects_news || mark_ != Mark::kCurrent || join::VoterHistory(before) == join::VoterHistory(after))
    return;
  mark_ = Mark::kBehind;
  vouched_for_ = false;
  confirmed_ = false;
  ++setbacks_;
}

void Standing::OnQuorum(const Registry& registry) {
  if (IsOld(mark_) && !vouched_for_) return;
  mark_ = Mark::kCurrent;
  vouched_for_ = false;
  confirmed_ = confirmed_ || join::Voters(registry).size() >= kVoters;
}

void Standing::Overrule() {
  if (IsOld(mark_)) mark_ = Mark::kCurrent;
  confirmed_ = true;
}

std::vector<Machine> Standing::Unheard(std::vector<Machine> servers) const {
  std::erase_if(servers, [&](const Machine& server) {
    return server.address() == address_ || heard_.contains(server.address());
  });
  return servers;
}

bool Standing::HearsConfirmedServer() const {
  return std::ranges::any_of(heard_, [&](const auto& server) {
    return !server.second.unconfirmed() && known_servers_.contains(server.first);
  });
}

bool Standing::FindsWitness(const Registry& registry) const {
  if (HearsConfirmedServer()) return true;
  return listened_ && (heard_host_ || (known_hosts_.empty() && Unheard(join::Servers(registry)).empty()));
}

// A revocation alone does not count, since it would end the wait without a word about the loss.
void Standing::ForgetReplacedHosts(const Registry& registry) {
  for (const Machine& host : registry.machines()) {
    if (host.revoked() && known_hosts_.contains(host.id()) &&
        join::FindByName(registry, Machine::HOST, host.name()) != nullptr) {
      known_hosts_.erase(host.id());
    }
  }
}

bool Standing::InDoubt(const Machine& voter, const Registry& registry) const {
  const auto found = heard_.find(voter.address());
  const bool old =
      voter.address() == address_ ? IsOld(mark_) : found != heard_.end() && found->second.old_folder();
  return old || std::ranges::any_of(registry.machines(), [&](const Machine& machine) {
           return machine.address() == voter.address() && join::IsProvisional(machine) &&
                  !machine.accepts_loss();
         });
}

bool Standing::MayRun(const Registry& registry) {
  const Machine* own = join::FindById(registry, id_);
  if (own == nullptr || !own->votes()) return true;
  const std::vector<Machine> voters = join::Voters(registry);
  const bool unaccepted = join::IsProvisional(*own) && !own->accepts_loss();
  if (!IsOld(mark_) && !unaccepted) return voters.size() >= kVoters || confirmed_ || listened_;
  const auto doubted =
      std::ranges::count_if(voters, [&](const Machine& one) { return InDoubt(one, registry); });
  const auto holds_data = [&](const Machine& voter) {
    const auto found = heard_.find(voter.address());
    return found != heard_.end() && !found->second.blank() && !InDoubt(voter, registry);
  };
  // The store waits for a voter that is not heard. If that one is in doubt too, it will not start.
  const bool may_begin = std::ranges::any_of(voters, holds_data) && (listened_ || Unheard(voters).empty());
  vouched_for_ = 2 * doubted <= std::ssize(voters) && (vouched_for_ || may_begin);
  return vouched_for_;
}

// Until it hears of its revocation, a voter can acknowledge a change with either of the others. So both
// count.
bool Standing::MayRecover(const Registry& registry) const {
  const auto has_its_log = [&](const Machine& voter) {
    if (voter.address() == address_) return !report().blank();
    const auto found = heard_.find(voter.address());
    return found != heard_.end() && !found->second.blank();
  };
  return (confirmed_ || vouched_for_) && std::ranges::all_of(join::Voters(registry), has_its_log);
}

std::string Standing::WhyInDoubt(const Registry& registry) const {
  std::vector<Machine> doubted = join::Voters(registry);
  const std::vector<Machine> unheard = Unheard(doubted);
  const size_t voters = doubted.size();
  std::erase_if(doubted, [&](const Machine& voter) { return !InDoubt(voter, registry); });
  return absl::StrCat(
      "waits to hear from the others, since acknowledged changes may be missing from the old or replaced "
      "folder of ",
      join::Describe(doubted), " (", doubted.size(), " of ", voters, " voting). ",
      unheard.empty() ? "" : absl::StrCat("It does not hear ", join::Describe(unheard), ". "),
      "If no newer folder is left, run ", kRecoverCommand, " on a server");
}

std::string Standing::WhyUnconfirmed(const Registry& registry) const {
  return absl::StrCat(
      "has restarted, and cannot tell whether its disk has gone back. It does not hear ",
      known_hosts_.empty() ? join::Describe(Unheard(join::Servers(registry))) : "any of its hosts",
      ", so it answers no operator. Start one",
      known_hosts_.empty() ? "" : " that had joined before the restart, from its folder", ", or run ",
      kRecoverCommand, " on a server");
}

Standing::Verdict Standing::Judge(const Registry& registry) {
  const Machine* own = join::FindById(registry, id_);
  const bool votes = own != nullptr && own->votes();
  if (IsOld(mark_) && !votes && HearsConfirmedServer()) mark_ = Mark::kBlank;
  if (!confirmed_) ForgetReplacedHosts(registry);
  confirmed_ = confirmed_ || (!IsOld(mark_) && FindsWitness(registry));
  Verdict verdict;
  verdict.runs_roles = MayRun(registry);
  const bool is_sure = confirmed_ || join::Voters(registry).size() >= kVoters;
  verdict.answers_operators = verdict.runs_roles && is_sure && !IsOld(mark_);
  verdict.may_recover = verdict.runs_roles && MayRecover(registry);
  verdict.setbacks = setbacks_;
  if (listened_ && votes && !verdict.answers_operators && !vouched_for_) {
    verdict.wait = absl::StrCat(join::Describe(*own), " ",
                                verdict.runs_roles ? WhyUnconfirmed(registry) : WhyInDoubt(registry));
  }
  wait_ = verdict.wait;
  return verdict;
}

Report Standing::report() const {
  Report report;
  report.set_old_folder(IsOld(mark_));
  report.set_blank(mark_ == Mark::kBlank || mark_ == Mark::kCopy);
  report.set_unconfirmed(!confirmed_);
  report.set_wait(wait_);
  return report;
}

}  // namespace tariff::server
