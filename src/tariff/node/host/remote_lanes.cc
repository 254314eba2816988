#include "tariff/node/host/remote_lanes.h"

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/listening.h"
#include "tariff/net/log.h"
#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

constexpr const char* kDescribe = "/tariff.v1.Ranker/Describe";
constexpr Duration kStall = std::chrono::milliseconds(5);
constexpr Duration kLongestProbe = std::chrono::seconds(60);
constexpr Duration kProbePeriod = std::chrono::milliseconds(50);
// A ranker that never describes itself faster is not asked after its calls.
constexpr Duration kQuickDescribe = std::chrono::milliseconds(20);

RemoteRanking& RankingOf(const Slice& slice) { return static_cast<RemoteRanking&>(*slice.ranking); }

bool WasSentAway(const absl::Status& status) { return status == RefusedCall() || status == CutOffCall(); }

absl::Status AnotherRanker() { return absl::AbortedError("the ranker has changed during the request"); }

// A response that only fails its request, or asks for the payload, need state no identity.
bool AreAllOf(uint64_t identity, const v1::ScoreCallResponse& all) {
  return std::ranges::all_of(all.responses(), [&](const v1::ScoreResponse& response) {
    return response.identity() == identity || (response.identity() == 0 && response.ids().empty());
  });
}

// Hands each response to its ranking.
void Take(v1::ScoreCallResponse& response, const std::vector<bool>& omitted, uint64_t source,
          CallOutcome& outcome) {
  if (response.took_us() > 0) outcome.took = std::min(outcome.took, Duration(response.took_us()));
  if (response.responses_size() != std::ssize(omitted)) {
    return outcome.Fail(absl::InternalError(absl::StrFormat("a call of %d requests got %d responses",
                                                            omitted.size(), response.responses_size())));
  }
  for (int index = 0; index < response.responses_size(); ++index) {
    Slice& slice = outcome.slices[index];
    v1::ScoreResponse& own = *response.mutable_responses(index);
    slice.took = Duration(own.took_us());
    outcome.returned.push_back(own.ids_size());
    const absl::StatusOr<int> done =
        RankingOf(slice).Accepts(source)
            ? RankingOf(slice).Take(slice.stage, slice.begin, slice.end, omitted[index], std::move(own))
            : AnotherRanker();
    slice.status = done.status();
    if (done.ok()) slice.end = slice.begin + *done;
  }
}

}  // namespace

class RemoteLanes::Lane {
 public:
  Lane(RemoteLanes& owner, Loop& loop, int number, const std::string& address)
      : owner_(owner),
        loop_(loop),
        number_(number),
        timeout_(loop, [this](Time now) { OnTimeout(now); }),
        channel_(loop, address) {}

  void Run(Time now, Call call) {
    outcome_.emplace(call_ = std::move(call)).started = now;
    resent_ = false;
    was_available_ = owner_.available_;
    Send(now);
  }

 private:
  // A new connection or stream may lead to another ranker, which could score any product's request with its
  // own models, or score pieces of a list that its model needs whole. It may ask `again` once.
  void CheckRanker(Time now, bool again) {
    checked_ = false;
    const bool dials = !channel_.Usable();
    if (dials) listener_ = WhoListens(owner_.address_, owner_.trusted_).key;
    const Time until = now + owner_.DescribeTimeout();
    channel_.Call(kDescribe, v1::DescribeRequest(), until,
                  [=, this](Time ended, absl::StatusOr<std::string> description) {
                    if (description.ok())
                      owner_.quickest_describe_ = std::min(owner_.quickest_describe_, ended - now);
                    if (description.ok() && dials) {
                      // Only a socket that listened before and after is sure to be the one that has answered.
                      const Listening listening = WhoListens(owner_.address_, owner_.trusted_);
                      if (listening.key != listener_) {
                        description = RefusedCall();
                      } else if (!listening.trusted.ok()) {
                        description = absl::UnavailableError(listening.trusted.message());
                      }
                    }
                    if (dials && !description.ok()) channel_.Retire();
                    // As in OnTimeout, the host's own stall is excused once.
                    const bool stalled =
                        absl::IsDeadlineExceeded(description.status()) && ended - until > kStall;
                    if (again && (stalled || WasSentAway(description.status())))
                      return CheckRanker(ended, false);
                    OnDescribed(ended, description.ok() ? owner_.check_.Check(*description, listener_)
                                                        : description.status());
                  });
  }

