#include "tariff/node/client.h"

#include <ctime>
#include <future>
#include <thread>

#include "net/harness.h"
#include "tariff/net/grpc_front.h"

namespace tariff {
namespace {

using testing::HasSubstr;

constexpr Duration kPatience = std::chrono::seconds(60);

// A gateway on a thread of its own, which echoes each request's payload.
class ClientTest : public NetTest {
 protected:
  ClientTest() {
    gateway_.on_message = [this](LinkId link, const wire::Message& call) {
      for (const uint32_t count : call.call().own_refusals().counts()) told_refusals_ += count;
      wire::Message message;
      v1::RankResponse& response = *message.mutable_response();
      response.set_tag(call.call().tag());
      if (call.call().ping()) {
        response.mutable_pulse()->set_serving(true);
        response.mutable_pulse()->set_deadline_us(kPatience.count());
      } else {
        most_time_left_ = std::max(most_time_left_.load(), Duration(call.call().time_left_us()));
        if (++received_ == 1) first_time_left_ = Duration(call.call().time_left_us());
        response.mutable_answer()->set_payload(call.call().payload());
        if (call.call().has_report())
          response.mutable_reported()->set_accepted(call.call().report().outcomes_size());
      }
      response.set_received(received_);
      gateway_.board.Send(link, std::move(message));
    };
    thread_ = std::jthread([this] { loop_.Run(); });
  }
  ~ClientTest() override { loop_.Stop(); }

  static v1::RankRequest Request(uint64_t id) {
    v1::RankRequest request;
    request.set_request_id(id);
    request.set_payload(std::to_string(id));
    return request;
  }

  End gateway_{loop_, nullptr};
  std::unique_ptr<GrpcFront> front_ = GrpcFront::Open(gateway_.board, "127.0.0.1:0", As("router")).value();
  ClientOptions options_{{{front_->address()}}, folder_, "", 1};
  uint64_t received_ = 0;
  std::atomic<uint64_t> told_refusals_ = 0;
  std::atomic<Duration> first_time_left_{};
  std::atomic<Duration> most_time_left_{};
  std::jthread thread_;
};

TEST_F(ClientTest, EachOfManyThreadsGetsItsOwnAnswers) {
  const std::unique_ptr<Client> client = Client::Make(options_).value();
  ASSERT_TRUE(client->AwaitServing(kPatience));
  std::array<std::jthread, 4> threads;
  uint64_t first = 0;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&client, from = first += 1000] {
      for (uint64_t id = from; id < from + 100; ++id) {
        const v1::RankResponse response = client->Rank(Request(id), kPatience);
        EXPECT_EQ(response.request_id(), id);
        EXPECT_EQ(response.answer().payload(), std::to_string(id));
      }
    });
  }
}

TEST_F(ClientTest, DestructionWaitsForRequestsInFlight) {
  std::unique_ptr<Client> client = Client::Make(options_).value();
  int answers = 0;
  for (int id = 0; id < 500; ++id) {
    client->Rank(Request(id), kPatience,
                 [&](v1::RankResponse&& response) { answers += response.has_answer() ? 1 : 0; });
  }
  client.reset();
  EXPECT_EQ(answers, 500);
}

TEST_F(ClientTest, AMalformedRequestHarmsNoOther) {
  const std::unique_ptr<Client> client = Client::Make(options_).value();
  v1::RankRequest large = Request(1);
  large.set_payload(std::string(2 << 20, 'x'));
  EXPECT_THAT(client->Rank(large, kPatience).error(), HasSubstr("over the limit"));
  v1::RankRequest garbled = Request(2);
  garbled.set_surface("\xff");
  EXPECT_THAT(client->Rank(garbled, kPatience).error(), HasSubstr("UTF-8"));
  EXPECT_TRUE(client->Rank(Request(3), kPatience).has_answer());
}

