#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "tariff/net/listener.h"

namespace tariff {

// Answers GET on a few fixed paths, one request a connection.
class HttpServer {
 public:
  struct Page {
    std::string content_type;
    std::string body;
    // Or else its status is 503.
    bool available = true;
  };
  // Runs on the loop, so it must be quick.
  using Handler = std::function<Page(Time now)>;

  explicit HttpServer(Loop& loop);
  ~HttpServer();

  void Get(const std::string& path, Handler handler) { pages_[path] = std::move(handler); }
  absl::Status Listen(const std::string& address, StreamOptions options, ListenLimits limits = {});
  // Only after Listen().
  std::string address() const { return listener_->address(); }

 private:
  class Exchange;

  Loop& loop_;
  std::map<std::string, Handler> pages_;
  absl::flat_hash_map<Exchange*, std::shared_ptr<Exchange>> exchanges_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tariff
