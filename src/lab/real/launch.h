#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/real/placement.h"

namespace tariff::lab {

struct FleetOptions {
  // Holds the first policy, logs, disks and ledgers.
  std::filesystem::path folder;
  // Made in `folder` if empty.
  std::filesystem::path certs;
  // Whether gateways take calls without TLS, which they do only on loopback.
  bool plaintext = false;
  bool ledgers = false;
  bool real_cpu = false;
  // How hosts call a ranker in another process: `stream` or `unary`. Empty for one of their own.
  std::string grpc_ranker;
  // A rival to run in Tariff's place, or empty.
  std::string allocator;
  // As `Parts::needs_cells`.
  bool list_cells = false;
  std::string log_level = "info";
};

// A fleet's files and command lines.
struct Launch {
  const Scenario& scenario;
  Layout layout;
  const Placement& placement;
  FleetOptions options;

  std::filesystem::path Policy() const { return options.folder / "policy.toml"; }
  std::filesystem::path Ledgers() const { return options.folder / "ledgers"; }
  std::filesystem::path Log(NodeId node) const { return File("logs", node).concat(".log"); }
  std::filesystem::path Ledger(NodeId node) const { return File("ledgers", node); }
  std::filesystem::path Disk(NodeId node) const { return File("disks", node); }
  std::filesystem::path OldDisk(NodeId node) const { return Disk(node).concat(".old"); }
  // What the node is told of Fennel's world: a host's speed, or a gateway's bias.
  std::filesystem::path World(NodeId node) const { return File("world", node).concat(".toml"); }

  // The node whose process runs this one.
  NodeId ProcessOf(NodeId node) const {
    return layout.nodes[node].kind == Node::Kind::kMatcher ? placement.sites[node].partner.value_or(node)
                                                           : node;
  }
  // The command that an operator would use. Only a store member's first differs from its later ones.
  std::vector<std::string> Command(NodeId id, bool first) const;
  // That of the gRPC ranker beside a host.
  std::vector<std::string> RankerCommand(NodeId host) const;

  std::filesystem::path File(std::string_view kind, NodeId node) const;
};

// This program.
std::filesystem::path TariffPath();

}  // namespace tariff::lab
