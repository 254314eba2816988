#include "tariff/node/host/run_host.h"

#include "absl/strings/str_cat.h"
#include "tariff/host/contain.h"
#include "tariff/node/host/host_process.h"
#include "tariff/node/host/remote_lanes.h"
#include "tariff/node/host/remote_ranker.h"
#include "tariff/node/host/thread_lanes.h"

namespace tariff {

absl::Status RunHost(const HostOptions& options, const std::shared_ptr<Ranker>& ranker) {
  absl::StatusOr<HostProcess> process = HostProcess::Make(options);
  if (!process.ok()) return process.status();
  // These are asked again below, where nothing could come of an error.
  const absl::Status described = Contain([&] {
    ranker->Scorers();
    ranker->BatchItems();
    ranker->CallsAreCostly();
  });
  if (!described.ok())
    return absl::FailedPreconditionError(
        absl::StrCat("the ranker failed to describe itself: ", described.message()));
  ThreadLanes lanes(options.lanes, options.chunk, ranker);
  process->Run(*ranker, lanes);
  return absl::OkStatus();
}

absl::Status RunRemoteHost(const HostOptions& options, const std::string& address, Duration patience) {
  absl::StatusOr<HostProcess> process = HostProcess::Make(options);
  if (!process.ok()) return process.status();
  absl::StatusOr<RemoteRanker> ranker = RemoteRanker::Describe(address);
  if (!ranker.ok()) return ranker.status();
  RemoteLanes lanes(process->node().loop(), options.lanes, address, ranker->description(), patience);
  process->Run(*ranker, lanes);
  return absl::OkStatus();
}

}  // namespace tariff
