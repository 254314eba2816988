// What a write and a message cost on a link between nodes, and on the library's stream with the library's own
// work. Both ends share one thread and use mutual TLS over loopback, so nobody is woken and caches are warm.
// The far end answers at once. Under callgrind the counts of instructions repeat.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <ctime>
#include <filesystem>
#include <iostream>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "tariff/net/certificates.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/grpc_front.h"
#include "tariff/node/client.h"

namespace tariff {
namespace {

// Long enough for callgrind.
constexpr Duration kDeadline = std::chrono::seconds(10);
constexpr std::array<uint64_t, 10> kItems = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
constexpr std::array<double, 3> kFeatures = {3, 1, 1.2};
constexpr int kDepths = 25;

struct Flags {
  bool library = false;
  int batch = 16;
  int rounds = 20'000;
  size_t payload_bytes = 0;
};

// Sends a batch whenever the last has been answered.
class Rounds {
 public:
  Rounds(Loop& loop, const Flags& flags, std::function<void()> send)
      : loop_(loop), flags_(flags), send_(std::move(send)) {}

  void Begin() {
    began_ = std::clock();
    Next();
  }
  void OnAnswer(bool right) {
    wrong_ += right ? 0 : 1;
    if (--open_ == 0) Next();
  }
  int Report() const {
    const double round_us = static_cast<double>(std::clock() - began_) / flags_.rounds;
    std::cout << absl::StrFormat("%.2f µs a round of two writes, %.3f µs a request, %d wrong\n", round_us,
                                 round_us / flags_.batch, wrong_);
    return wrong_ == 0 ? 0 : 1;
  }

 private:
  void Next() {
    if (done_++ == flags_.rounds) return loop_.Stop();
    open_ = flags_.batch;
    for (int sent = 0; sent < flags_.batch; ++sent) send_();
  }

  Loop& loop_;
  const Flags& flags_;
  std::function<void()> send_;
  std::clock_t began_ = 0;
  int done_ = 0;
  int open_ = 0;
  int wrong_ = 0;
};

// Either end of a link, or a gateway.
class End final : public Role {
 public:
  End(Loop& loop, StreamOptions options) : board_(loop, FrameDialler(std::move(options))) {
    board_.Attach(*this);
  }

  Switchboard& board() { return board_; }
  std::function<void()> on_hello;
  std::function<void(const frame::Reply&)> on_reply;

 private:
  void OnOpen(Time /*now*/, LinkId link, const Credential& peer) override {
    if (peer.kind == Credential::Kind::kClient) return;
    wire::Message hello;
    hello.mutable_hello()->set_name(on_hello ? "near" : "far");
    board_.Send(link, std::move(hello));
  }

  void OnMessage(Time now, LinkId link, wire::Message&& message) override {
    if (on_hello) on_hello();
    if (!message.call().ping()) return;
    wire::Message pong;
    v1::RankResponse& response = *pong.mutable_response();
    response.set_tag(message.call().tag());
    response.set_received(received_);
    response.set_sent_us(Stamp(now));
    response.mutable_pulse()->set_serving(true);
    response.mutable_pulse()->set_deadline_us(kDeadline.count());
    board_.Send(link, std::move(pong));
  }

  void OnFrame(Time now, LinkId link, frame::Any frame) override {
    if (frame::Reply** reply = std::get_if<frame::Reply*>(&frame)) return on_reply(**reply);
    ++received_;
    if (frame::Work** work = std::get_if<frame::Work*>(&frame)) {
      reply_.id = (*work)->attempt.id;
      reply_.sent_at = now;
      reply_.received = received_;
      return board_.SendFrame(link, &reply_);
    }
    const frame::Call& call = *std::get<frame::Call*>(frame);
    response_.tag = call.attempt.id;
    response_.request_id = call.request.request_id;
    response_.sent_at = now;
    response_.received = received_;
    board_.SendFrame(link, &response_);
  }

