#include "tariff/store/guard/lookout.h"

#include "tariff/net/loop.h"
#include "tariff/store/guard/desk.h"
#include "tariff/store/guard/etcd_command.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilence = 1500ms;
constexpr Duration kEager = 80ms;
constexpr Duration kCalm = 400ms;
// A guard that has ended can never use its seat again, so it need only get the chance to clear that itself.
constexpr Duration kEnded = 500ms;
// One that is silent may be cut off, and its vote may be needed as soon as it is back.
constexpr Duration kLongSilent = 60s;

}  // namespace

template <class Answer>
const Answer* Lookout::Probe<Answer>::Recent() const {
  return answer.ok() && Now() - answered < kSilence ? &*answer : nullptr;
}

template <class Request, class Answer>
void Lookout::Repeat(Probe<Answer>& probe, const std::string& url, Method<Request, Answer> method,
                     const Request& request, Duration pause) {
  if (probe.ask_at > Now()) return;
  probe.ask_at = kNever;
  const auto record = [this, &probe, pause, epoch = epoch_](absl::StatusOr<Answer> answer) {
    if (epoch == epoch_) probe = {Now() + pause, Now(), std::move(answer)};
  };
  // Without a leader a read then fails at once, and is not left to time out.
  const bool require_leader = std::is_same_v<Request, etcd::RangeRequest>;
  rpc_.Start(url, method, request, kSilence, record, require_leader);
}

void Lookout::Ask(const Report& self) {
  const bool calm = self.phase() == Report::VOTING && self.quorum();
  const bool settled = calm && (!MayPair(self) || Gone().empty());
  if (self.phase() == Report::VOTING || self.phase() == Report::JOINING) {
    const std::string url = UrlOf(options_.listen, Port::kClient);
    Repeat(read_, url, kRange, ReadVersion(), calm ? kCalm : kEager);
    if (self.quorum() || self.phase() == Report::JOINING)
      Repeat(status_, url, kStatus, {}, settled ? kCalm : kEager);
  }
  if (calm && !IsUnfit(self) && !MayPair(self)) return;
  if (calm && MayPair(self)) AskForPartner(settled ? kCalm : kEager);
  for (const std::string& member : options_.access.members) {
    if (member == options_.listen) continue;
    Probe<Report>& probe = peers_[member];
    Repeat(probe, UrlOf(member, Port::kGuard), kReport, {},
           settled && !IsUnfit(self)         ? kCalm
           : self.phase() == Report::WAITING ? kEager
                                             : 2 * kEager);
    if (probe.answer.ok()) {
      absent_since_.erase(member);
    } else if (probe.answered != kLongAgo) {
      absent_since_.try_emplace(member, Now());
    }
  }
}

void Lookout::AskForPartner(Duration pause) {
  const etcd::StatusResponse* status = status_.Recent();
  if (roster_.ask_at == kNever) return;
  applied_at_answer_ = applied_at_question_;
  if (status == nullptr || roster_.ask_at > Now()) return;
  const bool two = roster_.answer.ok() && roster_.answer->members_size() == 2;
  two_since_ = two ? std::min(two_since_, roster_.answered) : kNever;
  // An earlier status may be from before the removal, and so prove nothing.
  applied_at_question_ = status_.answered > two_since_ ? status->raft_applied_index() : 0;
  Repeat(roster_, UrlOf(options_.listen, Port::kClient), kMemberList, {}, pause);
}

std::string Lookout::Gone() const {
  for (const auto& [member, since] : absent_since_) {
    if (Now() - since > (WasRefused(peers_.at(member).answer.status()) ? kEnded : kLongSilent)) return member;
  }
  return "";
}

void Lookout::Describe(View& view) const {
  view.peers.clear();
  for (const auto& [member, probe] : peers_) {
    const Report* report = probe.Recent();
    if (report != nullptr && report->address() == member && Agrees(*report)) view.peers.push_back(*report);
  }
  const etcd::RangeResponse* read = read_.Recent();
  const etcd::StatusResponse* status = status_.Recent();
  view.serves = status != nullptr;
  view.self.set_quorum(read != nullptr);
  if (read != nullptr) view.self.set_version(Number(VersionIn(*read)));
  view.self.set_leader(read != nullptr && status != nullptr &&
                       status->leader() == status->header().member_id());
  view.gone = Gone();
  if (const etcd::MemberListResponse* list = roster_.Recent()) {
    view.self.set_partner(list->members_size() == 2 && applied_at_answer_ > 0
                              ? PartnerIn(RosterOf(options_, *list), view.self)
                              : "");
    view.self.set_paired_at(applied_at_answer_);
  }
}

void Lookout::Forget() {
  ++epoch_;
  for (auto& [member, probe] : peers_) probe = {};
  read_ = {};
  status_ = {};
  roster_ = {};
  two_since_ = kNever;
  applied_at_question_ = applied_at_answer_ = 0;
}

bool Lookout::Agrees(const Report& peer) const {
  return peer.format() == kReportFormat && std::ranges::equal(peer.members(), options_.access.members);
}

std::pair<const Report*, Time> Lookout::LastAnswer(const std::string& member) const {
  const auto found = peers_.find(member);
  if (found == peers_.end()) return {nullptr, kLongAgo};
  return {found->second.Recent(), found->second.answered};
}

uint64_t Lookout::Cluster() const {
  const etcd::RangeResponse* read = read_.Recent();
  return read != nullptr ? read->header().cluster_id() : 0;
}

bool Lookout::Alarmed() const {
  const etcd::StatusResponse* status = status_.Recent();
  return status != nullptr && std::ranges::any_of(status->errors(), [](const std::string& error) {
           return error.find("NOSPACE") != std::string::npos;
         });
}

std::string Lookout::Complaint() const {
  for (const auto& [member, probe] : peers_) {
    const Report* report = probe.Recent();
    if (report != nullptr && report->phase() != Report::STARTING && !Agrees(*report)) {
      return member + " has other --members, or another release";
    }
    std::string error(probe.answer.status().message());
    if (error.find("certificate") != std::string::npos) return error;
  }
  return "";
}

}  // namespace tariff::store
