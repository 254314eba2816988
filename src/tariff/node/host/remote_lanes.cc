#include "tariff/node/host/remote_lanes.h"

#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

absl::Status Take(const Batch& batch, const absl::StatusOr<std::string>& bytes) {
  if (!bytes.ok()) return bytes.status();
  v1::ScoreResponse response;
  if (!response.ParseFromString(*bytes)) return absl::InternalError("the response is not a ScoreResponse");
  return static_cast<RemoteRanking&>(*batch.ranking)
      .Take(batch.stage, batch.begin, batch.end, std::move(response));
}

}  // namespace

void RemoteLanes::Run(Time now, int lane, Batch batch) {
  SetBusy(now, lane, true);
  const v1::ScoreRequest call =
      static_cast<RemoteRanking&>(*batch.ranking).Ask(batch.stage, batch.begin, batch.end);
  const Time deadline = now + std::min(batch.limit, kWindow) + patience_;
  channel_.Call(
      "/tariff.v1.Ranker/Score", call, deadline,
      [this, lane, started = now, sent = std::move(batch)](Time ended,
                                                           const absl::StatusOr<std::string>& bytes) {
        const absl::Status status = Take(sent, bytes);
        const int scored = status.ok() ? sent.end - sent.begin : 0;
        Finished(
            ended, lane,
            {.scored = scored, .started = started, .took = RunningTime(ended, started, ended, sent.limit)},
            status);
      });
}

}  // namespace tariff
