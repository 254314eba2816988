#include "fennel/server/ranker_server.h"

#include <grpcpp/grpcpp.h>
#include <sys/prctl.h>

#include <atomic>
#include <cmath>
#include <mutex>
#include <thread>

#include "fennel/daemon/conditions.h"
#include "fennel/ranker.h"
#include "tariff/net/address.h"
#include "tariff/net/signal_watch.h"
#include "tariff/v1/ranker.grpc.pb.h"

namespace fennel {
namespace {

namespace v1 = tariff::v1;

// Breaks ties by position. A float holds that exactly for every score that can be among the best.
float ScoreOf(Key key) {
  constexpr int kMiddleScore = 2900;
  constexpr double kPositions = 4096;
  const int score = (key + Position(key) + 1) / kMaxCandidates - 1;
  return static_cast<float>(score - kMiddleScore - Position(key) / kPositions);
}

int Items(const v1::ScoreRequest& request) {
  return request.has_positions()
             ? static_cast<int>(std::min<uint32_t>(request.positions().count(), kMaxCandidates))
             : request.items().ids_size();
}

tariff::Duration RoundUp(double us) { return tariff::Duration(static_cast<int64_t>(std::ceil(us))); }

// What the ranker has made of recent payloads. A newer one may push out any other.
class Proofs {
 public:
  // Nothing if the call omits a payload that is not here.
  std::optional<std::string> Of(const v1::ScoreRequest& call) {
    std::pair<uint64_t, std::string>& slot = slots_[call.payload_key() % slots_.size()];
    if (call.payload_omitted()) {
      const std::lock_guard lock(mutex_);
      return slot.first == call.payload_key() ? std::optional(slot.second) : std::nullopt;
    }
    std::string proof = ProofOf(call.request().payload());
    const std::lock_guard lock(mutex_);
    slot = {call.payload_key(), proof};
    return proof;
  }

 private:
  std::mutex mutex_;
  std::array<std::pair<uint64_t, std::string>, 4096> slots_;
};

class Service final : public v1::Ranker::Service {
 public:
  explicit Service(const ServerOptions& options) : options_(options) {}

  void SetSpeedFactor(double factor) { speed_factor_ = factor; }

  grpc::Status Describe(grpc::ServerContext* /*context*/, const v1::DescribeRequest* /*request*/,
                        v1::DescribeResponse* description) override {
    for (const std::string_view name : kScorerNames) description->add_scorers(std::string(name));
    description->set_answer_items(kAnswerItems);
    for (int rank = 0; rank < kAnswerItems; ++rank)
      description->add_rank_weights(static_cast<float>(RankWeight(rank)));
    description->set_streams(!options_.unary);
    description->set_batch_items(options_.unary ? 0 : options_.hardware.batch_items);
    return grpc::Status::OK;
  }

  grpc::Status Score(grpc::ServerContext* /*context*/, const v1::ScoreRequest* request,
                     v1::ScoreResponse* response) override {
    const tariff::Time started = tariff::Now();
    const absl::StatusOr<tariff::Duration> own = Fill(*request, *response);
    if (!own.ok())
      return {static_cast<grpc::StatusCode>(own.status().code()), std::string(own.status().message())};
    Hold(started, *own);
    return grpc::Status::OK;
  }

  grpc::Status ScoreStream(grpc::ServerContext* /*context*/,
                           grpc::ServerReaderWriter<v1::ScoreCallResponse, v1::ScoreCall>* stream) override {
    v1::ScoreCallResponse all;
    for (v1::ScoreCall call; stream->Read(&call); all.Clear()) {
      if (!MayShare(call)) return {grpc::StatusCode::FAILED_PRECONDITION, "these items cannot share a call"};
      const tariff::Time started = tariff::Now();
      tariff::Duration items{};
      for (const v1::ScoreRequest& request : call.requests()) {
        v1::ScoreResponse& response = *all.add_responses();
        const absl::StatusOr<tariff::Duration> own = Fill(request, response);
        response.set_error_code(own.status().raw_code());
        response.set_error(std::string(own.status().message()));
        response.set_took_us(own.value_or(tariff::Duration()).count());
        items += tariff::Duration(response.took_us());
      }
      all.set_took_us(Hold(started, items).count());
      stream->Write(all);
    }
    return grpc::Status::OK;
  }

