#include "lab/sim/operators.h"

#include <algorithm>

#include "absl/status/status.h"
#include "tariff/admin/response.h"

namespace tariff::lab::sim {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kAskAnotherAfter = 700ms;
constexpr Duration kPauseAfterFailure = 50ms;
constexpr Duration kLongestAttempt = 5000ms;

}  // namespace

void Operators::Ask(Time now, wire::AdminRequest request, Done done, Time until) {
  request.set_tag(++asked_);
  questions_[asked_] = {std::move(request), std::move(done), until, now, asked_};
}

void Operators::OnOpen(Time now, LinkId link, const Credential& /*peer*/) {
  const auto question = questions_.find(attempts_[link].question);
  if (question == questions_.end()) return Fail(now, link);
  wire::AdminRequest& request = question->second.request;
  if (request.has_change() && question->second.unanswered > 0) request.mutable_change()->set_in_doubt(true);
  ++question->second.unanswered;
  wire::Message message;
  *message.mutable_admin_request() = request;
  network_.Send(link, std::move(message));
}

void Operators::OnClose(Time now, LinkId link) { Fail(now, link); }

void Operators::OnMessage(Time now, LinkId link, wire::Message&& message) {
  const wire::AdminResponse& response = message.admin_response();
  if (const auto question = questions_.find(response.tag()); question != questions_.end())
    --question->second.unanswered;
  if (response.code() != static_cast<int>(absl::StatusCode::kUnavailable)) {
    if (const auto question = questions_.extract(response.tag())) {
      const Question& asked = question.mapped();
      const bool in_doubt =
          response.code() != 0 && !response.settled() && asked.request.has_change() && asked.unanswered > 0;
      asked.done(now, in_doubt ? FailedResponse(RejectedAfterSilence(StatusOf(response))) : response);
    }
  }
  Fail(now, link);
}

void Operators::Fail(Time now, LinkId link) {
  network_.Close(link);
  const auto question = questions_.find(attempts_[link].question);
  attempts_.erase(link);
  if (question == questions_.end()) return;
  question->second.retry_at = std::min(question->second.retry_at, now + kPauseAfterFailure);
}

Time Operators::NextWake() const {
  Time wake = kNever;
  for (const auto& [tag, question] : questions_) wake = std::min(wake, question.retry_at);
  return wake;
}

void Operators::OnWake(Time now) {
  std::erase_if(attempts_, [&](const auto& attempt) {
    if (attempt.second.until > now) return false;
    network_.Close(attempt.first);
    return true;
  });
  std::erase_if(questions_, [now](const auto& question) { return question.second.until <= now; });
  for (auto& [tag, question] : questions_) {
    if (question.retry_at > now) continue;
    const std::string& address = coordinators_[question.coordinator++ % coordinators_.size()];
    attempts_[network_.Dial(address)] = {tag, now + kLongestAttempt};
    question.retry_at = now + kAskAnotherAfter;
  }
}

}  // namespace tariff::lab::sim
