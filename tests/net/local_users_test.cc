#include "tariff/net/local_users.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <asio/io_context.hpp>

#include "tariff/net/endpoint.h"

namespace tariff {
namespace {

class PeerUserTest : public testing::Test {
 protected:
  PeerUserTest() {
    caller_.connect(port_.local_endpoint());
    port_.accept(accepted_);
  }

  asio::io_context io_;
  asio::ip::tcp::acceptor port_{io_, {asio::ip::address_v4::loopback(), 0}};
  asio::ip::tcp::socket caller_{io_};
  asio::ip::tcp::socket accepted_{io_};
};

TEST_F(PeerUserTest, IsTheMakerOfTheOtherSocket) {
  EXPECT_EQ(PeerUser(accepted_.native_handle()).value(), geteuid());
  caller_.shutdown(asio::socket_base::shutdown_send);
  EXPECT_EQ(PeerUser(accepted_.native_handle()).value(), geteuid());
}

// The kernel lists a closed socket as root's, and its request may still wait to be read.
TEST_F(PeerUserTest, IsNobodyOnceThatHasClosed) {
  caller_.send(asio::buffer("request"));
  caller_.close();
  EXPECT_TRUE(absl::IsNotFound(PeerUser(accepted_.native_handle()).status()));
}

}  // namespace
}  // namespace tariff
