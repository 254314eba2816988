#include "tariff/node/host/guarded_host.h"

#include <sys/timerfd.h>

#include <system_error>

namespace tariff {
namespace {

// About what it takes to sleep and be woken. Most decisions are shorter.
constexpr Duration kLongestSpin{50};

}  // namespace

GuardedHost::GuardedHost(Loop& loop, std::unique_ptr<Host> host) : host_(std::move(host)) {
  Descriptor alarm(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!alarm) throw std::system_error(errno, std::generic_category(), "timerfd_create");
  // The turn goes on to ask NextWake, which turns it off.
  alarm_ = std::make_unique<Watch>(loop, std::move(alarm), [](uint32_t /*events*/) {});
}

std::unique_lock<std::mutex> GuardedHost::Lock() const {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock) return lock;
  for (const Time until = Now() + kLongestSpin; Now() < until;) {
    if (lock.try_lock()) return lock;
  }
  lock.lock();
  return lock;
}

GuardedHost::Locked GuardedHost::Enter(Time& now) {
  Locked locked = Enter();
  now = now_ = std::max(now_, now);
  return locked;
}

void GuardedHost::OnCallDone(int lane, const CallResult& result) {
  const auto lock = Lock();
  if (!host_) return;
  host_->OnCallDone(now_ = Now(), lane, result);
  if (std::this_thread::get_id() == loop_thread_) return;
  if (const Time next = host_->NextWake(); next < awaited_ && awaited_ > now_)
    SetAlarm(awaited_ = std::max(next, now_));
}

Time GuardedHost::NextWake() const {
  const auto lock = Lock();
  if (alarm_set_) SetAlarm(kNever);
  return awaited_ = host_->NextWake();
}

void GuardedHost::SetAlarm(Time at) const {
  alarm_set_ = at != kNever;
  const itimerspec when{.it_value = ToTimespec(alarm_set_ ? at.time_since_epoch() : Duration::zero())};
  timerfd_settime(alarm_->number(), TFD_TIMER_ABSTIME, &when, nullptr);
}

std::string GuardedHost::Trouble() const { return Enter()->Trouble(); }

void GuardedHost::Close() {
  const auto lock = Lock();
  host_.reset();
  alarm_.reset();
}

}  // namespace tariff