  void OnDescribed(Time now, const absl::StatusOr<CheckedRanker>& found) {
    checked_ = found.ok();
    was_available_ = was_available_ && checked_;
    outcome_->started = now;
    deadline_ = kNever;
    if (!checked_) return End(now, WasSentAway(found.status()) ? RefusedCall() : found.status());
    ranker_ = *found;
    owner_.source_ = ranker_.source;
    Send(now);
  }

  // The ranker would take the name for another product's, or for whichever scorer it has.
  bool LacksScorer() const {
    if (!ranker_.scorers) return false;
    return !Has(ranker_.scorers->Of(RankingOf(outcome_->slices.front()).catalog()),
                call_.batches.front().scorer);
  }

  Duration Expected() const {
    Duration all{};
    for (const Batch& batch : call_.batches) all += batch.expected;
    return all;
  }

  void DropStream() {
    if (stream_) std::exchange(stream_, nullptr)->Drop();
  }

  // A lane never reports from inside Run.
  void EndAt(Time when, absl::Status status) {
    ending_ = std::move(status);
    timeout_.Set(when);
  }

  void Send(Time now) {
    // An old ranker may serve on beside its successor, and requests move between lanes.
    if (ranker_.source != owner_.source_) {
      DropStream();
      channel_.Retire();
    }
    if (!stream_ && !(checked_ && channel_.Usable())) return CheckRanker(now, true);
    // A cancelled item runs on in the ranker, unmetered.
    const Duration limit = std::min(call_.limit, std::max(kWindow, 2 * Expected()));
    deadline_ = now + std::max(limit, std::min(call_.stated, kLongestProbe)) + owner_.patience_;
    if (LacksScorer()) {
      // The ranker may get it back behind a proxy.
      DropStream();
      checked_ = false;
      return EndAt(now,
                   absl::UnimplementedError("the ranker no longer lists this scorer; restart this host"));
    }
    excused_ = false;
    // The ranker's lane idles until the call is there.
    loop_.FlushEarly();
    v1::ScoreCall& asked = owner_.asked_;
    Ask(asked);
    if (!owner_.streams_) {
      return channel_.Call("/tariff.v1.Ranker/Score", asked.requests(0), deadline_,
                           [this](Time ended, const absl::StatusOr<std::string>& bytes) {
                             bytes.ok() ? OnResponse(ended, *bytes) : OnFailure(ended, bytes.status());
                           });
    }
    if (!stream_) channel_.Open("/tariff.v1.Ranker/ScoreStream", stream_ = std::make_shared<Pipe>(*this));
    checked_ = false;
    stream_->Write(asked);
    timeout_.Set(deadline_);
  }

  // It falls silent when it is dropped, so that a late response is never taken for the next call's.
  class Pipe final : public GrpcCall {
   public:
    explicit Pipe(Lane& lane) : lane_(&lane) {}

    void Drop() {
      lane_ = nullptr;
      Cancel();
    }

    bool unwanted() const { return unwanted_; }

   private:
    // A ranker that stops gracefully waits for its streams to end.
    void OnGoAway() override {
      unwanted_ = true;
      if (lane_ != nullptr && !lane_->outcome_) std::exchange(lane_->stream_, nullptr)->Drop();
    }

    void OnMessage(Time now, std::string_view message) override {
      if (lane_ == nullptr) return;
      lane_->outcome_ ? lane_->OnResponse(now, message) : std::exchange(lane_->stream_, nullptr)->Drop();
    }

    void OnEnd(Time now, const absl::Status& status) override {
      if (lane_ == nullptr) return;
      lane_->stream_.reset();
      if (!lane_->outcome_) return;
      if (unwanted_ && absl::IsUnavailable(status) && status != RefusedCall())
        return lane_->OnFailure(now, CutOffCall());
      lane_->End(now, status.ok() ? absl::InternalError("the ranker ended its stream") : status);
    }

    Lane* lane_;
    bool unwanted_ = false;
  };

