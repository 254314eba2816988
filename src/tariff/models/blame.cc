#include "tariff/models/blame.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <thread>

#include "absl/strings/str_cat.h"
#include "tariff/disk/descriptor.h"
#include "tariff/models/made_up.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

// The first may land in a batch with a bad request's call that was already on its way.
constexpr int kRetriesAtAServer = 3;
constexpr Duration kLongestWait = FromMillis(250);
constexpr Duration kWaitStep = FromMillis(1);

// The calls of a failed batch would be retried together, and be batched again. So the lanes of all hosts that
// share a server retry in turn. Their lock is an abstract socket's name, which has the same reach as a
// loopback address, and is freed if its holder dies.
sockaddr_un LockOf(const std::string& server) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  absl::StrCat("tariff-retry ", server).copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  return address;
}

bool AwaitLock(const Descriptor& lock, const std::string& server, Time until) {
  const sockaddr_un address = LockOf(server);
  while (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
         errno == EADDRINUSE) {
    if (Now() >= until) return false;
    std::this_thread::sleep_for(kWaitStep);
  }
  return true;
}

absl::Status ModelsFault(const absl::Status& failure) { return absl::InternalError(failure.message()); }

}  // namespace

bool RetriesUnderWay(const std::string& server) {
  const Descriptor asking(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_un address = LockOf(server);
  return connect(asking.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

absl::Status RetryOrBlame(const Checked& model, const Rows& rows, const absl::Status& failure, Slice& slice) {
  const Mapping& mapping = model.mapping;
  const std::string& server = mapping.spec().server;
  const Descriptor lock(server.empty() ? -1 : socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const Time asked = Now();
  const bool in_turn = server.empty() || AwaitLock(lock, server, std::min(slice.due, asked + kLongestWait));
  slice.waited += Now() - asked;

  bool same_text = true;
  for (int retry = 0; retry < (server.empty() ? 1 : kRetriesAtAServer); ++retry) {
    if (Now() >= slice.due) return ModelsFault(failure);
    absl::Status again = mapping.Score({&rows, 1}, slice.due);
    if (again.ok() || absl::IsUnavailable(again)) return again;
    if (!in_turn) return ModelsFault(again);
    same_text = same_text && again == failure;
    // A cold model has taken no made-up items, so its code has to do.
    if (retry > 0 || (!model.warm() && absl::IsInvalidArgument(again))) continue;
    const MadeUp control(mapping, static_cast<int>(rows.positions.size()),
                         model.warm() ? std::span<const int>() : rows.feed->widths);
    if (!control.Score(slice.due).ok()) return ModelsFault(again);
  }
  // A text that varies may quote whatever else was in the server's batch.
  return absl::InvalidArgumentError(same_text ? failure.message() : "the model fails on its values");
}

}  // namespace tariff::models
