#include "tariff/net/arrival_marks.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace tariff {
namespace {

// Fewer would only make bytes seem older.
constexpr size_t kMostMarks = 64;
// Longer than a burst takes to read.
constexpr Duration kLongBacklog = FromMillis(50);

}  // namespace

void ArrivalMarks::Mark(Time now, int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  auto size = static_cast<socklen_t>(sizeof memory);
  int unread = 0;
  if (getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size) != 0) return;
  const bool full = memory[SK_MEMINFO_RMEM_ALLOC] > memory[SK_MEMINFO_RCVBUF] / 2;
  full_since_ = full ? std::min(full_since_, now) : kNever;
  held_back_ = held_back_ || now - kLongBacklog > full_since_;
  if (full || held_back_ || marks_.size() == kMostMarks || ioctl(socket, SIOCINQ, &unread) != 0) return;
  if (!marks_.empty() && marks_.back().offset == read_ + unread) marks_.pop_back();
  marks_.push_back({read_ + unread, now});
}

bool ArrivalMarks::OnEmpty(bool mid_record) {
  full_since_ = kNever;
  held_back_ = held_back_ && mid_record;
  return !held_back_;
}

Time ArrivalMarks::OnRead(size_t bytes) {
  const auto ahead = std::ranges::upper_bound(marks_, read_, {}, &Entry::offset);
  const Time since = ahead == marks_.begin() ? kLongAgo : std::prev(ahead)->at;
  marks_.erase(marks_.begin(), ahead);
  read_ += bytes;
  return since;
}

}  // namespace tariff
