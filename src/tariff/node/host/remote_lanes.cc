#include "tariff/node/host/remote_lanes.h"

#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

absl::Status Take(const Batch& batch, const absl::StatusOr<std::string>& bytes, BatchResult& result) {
  if (!bytes.ok()) return bytes.status();
  v1::ScoreResponse response;
  if (!response.ParseFromString(*bytes)) return absl::InternalError("the response is not a ScoreResponse");
  if (response.took_us() > 0) result.took = std::min(result.took, Duration(response.took_us()));
  return static_cast<RemoteRanking&>(*batch.ranking)
      .Take(batch.stage, batch.begin, batch.end, std::move(response));
}

}  // namespace

void RemoteLanes::Run(Time now, int lane, Batch batch) {
  const v1::ScoreRequest call =
      static_cast<RemoteRanking&>(*batch.ranking).Ask(batch.stage, batch.begin, batch.end);
  const Time deadline = now + std::min(batch.limit, kWindow) + patience_;
  channel_.Call("/tariff.v1.Ranker/Score", call, deadline,
                [this, lane, deadline, started = now, sent = std::move(batch)](
                    Time ended, const absl::StatusOr<std::string>& bytes) {
                  // The ranker works on while the host stands still, but has been told when to give up.
                  BatchResult result{.started = started, .took = std::min(ended, deadline) - started};
                  const absl::Status status = Take(sent, bytes, result);
                  result.scored = status.ok() ? sent.end - sent.begin : 0;
                  Finished(ended, lane, result, status);
                });
}

}  // namespace tariff
