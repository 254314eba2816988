#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace tariff {

// How a process reaches the store.
struct StoreAccess {
  // HOST:PORT of every member.
  std::vector<std::string> members;
  // Holds store-ca.crt, store-client.crt and store-client.key.
  std::filesystem::path certs;
  // The source address of connections, or empty for the system's choice.
  std::string bind;
  // If set, the members are an etcd that others run, without guards, and every key starts with this.
  std::string prefix = {};
};

// Names the first address or file that cannot work.
absl::Status Validate(const StoreAccess& access);

namespace store {

// A member takes three ports in a row, and is known by the first.
enum class Port { kClient, kPeer, kGuard };

absl::Status CheckCredential(const std::filesystem::path& certs, const std::string& name);

// `member` must be valid.
std::string AddressOf(const std::string& member, Port port);
std::string UrlOf(const std::string& member, Port port);

}  // namespace store
}  // namespace tariff
