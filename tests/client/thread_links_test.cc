#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <utility>

#include "tariff/client/caller.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;

// A caller, and gateways that deal links to their threads in turn and answer within a millisecond.
class ManyThreads : public testing::Test, Network {
 protected:
  struct Process {
    // By thread.
    std::vector<int> requests = {0};
    size_t dealt = 0;
    bool paused = false;
  };

  void Start(const std::vector<std::string>& addresses) {
    caller_ = MakeCaller({.gateways = {addresses}, .seed = 1}, *this);
    caller_->Start(now_);
    Run(1s, 0);
  }
  void Run(Duration length, int requests_a_step) {
    for (auto& [address, process] : processes_) std::ranges::fill(process.requests, 0);
    for (const Time end = now_ + length; now_ < end; now_ += 1ms) {
      for (const LinkId link : std::exchange(dialled_, {})) caller_->OnOpen(now_, link, {});
      for (auto& [link, message] : std::exchange(responses_, {}))
        caller_->OnMessage(now_, link, std::move(message));
      if (caller_->NextWake() <= now_) caller_->OnWake(now_);
      for (int request = 0; request < requests_a_step; ++request) {
        caller_->Rank(now_, {}, now_ + 180ms, [this](Time, v1::RankResponse&& response) {
          refused_ += response.has_answer() ? 0 : 1;
        });
      }
    }
  }
  size_t links() const { return links_.size(); }

  std::map<std::string, Process> processes_;
  int refused_ = 0;
  int copies_to_paused_ = 0;

 private:
  struct End {
    Process* process = nullptr;
    size_t thread = 0;
    uint64_t received = 0;
  };

  LinkId Dial(const std::string& address) override {
    Process& process = processes_[address];
    links_[dialled_.emplace_back(LinkId{++last_link_})] = {&process,
                                                           process.dealt++ % process.requests.size()};
    return dialled_.back();
  }
  void Send(LinkId link, wire::Message&& message) override {
    End& end = links_.at(link);
    const v1::RankRequest& call = message.call();
    if (end.process->paused && call.duplicate()) ++copies_to_paused_;
    if (end.process->paused || call.cancel()) return;
    v1::RankResponse& response = *responses_.emplace_back(link, wire::Message()).second.mutable_response();
    response.set_tag(call.tag());
    if (call.ping()) {
      response.mutable_pulse()->set_serving(true);
      response.mutable_pulse()->set_deadline_us(180'000);
      response.mutable_pulse()->set_threads(end.process->requests.size());
    } else {
      response.mutable_answer();
      ++end.received;
      ++end.process->requests[end.thread];
    }
    response.set_received(end.received);
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId link) override { links_.erase(link); }

  std::map<LinkId, End> links_;
  uint64_t last_link_ = 0;
  std::vector<LinkId> dialled_;
  std::vector<std::pair<LinkId, wire::Message>> responses_;
  std::unique_ptr<Caller> caller_;
  Time now_{1s};
};

TEST_F(ManyThreads, AreLoadedAlikeAfterEachGrowthAndOldLinksAreClosed) {
  Start({"a:1"});
  for (const int threads : {2, 8}) {
    processes_["a:1"].requests.resize(threads);
    Run(2s, 8);
    Run(100ms, 8);
    EXPECT_THAT(processes_["a:1"].requests, testing::Each(800 / threads));
    EXPECT_EQ(links(), 1 + threads);
  }
  EXPECT_EQ(refused_, 0);
}

TEST_F(ManyThreads, GetMoreLinksFromACallerThatSendsMore) {
  processes_["a:1"].requests.resize(16);
  Start({"a:1"});
  EXPECT_EQ(links(), 1 + 8);
  Run(600ms, 80);
  EXPECT_EQ(links(), 1 + 16);
}

TEST_F(ManyThreads, DrawNoMoreThanTheirGatewaysShare) {
  processes_["a:1"].requests.resize(4);
  Start({"a:1", "b:1"});
  Run(100ms, 8);
  EXPECT_THAT(processes_["a:1"].requests, testing::Each(100));
  EXPECT_THAT(processes_["b:1"].requests, testing::Each(400));
}

TEST_F(ManyThreads, OfAPausedGatewayGetNoCopies) {
  processes_["a:1"].requests.resize(4);
  Start({"a:1", "b:1"});
  Run(100ms, 1);
  processes_["a:1"].paused = true;
  Run(500ms, 1);
  EXPECT_EQ(copies_to_paused_, 0);
  EXPECT_EQ(refused_, 0);
}

}  // namespace
}  // namespace tariff
