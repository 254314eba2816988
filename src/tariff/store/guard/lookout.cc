#include "tariff/store/guard/lookout.h"

#include "tariff/net/loop.h"
#include "tariff/store/guard/desk.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilence = 1500ms;
constexpr Duration kEager = 80ms;
constexpr Duration kCalm = 400ms;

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
  if (self.phase() == Report::VOTING || self.phase() == Report::JOINING) {
    const std::string url = UrlOf(options_.listen, Port::kClient);
    Repeat(read_, url, kRange, ReadVersion(), calm ? kCalm : kEager);
    if (self.quorum() || self.phase() == Report::JOINING)
      Repeat(status_, url, kStatus, {}, calm ? kCalm : kEager);
  }
  if (calm && !IsUnfit(self)) return;
  for (const std::string& member : options_.access.members) {
    if (member != options_.listen)
      Repeat(peers_[member], UrlOf(member, Port::kGuard), kReport, {},
             self.phase() == Report::WAITING ? kEager : 2 * kEager);
  }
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
}

void Lookout::Forget() {
  ++epoch_;
  for (auto& [member, probe] : peers_) probe = {};
  read_ = {};
  status_ = {};
}

bool Lookout::Agrees(const Report& peer) const {
  return peer.format() == kReportFormat && std::ranges::equal(peer.members(), options_.access.members);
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
