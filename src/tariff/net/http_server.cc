#include "tariff/net/http_server.h"

#include "tariff/net/http_message.h"

namespace tariff {
namespace {

constexpr size_t kMaxRequestBytes = 16 << 10;
constexpr size_t kMaxConnections = 64;
constexpr Duration kExchangeTimeout = std::chrono::seconds(10);

}  // namespace

class HttpServer::Exchange final : Stream::Handler {
 public:
  Exchange(HttpServer& server, std::unique_ptr<Stream> stream) : server_(server), stream_(std::move(stream)) {
    timeout_.Set(Now() + kExchangeTimeout);
    stream_->Start(*this);
  }

 private:
  void OnReady(Time /*now*/, const Credential& /*peer*/) override {}

  void OnBytes(Time now, std::string_view bytes) override {
    if (answered_) return;
    read_ += bytes.size();
    if (read_ > kMaxRequestBytes) return Refuse(413);
    const absl::StatusOr<bool> whole = reader_.ReadHead(bytes);
    if (!whole.ok()) return Refuse(HttpStatusOf(whole.status()));
    if (!*whole) return;
    const HttpHead& head = reader_.head();
    if (head.method != "GET") return Refuse(405);
    const auto page = server_.pages_.find(std::string(head.target.substr(0, head.target.find('?'))));
    if (page == server_.pages_.end()) return Refuse(404);
    const Page made = page->second(now);
    Answer(made.available ? 200 : 503, made);
  }

  void Refuse(int status) { Answer(status, {"text/plain", std::string(ReasonOf(status)) + "\n"}); }

  void Answer(int status, const Page& page) {
    answered_ = true;
    stream_->Output() += LastResponse(status, page.content_type, page.body);
    stream_->Finish();
  }

  void OnEnd(Time /*now*/, std::string_view /*why*/) override { server_.exchanges_.erase(this); }

  HttpServer& server_;
  std::unique_ptr<Stream> stream_;
  Timer timeout_{server_.loop_, [this](Time now) { OnEnd(now, ""); }};
  HttpReader reader_{HttpReader::Kind::kRequests};
  size_t read_ = 0;
  bool answered_ = false;
};

HttpServer::HttpServer(Loop& loop) : loop_(loop) {}
HttpServer::~HttpServer() = default;

absl::Status HttpServer::Listen(const std::string& address, StreamOptions options, ListenLimits limits) {
  options.protocol = "http/1.1";
  const auto accept = [this](std::unique_ptr<Stream> stream) {
    const auto exchange = std::make_shared<Exchange>(*this, std::move(stream));
    exchanges_.emplace(exchange.get(), exchange);
  };
  limits.connections = kMaxConnections;
  limits.refusal = Forbidden;
  auto listener = Listener::Open(loop_, address, std::move(options), accept, std::move(limits));
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

}  // namespace tariff