  // Slices that find no room go back to the host unscored.
  void Ask(v1::ScoreCall& asked) {
    asked.Clear();
    omitted_.clear();
    begun_.clear();
    size_t bytes = 0;
    for (Slice& slice : outcome_->slices) {
      if (bytes > owner_.full_call_bytes_) {
        slice.end = slice.begin;
        continue;
      }
      v1::ScoreRequest& request = *asked.add_requests();
      RankingOf(slice).Ask(slice.stage, slice.begin, slice.end, request);
      // A ranker that keeps payloads has this one from the request's first piece.
      if (!begun_.insert(slice.ranking).second && owner_.keeps_payloads_ &&
          RankingOf(slice).MayOmitPayload()) {
        request.mutable_request()->clear_payload();
        request.set_payload_omitted(true);
      }
      omitted_.push_back(request.payload_omitted());
      bytes += request.ByteSizeLong();
    }
  }

  // A call that was cut off may run on in the ranker, so it holds its lane for as long as it should take.
  void OnFailure(Time now, const absl::Status& status) {
    const Time done = std::min(outcome_->started + Expected(), deadline_);
    status == CutOffCall() && done > now ? EndAt(done, status) : End(now, status);
  }

  void OnTimeout(Time now) {
    if (ending_) return End(now, *std::exchange(ending_, std::nullopt));
    // A host that stood still may not even have sent the call.
    if (now - deadline_ > kStall && !std::exchange(excused_, true))
      return timeout_.Set(now + owner_.patience_);
    std::exchange(stream_, nullptr)->Drop();
    End(now, absl::DeadlineExceededError("no response in time"));
  }

  void OnResponse(Time now, std::string_view bytes) {
    v1::ScoreCallResponse response;
    google::protobuf::MessageLite* expected = &response;
    if (!owner_.streams_) expected = response.add_responses();
    if (!expected->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return End(now, absl::InternalError("the response is not a " + expected->GetTypeName()));
    }
    if (!owner_.streams_) response.set_took_us(response.responses(0).took_us());
    if (!AreAllOf(ranker_.identity, response)) {
      DropStream();
      checked_ = false;
      return End(now, AnotherRanker());
    }
    const Slice& slice = outcome_->slices.front();
    if (!owner_.streams_ && ranker_.identity == 0 && RankingOf(slice).InPieces(slice.stage) &&
        channel_.Usable() && owner_.quickest_describe_ < kQuickDescribe)
      return Confirm(now, std::move(response));
    End(now, absl::OkStatus(), &response);
  }

  // A proxy may give each unary call to another ranker. If that states no identity, only a description after
  // the call shows whether a piece of a list went to a scorer that needs it whole.
  void Confirm(Time answered, v1::ScoreCallResponse scored) {
    channel_.Call(kDescribe, v1::DescribeRequest(), answered + owner_.DescribeTimeout(),
                  [this, answered, response = std::move(scored)](
                      Time /*now*/, const absl::StatusOr<std::string>& description) mutable {
                    const absl::StatusOr<CheckedRanker> found =
                        description.ok() ? owner_.check_.Check(*description, listener_)
                                         : description.status();
                    // A ranker that has begun to stop since is the same one.
                    if (found.ok() ? found->source == ranker_.source : WasSentAway(found.status()))
                      return End(answered, absl::OkStatus(), &response);
                    checked_ = false;
                    End(answered, AnotherRanker());
                  });
  }

