#include "tariff/net/arrival_marks.h"

#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <string>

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

}  // namespace
}  // namespace tariff
