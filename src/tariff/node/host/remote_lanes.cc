#include "tariff/node/host/remote_lanes.h"

#include <spdlog/spdlog.h>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

constexpr Duration kStall = std::chrono::milliseconds(5);
constexpr Duration kLongestProbe = std::chrono::seconds(60);
constexpr Duration kProbePeriod = std::chrono::milliseconds(50);

RemoteRanking& RankingOf(const Slice& slice) { return static_cast<RemoteRanking&>(*slice.ranking); }

std::set<std::string> NamedProducts(const v1::DescribeResponse& ranker) {
  std::set<std::string> products;
  for (const std::string& scorer : ranker.scorers()) {
    if (const size_t slash = scorer.find('/'); slash != std::string::npos)
      products.insert(scorer.substr(0, slash));
  }
  return products;
}

// Hands each response to its ranking.
void Take(v1::ScoreCallResponse& response, const std::vector<bool>& omitted, CallOutcome& outcome) {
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
        RankingOf(slice).Take(slice.stage, slice.begin, slice.end, omitted[index], std::move(own));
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
  // own models, or score pieces of a list that its model needs whole.
  void CheckRanker(Time now, bool excuses_a_stall) {
    checked_ = false;
    const Time until = now + owner_.DescribeTimeout();
    channel_.Call(
        "/tariff.v1.Ranker/Describe", v1::DescribeRequest(), until,
        [=, this](Time ended, const absl::StatusOr<std::string>& description) {
          // As in OnTimeout, the host's own stall is excused once.
          if (absl::IsDeadlineExceeded(description.status()) && excuses_a_stall && ended - until > kStall)
            return CheckRanker(ended, false);
          const absl::Status same =
              description.ok() ? owner_.CheckDescription(*description) : description.status();
          checked_ = same.ok();
          was_available_ = was_available_ && checked_;
          outcome_->started = ended;
          deadline_ = kNever;
          checked_ ? Send(ended) : End(ended, same);
        });
  }

  void Send(Time now) {
    if (!stream_ && !(checked_ && channel_.Usable())) return CheckRanker(now, true);
    // A cancelled item runs on in the ranker, unmetered.
    deadline_ = now + std::max(std::min(call_.limit, kWindow), std::min(call_.stated, kLongestProbe)) +
                owner_.patience_;
    excused_ = false;
    // The ranker's lane idles until the call is there.
    loop_.FlushEarly();
    v1::ScoreCall& asked = owner_.asked_;
    Ask(asked);
    if (!owner_.streams_) {
      return channel_.Call("/tariff.v1.Ranker/Score", asked.requests(0), deadline_,
                           [this](Time ended, const absl::StatusOr<std::string>& bytes) {
                             bytes.ok() ? OnResponse(ended, *bytes) : End(ended, bytes.status());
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
      if (unwanted_ && absl::IsUnavailable(status)) return lane_->End(now, RefusedCall());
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

  void OnTimeout(Time now) {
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
    End(now, absl::OkStatus(), &response);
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
    outcome.lost = !status.ok() && !refused &&
                   (gave_out || channel_.Broken() || now >= deadline_ || absl::IsDeadlineExceeded(status));
    if (status.ok() || absl::IsUnavailable(status)) owner_.available_ = status.ok();
    if (absl::IsUnavailable(status) && !owner_.probing_) owner_.Probe(now);
    if (response != nullptr && response->responses_size() > 0)
      owner_.keeps_payloads_ = response->responses(0).payload_kept();
    response != nullptr ? Take(*response, omitted_, outcome) : outcome.Fail(status);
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
  // The ranker has described itself over the present connection, and no stream has been opened since.
  bool checked_ = false;
  // Its own, since a connection bounds the unfinished messages of all its calls together.
  GrpcChannel channel_;
};

RemoteLanes::RemoteLanes(Loop& loop, int count, const std::string& address,
                         const v1::DescribeResponse& ranker, Duration patience, size_t full_call_bytes)
    : RealLanes(count),
      first_(ranker),
      products_(NamedProducts(ranker)),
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

absl::Status RemoteLanes::CheckDescription(const std::string& description) {
  v1::DescribeResponse ranker;
  ranker.ParseFromString(description);
  const std::set<std::string> named = NamedProducts(ranker);
  const auto refuse = [&](const std::string& cause) {
    if (!std::exchange(warned_, true)) spdlog::error("{}", cause);
    return absl::UnavailableError(cause);
  };
  for (const std::string& product : products_) {
    if (named.contains(product) || named.contains("*")) continue;
    return refuse("the ranker no longer lists the product " + product +
                  "; restart this host to take up its new ones");
  }
  if (const std::string name = NewlyListwise(first_, ranker); !name.empty())
    return refuse("the ranker's scorer " + name +
                  " is now listwise; restart this host to send it whole lists");
  warned_ = false;
  return absl::OkStatus();
}

Duration RemoteLanes::DescribeTimeout() const { return std::max(patience_, kLongestDescribe); }

void RemoteLanes::Probe(Time now) {
  probing_ = true;
  probes_.Call("/tariff.v1.Ranker/Describe", v1::DescribeRequest(), now + DescribeTimeout(),
               [this](Time ended, const absl::StatusOr<std::string>& response) {
                 // One that is slow to answer may only be busy.
                 if (!absl::IsDeadlineExceeded(response.status())) {
                   const absl::Status found = response.ok() ? CheckDescription(*response) : response.status();
                   const bool was_gone = !std::exchange(connected_, !absl::IsUnavailable(found));
                   if (was_gone && connected_) available_ = true;
                 }
                 probing_ = !connected_;
                 if (probing_) next_probe_.Set(ended + kProbePeriod);
               });
}

void RemoteLanes::Run(Time now, int lane, Call call) { lanes_[lane]->Run(now, std::move(call)); }

}  // namespace tariff
