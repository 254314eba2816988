#include "tariff/net/arrival_marks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <string>
#include <vector>

namespace tariff {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

TEST(ArrivalMarks, APauseInALongBacklogIsNotItsEnd) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket sender(context);
  sender.connect(acceptor.local_endpoint());
  tcp::socket receiver = acceptor.accept();
  sender.non_blocking(true);
  const std::string bytes(1 << 10, 'x');
  for (asio::error_code full; !full;) sender.write_some(asio::buffer(bytes), full);
  receiver.set_option(tcp::socket::receive_buffer_size(4 << 10));
  receiver.wait(tcp::socket::wait_read);

  ArrivalMarks marks;
  Time now{1s};
  const auto stay_full = [&](Duration length) {
    marks.Mark(now, receiver.native_handle());
    marks.Mark(now += length, receiver.native_handle());
  };
  stay_full(10ms);
  EXPECT_TRUE(marks.OnEmpty(/*mid_record=*/true));
  stay_full(100ms);
  EXPECT_FALSE(marks.OnEmpty(/*mid_record=*/true));
  EXPECT_TRUE(marks.OnEmpty(/*mid_record=*/false));
  EXPECT_TRUE(marks.OnEmpty(/*mid_record=*/true));
}

// The levels are those of a real socket with 50 KB in it, which frees its memory only now and then.
TEST(ArrivalMarks, AStallLeavesASocketThatIsNeverEmptyNoOlderThanItsQueue) {
  constexpr uint64_t kRead = 10'000;
  constexpr size_t kQueuedReads = 5;
  for (size_t stall = 40; stall < 48; ++stall) {
    ArrivalMarks marks;
    Time now{1s};
    Time dated = now;
    std::vector<Time> sent(kQueuedReads, now);
    for (size_t at = 0; at < 150; ++at) {
      now += at == stall ? 100ms : 1ms;
      marks.Mark(now, {kQueuedReads * kRead, (kQueuedReads + at % 8) * kRead, 128 << 10});
      dated = std::max(dated, marks.OnRead(kRead));
      sent.push_back(now);
      ASSERT_LE(dated, sent[at]);
      ASSERT_GE(dated, sent[at - std::min(at, 6 * kQueuedReads)]) << stall << " " << at;
    }
  }
}

}  // namespace
}  // namespace tariff
