#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/net/http_server.h"
#include "tariff/net/loop.h"
#include "tariff/net/probe_pages.h"
#include "tariff/net/switchboard.h"

namespace tariff {

class Scrape;

// What every daemon needs.
struct NodeOptions {
  // The folder that `tariff certs` made, or the part of it that this role needs.
  std::filesystem::path certs;
  // The source IP address of outbound connections; the system chooses if empty.
  std::string bind;
  // HOST:PORT of /metrics and other pages; none if empty. Beyond loopback it takes mutual TLS.
  std::string http;
  std::string log_level = "info";
  // Drawn at random if 0.
  uint64_t seed = 0;
  // See Loop::Batch. By default it follows the policy's deadline.
  std::optional<int64_t> batch_us;
  // HOST:PORT of /live and /ready, in plain HTTP; none if empty.
  std::string probes = {};
  // Who may use its plaintext ports, besides root and its own user. Each is a name or a number.
  std::vector<std::string> local_users = {};
  std::string local_group = {};
  // For one of several nodes in a process, whose owner has called SetUpProcess: these take the place of the
  // signal to drain, and of printing `ready`.
  std::stop_token stop = {};
  std::function<void()> on_ready = {};
};

// Readies the log, the limits and the signals.
void SetUpProcess(const std::string& log_level);

// A process that runs a role: its loop, links, metrics and signals.
class Node {
 public:
  static absl::StatusOr<std::unique_ptr<Node>> Make(const NodeOptions& options, Credential::Kind kind);

  Loop& loop() { return loop_; }
  Switchboard& network() { return network_; }
  HttpServer& http() { return http_; }
  const TlsPtr& tls() const { return tls_; }
  const LocalUsers& local_users() const { return local_users_; }
  uint64_t seed() const { return seed_; }

  // Links like this node's, for another thread's loop. Any thread may call it.
  std::unique_ptr<Switchboard> NetworkOn(Loop& loop);

  // Announces when this credential ends, as it does for its own.
  void Follow(TlsPtr credential) { credentials_.push_back(std::move(credential)); }

  // Accepts links from these kinds of peer.
  absl::Status Listen(const std::string& address, std::vector<Credential::Kind> peers);
  // The same for any board on its loop, until the listener goes.
  absl::StatusOr<std::unique_ptr<Listener>> ListenOn(Switchboard& board, const std::string& address,
                                                     std::vector<Credential::Kind> peers) const;

  // Starts the role, and prints `ready` when it first serves. On SIGTERM or SIGINT it drains the role, and
  // returns once that is done, or ten seconds after its last request was due, or on a second signal. Also
  // returns on loop().Stop().
  void Run(Role& role);

  // Another role that Run starts, drains and stops, on a board of its own.
  struct Second {
    Switchboard* board = nullptr;
    Role* role = nullptr;
    // Its gauges have this as their label `role`.
    std::string name;
    // As below.
    std::function<void(MetricSink&)> collect;
  };
  std::optional<Second> second;

  // Figures to export besides the role's.
  std::function<void(MetricSink&)> collect;
  // Adds those of other threads, last.
  std::function<void(Scrape&)> merge_threads;
  // Called when the drain starts.
  std::function<void()> on_drain;
  // Called once the role is drained, and again until it returns true.
  std::function<bool()> wind_up;

 private:
  Node(const NodeOptions& options, Credential::Kind kind, TlsPtr tls);

  Loop loop_;
  TlsPtr tls_;
  std::vector<TlsPtr> credentials_;
  LocalUsers local_users_;
  uint64_t seed_;
  const std::optional<int64_t> batch_us_;
  const std::stop_token stop_;
  const std::function<void()> on_ready_;
  const StreamOptions dialling_;
  Switchboard network_;
  HttpServer http_;
  // While it runs and has not been told to stop.
  const Role* running_ = nullptr;
  ProbePages probes_{loop_, [this] { return running_ != nullptr && running_->Serving(); }};
  std::unique_ptr<Listener> listener_;
};

}  // namespace tariff
