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
  if (getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size) != 0 ||
      ioctl(socket, SIOCINQ, &unread) != 0)
    return;
  Mark(now, {static_cast<uint64_t>(unread), memory[SK_MEMINFO_RMEM_ALLOC], memory[SK_MEMINFO_RCVBUF]});
}

void ArrivalMarks::Mark(Time now, const Level& level) {
  const bool full = level.memory > level.buffer / 2;
  full_since_ = full ? std::min(full_since_, now) : kNever;
  if (now - kLongBacklog > full_since_) {
    held_back_ = true;
    steady_from_ = read_;
  }
  if (full) return;
  held_back_ = held_back_ && read_ - steady_from_ <= level.buffer;
  if (held_back_ || marks_.size() == kMostMarks) return;
  if (!marks_.empty() && marks_.back().offset == read_ + level.unread) marks_.pop_back();
  marks_.push_back({read_ + level.unread, now});
}

bool ArrivalMarks::OnEmpty(bool mid_record) {
  full_since_ = kNever;
  steady_from_ = read_;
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
