#include "tariff/service/replica.h"

#include <unistd.h>

#include <deque>

#include "net/harness.h"

namespace tariff::service {
namespace {

// Its service keeps its port whatever happens, as one does whose workers a master starts.
class ReplicaTest : public NetTest, Stream::Handler {
 protected:
  ReplicaTest() {
    EXPECT_TRUE(RunUntil([&] { return replica_.ready(); }));
  }

  std::unique_ptr<Listener> Listen(const std::string& address) {
    const auto accept = [this](std::unique_ptr<Stream> stream) {
      streams_.emplace_back(std::move(stream))->Start(*this);
    };
    return Listener::Open(loop_, address, {}, accept).value();
  }

  bool MayCall() {
    std::optional<bool> may;
    replica_.Confirm(Now(), [&](Time /*now*/, const absl::Status& ready) { may = ready.ok(); });
    EXPECT_TRUE(RunUntil([&] { return may.has_value(); }));
    return may.value_or(false);
  }

  const Time began_ = Now();
  int health_ = 200;
  int probes_ = 0;
  std::deque<std::unique_ptr<Stream>> streams_;
  std::unique_ptr<Listener> listener_ = Listen("127.0.0.1:0");
  const Service service_ =
      Service::From({.url = "http://" + listener_->address(), .depth_query = "d", .health_path = "/up"})
          .value();
  Replica replica_{loop_, service_, {}};

 private:
  void OnReady(Time /*now*/, const Credential& /*peer*/) override {}
  void OnBytes(Time /*now*/, std::string_view /*bytes*/) override {
    ++probes_;
    streams_.back()->Write(absl::StrCat("HTTP/1.1 ", health_, " \r\nContent-Length: 0\r\n\r\n"));
  }
  void OnEnd(Time /*now*/, std::string_view /*why*/) override {}
};

TEST_F(ReplicaTest, ARestartThatBrokeNoCallIsFoundBeforeTheNext) {
  health_ = 503;
  const Time lapsed = Now() + 10 * (Now() - began_) + 5ms;
  RunUntil([&] { return Now() > lapsed; });
  EXPECT_FALSE(MayCall());
  EXPECT_FALSE(replica_.ready());
  EXPECT_FALSE(MayCall());
  health_ = 200;
  EXPECT_TRUE(RunUntil([&] { return replica_.ready(); }));
  EXPECT_TRUE(MayCall());
}

TEST_F(ReplicaTest, ABrokenCallEndsItsTrustAtOnce) {
  health_ = 503;
  replica_.OnFailedCall(Now(), absl::AbortedError("the service closed the connection"));
  EXPECT_FALSE(MayCall());
}

TEST_F(ReplicaTest, CallsThatComeTogetherShareOneProbe) {
  replica_.OnFailedCall(Now(), absl::AbortedError("the service closed the connection"));
  const int before = probes_;
  int confirmed = 0;
  int probes = 0;
  for (int lane = 0; lane < 8; ++lane) {
    replica_.Confirm(Now(), [&](Time /*now*/, const absl::Status& ready) {
      confirmed += ready.ok() ? 1 : 0;
      probes = probes_ - before;
    });
  }
  EXPECT_TRUE(RunUntil([&] { return confirmed == 8; }));
  EXPECT_EQ(probes, 1);
}

TEST_F(ReplicaTest, AnotherUserWhoTakesItsPortGetsNoCallUnlessTrusted) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can listen as another user";
  constexpr uid_t kStranger = 54321;
  listener_.reset();
  ASSERT_EQ(seteuid(kStranger), 0);
  listener_ = Listen(service_.address);
  ASSERT_EQ(seteuid(0), 0);
  const Time lapsed = Now() + 2ms;
  RunUntil([&] { return Now() > lapsed; });
  EXPECT_FALSE(MayCall());

  const Service unprobed = Service::From({.url = "http://" + service_.address, .depth_query = "d"}).value();
  const Replica trusting(loop_, unprobed, {.users = {kStranger}});
  EXPECT_TRUE(RunUntil([&] { return trusting.ready(); }));
}

}  // namespace
}  // namespace tariff::service
