#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "tariff/net/endpoint.h"

namespace tariff {

// Makes one connection. Like a stock client it tries every address of a name: the next one as soon as an
// attempt fails or has been silent for a moment, and the first to connect wins (RFC 8305). While all are
// silent it starts over every kRedialPeriod, and so it does for a while if they are unreachable. Only the
// winner is handed over, so only it costs a handshake.
class Connector {
 public:
  struct Options {
    // The source IP address; the system chooses if empty.
    std::string bind{};
    bool loopback_only = false;
  };
  // Runs once, later, unless the connector is dropped first. It may drop the connector.
  using Done = std::function<void(absl::StatusOr<Descriptor> socket)>;

  // `address` is HOST:PORT or unix:PATH.
  Connector(Loop& loop, const std::string& address, Options options, Done done);
  // For addresses that are known already.
  Connector(Loop& loop, std::vector<Endpoint> targets, Options options, Done done);

 private:
  using Attempt = std::list<std::unique_ptr<Watch>>::iterator;

  void OnSilence();
  void TryNext();
  absl::Status Try(const Endpoint& target);
  absl::Status TryPath(const std::string& path);
  absl::Status Connect(Descriptor socket, const sockaddr* target, socklen_t size);
  absl::Status Failed(int error);
  void OnWritable(Attempt attempt);

  Loop& loop_;
  const Options options_;
  const Done done_;
  std::vector<Endpoint> targets_;
  size_t tried_ = 0;
  std::list<std::unique_ptr<Watch>> attempts_;
  // The first, which is about the address that was preferred.
  absl::Status failure_;
  bool refused_ = false;
  bool unreachable_ = false;
  const Time began_ = Now();
  Timer next_{loop_, [this](Time) { OnSilence(); }};
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace tariff
