#include "tariff/net/http_server.h"

#include <http_parser.h>

#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

constexpr size_t kMaxRequestBytes = 16 << 10;
constexpr size_t kMaxConnections = 64;
constexpr Duration kExchangeTimeout = std::chrono::seconds(10);

std::string Response(http_status status, const HttpServer::Page& page) {
  return absl::StrCat(
      "HTTP/1.1 ", static_cast<int>(status), " ", http_status_str(status),
      "\r\nContent-Type: ", page.content_type, "\r\nContent-Length: ", page.body.size(),
      "\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n",
      page.body);
}

}  // namespace

class HttpServer::Exchange final : Stream::Handler {
 public:
  Exchange(HttpServer& server, std::unique_ptr<Stream> stream) : server_(server), stream_(std::move(stream)) {
    http_parser_init(&parser_, HTTP_REQUEST);
    parser_.data = this;
    timeout_.Set(Now() + kExchangeTimeout);
    stream_->Start(*this);
  }

 private:
  static Exchange& Of(http_parser* parser) { return *static_cast<Exchange*>(parser->data); }

  void OnReady(Time /*now*/, const Credential& /*peer*/) override {}

  void OnBytes(Time now, std::string_view bytes) override {
    if (answered_) return;
    http_parser_settings settings{};
    settings.on_url = [](http_parser* parser, const char* piece, size_t size) {
      Of(parser).target_.append(piece, size);
      return 0;
    };
    settings.on_message_complete = [](http_parser* parser) {
      Of(parser).complete_ = true;
      return 1;
    };
    read_ += bytes.size();
    if (read_ > kMaxRequestBytes) return Refuse(HTTP_STATUS_PAYLOAD_TOO_LARGE);
    http_parser_execute(&parser_, &settings, bytes.data(), bytes.size());
    if (!complete_) {
      if (parser_.http_errno != HPE_OK) Refuse(HTTP_STATUS_BAD_REQUEST);
      return;
    }
    if (parser_.method != HTTP_GET) return Refuse(HTTP_STATUS_METHOD_NOT_ALLOWED);
    const auto page = server_.pages_.find(target_.substr(0, target_.find('?')));
    if (page == server_.pages_.end()) return Refuse(HTTP_STATUS_NOT_FOUND);
    const Page made = page->second(now);
    Answer(made.available ? HTTP_STATUS_OK : HTTP_STATUS_SERVICE_UNAVAILABLE, made);
  }

  void Refuse(http_status status) {
    Answer(status, {"text/plain", absl::StrCat(http_status_str(status), "\n")});
  }

  void Answer(http_status status, const Page& page) {
    answered_ = true;
    stream_->Output() += Response(status, page);
    stream_->Finish();
  }

  void OnEnd(Time /*now*/, std::string_view /*why*/) override { server_.exchanges_.erase(this); }

  HttpServer& server_;
  std::unique_ptr<Stream> stream_;
  Timer timeout_{server_.loop_, [this](Time now) { OnEnd(now, ""); }};
  http_parser parser_{};
  std::string target_;
  size_t read_ = 0;
  bool complete_ = false;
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
  limits.refusal = [](const std::string& why) {
    return Response(HTTP_STATUS_FORBIDDEN, {"text/plain", why + "\n"});
  };
  auto listener = Listener::Open(loop_, address, std::move(options), accept, std::move(limits));
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

}  // namespace tariff
