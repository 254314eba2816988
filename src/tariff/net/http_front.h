#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/net/listener.h"
#include "tariff/net/request_memory.h"
#include "tariff/net/switchboard.h"

namespace tariff {

class HttpLink;
struct HttpLinkContext;

struct HttpFrontOptions {
  // With it, callers need a client's or an operator's credential.
  TlsPtr tls{};
  // Without that, plain HTTP is taken from these networks, such as 10.0.0.0/8. If there are none, the address
  // must be loopback, and callers must be root, this process's user or among `local_users`.
  std::vector<std::string> networks{};
  LocalUsers local_users{};
  // Half is for connections, and half for bodies on their way in or out.
  size_t memory_mb = 0;
  // For each front, to convert long JSON.
  int json_threads = 1;
  // For a request to arrive from its first byte on, and for a response to be read.
  Duration transfer_timeout = std::chrono::seconds(10);
  // Longer than nginx keeps an idle connection, so that it is the one to close.
  Duration idle_timeout = std::chrono::seconds(75);
  // What the fronts of a process's threads hold together.
  SharedSum::Total held = SharedSum::NewTotal();
};

// Serves HTTP/1 callers for the role on a switchboard.
class HttpFront {
 public:
  static absl::StatusOr<std::unique_ptr<HttpFront>> Open(Switchboard& board, const std::string& address,
                                                         const HttpFrontOptions& options);
  // One for another thread. Its listener takes the sockets that are dealt to it.
  HttpFront(Switchboard& board, HttpFrontOptions options);
  ~HttpFront();

  const HttpFrontOptions& options() const { return options_; }
  // Null from soon after it begins to drain.
  Listener* listener() { return listener_.get(); }

  // Tells clients, with their next responses, to make a new connection.
  void SendAway();
  // Sends clients away. After a notice it stops listening, and closes the connections that stay idle.
  void Drain();
  // For when the role owes no response. Refuses the requests that are still arriving, and says whether all
  // that was written has arrived.
  bool WindUp();
  void Collect(MetricSink& sink) const;
  size_t connections() const { return links_.size(); }

 private:
  void Accept(std::unique_ptr<Stream> stream);
  // A copy, since a link that ends leaves the table.
  std::vector<std::shared_ptr<HttpLink>> Links() const;
  void CloseIdle(Time now);

  Switchboard& board_;
  const HttpFrontOptions options_;
  RequestMemory memory_;
  const std::unique_ptr<HttpLinkContext> context_;
  absl::flat_hash_map<HttpLink*, std::shared_ptr<HttpLink>> links_;
  std::unique_ptr<Listener> listener_;
  bool draining_ = false;
  Timer stop_listening_{board_.loop(), [this](Time /*now*/) { listener_.reset(); }};
  Timer close_idle_{board_.loop(), [this](Time now) { CloseIdle(now); }};
};

}  // namespace tariff
