#include "tariff/net/connector.h"

#include <sys/un.h>

#include "net/harness.h"

namespace tariff {
namespace {

class ConnectorTest : public NetTest {
 protected:
  std::unique_ptr<Listener> Listen(const std::string& address) {
    // Connect() hangs up at once, after which no user could be told.
    const auto count = [this](auto /*stream*/) { ++accepted_; };
    return Listener::Open(loop_, address, {}, count, {.for_anyone = true}).value();
  }

  template <typename Target>
  absl::Status Connect(Target target) {
    std::optional<absl::Status> status;
    const Connector connector(loop_, target, {}, [&](auto socket) { status = socket.status(); });
    EXPECT_TRUE(RunUntil([&] { return status.has_value(); }));
    return status.value_or(absl::UnknownError(""));
  }

  static Endpoint At(const Listener& listener) { return Resolve(listener.address())->front(); }

  int accepted_ = 0;
};

TEST_F(ConnectorTest, PassesOverAddressesThatRefuseOrAreSilent) {
  const Endpoint refusing = At(*Listen("127.0.0.7:0"));
  // Once its queue is full, a listener drops further attempts without a word.
  Endpoint silent(asio::ip::address_v4::loopback(), 0);
  const Descriptor full(socket(AF_INET, SOCK_STREAM, 0));
  auto size = static_cast<socklen_t>(silent.size());
  ASSERT_EQ(bind(full.get(), silent.data(), size) | listen(full.get(), 0) |
                getsockname(full.get(), silent.data(), &size),
            0);
  ASSERT_TRUE(Connect(std::vector{silent}).ok());

  const auto live = Listen("127.0.0.8:0");
  EXPECT_TRUE(Connect(std::vector{refusing, silent, At(*live)}).ok());
  EXPECT_TRUE(RunUntil([&] { return accepted_ == 1; }));
  EXPECT_EQ(Connect(std::vector{refusing, refusing}).message(), "Connection refused");
}

// The kernel calls a multicast address unreachable, and sends nothing.
TEST_F(ConnectorTest, OnlyARefusalFailsAtOnce) {
  const Endpoint unreachable(asio::ip::make_address("224.0.0.1"), 9);
  const Time began = Now();
  EXPECT_EQ(Connect(std::vector{unreachable}).message(), "Network is unreachable");
  EXPECT_GT(Now() - began, std::chrono::seconds(1));
}

TEST_F(ConnectorTest, LocalhostStandsForBothFamilies) {
  auto only_v6 = Listener::Open(loop_, "[::1]:0", {}, [](auto /*stream*/) {});
  if (!only_v6.ok()) GTEST_SKIP() << only_v6.status();
  EXPECT_TRUE(Connect("LocalHost:" + std::to_string(At(**only_v6).port())).ok());
  const auto both = Listen("localhost:0");
  for (const std::string host : {"127.0.0.1:", "[::1]:"}) {
    EXPECT_TRUE(Connect(host + std::to_string(At(*both).port())).ok()) << host;
  }
}

TEST_F(ConnectorTest, DialsAUnixSocket) {
  const std::string path = folder_ / "socket";
  EXPECT_EQ(Connect("unix:" + path).message(), "No such file or directory");
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const Descriptor server(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(
      bind(server.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) | listen(server.get(), 9), 0);
  for (const std::string scheme : {"unix:", "unix://"}) {
    const RawPeer peer(loop_, scheme + path, {});
    EXPECT_TRUE(RunUntil([&] { return peer.ready || peer.ended; }) && peer.ready) << scheme;
  }
}

}  // namespace
}  // namespace tariff
