#include "tariff/node/host/remote_lanes.h"

#include <gtest/gtest.h>

#include <thread>

#include "tariff/net/grpc_connection.h"
#include "tariff/net/listener.h"
#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

using std::chrono::milliseconds;

// A ranker on a thread of its own.
class ScriptedServer {
 public:
  using Script = std::function<void(GrpcCall& call, std::string_view message)>;

  explicit ScriptedServer(Script script) : script_(std::move(script)) {}
  ~ScriptedServer() { loop_.Stop(); }

  const std::string& address() const { return listener_->address(); }

 private:
  struct Served final : GrpcCall {
    explicit Served(const Script& to_follow) : script(to_follow) {}
    void OnMessage(Time /*now*/, std::string_view message) override { script(*this, message); }
    const Script& script;
  };

  Script script_;
  Loop loop_;
  std::vector<std::shared_ptr<GrpcConnection>> connections_;
  std::unique_ptr<Listener> listener_ =
      *Listener::Open(loop_, "127.0.0.1:0", {}, [this](std::unique_ptr<Stream> stream) {
        const auto route = [this](auto&&...) { return std::make_shared<Served>(script_); };
        connections_.push_back(
            std::make_shared<GrpcConnection>(std::move(stream), GrpcConnection::Server{route}));
      });
  std::jthread thread_{[this] { loop_.Run(); }};
};

// The charge for a call that was expected to take 1 ms and takes 100, while the host stands still.
Duration ChargeOfAStalledCall(uint32_t took_us) {
  Loop loop;
  const ScriptedServer server([&](GrpcCall& call, std::string_view /*message*/) {
    loop.Post([] { std::this_thread::sleep_for(milliseconds(150)); });
    std::this_thread::sleep_for(milliseconds(100));
    v1::ScoreResponse response;
    response.set_took_us(took_us);
    call.Write(response);
    call.Finish();
  });
  wire::Policy policy;
  policy.add_scorers()->set_name("a");
  policy.add_depths()->add_stages()->set_scorer("a");
  const Catalog catalog(policy);
  const auto ranking = std::make_shared<RemoteRanking>(v1::RankRequest(), catalog, 1);
  ranking->Open(catalog.depths()[0], 0);
  RemoteLanes lanes(loop, 1, server.address(), std::chrono::seconds(60));
  Duration took{};
  lanes.ReportTo([&](Time /*now*/, int /*lane*/, const BatchResult& result) {
    EXPECT_FALSE(result.failed);
    took = result.took;
    loop.Stop();
  });
  lanes.Run(Now(), 0, {.ranking = ranking, .end = 1, .limit = milliseconds(1)});
  loop.Run();
  return took;
}

TEST(RemoteLanes, WorkDoneWhileTheHostStoodStillIsCharged) {
  EXPECT_GE(ChargeOfAStalledCall(0), milliseconds(100));
}

TEST(RemoteLanes, ARankerThatTimesItselfIsChargedThat) {
  EXPECT_EQ(ChargeOfAStalledCall(100'000), milliseconds(100));
}

TEST(RemoteLanes, NoCallIsChargedMoreThanItLasted) {
  EXPECT_LT(ChargeOfAStalledCall(4'000'000'000), std::chrono::seconds(60));
}

}  // namespace
}  // namespace tariff