 private:
  bool MayShare(const v1::ScoreCall& call) const {
    int items = 0;
    for (const v1::ScoreRequest& request : call.requests()) {
      if (request.scorer() != call.requests(0).scorer()) return false;
      items += Items(request);
    }
    const int most = options_.hardware.batch_items;
    return most > 0 ? items <= most : call.requests_size() <= 1;
  }

  // Scores a request's items, and returns what they take on the hardware.
  absl::StatusOr<tariff::Duration> Fill(const v1::ScoreRequest& call, v1::ScoreResponse& response) {
    const v1::RankRequest& request = call.request();
    const absl::StatusOr<Features> features = ReadFeatures(request);
    if (!features.ok()) return features.status();
    const std::optional<ScorerId> scorer = FindScorer(call.scorer());
    if (!scorer) return absl::UnimplementedError("Fennel's ranker does not have this scorer");
    const std::optional<std::string> proof = proofs_.Of(call);
    if (!proof) return tariff::Duration::zero();
    response.set_preface(*proof);
    response.set_payload_kept(!options_.unary);

    std::vector<Key> keys(Items(call));
    for (int index = 0; Key & key : keys) {
      const uint64_t position =
          call.has_positions() ? uint64_t{call.positions().first()} + index++ : call.items().ids(index++);
      if (position >= kMaxCandidates) return absl::OutOfRangeError("the retrieval list has no such item");
      key = ~static_cast<Key>(position);
    }
    const Candidates candidates(request.request_id(), *features);
    candidates.Rescore(*scorer, keys);
    for (const Key key : keys) {
      response.add_ids(Position(key));
      response.add_scores(ScoreOf(key));
      response.add_qualities(static_cast<float>(candidates.ItemQuality(key)));
    }
    const Hardware& hardware = options_.hardware;
    const double item_us = TrueItemUs(request.request_id(), features->history, *scorer, hardware.cost_jitter);
    return RoundUp(static_cast<double>(keys.size()) * item_us / (hardware.speed[*scorer] * speed_factor_));
  }

  // Waits until a call with these items is over, and returns its length.
  tariff::Duration Hold(tariff::Time started, tariff::Duration items) const {
    const tariff::Duration length = items + RoundUp(options_.hardware.call_us / speed_factor_);
    std::this_thread::sleep_until(started + length);
    return length;
  }

  const ServerOptions& options_;
  Proofs proofs_;
  std::atomic<double> speed_factor_ = 1;
};

}  // namespace

absl::Status ServeRanker(const ServerOptions& options) {
  if (!tariff::IsLoopback(options.address)) {
    return absl::InvalidArgumentError("a ranker listens at HOST:PORT on loopback or unix:PATH, not " +
                                      options.address);
  }
  // gRPC's threads inherit it.
  prctl(PR_SET_TIMERSLACK, 1000UL);
  tariff::Loop loop;
  Service service(options);
  const auto watch = WatchConditions(
      loop, options.world, [&](const Conditions& now) { service.SetSpeedFactor(now.speed_factor); });
  if (!watch.ok()) return watch.status();
  const tariff::SignalWatch terminate(loop, SIGTERM, [&] { loop.Stop(); });
  const tariff::SignalWatch interrupt(loop, SIGINT, [&] { loop.Stop(); });
  const std::unique_ptr<grpc::Server> server =
      grpc::ServerBuilder()
          .AddListeningPort(options.address, grpc::InsecureServerCredentials())
          .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
          .RegisterService(&service)
          .BuildAndStart();
  if (!server) return absl::UnavailableError("cannot listen at " + options.address);
  loop.Run();
  // Streams never end by themselves.
  server->Shutdown(std::chrono::system_clock::now());
  return absl::OkStatus();
}

}  // namespace fennel
