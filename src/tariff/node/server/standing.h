#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tariff/join/registry.h"

namespace tariff::server {

using wire::joining::Report;

// What a file in a server's folder says of that folder.
enum class Mark {
  // Its store member has yet to vote.
  kBlank,
  kCurrent,
  // It has missed a change of voters. It may be a snapshot, or only have been down.
  kBehind,
  kCopy,
};

inline bool IsOld(Mark mark) { return mark == Mark::kBehind || mark == Mark::kCopy; }

// Whether a server may act on what its folder holds. It does no I/O.
//
// Invariant: without an operator's word, the voters go on only if those whose folders are not in doubt meet
// every majority. So one of them has each acknowledged change. A folder is in doubt if it is old, or if it
// has replaced a voter's without a majority.
//
// A snapshot of a whole disk has no sign of age. Three voters wait for each other, but one or two could go on
// without later ones. So after a restart they are *unconfirmed*, and answer no operator, until a machine that
// they knew shows that it knows of no other voters. That is a host, or a server that is itself confirmed. In
// a fleet without hosts, or whose hosts have all been replaced since, it is enough to hear every server.
class Standing {
 public:
  struct Verdict {
    bool runs_roles = false;
    bool answers_operators = false;
    // It may have the store go on without a revoked voter.
    bool may_recover = false;
    // How often its folder has turned out to be old. Roles that began before then must stop.
    int setbacks = 0;
    // For an operator. Empty if there is no wait, or the server is only listening at its start.
    std::string wait;
  };

  // `registry` and `mark` are the folder's at the start.
  Standing(std::string id, const join::Registry& registry, Mark mark);

  // Every machine that runs and can reach this one has had time to be heard.
  void OnListened() { listened_ = true; }
  // The registry has all that this host has.
  void OnHost(const std::string& id);
  // Without a report, the server at this address no longer answers. The registry has all that it has.
  void OnServer(const std::string& address, std::optional<Report> report);
  // Another machine has told it more. The mark must be saved before `after` is.
  void OnNews(const join::Registry& before, const join::Registry& after);
  // Its store member has a quorum of the voters of this registry.
  void OnQuorum(const join::Registry& registry);
  // An operator accepts the loss of whatever the folder lacks.
  void Overrule();

  // Draws the conclusions from all of the above.
  Verdict Judge(const join::Registry& registry);
  bool listened() const { return listened_; }
  Mark mark() const { return mark_; }
  // For the other servers, as of the last verdict. It leaves `unfit` to the caller.
  Report report() const;
  // By address, of the servers that answer.
  const std::map<std::string, Report>& heard() const { return heard_; }

 private:
  bool HearsConfirmedServer() const;
  bool FindsWitness(const join::Registry& registry) const;
  void ForgetReplacedHosts(const join::Registry& registry);
  std::vector<join::Machine> Unheard(std::vector<join::Machine> servers) const;
  bool InDoubt(const join::Machine& voter, const join::Registry& registry) const;
  bool MayRecover(const join::Registry& registry) const;
  bool MayRun(const join::Registry& registry);
  std::string WhyInDoubt(const join::Registry& registry) const;
  std::string WhyUnconfirmed(const join::Registry& registry) const;

  const std::string id_;
  std::string address_;
  Mark mark_;
  // Those that the folder listed at the start. A machine that has joined since knows only what it was told.
  std::set<std::string> known_hosts_;
  std::set<std::string> known_servers_;

  bool listened_ = false;
  bool heard_host_ = false;
  std::map<std::string, Report> heard_;
  bool confirmed_ = false;
  // Though in doubt, it has heard a voter that is not, from which it can catch up.
  bool vouched_for_ = false;
  int setbacks_ = 0;
  std::string wait_;
};

// Ends every wait that needs an operator's word.
inline constexpr const char* kRecoverCommand = "`tariff machines recover --accept-loss`";

}  // namespace tariff::server
