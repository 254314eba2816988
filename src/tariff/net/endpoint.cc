#include "tariff/net/endpoint.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <map>
#include <mutex>

#include "tariff/net/errands.h"

namespace tariff {
namespace {

// Those who wait for the look-ups that are under way, by address.
class Lookups {
 public:
  struct Waiter {
    std::weak_ptr<void> wanted;
    std::function<void(const Endpoints&)> tell;
  };

  void Join(const std::string& address, Waiter waiter) {
    std::unique_lock lock(mutex_);
    const auto [entry, is_new] = waiting_.try_emplace(address);
    std::erase_if(entry->second, [](const Waiter& other) { return other.wanted.expired(); });
    entry->second.push_back(std::move(waiter));
    lock.unlock();
    if (is_new) RunErrand([this, address] { Tell(address, Resolve(address)); });
  }

 private:
  void Tell(const std::string& address, const Endpoints& found) {
    const std::lock_guard lock(mutex_);
    const auto entry = waiting_.extract(address);
    for (const Waiter& waiter : entry.mapped()) waiter.tell(found);
  }

  std::mutex mutex_;
  std::map<std::string, std::vector<Waiter>> waiting_;
};

}  // namespace

bool NeedsLookUp(std::string_view address) {
  const absl::StatusOr<HostPort> parsed = ParseAddress(address);
  return parsed.ok() && !IsIpAddress(parsed->host) && !IsLoopback(address);
}

Endpoints Resolve(std::string_view address) {
  const absl::StatusOr<HostPort> parsed = ParseAddress(address);
  if (!parsed.ok()) return parsed.status();
  const auto& [host, port] = *parsed;
  if (IsIpAddress(host)) return std::vector{Endpoint(asio::ip::make_address(host), port)};
  // RFC 6761: whatever /etc/hosts lists, and without asking a name server.
  if (IsLoopback(address)) {
    return std::vector{Endpoint(asio::ip::address_v4::loopback(), port),
                       Endpoint(asio::ip::address_v6::loopback(), port)};
  }
  asio::io_context context;
  std::error_code error;
  std::vector<Endpoint> found;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(
           host, std::to_string(port), asio::ip::tcp::resolver::flags{}, error)) {
    if (std::ranges::count(found, entry.endpoint()) == 0) found.push_back(entry.endpoint());
  }
  if (error) return absl::UnavailableError("cannot resolve " + host + ": " + error.message());
  std::ranges::stable_partition(found, [](const Endpoint& one) { return one.address().is_v4(); });
  return found;
}

void ResolveLater(Loop& loop, const std::string& address, const std::weak_ptr<void>& wanted,
                  std::function<void(const Endpoints&)> done) {
  const auto tell = [post = loop.Poster(), wanted, done = std::move(done)](const Endpoints& found) {
    post([wanted, done, found] {
      if (!wanted.expired()) done(found);
    });
  };
  if (!NeedsLookUp(address)) return tell(Resolve(address));
  // Never destroyed, so that a silent name server cannot hold up the exit.
  static auto* const lookups = new Lookups;
  lookups->Join(address, {wanted, tell});
}

void SetSocketOption(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

std::string LastError() { return std::generic_category().message(errno); }

}  // namespace tariff
