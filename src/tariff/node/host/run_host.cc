#include "tariff/node/host/run_host.h"

#include "absl/strings/str_cat.h"
#include "tariff/economy/inventory.h"
#include "tariff/host/contain.h"
#include "tariff/node/host/host_process.h"
#include "tariff/node/host/remote_lanes.h"
#include "tariff/node/host/remote_ranker.h"
#include "tariff/node/host/thread_lanes.h"
#include "tariff/node/shortage.h"

namespace tariff {

absl::Status RunHost(const HostOptions& options, const std::shared_ptr<Ranker>& ranker) {
  absl::StatusOr<HostProcess> process = HostProcess::Make(options);
  if (!process.ok()) return process.status();
  // These are asked again below, where nothing could come of an error.
  absl::Status listed;
  const absl::Status described = Contain([&] {
    listed = Inventory::Parse(ranker->Scorers(), options.host.product).status();
    ranker->BatchItems();
    ranker->CallsAreCostly();
  });
  if (!described.ok())
    return absl::FailedPreconditionError(
        absl::StrCat("the ranker failed to describe itself: ", described.message()));
  if (!listed.ok()) return listed;
  return CatchThreadShortage([&] {
    ThreadLanes lanes(options.lanes, options.chunk, ranker);
    if (const absl::Status warm = lanes.AwaitWarm(); !warm.ok())
      return absl::FailedPreconditionError(absl::StrCat("the ranker failed to warm up: ", warm.message()));
    return process->Run(*ranker, lanes, /*foreign=*/true);
  });
}

absl::Status RunRemoteHost(const HostOptions& options, const std::string& address, Duration patience) {
  absl::StatusOr<HostProcess> process = HostProcess::Make(options);
  if (!process.ok()) return process.status();
  const LocalUsers& trusted = process->node().local_users();
  absl::StatusOr<RemoteRanker> ranker = RemoteRanker::Describe(address, options.host.product, trusted);
  if (!ranker.ok()) return ranker.status();
  RemoteLanes lanes(process->node().loop(), options.lanes, address, ranker->description(), patience,
                    RemoteLanes::kFullCallBytes, options.host.product, trusted);
  return process->Run(*ranker, lanes);
}

}  // namespace tariff