  void End(Time now, const absl::Status& status, v1::ScoreCallResponse* response = nullptr) {
    timeout_.Cancel();
    const bool refused = status == RefusedCall();
    if (refused && !std::exchange(resent_, true)) return Send(now);
    CallOutcome outcome = *std::exchange(outcome_, std::nullopt);
    // The ranker works on while the host stands still, so that time counts too.
    outcome.ended = std::min(now, deadline_);
    outcome.took = outcome.ended - outcome.started;
    // A sidecar outlives its worker, and tells of that one's death.
    const bool gave_out = absl::IsUnavailable(status) && was_available_ && channel_.Usable();
    outcome.lost = !status.ok() && !WasSentAway(status) && status != AnotherRanker() &&
                   (gave_out || channel_.Broken() || now >= deadline_ || absl::IsDeadlineExceeded(status));
    if (status.ok() || absl::IsUnavailable(status)) owner_.available_ = status.ok();
    if (absl::IsUnavailable(status) && !owner_.probing_) owner_.Probe(now);
    if (response != nullptr && response->responses_size() > 0)
      owner_.keeps_payloads_ = response->responses(0).payload_kept();
    // The host makes such a call anew, if it may. A second in a row fails, lest it go on for ever.
    const bool spoilt = status == CutOffCall() || status == AnotherRanker();
    handed_back_ = spoilt && !handed_back_ && RankingOf(outcome.slices.front()).catalog().second_calls();
    if (handed_back_) {
      for (Slice& slice : outcome.slices) slice.deferred = true;
    } else {
      response != nullptr ? Take(*response, omitted_, ranker_.source, outcome) : outcome.Fail(status);
    }
    call_ = {};
    if (stream_ && stream_->unwanted()) std::exchange(stream_, nullptr)->Drop();
    owner_.Finished(number_, outcome);
  }

  RemoteLanes& owner_;
  Loop& loop_;
  const int number_;
  Timer timeout_;
  std::shared_ptr<Pipe> stream_;
  // These are of the call that is under way.
  Call call_;
  std::optional<CallOutcome> outcome_;
  std::vector<bool> omitted_;  // for each request that was asked: its payload
  absl::flat_hash_set<const Ranking*> begun_;
  Time deadline_;
  bool excused_ = false;
  bool resent_ = false;
  bool was_available_ = false;
  std::optional<absl::Status> ending_;
  // The last call was spoilt, and went back unscored.
  bool handed_back_ = false;
  // Of the present connection.
  uint64_t listener_ = 0;
  CheckedRanker ranker_;
  // The ranker has described itself over the present connection, and no stream has been opened since.
  bool checked_ = false;
  // Its own, since a connection bounds the unfinished messages of all its calls together.
  GrpcChannel channel_;
};

RemoteLanes::RemoteLanes(Loop& loop, int count, const std::string& address,
                         const v1::DescribeResponse& ranker, Duration patience, size_t full_call_bytes,
                         std::string_view product, LocalUsers trusted)
    : RealLanes(count),
      address_(address),
      trusted_(std::move(trusted)),
      check_(ranker, product),
      streams_(ranker.streams()),
      batch_items_(static_cast<int>(ranker.batch_items())),
      patience_(patience),
      full_call_bytes_(full_call_bytes),
      next_probe_(loop, [this](Time now) { Probe(now); }),
      probes_(loop, address) {
  for (int lane = 0; lane < count; ++lane)
    lanes_.push_back(std::make_unique<Lane>(*this, loop, lane, address));
}

RemoteLanes::~RemoteLanes() = default;

Duration RemoteLanes::DescribeTimeout() const { return std::max(patience_, kLongestDescribe); }

void RemoteLanes::Probe(Time now) {
  probing_ = true;
  probes_.Call(kDescribe, v1::DescribeRequest(), now + DescribeTimeout(),
               [this](Time ended, const absl::StatusOr<std::string>& response) {
                 // One that is slow to answer may only be busy.
                 if (!absl::IsDeadlineExceeded(response.status())) {
                   absl::Status found =
                       response.ok() ? WhoListens(address_, trusted_).trusted : response.status();
                   const bool stranger = response.ok() && absl::IsPermissionDenied(found);
                   if (stranger) WarnRarely(std::string(found.message()));
                   if (found.ok()) found = check_.Check(*response, 0).status();
                   // The connection may be to a ranker that has been replaced since.
                   if (response.ok() && !found.ok()) probes_.Retire();
                   const bool was_gone = !std::exchange(connected_, !absl::IsUnavailable(found) && !stranger);
                   if (!was_gone && !connected_ && !WasSentAway(found)) {
                     check_.OnGone();
                     source_ = 0;
                   }
                   if (was_gone && connected_) available_ = true;
                 }
                 probing_ = !connected_;
                 if (probing_) next_probe_.Set(ended + kProbePeriod);
               });
}

void RemoteLanes::Run(Time now, int lane, Call call) { lanes_[lane]->Run(now, std::move(call)); }

}  // namespace tariff