  void Start(Time /*now*/) override {}
  void OnClose(Time /*now*/, LinkId /*link*/) override {}
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}
  Time NextWake() const override { return kNever; }
  void OnWake(Time /*now*/) override {}
  bool Serving() const override { return true; }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return true; }
  void Collect(MetricSink& /*sink*/) const override {}

  uint64_t received_ = 0;
  frame::Reply reply_{
      .outcome = {.answer = frame::Answer{
                      .depth = "400_large", .host = "r0/card/1", .items = frame::Packed<uint64_t>(kItems)}}};
  frame::Response response_{.outcome = reply_.outcome};
  Switchboard board_;
};

int PlayLink(const Flags& flags, const TlsPtr& tls) {
  Loop loop;
  const StreamOptions options{.tls = tls, .peers = {Credential::Kind::kRouter}};
  End near(loop, options);
  End far(loop, options);
  const std::unique_ptr<Listener> listener = ListenForFrames(far.board(), "127.0.0.1:0", options).value();
  const LinkId link = near.board().Dial(listener->address());
  const std::string payload(flags.payload_bytes, 'x');
  frame::Work work{
      .request = {.surface = "feed", .features = frame::Packed<double>(kFeatures), .payload = payload}};
  work.bid.gain.resize(kDepths);
  Rounds rounds(loop, flags, [&] {
    ++work.attempt.id;
    near.board().SendFrame(link, &work);
  });
  uint64_t answered = 0;
  near.on_hello = [&] { rounds.Begin(); };
  near.on_reply = [&](const frame::Reply& reply) { rounds.OnAnswer(reply.id == ++answered); };
  loop.Run();
  return rounds.Report();
}

int PlayLibrary(const Flags& flags, const TlsPtr& tls, const std::filesystem::path& certs) {
  Loop loop;
  loop.Batch({});
  End gateway(loop, {});
  const std::unique_ptr<GrpcFront> front = GrpcFront::Open(gateway.board(), "127.0.0.1:0", tls).value();
  const std::unique_ptr<LoopClient> client =
      LoopClient::Make(loop, {.gateways = {{front->address()}}, .certs = certs, .seed = 1}).value();
  v1::RankRequest request;
  request.set_surface("feed");
  request.mutable_features()->Add(kFeatures.begin(), kFeatures.end());
  if (flags.payload_bytes > 0) request.set_payload(std::string(flags.payload_bytes, 'x'));
  Rounds rounds(loop, flags, [&] {
    const uint64_t id = request.request_id() + 1;
    request.set_request_id(id);
    client->Rank(request, kNever, [&rounds, id](Time /*now*/, v1::RankResponse&& response) {
      rounds.OnAnswer(response.request_id() == id && response.answer().items_size() == std::ssize(kItems));
    });
  });
  Timer await(loop, [&](Time now) { client->Serving() ? rounds.Begin() : await.Set(now + FromMillis(1)); });
  await.Set(Now());
  loop.Run();
  return rounds.Report();
}

}  // namespace
}  // namespace tariff

int main(int argc, char** argv) {
  tariff::Flags flags;
  CLI::App app("The processor time of both ends of one connection");
  app.add_flag("--library", flags.library, "The client library and a gateway's front, in place of two nodes");
  app.add_option("--batch", flags.batch, "Requests in a write")->check(CLI::PositiveNumber);
  app.add_option("--rounds", flags.rounds, "Writes each way")->check(CLI::PositiveNumber);
  app.add_option("--payload-bytes", flags.payload_bytes, "Of each request");
  CLI11_PARSE(app, argc, argv);
  const std::filesystem::path certs =
      std::filesystem::temp_directory_path() / absl::StrCat("tariff-transport-", getpid());
  if (const auto made = tariff::MakeCertificates(certs, {}); !made.ok()) {
    std::cerr << made.status() << "\n";
    return 1;
  }
  const tariff::TlsPtr tls = tariff::Tls::Load(certs, "router").value();
  const int code = flags.library ? tariff::PlayLibrary(flags, tls, certs) : tariff::PlayLink(flags, tls);
  std::filesystem::remove_all(certs);
  return code;
}
