// The system refuses every new thread.
#include <pthread.h>

#include <atomic>
#include <future>
#include <thread>

#include "net/harness.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/errands.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/line_writer.h"

namespace tariff {
namespace {

class ThreadLimit : public NetTest {
 protected:
  ThreadLimit() { pthread_getattr_default_np(&usual_); }
  ~ThreadLimit() override {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

  // No address space has room for such a stack. Unlike RLIMIT_NPROC, this binds root too.
  static void Reach() {
    pthread_attr_t huge;
    pthread_attr_init(&huge);
    pthread_attr_setstacksize(&huge, size_t{1} << 60);
    pthread_setattr_default_np(&huge);
    pthread_attr_destroy(&huge);
    EXPECT_THROW(std::thread([] {}).join(), std::system_error);
  }

  pthread_attr_t usual_{};
};

TEST_F(ThreadLimit, ANameIsStillLookedUpAndALinkMade) {
  End router(loop_, nullptr);
  const auto listener = ListenForFrames(router.board, "127.0.0.1:0", {As("router"), {Kind::kHost}}).value();
  ReserveErrandThreads();
  Reach();
  // The resolver reads this name without asking a server.
  const std::string name = absl::StrCat("127.1:", ParseAddress(listener->address())->port);
  ASSERT_TRUE(NeedsLookUp(name));
  const RawPeer host(loop_, name, {As("host"), {Kind::kRouter}});
  EXPECT_TRUE(RunUntil([&] { return host.ready || host.ended; }) && host.ready);
}

TEST_F(ThreadLimit, AnErrandThatHangsHoldsUpNoOthers) {
  ReserveErrandThreads();
  Reach();
  std::promise<void> release;
  RunErrand([released = release.get_future().share()] { released.wait(); });
  const auto done = std::make_shared<std::atomic<int>>(0);
  for (int errand = 0; errand < 10; ++errand) RunErrand([done] { ++*done; });
  EXPECT_TRUE(RunUntil([&] { return *done == 10; }));
  release.set_value();
}

TEST_F(ThreadLimit, ACommandThatNeverHadAThreadStillWritesItsLog) {
  Reach();
  const auto lines = std::make_shared<std::atomic<int>>(0);
  LineWriter writer([lines](std::string_view) { return ++*lines > 0; });
  writer.Write("a line");
  EXPECT_TRUE(RunUntil([&] { return *lines == 1; }));
}

}  // namespace
}  // namespace tariff
