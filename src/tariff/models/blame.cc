#include "tariff/models/blame.h"

#include <algorithm>
#include <optional>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/functional/function_ref.h"
#include "tariff/models/made_up.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

// The first may land in a batch with a bad request's call that was already on its way.
constexpr int kRetriesAtAServer = 3;
constexpr int kRetriesAfterALapse = 8;
constexpr Duration kLapsesCount = std::chrono::seconds(30);
constexpr Duration kLongestWait = 2 * RetryLease::kLongest;
constexpr Duration kWaitStep = FromMillis(1);
// The lease is taken only once it has been free for so many steps. So first calls, which wait for one, go
// before first retries, and those before the calls that only prove a request bad.
constexpr int kStepsBeforeARetry = 2;
constexpr int kStepsBeforeAProof = 4;

// One slice's further runs. At a server, each has the lease and one of the host's turns.
class Retries {
 public:
  Retries(const ScorerSpec& spec, ServerTurns& turns, Slice& slice, Duration last_run)
      : spec_(spec), turns_(turns), slice_(slice), last_run_(last_run), lease_(spec.server) {}

  // Nothing if its turn did not come in time.
  std::optional<absl::Status> Run(absl::FunctionRef<absl::Status()> run) {
    if (Now() >= slice_.due) return std::nullopt;
    if (spec_.server.empty()) return run();
    const Time asked = Now();
    const bool has_turn = AwaitTurn(std::min(slice_.due, asked + kLongestWait));
    const Time began = Now();
    slice_.waited += began - asked;
    if (!has_turn) return std::nullopt;
    const absl::Cleanup end = [&] {
      last_run_ = Now() - began;
      turns_.End(spec_.server);
    };
    return run();
  }

  void GiveWay() {
    lease_.Release();
    steps_left_ = steps_ = kStepsBeforeAProof;
  }

 private:
  bool AwaitTurn(Time until) {
    for (; Now() < until; std::this_thread::sleep_for(kWaitStep)) {
      if (steps_left_ > 0) steps_left_ = RetryLease::IsHeld(spec_.server, Now()) ? steps_ : steps_left_ - 1;
      if (steps_left_ > 0) continue;
      if (!lease_.Hold(Now(), 2 * last_run_ + RetryLease::kTick)) {
        steps_left_ = steps_;
      } else if (turns_.Take(spec_.server, spec_.server_calls)) {
        return true;
      }
    }
    return false;
  }

  const ScorerSpec& spec_;
  ServerTurns& turns_;
  Slice& slice_;
  Duration last_run_;
  RetryLease lease_;
  int steps_ = kStepsBeforeARetry;
  int steps_left_ = steps_;
};

absl::Status ModelsFault(const absl::Status& failure) { return absl::InternalError(failure.message()); }

}  // namespace

absl::Status RetryOrBlame(const Checked& model, const Rows& rows, const absl::Status& failure, Duration took,
                          ServerTurns& turns, Slice& slice) {
  const Mapping& mapping = model.mapping;
  Retries retries(mapping.spec(), turns, slice, took);
  const bool served = !mapping.spec().server.empty();
  if (rows.feed->once) return absl::IsInvalidArgument(failure) ? failure : ModelsFault(failure);
  // Servers give other codes for bad values too, but also for faults of their own that come and go.
  const bool doubtful = served && !absl::IsInvalidArgument(failure);
  const auto lately = [&](const std::atomic<Time>& lapse) {
    return doubtful && Now() < lapse.load() + kLapsesCount;
  };
  Lapses& lapses = *model.lapses;
  const int most = !served ? 1 : lately(lapses.in_company) ? kRetriesAfterALapse : kRetriesAtAServer;
  bool same_text = true;
  for (int retry = 0; retry < most; ++retry) {
    const auto again = retries.Run([&] { return model.Score({&rows, 1}, slice.due); });
    if (!again) return ModelsFault(failure);
    if (again->ok() && doubtful) (retry == 0 ? lapses.in_company : lapses.alone) = Now();
    if (again->ok() || DidNotRun(*again)) return *again;
    same_text = same_text && again == failure;
    if (retry > 0) continue;
    retries.GiveWay();
    const MadeUp control(mapping, static_cast<int>(rows.positions.size()));
    const auto run_control = [&] {
      return retries.Run([&] { return control.Score(slice.due).status(); }).value_or(*again);
    };
    absl::Status passed = run_control();
    if (!passed.ok() && !DidNotRun(passed) && served) {
      passed = run_control();
      if (passed.ok() && doubtful) lapses.alone = Now();
    }
    if (!passed.ok()) return absl::IsResourceExhausted(passed) ? passed : ModelsFault(*again);
  }
  if (lately(lapses.alone)) return ModelsFault(failure);
  // A text that varies may quote whatever else was in the server's batch.
  return absl::InvalidArgumentError(same_text ? failure.message() : "the model fails on its values");
}

}  // namespace tariff::models
