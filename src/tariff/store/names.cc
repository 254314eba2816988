#include "tariff/store/names.h"

#include <map>
#include <mutex>

#include "tariff/net/errands.h"

namespace tariff::store {
namespace {

constexpr Duration kFresh = std::chrono::seconds(2);

struct Name {
  std::optional<Endpoints> addresses;
  Time look_up_at = kLongAgo;
};

struct Names {
  std::mutex mutex;
  std::map<std::string, Name> by_host;
};

}  // namespace

std::optional<Endpoints> LastAddresses(const std::string& host) {
  // It outlives main(), as a look-up may.
  static auto* const names = new Names;
  std::unique_lock lock(names->mutex);
  Name& name = names->by_host[host];
  if (Now() < name.look_up_at) return name.addresses;
  name.look_up_at = kNever;
  lock.unlock();
  RunErrand([&name, host] {
    Endpoints found = Resolve(FormatAddress({host, 1}));
    const std::lock_guard relock(names->mutex);
    if (found.ok() || !name.addresses || !name.addresses->ok()) name.addresses = std::move(found);
    name.look_up_at = Now() + kFresh;
  });
  lock.lock();
  return name.addresses;
}

}  // namespace tariff::store
