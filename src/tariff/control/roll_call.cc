#include "tariff/control/roll_call.h"

#include <algorithm>
#include <utility>

#include "tariff/control/doubted_floors.h"

namespace tariff {
namespace {

// Longer than a round trip between any two regions.
constexpr Duration kUnanswered = FromMillis(400);
// A deposed planner's may come after its successor's.
constexpr size_t kSeriesKept = 3;

}  // namespace

std::optional<wire::Rolls> RollCall::Answer(const wire::Rolls& question) {
  const auto kept = std::ranges::find(kept_, question.series(), &wire::Rolls::series);
  wire::Rolls answer;
  if (question.verb() == wire::Rolls::ASK) {
    if (kept == kept_.end()) return std::nullopt;
    answer = *kept;
    answer.set_verb(wire::Rolls::TELL);
    return answer;
  }
  if (kept == kept_.end()) {
    if (kept_.size() == kSeriesKept) kept_.pop_front();
    kept_.push_back(question);
  } else if (kept->number() < question.number()) {
    *kept = question;
  }
  answer.set_verb(wire::Rolls::KEPT);
  answer.set_series(question.series());
  answer.set_number(question.number());
  return answer;
}

void RollCall::Note(Round& round, const std::string& name, const wire::Rolls& answer) {
  if (answer.series() != round.question.series() || answer.number() < round.question.number()) return;
  round.answered.insert(name);
  if (answer.number() > round.latest.number()) round.latest = answer;
}

bool RollCall::OnMessage(const Peer& colleague, const wire::Rolls& rolls) {
  if (rolls.verb() == wire::Rolls::KEEP || rolls.verb() == wire::Rolls::ASK) {
    if (std::optional<wire::Rolls> answer = Answer(rolls)) {
      wire::Message message;
      *message.mutable_rolls() = *std::move(answer);
      mesh_.Send(colleague, std::move(message));
    }
    return false;
  }
  std::optional<Round>& round = rolls.verb() == wire::Rolls::KEPT ? proposal_ : inquiry_;
  if (round) Note(*round, colleague.hello.name(), rolls);
  return round.has_value();
}

bool RollCall::Ask(Time now, Round& round) {
  if (now < round.asked_at + kUnanswered / 2) return quorum_.IsMajority(round.answered);
  round.asked_at = now;
  if (const std::optional<wire::Rolls> own = Answer(round.question)) Note(round, mesh_.self().name(), *own);
  wire::Message message;
  *message.mutable_rolls() = round.question;
  std::set<std::string> asked = round.answered;
  for (const Peer* peer : mesh_.coordinators()) {
    if (asked.insert(peer->hello.name()).second) mesh_.SendCopy(*peer, message);
  }
  return quorum_.IsMajority(round.answered);
}

void RollCall::Inherit(Time now, const budget::Office& office, Givers& givers) {
  if (!inquiry_ || inquirer_ != office.epoch || now < office.since + budget::NoShorter(budget::kTenure) ||
      !Ask(now, *inquiry_))
    return;
  for (auto& [region, giver] : givers) giver.Inherit(now, budget::ReadRolls(giver.cap(), inquiry_->latest));
  inquiry_.reset();
}

void RollCall::Tick(Time now, const budget::Office& office, Givers& givers) {
  Inherit(now, office, givers);
  // A store that loses a version is refilled with one that is no older than the last to be released.
  if (series_ != stored_series() &&
      (stored_series() != 0 || quorum_.released()->state().rolls() != series_)) {
    series_ = stored_series();
    proposal_.reset();
    for (auto& [region, giver] : givers) giver.ForgetRolls();
  }
  if (series_ == 0) return;
  const auto is_kept = [&] {
    if (!Ask(now, *proposal_)) return false;
    proposal_->began_at = kNever;
    for (auto& [region, giver] : givers) giver.OnRollsKept();
    return true;
  };
  if (proposal_ && !is_kept() && proposal_->began_at != kNever) return;
  bool changed = false;
  for (auto& [region, giver] : givers) changed |= giver.ProposeRolls(now);
  if (!changed) return;
  proposal_ = Round{.began_at = now};
  proposal_->question.set_series(series_);
  proposal_->question.set_number(++number_);
  for (const auto& [region, giver] : givers)
    budget::WriteRolls(giver.cap(), giver.proposed_rolls(), proposal_->question);
  is_kept();
}

// Rolls that need no change stay good without a majority.
bool RollCall::Keeps(Time now) const {
  if (stored_series() == 0) return quorum_.HearsMajority(now) && now >= given_up_at_ + budget::kLeaseTerm;
  const Time waits_since = proposal_ && series_ == stored_series() ? proposal_->began_at : kNever;
  return waits_since == kNever || (quorum_.HearsMajority(now) && now < waits_since + kUnanswered);
}

void RollCall::Sign(Time now, wire::State& next) {
  const bool claims = next.plan().epoch() == next.version();
  if (claims) {
    inquirer_ = Version{next.version()};
    inquiry_ = Round{};
    inquiry_->question.set_verb(wire::Rolls::ASK);
    inquiry_->question.set_series(stored_series());
    // Where the floors are in doubt, a later version may have ended the series.
    if (stored_series() == 0 || HasStandIns(next)) inquiry_.reset();
  }
  const uint64_t own = claims ? 0 : stored_series();
  const bool keeps = claims ? quorum_.HearsMajority(now) : Keeps(now);
  if (own != 0 && !keeps) given_up_at_ = now;
  next.set_rolls(!keeps ? 0 : own != 0 ? own : random_.Next() | 1);
}

}  // namespace tariff
