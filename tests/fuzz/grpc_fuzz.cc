// A gateway's side of a gRPC connection, fed whatever a caller may send after the HTTP/2 preface.

#include <cstdlib>

#include "tariff/net/grpc_connection.h"
#include "tariff/net/grpc_front.h"

namespace tariff {
namespace {

class FedStream final : public Stream {
 public:
  explicit FedStream(Handler*& handler) : handler_(handler) {}
  ~FedStream() override { handler_ = nullptr; }
  void Start(Handler& handler) override { handler_ = &handler; }
  std::string& Output() override { return output_; }
  void Write(std::string_view /*bytes*/) override {}
  void WriteBeside(std::string_view /*bytes*/) override {}
  void ReadBeside(size_t /*size*/, std::string& /*into*/) override {}
  size_t Unsent() const override { return 0; }
  float Loss() const override { return 0; }
  bool Blocked() const override { return false; }
  bool Sated() const override { return false; }
  void Finish() override {}
  Time arrived() const override { return Now(); }
  const std::string& address() const override { return address_; }
  bool secure() const override { return false; }

 private:
  Handler*& handler_;
  std::string output_;
  std::string address_ = "caller";
};

// Answers, closes or keeps each call, by its request's id.
class Echo final : public Role {
 public:
  explicit Echo(Network& network) : network_(network) {}
  void Start(Time /*now*/) override {}
  void OnOpen(Time /*now*/, LinkId /*link*/, const Credential& /*peer*/) override {}
  void OnClose(Time /*now*/, LinkId /*link*/) override {}
  void OnMessage(Time /*now*/, LinkId link, wire::Message&& message) override {
    const uint64_t id = message.call().request_id();
    message.mutable_response()->set_request_id(id);
    if (id % 3 == 0) network_.Send(link, std::move(message));
    if (id % 3 == 1) network_.Close(link);
  }
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}
  Time NextWake() const override { return kNever; }
  void OnWake(Time /*now*/) override {}
  bool Serving() const override { return true; }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return true; }
  void Collect(MetricSink& /*sink*/) const override {}

 private:
  Network& network_;
};

// The preface, settings, and headers that open a call to `method` on stream 1.
std::string Opening(std::string_view method) {
  using std::string_literals::operator""s;
  // In HPACK: POST, http, the authority, the path and the content type.
  const std::string fields = "\x83\x86\x01\x01x\x04"s + static_cast<char>(method.size()) +
                             std::string(method) + "\x0f\x10\x10" + "application/grpc";
  return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0"s + static_cast<char>(fields.size()) +
         "\x01\x04\0\0\0\x01"s + fields;
}

void Fuzz(uint8_t choice, std::string_view bytes) {
  constexpr std::array<std::string_view, 4> kMethods = {
      "/tariff.v1.Ranking/Rank", "/tariff.v1.Ranking/RankStream", "/grpc.health.v1.Health/Watch",
      "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"};
  Loop loop;
  Switchboard board(loop, nullptr);
  Echo echo(board);
  board.Attach(echo);
  Stream::Handler* handler = nullptr;
  GrpcFront front(board, 4);
  front.Accept(std::make_unique<FedStream>(handler));
  handler->OnReady(Now(), {});
  handler->OnBytes(Now(), Opening(kMethods[choice % 4]));
  if (front.buffered() == 0) std::abort();
  const size_t piece = 1 + choice / 4 * 8;
  for (size_t at = 0; at < bytes.size() && handler != nullptr; at += piece) {
    handler->OnBytes(Now(), bytes.substr(at, piece));
    if (handler != nullptr) handler->OnFlush(Now());
  }
  if (handler != nullptr) handler->OnEnd(Now(), "");
  if (board.size() != 0 || front.buffered() != 0) std::abort();
  board.Detach();
}

}  // namespace
}  // namespace tariff

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer quiet;
  if (size > 0) tariff::Fuzz(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
