#pragma once

#include <filesystem>
#include <string>

#include "tariff/matcher/matcher.h"
#include "tariff/node/node.h"

namespace tariff {

struct MatcherOptions {
  MatcherConfig role;
  // HOST:PORT for hosts, gateways and the cell's other matcher.
  std::string listen;
  // Without a seat, all replicas may have one label.
  bool seated = false;
  // Where sampled decisions go, and the most that is kept of them; if empty, a few
  // of shadow mode's go to the log.
  std::filesystem::path decisions;
  size_t decisions_mb = 256;
  std::function<decltype(MakeMatcher)> make = MakeMatcher;
};

// A matcher that listens, and has yet to be started.
struct OpenedMatcher {
  std::unique_ptr<Role> role;
  // Where others reach it, unless its cell in the policy says otherwise.
  std::string address;
  std::unique_ptr<Listener> listener;
  // As in Node.
  std::function<void(MetricSink&)> collect;
};
absl::StatusOr<OpenedMatcher> OpenMatcher(Node& node, Switchboard& board, MatcherOptions options);

// Runs a matcher until it has drained. `node` has a router's credential.
absl::Status RunMatcher(Node& node, MatcherOptions options);

}  // namespace tariff
