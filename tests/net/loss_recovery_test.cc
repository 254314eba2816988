// A socket filter drops what arrives, as a bad path does.
#include "tariff/net/loss_recovery.h"

#include <linux/filter.h>

#include <array>

#include "net/harness.h"

namespace tariff {
namespace {

void DropInput(const Descriptor& socket, bool drop) {
  std::array code = {sock_filter{BPF_RET | BPF_K, 0, 0, drop ? 0 : UINT32_MAX}};
  const sock_fprog program{code.size(), code.data()};
  ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

class LossRecoveryTest : public NetTest {
 protected:
  void Connect(bool replaceable) {
    Endpoint at(asio::ip::address_v4::loopback(), 0);
    auto size = static_cast<socklen_t>(at.size());
    ASSERT_EQ(bind(port_.get(), at.data(), size) | listen(port_.get(), 64) |
                  getsockname(port_.get(), at.data(), &size),
              0);
    near_.emplace(loop_, "127.0.0.1:" + std::to_string(at.port()), StreamOptions{.replaceable = replaceable});
    ASSERT_TRUE(RunUntil([&] { return near_->ready; }));
    far_ = Descriptor(accept(port_.get(), nullptr, nullptr));
  }
  void Cut(bool cut) {
    DropInput(port_, cut);
    DropInput(far_, cut);
  }
  // Keeps sending until `done`.
  bool SendUntil(const std::function<bool()>& done) {
    return RunUntil([&] {
      if (!near_->ended) near_->stream->Output() += "x";
      return done();
    });
  }
  void SendFor(Duration length) {
    SendUntil([until = Now() + length] { return Now() >= until; });
  }

  // Long enough that TCP's next try is seconds away, on any kernel.
  static constexpr Duration kLongCut = 3600ms;
  const Descriptor port_{socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor far_;
  std::optional<RawPeer> near_;
};

TEST_F(LossRecoveryTest, ALinkIsGivenUpOnceItsCutHasHealedAndItsPeerIsTold) {
  Connect(true);
  Cut(true);
  SendFor(kLongCut);
  EXPECT_FALSE(near_->ended);
  Cut(false);
  ASSERT_TRUE(SendUntil([&] { return near_->ended.has_value(); }));
  char byte = 0;
  EXPECT_EQ(recv(far_.get(), &byte, 1, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

TEST_F(LossRecoveryTest, AConnectionThatNobodyWouldReplaceWaitsForTcp) {
  Connect(false);
  Cut(true);
  SendFor(800ms);
  Cut(false);
  char byte = 0;
  EXPECT_TRUE(SendUntil([&] { return recv(far_.get(), &byte, 1, MSG_DONTWAIT) == 1; }));
  EXPECT_FALSE(near_->ended);
}

TEST_F(LossRecoveryTest, APeerThatStopsReadingKeepsItsLink) {
  Connect(true);
  near_->stream->Output() += std::string(16 << 20, 'x');
  SendFor(1500ms);
  EXPECT_TRUE(near_->stream->Blocked());
  EXPECT_FALSE(near_->ended);
}

TEST_F(LossRecoveryTest, ALinkIsLossyUntilItsLossesEnd) {
  Connect(false);
  EXPECT_EQ(near_->stream->Loss(), 0);
  Cut(true);
  EXPECT_TRUE(SendUntil([&] { return near_->stream->Loss() >= 0.01; }));
  Cut(false);
  EXPECT_TRUE(SendUntil([&] { return near_->stream->Loss() == 0; }));
}

}  // namespace
}  // namespace tariff
