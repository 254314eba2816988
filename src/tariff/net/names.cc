#include "tariff/net/names.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>

#include "absl/functional/function_ref.h"

namespace tariff {
namespace {

constexpr Duration kLeastPause = std::chrono::seconds(1);
// A name that was stale for a time is followed within this part of that time more. A day costs 29 look-ups.
constexpr int kBackOffPart = 2;
// A pod's name is gone for as long as the pod is, and then it is needed at once.
constexpr Duration kLongestUnconfirmed = std::chrono::seconds(5);

// What outlasts a connection to a name.
struct Past {
  std::optional<Endpoint> reached;
  // The age goes on after a move. Otherwise a name server that rotates its answers would end a sound
  // connection every second.
  std::optional<Time> watched_since;
};

void WithPast(const std::string& address, absl::FunctionRef<void(Past&)> use) {
  // Never destroyed, since a library's loop may outlast main().
  static auto* const pasts = new std::map<std::string, Past>;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  use((*pasts)[address]);
}

}  // namespace

void StartAfter(const Endpoint& last, std::vector<Endpoint>& addresses) {
  // Name servers shuffle their answers, and every address must come up.
  std::sort(addresses.begin(), addresses.end());
  std::rotate(addresses.begin(), std::upper_bound(addresses.begin(), addresses.end(), last), addresses.end());
}

bool HasMoved(const Endpoints& found, const Endpoint& reached) {
  return found.ok() && std::ranges::count(*found, reached) == 0;
}

std::vector<Endpoint> InTurn(const std::string& address, std::vector<Endpoint> found) {
  if (!NeedsLookUp(address)) return found;
  WithPast(address, [&](Past& past) {
    if (past.reached) StartAfter(*past.reached, found);
  });
  return found;
}

NameWatch::NameWatch(Loop& loop, std::string address, const Endpoint& reached, std::function<void()> on_moved)
    : loop_(loop),
      address_(std::move(address)),
      reached_(reached),
      on_moved_(std::move(on_moved)),
      look_(loop, [this](Time) {
        ResolveLater(loop_, address_, alive_, [this](const Endpoints& found) { OnFound(found); });
      }) {
  WithPast(address_, [&](Past& past) {
    since_ = past.watched_since.value_or(Now());
    past = {.reached = reached_, .watched_since = std::nullopt};
  });
  LookLater(/*confirmed=*/true);
}

void NameWatch::LookLater(bool confirmed) {
  const Time now = Now();
  const Duration pause = std::max(kLeastPause, (now - since_) / kBackOffPart);
  look_.Set(now + (confirmed ? pause : std::min(pause, kLongestUnconfirmed)));
}

void NameWatch::OnFound(const Endpoints& found) {
  if (!HasMoved(found, reached_)) return LookLater(found.ok());
  WithPast(address_, [&](Past& past) { past.watched_since = since_; });
  const std::function<void()> on_moved = on_moved_;
  on_moved();
}

}  // namespace tariff