TEST_F(ClientTest, EverySizeUpToTheLimitIsServed) {
  const std::unique_ptr<Client> client = Client::Make(options_).value();
  ASSERT_TRUE(client->AwaitServing(kPatience));
  const auto payload = [](v1::RankRequest& request) { return request.mutable_payload(); };
  const auto context = [](v1::RankRequest& request) {
    return (*request.mutable_candidates()->mutable_context())["pad"].add_strings();
  };
  const auto receipt = [](v1::RankRequest& request) {
    return request.mutable_report()->add_outcomes()->mutable_receipt();
  };
  for (const auto padding : {+payload, +context, +receipt}) {
    for (const int spare : {160, 120, 96, 80, 64, 63, 30, 1, 0, -1}) {
      v1::RankRequest request;
      std::string& pad = *padding(request);
      pad.resize(1'000'000, 'x');
      pad.resize(pad.size() + kMaxGrpcRequestBytes - spare - request.ByteSizeLong(), 'x');
      const v1::RankResponse response = client->Rank(request, kPatience);
      ASSERT_EQ(response.has_answer() || response.reported().accepted() == 1, spare >= 0) << spare;
      EXPECT_EQ(response.error(), spare < 0 ? "the request is over the limit of 1048576 bytes" : "");
    }
  }
}

// By processor time, which the machine's load does not change.
TEST_F(ClientTest, AReportCostsTheClientsThreadLessThanACopyOfIt) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const std::unique_ptr<Client> client = Client::Make(options_).value();
  ASSERT_TRUE(client->AwaitServing(kPatience));
  const auto used_after = [&](v1::RankRequest request) {
    const auto ended = std::make_shared<std::promise<std::chrono::nanoseconds>>();
    client->Rank(std::move(request), kPatience,
                 [ended, used](v1::RankResponse&&) { ended->set_value(used()); });
    return ended->get_future().get();
  };
  v1::RankRequest report;
  for (int outcome = 0; outcome < 200'000; ++outcome) report.mutable_report()->add_outcomes();
  auto copying = std::chrono::nanoseconds::max();
  auto sending = std::chrono::nanoseconds::max();
  for (int turn = 0; turn < 5; ++turn) {
    const auto before_copy = used();
    v1::RankRequest copy = report;
    copying = std::min(copying, used() - before_copy);
    const auto before_send = used_after(Request(1));
    sending = std::min(sending, used_after(std::move(copy)) - before_send);
  }
  EXPECT_LT(sending, copying);
}

TEST_F(ClientTest, MayAwaitServingWithoutALimit) {
  EXPECT_TRUE(Client::Make(options_).value()->AwaitServing(Duration::max()));
}

TEST_F(ClientTest, RefusesWhenNoGatewayAnswers) {
  options_.certs.clear();
  const std::unique_ptr<Client> client = Client::Make(options_).value();
  EXPECT_FALSE(client->AwaitServing(20ms));
  const std::array reasons{client->Rank(Request(1), 300ms).refusal().reason(),
                           client->Rank(Request(2), 300ms).refusal().reason()};
  // On a stalled machine, the time may run out before a request is even looked at.
  EXPECT_THAT(reasons, testing::Each(testing::AnyOf(v1::Refusal::UNREACHABLE, v1::Refusal::NO_TIME)));
  EXPECT_THAT(reasons, testing::Contains(v1::Refusal::UNREACHABLE));
}

TEST_F(ClientTest, ADeadlineDoesNotWaitBehindTheLoopsOtherWork) {
  Loop loop;
  const std::unique_ptr<LoopClient> client = LoopClient::Make(loop, options_).value();
  int jobs = 0;
  int jobs_at_response = -1;
  loop.Post([&] {
    client->Rank(Request(1), Now() + 5ms, [&](Time, v1::RankResponse&&) { jobs_at_response = jobs; });
  });
  for (int job = 0; job < 5; ++job) {
    loop.Post([&] {
      ++jobs;
      std::this_thread::sleep_for(5ms);
    });
  }
  loop.Stop();
  loop.Run();
  EXPECT_THAT(jobs_at_response, testing::AnyOf(0, 1));
}

