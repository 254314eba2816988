// Open-loop Poisson load on any server of tariff.v1.Ranking. Prints one line of JSON, and on standard
// error why calls failed.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <iostream>
#include <map>
#include <random>

#include "absl/strings/str_format.h"
#include "fennel/world.h"
#include "tariff/net/grpc_channel.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/grpc_link.h"
#include "tariff/node/client.h"

namespace tariff {
namespace {

struct Flags {
  std::string target;
  std::string certs;
  std::string mode = "unary";
  double rate = 1000;
  double seconds = 5;
  int connections = 4;
  double deadline_ms = 180;
  size_t payload_bytes = 0;
  std::vector<std::string> products;
  uint64_t in_flight = UINT64_MAX;
};

int64_t Quantile(std::vector<Duration> times, double share) {
  std::ranges::sort(times);
  return times.empty() ? 0 : times[static_cast<size_t>(share * static_cast<double>(times.size()))].count();
}

// A stream as a stock gRPC client would use it: no baselines, pulses or stamps.
class PlainStream final : public GrpcCall {
 public:
  void Rank(v1::RankRequest& request, Caller::Done&& done) {
    request.set_tag(request.request_id());
    open_.emplace(request.tag(), std::move(done));
    Write(request);
  }

 private:
  void OnMessage(Time now, std::string_view bytes) override {
    v1::RankResponse response;
    if (!response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    if (const auto ended = open_.extract(response.tag())) ended.mapped()(now, std::move(response));
  }

  absl::flat_hash_map<uint64_t, Caller::Done> open_;
};

class Load {
 public:
  explicit Load(Flags flags) : flags_(std::move(flags)) {
    for (int count = 0; count < flags_.connections; ++count) {
      if (flags_.mode == "stream") {
        clients_.push_back(LoopClient::Make(loop_, {{{flags_.target}}, flags_.certs, "", 0}).value());
        continue;
      }
      const StreamOptions options{flags_.certs.empty() ? nullptr : Tls::Load(flags_.certs, "client").value(),
                                  {Credential::Kind::kRouter}};
      channels_.push_back(std::make_unique<GrpcChannel>(loop_, flags_.target, options));
      if (flags_.mode == "plain")
        channels_.back()->Open(kRankStreamMethod, streams_.emplace_back(std::make_shared<PlainStream>()),
                               kNever);
    }
  }

  void Run() {
    next_at_ = Now() + kWarmUp / 2;
    count_from_ = Now() + kWarmUp;
    arrivals_.Set(next_at_);
    Timer stop(loop_, [this](Time) { loop_.Stop(); });
    stop.Set(count_from_ + FromSeconds(flags_.seconds) + FromMillis(2 * flags_.deadline_ms));
    loop_.Run();
    size_t failed = 0;
    for (const auto& [why, times] : failures_) {
      failed += times.size();
      std::cerr << absl::StrFormat("%d calls failed, after %d us at the median and %d at the p99: %s\n",
                                   times.size(), Quantile(times, 0.5), Quantile(times, 0.99), why);
    }
    std::cout << absl::StrFormat(R"({"all": %d, "sent": %d, "answered": %d, "refused": %d, "late": %d, )"
                                 R"("failed": %d, "answered_value": %f, )"
                                 R"("p50_us": %d, "p99_us": %d, "p999_us": %d, "refusal_p50_us": %d, )"
                                 R"("refusal_p99_us": %d, "cpu_us": %d})",
                                 last_id_, sent_, answers_.size(), refusals_.size(), late_, failed,
                                 answered_value_, Quantile(answers_, 0.5), Quantile(answers_, 0.99),
                                 Quantile(answers_, 0.999), Quantile(refusals_, 0.5),
                                 Quantile(refusals_, 0.99), std::clock())
              << '\n';
  }

 private:
  static constexpr Duration kWarmUp = std::chrono::seconds(1);

  void Arrive(Time now) {
    for (; next_at_ <= now; next_at_ += FromSeconds(std::exponential_distribution(flags_.rate)(random_))) {
      if (last_id_ - ended_ < flags_.in_flight) Send(next_at_);
      // As the library does between requests from a user's threads.
      loop_.KeepDeadlines();
    }
    // Requests that a user's threads hand to a busy client library wait for its next turn too.
    if (next_at_ < count_from_ + FromSeconds(flags_.seconds))
      arrivals_.Set(std::max(next_at_, loop_.turns().After(now)));
  }

