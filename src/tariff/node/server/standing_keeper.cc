#include "tariff/node/server/standing_keeper.h"

#include "tariff/net/log.h"
#include "tariff/node/server/mark_file.h"

namespace tariff::server {
namespace {

bool IsSoleVoter(const join::MachineFolder& folder) {
  const std::vector<join::Machine> voters = join::Voters(folder.registry());
  return voters.size() == 1 && voters.front().id() == folder.identity().machine().id();
}

// Release 0.6.0 marked only a sole voter, and noted in the registry that a host had shown it to be old.
Mark MarkAtStart(const join::MachineFolder& folder) {
  const join::Registry registry = folder.registry();
  const std::optional<Mark> mark = ReadMark(folder.path());
  std::error_code ignored;
  if (!mark)
    return exists(folder.path() / "store", ignored) || IsSoleVoter(folder) ? Mark::kCurrent : Mark::kBlank;
  const bool shown_old = join::VoterHistory(registry).size() == 1 && !registry.growth_proof().empty();
  return shown_old && !IsOld(*mark) ? Mark::kBehind : *mark;
}

}  // namespace

StandingKeeper::StandingKeeper(join::MachineFolder& folder)
    : folder_(folder), standing_(folder.identity().machine().id(), folder.registry(), MarkAtStart(folder)) {
  // A sole voter has a mark from its making, and to delete that is an operator's word.
  const std::optional<Mark> mark = ReadMark(folder.path());
  const bool first_start = folder.identity().founds() && mark == Mark::kCurrent;
  if (IsSoleVoter(folder) && (!mark || first_start)) standing_.Overrule();
}

absl::Status StandingKeeper::Conclude() {
  const join::Registry registry = folder_.registry();
  if (saved_ && IsOld(saved_->first) && IsSoleVoter(folder_) && !ReadMark(folder_.path()))
    standing_.Overrule();
  const Standing::Verdict verdict = standing_.Judge(registry);
  {
    const std::lock_guard lock(verdict_mutex_);
    verdict_ = verdict;
  }
  const std::pair wanted(standing_.mark(), join::VoterHistory(registry));
  if (saved_ == wanted) return absl::OkStatus();
  absl::Status saved = WriteMark(folder_.path(), wanted.first, IsSoleVoter(folder_));
  if (saved.ok()) saved_ = wanted;
  return saved;
}

absl::Status StandingKeeper::Learn(const join::Registry& news) {
  const std::lock_guard lock(mutex_);
  const join::Registry before = folder_.registry();
  const Mark mark = standing_.mark();
  standing_.OnNews(before, join::Merged(before, news));
  absl::Status kept = standing_.mark() == mark ? absl::OkStatus() : Conclude();
  folder_.Heed(news);
  return kept;
}

void StandingKeeper::OnListened() {
  const std::lock_guard lock(mutex_);
  standing_.OnListened();
}

void StandingKeeper::OnHost(const std::string& id) {
  const std::lock_guard lock(mutex_);
  standing_.OnHost(id);
}

bool StandingKeeper::OnServer(const std::string& address, std::optional<Report> report) {
  const std::lock_guard lock(mutex_);
  const size_t before = standing_.heard().size();
  standing_.OnServer(address, std::move(report));
  return standing_.heard().size() != before;
}

void StandingKeeper::OnQuorum(const join::Registry& registry) {
  const std::lock_guard lock(mutex_);
  if (join::VoterHistory(registry) == join::VoterHistory(folder_.registry())) standing_.OnQuorum(registry);
}

absl::Status StandingKeeper::Overrule() {
  const std::lock_guard lock(mutex_);
  if (!standing_.listened()) return absl::UnavailableError("the server is still listening for the others");
  standing_.Overrule();
  return Conclude();
}

void StandingKeeper::SetState(bool fit, std::string wait) {
  const std::lock_guard lock(mutex_);
  fit_ = fit;
  other_wait_ = std::move(wait);
}

Standing::Verdict StandingKeeper::Judge() {
  const std::lock_guard lock(mutex_);
  if (const absl::Status saved = Conclude(); !saved.ok()) WarnRarely(std::string(saved.message()));
  return verdict_;
}

absl::Status StandingKeeper::CheckAnswers() const {
  const std::lock_guard lock(verdict_mutex_);
  if (verdict_.answers_operators) return absl::OkStatus();
  return absl::UnavailableError(verdict_.wait.empty() ? "the server is catching up" : verdict_.wait);
}

int StandingKeeper::setbacks() const {
  const std::lock_guard lock(verdict_mutex_);
  return verdict_.setbacks;
}

Report StandingKeeper::report() const {
  const std::lock_guard lock(mutex_);
  Report report = standing_.report();
  report.set_unfit(!fit_);
  if (report.wait().empty()) report.set_wait(other_wait_);
  return report;
}

std::map<std::string, Report> StandingKeeper::heard() const {
  const std::lock_guard lock(mutex_);
  return standing_.heard();
}

}  // namespace tariff::server