TEST_F(ClientTest, AFloodOfTasksLeavesTheSocketsTheirTurn) {
  Loop loop;
  const std::unique_ptr<LoopClient> client = LoopClient::Make(loop, options_).value();
  while (!client->Serving()) {
    loop.Stop();
    loop.Run();
  }
  bool served = false;
  loop.Post([&] {
    client->Rank(Request(1), Now() + kPatience,
                 [&](Time, v1::RankResponse&& response) { served = response.has_answer(); });
  });
  for (int job = 0; job < 5000; ++job) {
    loop.Post([&] {
      if (!served) std::this_thread::sleep_for(2ms);
    });
  }
  loop.Stop();
  loop.Run();
  EXPECT_TRUE(served);
}

TEST_F(ClientTest, ABurstThatCouldNotBeEndedInTimeIsRefusedUnsent) {
  std::unique_ptr<Client> client = Client::Make(options_).value();
  ASSERT_TRUE(client->AwaitServing(kPatience));
  std::promise<void> posted;
  client->Rank(Request(0), 0ms, [all = posted.get_future().share()](v1::RankResponse&&) { all.wait(); });
  int overloaded = 0;
  for (int id = 0; id < 90'000; ++id) {
    client->Rank({}, 100ms, [&](v1::RankResponse&& response) {
      overloaded += response.refusal().reason() == v1::Refusal::OVERLOADED ? 1 : 0;
    });
  }
  posted.set_value();
  client.reset();
  EXPECT_GT(overloaded, 20'000);
}

TEST_F(ClientTest, AGatewayIsToldOfWhatABurstHadRefused) {
  const std::unique_ptr<Client> client = Client::Make(options_).value();
  ASSERT_TRUE(client->AwaitServing(kPatience));
  std::promise<void> posted;
  const std::shared_future<void> all = posted.get_future().share();
  const uint64_t burst = Client::kMaxInFlight + 1000;
  std::atomic<uint64_t> refused = 0;
  std::atomic<uint64_t> ended = 0;
  for (uint64_t id = 0; id < burst; ++id) {
    client->Rank({}, Duration(1), [&, id](v1::RankResponse&& response) {
      if (id == 0) all.wait();
      refused += response.has_refusal() ? 1 : 0;
      ++ended;
    });
  }
  posted.set_value();
  for (const Time end = Now() + kPatience; (ended < burst || told_refusals_ < refused) && Now() < end;)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(refused, burst);
  EXPECT_EQ(told_refusals_, burst);
}

// What its gateway is told shows when a request is due, whatever the machine does meanwhile.
TEST_F(ClientTest, EvenTheFirstOfABurstEndsWithTimeToSpare) {
  std::unique_ptr<Client> client = Client::Make(options_).value();
  ASSERT_TRUE(client->AwaitServing(kPatience));
  std::promise<void> posted;
  client->Rank(Request(0), 0ms, [all = posted.get_future().share()](v1::RankResponse&&) { all.wait(); });
  for (int id = 0; id < 90'000; ++id) client->Rank({}, 2000ms, [](v1::RankResponse&&) {});
  posted.set_value();
  client.reset();
  EXPECT_GT(first_time_left_.load(), 0ms);
  EXPECT_LT(first_time_left_.load(), 1700ms);
  EXPECT_LT(most_time_left_.load(), 1900ms);
}

TEST_F(ClientTest, BadOptionsAreNamed) {
  const auto failure = [](const ClientOptions& options) { return Client::Make(options).status().ToString(); };
  EXPECT_THAT(failure({}), HasSubstr("no gateways"));
  EXPECT_THAT(failure({{{"nowhere"}}, "", "", 0}), HasSubstr("not HOST:PORT"));
  EXPECT_THAT(failure({{{"gateway.invalid:1"}}, "", "", 0}), HasSubstr("`certs` is required"));
  EXPECT_THAT(failure({options_.gateways, folder_ / "none", "", 0}), HasSubstr("ca.crt"));
}

}  // namespace
}  // namespace tariff
