#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/net/certificates.h"
#include "tariff/net/listener.h"
#include "tariff/net/switchboard.h"

namespace tariff {

using Kind = Credential::Kind;
using std::chrono_literals::operator""ms;

// Remembers what it is told.
struct Recorder : Role {
  void Start(Time /*now*/) override {}
  void OnOpen(Time now, LinkId link, const Credential& peer) override {
    Saw(now);
    opened.push_back(link);
    peers.push_back(peer);
  }
  void OnClose(Time now, LinkId link) override {
    Saw(now);
    closed.push_back(link);
  }
  void OnMessage(Time now, LinkId link, wire::Message&& message) override {
    Saw(now);
    messages.push_back(message);
    if (on_message) on_message(link, message);
  }
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr snapshot) override { states.push_back(snapshot); }
  Time NextWake() const override { return wake_at; }
  void OnWake(Time now) override {
    Saw(now);
    EXPECT_GE(now, wake_at);
    wake_at = kNever;
    messages_at_wake.push_back(messages.size());
  }
  bool Serving() const override { return serving; }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return true; }
  Duration LongestRequest() const override { return longest_request; }
  void CountRefusals(v1::Refusal::Reason /*reason*/, uint32_t count) override { unseen_refusals += count; }
  void Collect(MetricSink& /*sink*/) const override {}

  void Saw(Time now) { EXPECT_GE(now, std::exchange(latest, now)); }

  std::function<void(LinkId, const wire::Message&)> on_message;
  std::vector<LinkId> opened, closed;
  std::vector<Credential> peers;
  std::vector<wire::Message> messages;
  std::vector<SnapshotPtr> states;
  std::vector<size_t> messages_at_wake;
  Time wake_at = kNever;
  Time latest = kLongAgo;
  uint32_t unseen_refusals = 0;
  bool serving = true;
  Duration longest_request{};
};

// A role on its switchboard.
struct End : Recorder {
  End(Loop& loop, Switchboard::Dialler dialler) : board(loop, std::move(dialler)) { board.Attach(*this); }
  Switchboard board;
};

// Sends bytes once connected, and keeps what comes back.
struct RawPeer : Stream::Handler {
  RawPeer(Loop& loop, const std::string& address, const StreamOptions& options, std::string bytes = "")
      : stream(Stream::Dial(loop, address, options)), greeting(std::move(bytes)) {
    stream->Start(*this);
  }
  void OnReady(Time /*now*/, const Credential& /*peer*/) override {
    ready = true;
    stream->Output() += greeting;
  }
  void OnBytes(Time /*now*/, std::string_view bytes) override { heard += bytes; }
  void OnEnd(Time /*now*/, std::string_view why) override { ended = why; }

  std::unique_ptr<Stream> stream;
  std::string greeting, heard;
  bool ready = false;
  std::optional<std::string> ended;
};

class NetTest : public testing::Test {
 protected:
  NetTest() { EXPECT_TRUE(MakeCertificates(folder_, {.operators = {"ann"}, .hosts = {}}).ok()); }
  ~NetTest() override { std::filesystem::remove_all(folder_); }

  TlsPtr As(std::string_view name) const { return Tls::Load(folder_, name).value(); }

  void OpenSsl(const std::string& words) const {
    ASSERT_EQ(
        std::system(absl::StrCat("cd ", folder_.string(), " && openssl ", words, " 2>/dev/null").c_str()), 0);
  }

  void Issue(const std::string& name, const std::string& signer, int days, bool authority = false) const {
    OpenSsl(
        absl::StrCat("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ", name,
                     ".key -out ", name, ".crt -subj /OU=", name, "/CN=", days, " -days ", days,
                     " -addext basicConstraints=CA:", authority ? "TRUE" : "FALSE",
                     signer.empty() ? "" : absl::StrCat(" -CA ", signer, ".crt -CAkey ", signer, ".key")));
  }

  void Append(const std::string& to, const std::string& from) const {
    std::ofstream(folder_ / to, std::ios::app) << std::ifstream(folder_ / from).rdbuf();
  }

  // Runs the loop until `done`, and says whether that came about.
  bool RunUntil(const std::function<bool()>& done) {
    const Time limit = Now() + std::chrono::seconds(60);
    Timer check(loop_, [&](Time now) { done() || now > limit ? loop_.Stop() : check.Set(now + 1ms); });
    check.Set(Now());
    loop_.Run();
    return done();
  }

  const std::filesystem::path folder_ = testing::TempDir() + "tariff-net-" + std::to_string(getpid());
  Loop loop_;
};

}  // namespace tariff
