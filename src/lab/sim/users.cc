#include "lab/sim/users.h"

namespace tariff::lab::sim {

Users::Users(const Scenario& scenario, Machine& machine, Source source, RunSink& sink, Observer observer)
    : scenario_(scenario),
      machine_(machine),
      source_(std::move(source)),
      sink_(sink),
      observer_(std::move(observer)) {}

void Users::Begin(Instant start) {
  start_ = start;
  next_ = source_();
  SendDue();
}

void Users::End() {
  for (const std::optional<Request>& request : std::exchange(open_, {})) {
    if (request) sink_.Add(MakeRecordRow(scenario_, *request, machine_.now() - start_, {}));
  }
}

// As in a real run, a request's time counts from when it was due, though it waits for the loop's next turn.
void Users::SendDue() {
  for (; next_ && start_ + next_->due <= machine_.now(); next_ = source_()) Send(*next_);
  if (next_) machine_.After(start_ + next_->due - machine_.now(), [this](Time) { SendDue(); });
}

void Users::Send(const Request& request) {
  const uint64_t number = first_open_ + open_.size();
  open_.emplace_back(request);
  static_cast<Caller*>(machine_.role())
      ->Rank(machine_.ToLocal(machine_.now()), ToRankRequest(scenario_, request),
             machine_.ToLocal(start_ + request.due) + DeadlineOf(scenario_, request),
             [this, number](Time, v1::RankResponse&& response) { Receive(number, response); });
  const Time now = machine_.ToLocal(machine_.now());
  if (std::optional<v1::RankRequest> report = outcomes_.TakeDue(now)) {
    static_cast<Caller*>(machine_.role())
        ->Rank(now, *std::move(report), now + scenario_.deadline, [](Time, v1::RankResponse&&) {});
  }
}

void Users::Receive(uint64_t number, const v1::RankResponse& response) {
  std::optional<Request>& request = open_.at(number - first_open_);
  const Duration received = machine_.now() - start_;
  outcomes_.OnResponse(machine_.ToLocal(machine_.now()), *request, response);
  if (observer_) observer_(*request, received, response);
  sink_.Add(MakeRecordRow(scenario_, request.value(), received, response));
  request.reset();
  for (; !open_.empty() && !open_.front(); ++first_open_) open_.pop_front();
}

}  // namespace tariff::lab::sim
