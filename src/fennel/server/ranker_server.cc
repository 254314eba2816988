#include "fennel/server/ranker_server.h"

#include <grpcpp/grpcpp.h>
#include <sys/prctl.h>

#include <atomic>
#include <cmath>
#include <mutex>
#include <thread>

#include "fennel/daemon/conditions.h"
#include "fennel/ranker.h"
#include "tariff/economy/random.h"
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

// A call does not say which stage it belongs to, so stages are told apart by request and scorer.
class CachedStages {
 public:
  // One request's items in a call that is running.
  struct Part {
    Subject subject;
    ScorerId scorer;
    int items;
    std::shared_ptr<UserCache::Stage> stage;
  };

  explicit CachedStages(const Hardware& hardware) : cache_(hardware.cache) {}

  // Adds to `parts`, and returns what the items' time is multiplied by.
  double Begin(const Subject& subject, ScorerId scorer, int items, std::vector<Part>& parts) {
    if (!cache_.Caches(scorer)) return 1;
    const std::lock_guard lock(mutex_);
    Slot& slot = slots_[(tariff::Random::Mix(subject.request_id) + scorer) % slots_.size()];
    if (!slot.stage || slot.request_id != subject.request_id || slot.stage->scored >= kStageItems[scorer])
      slot = {subject.request_id, std::make_shared<UserCache::Stage>()};
    parts.push_back({subject, scorer, items, slot.stage});
    return cache_.Begin(tariff::Now(), subject, scorer, *slot.stage);
  }

  void End(const std::vector<Part>& parts) {
    if (parts.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const Part& part : parts)
      cache_.End(tariff::Now(), part.subject, part.scorer, part.items, *part.stage);
  }

 private:
  struct Slot {
    uint64_t request_id = 0;
    std::shared_ptr<UserCache::Stage> stage;
  };

  UserCache cache_;
  std::mutex mutex_;
  // A newer stage may push out any other, which then leaves nothing in the cache.
  std::vector<Slot> slots_{1 << 16};
};

class Service final : public v1::Ranker::Service {
 public:
  explicit Service(const ServerOptions& options) : options_(options), stages_(options.hardware) {}

  void SetSpeedFactor(double factor) { speed_factor_ = factor; }

  grpc::Status Describe(grpc::ServerContext* /*context*/, const v1::DescribeRequest* /*request*/,
                        v1::DescribeResponse* description) override {
    for (const std::string& name : ScorersOf(options_.hardware)) description->add_scorers(name);
    description->set_answer_items(kAnswerItems);
    for (int rank = 0; rank < kAnswerItems; ++rank)
      description->add_rank_weights(static_cast<float>(RankWeight(rank)));
    description->set_whole_requests(!options_.hardware.handoffs);
    description->set_streams(!options_.unary);
    description->set_batch_items(options_.unary ? 0 : options_.hardware.batch_items);
    return grpc::Status::OK;
  }

  grpc::Status Score(grpc::ServerContext* /*context*/, const v1::ScoreRequest* request,
                     v1::ScoreResponse* response) override {
    const tariff::Time started = tariff::Now();
    Parts parts;
    const absl::StatusOr<tariff::Duration> own = Fill(*request, *response, parts);
    if (!own.ok())
      return {static_cast<grpc::StatusCode>(own.status().code()), std::string(own.status().message())};
    Hold(started, *own, parts);
    return grpc::Status::OK;
  }

  grpc::Status ScoreStream(grpc::ServerContext* /*context*/,
                           grpc::ServerReaderWriter<v1::ScoreCallResponse, v1::ScoreCall>* stream) override {
    v1::ScoreCallResponse all;
    for (v1::ScoreCall call; stream->Read(&call); all.Clear()) {
      if (!MayShare(call)) return {grpc::StatusCode::FAILED_PRECONDITION, "these items cannot share a call"};
      const tariff::Time started = tariff::Now();
      tariff::Duration items{};
      Parts parts;
      for (const v1::ScoreRequest& request : call.requests()) {
        v1::ScoreResponse& response = *all.add_responses();
        const absl::StatusOr<tariff::Duration> own = Fill(request, response, parts);
        response.set_error_code(own.status().raw_code());
        response.set_error(std::string(own.status().message()));
        response.set_took_us(own.value_or(tariff::Duration()).count());
        items += tariff::Duration(response.took_us());
      }
      all.set_took_us(Hold(started, items, parts).count());
      stream->Write(all);
    }
    return grpc::Status::OK;
  }

 private:
  using Parts = std::vector<CachedStages::Part>;

  bool MayShare(const v1::ScoreCall& call) const {
    const auto model = [&](const v1::ScoreRequest& request) {
      const Product product = ProductOf(options_.hardware.products, request.request()).value_or(Product{});
      return std::pair<uint64_t, std::string_view>(product.salt, request.scorer());
    };
    int items = 0;
    for (const v1::ScoreRequest& request : call.requests()) {
      if (model(request) != model(call.requests(0))) return false;
      items += Items(request);
    }
    const int most = options_.hardware.batch_items;
    return most > 0 ? items <= most : call.requests_size() <= 1;
  }

  // Scores a request's items, and returns what they take on the hardware.
  absl::StatusOr<tariff::Duration> Fill(const v1::ScoreRequest& call, v1::ScoreResponse& response,
                                        Parts& parts) {
    const v1::RankRequest& request = call.request();
    const absl::StatusOr<Features> features = ReadFeatures(request);
    if (!features.ok()) return features.status();
    const std::optional<ScorerId> scorer = FindScorer(call.scorer());
    const absl::StatusOr<Product> product = ProductOf(options_.hardware.products, request);
    if (!product.ok()) return product.status();
    const Subject subject{request.request_id(), request.user_id(), features->history, *product};
    const auto item_us = scorer ? options_.hardware.ItemUs(subject, *scorer, speed_factor_) : std::nullopt;
    if (!scorer || !item_us) return absl::UnimplementedError("Fennel's ranker does not have this scorer");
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
    const Candidates candidates(product->Seed(request.request_id()), *features);
    candidates.Rescore(*scorer, keys);
    for (const Key key : keys) {
      response.add_ids(Position(key));
      response.add_scores(ScoreOf(key));
      response.add_qualities(static_cast<float>(candidates.ItemQuality(key)));
    }
    const double warmth = stages_.Begin(subject, *scorer, Items(call), parts);
    response.set_warm(warmth < 1);
    return RoundUp(Items(call) * *item_us * warmth);
  }

  // Waits until a call with these items is over, and returns its length.
  tariff::Duration Hold(tariff::Time started, tariff::Duration items, const Parts& parts) {
    const tariff::Duration length = items + RoundUp(options_.hardware.call_us / speed_factor_);
    std::this_thread::sleep_until(started + length);
    stages_.End(parts);
    return length;
  }

  const ServerOptions& options_;
  Proofs proofs_;
  CachedStages stages_;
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
