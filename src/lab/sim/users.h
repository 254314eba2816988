#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "lab/outcomes.h"
#include "lab/run_files.h"
#include "lab/sim/machine.h"
#include "lab/traffic.h"
#include "tariff/client/caller.h"

namespace tariff::lab::sim {

// Sends open-loop traffic through the client library on one machine, and records what comes back.
class Users {
 public:
  // The next request in order of time, or nothing at the end.
  using Source = std::function<std::optional<Request>()>;
  // Sees each response, on the machine's thread.
  using Observer = std::function<void(const Request&, Duration received, const v1::RankResponse&)>;

  // The references outlive it. `observer` may be empty.
  Users(const Scenario& scenario, Machine& machine, Source source, RunSink& sink, Observer observer);

  // In the machine's process, whose role is a Caller, at the scenario's start.
  void Begin(Instant start);
  // Records the requests that never got a response.
  void End();

 private:
  void SendDue();
  void Send(const Request& request);
  void Receive(uint64_t number, const v1::RankResponse& response);

  const Scenario& scenario_;
  Machine& machine_;
  Source source_;
  RunSink& sink_;
  Observer observer_;
  OutcomeReporter outcomes_{scenario_};
  Instant start_{};
  std::optional<Request> next_;
  std::deque<std::optional<Request>> open_;
  uint64_t first_open_ = 0;
};

}  // namespace tariff::lab::sim