  // Latency counts from when the request was due, so that a stall of this program hides nothing.
  void Send(Time due) {
    v1::RankRequest request;
    request.set_request_id(++last_id_);
    request.set_user_id(random_());
    if (!flags_.products.empty()) request.set_product(flags_.products[random_() % flags_.products.size()]);
    request.set_surface("feed");
    request.set_value(std::lognormal_distribution()(random_));
    fennel::WriteFeatures({static_cast<int>(random_() % 256), static_cast<int>(random_() % 256), 1}, request);
    request.set_payload(payload_);
    sent_ += due >= count_from_ ? 1 : 0;
    const Time deadline = due + FromMillis(flags_.deadline_ms);
    const auto done = [this, due, deadline, value = request.value()](Time now, v1::RankResponse&& response) {
      ++ended_;
      if (due < count_from_) return;
      if (!response.has_answer()) {
        refusals_.push_back(now - due);
      } else if (now > deadline) {
        ++late_;
      } else {
        answers_.push_back(now - due);
        answered_value_ += value;
      }
    };
    const size_t connection = random_() % flags_.connections;
    if (channels_.empty()) return clients_[connection]->Rank(std::move(request), deadline, done);
    // The call outlasts its deadline, so that a late answer is seen.
    request.set_time_left_us((deadline - Now()).count());
    if (!streams_.empty()) return streams_[connection]->Rank(request, done);
    channels_[connection]->Call(kRankMethod, request, deadline + FromMillis(flags_.deadline_ms),
                                [this, due, done](Time now, const absl::StatusOr<std::string>& bytes) {
                                  v1::RankResponse response;
                                  if (bytes.ok() && response.ParseFromString(*bytes))
                                    return done(now, std::move(response));
                                  ++ended_;
                                  if (due >= count_from_)
                                    failures_[bytes.status().ToString()].push_back(now - due);
                                });
  }

  const Flags flags_;
  const std::string payload_ = std::string(flags_.payload_bytes, 'x');
  Loop loop_;
  std::vector<std::unique_ptr<LoopClient>> clients_;
  std::vector<std::unique_ptr<GrpcChannel>> channels_;
  std::vector<std::shared_ptr<PlainStream>> streams_;
  Timer arrivals_{loop_, [this](Time now) { Arrive(now); }};
  std::mt19937_64 random_{std::random_device()()};
  Time next_at_;
  Time count_from_;
  uint64_t last_id_ = 0;
  uint64_t ended_ = 0;
  uint64_t sent_ = 0;
  uint64_t late_ = 0;
  double answered_value_ = 0;
  std::vector<Duration> answers_;
  std::vector<Duration> refusals_;
  // By gRPC status, which may be this end's own.
  std::map<std::string, std::vector<Duration>> failures_;
};

}  // namespace
}  // namespace tariff

int main(int argc, char** argv) {
  tariff::Flags flags;
  CLI::App app("Sends open-loop ranking requests.");
  app.add_option("--target", flags.target, "HOST:PORT")->required();
  app.add_option("--certs", flags.certs, "Folder of credentials; without it, calls are plaintext");
  app.add_option("--mode", flags.mode, "Unary calls, the client library, or a plain stream")
      ->check(CLI::IsMember({"unary", "stream", "plain"}));
  app.add_option("--rate", flags.rate, "Requests a second")->check(CLI::Range(1, 5'000'000));
  app.add_option("--seconds", flags.seconds, "After a second to warm up")->check(CLI::Range(1, 3600));
  app.add_option("--connections", flags.connections)->check(CLI::Range(1, 10'000));
  app.add_option("--deadline-ms", flags.deadline_ms)->check(CLI::PositiveNumber);
  app.add_option("--payload-bytes", flags.payload_bytes);
  app.add_option("--products", flags.products, "Each request names one of these, at random");
  app.add_option("--in-flight", flags.in_flight, "Skip the arrivals that find this many requests open");
  CLI11_PARSE(app, argc, argv);
  tariff::Load(flags).Run();
}
