#include "tariff/net/loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <mutex>
#include <system_error>

namespace tariff {
namespace {

constexpr size_t kMaxEvents = 1024;
constexpr size_t kEventsPerFlush = 64;
// A look for input that is older than this may have been followed by a stall.
constexpr Duration kFresh = std::chrono::microseconds(500);
// So that endless input cannot keep a timer waiting.
constexpr int kMaxLooks = 8;
// Input has this long before a due request is ended, because after a stall its answer may be among it.
constexpr Duration kInputFirst = std::chrono::milliseconds(1);
// Not so for one that has been due this long. Its answer would be late too, and another stall may follow.
constexpr Duration kLongOverdue = std::chrono::milliseconds(5);
constexpr Duration kMostSlowWork = std::chrono::milliseconds(20);

timespec ToTimespec(Duration wait) { return {wait.count() / 1'000'000, wait.count() % 1'000'000 * 1000}; }

int Checked(int result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

}  // namespace

// Tasks from other threads.
class Mailbox {
 public:
  explicit Mailbox(int doorbell) : doorbell_(doorbell) {}

  void Put(Loop::Task task) {
    const std::lock_guard lock(mutex_);
    if (doorbell_ < 0) return;
    if (tasks_.empty()) eventfd_write(doorbell_, 1);
    tasks_.push_back(std::move(task));
  }

  std::vector<Loop::Task> Take() {
    const std::lock_guard lock(mutex_);
    eventfd_t rings = 0;
    eventfd_read(doorbell_, &rings);
    return std::exchange(tasks_, {});
  }

  std::vector<Loop::Task> Close() {
    const std::lock_guard lock(mutex_);
    doorbell_ = -1;
    return std::exchange(tasks_, {});
  }

  // Held by whichever thread takes a turn. `running` is under it.
  std::mutex turn;
  bool running = false;

 private:
  std::mutex mutex_;
  int doorbell_;
  std::vector<Loop::Task> tasks_;
};

Loop::Loop() : epoll_(Checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")), events_(kMaxEvents) {
  const int doorbell = Checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  mailbox_ = std::make_shared<Mailbox>(doorbell);
  doorbell_ = std::make_unique<Watch>(*this, Descriptor(doorbell), [this](uint32_t /*events*/) {
    for (const Task& task : mailbox_->Take()) {
      task();
      KeepDeadlines();
    }
  });
}

Loop::~Loop() {
  mailbox_->Close();
  deferred_.clear();
  doorbell_.reset();
  alarm_.reset();
}

void Loop::Run() {
  prctl(PR_SET_TIMERSLACK, 1000UL);
  const std::lock_guard turn(mailbox_->turn);
  mailbox_->running = true;
  RunDeferred();
  while (!stopped_) {
    if (slow_.empty()) Nap();
    Time looked_at = DeliverInput(slow_.empty() ? NextWake() : kLongAgo);
    for (int looks = 1; looks < kMaxLooks && Tick() - looked_at > kFresh && NextWake() <= now_; ++looks) {
      if (looks > 1) {
        Expire();
        RunDeferred();
      }
      looked_at = DeliverInput(kLongAgo);
    }
    WakeDue();
    RunDeferred();
    DeliverSlow();
  }
  stopped_ = mailbox_->running = false;
}

void Loop::FallAsleep(Time until) {
  gone_.clear();
  asleep_until_ = until;
  mailbox_->turn.unlock();
}

void Loop::Awaken() {
  const int error = errno;
  mailbox_->turn.lock();
  asleep_until_.reset();
  errno = error;
}

void Loop::Visit(Task task) {
  std::exchange(task, nullptr)();
  RunDeferred();
  const Time next = NextWake();
  if (next >= asleep_until_) return;
  asleep_until_ = next;
  const itimerspec when{.it_value = ToTimespec(std::max(next, now_).time_since_epoch())};
  timerfd_settime(alarm_->number(), TFD_TIMER_ABSTIME, &when, nullptr);
}

// Sleeps until its next turn. While the loop naps it is not waiting on epoll, so senders need not wake it.
void Loop::Nap() {
  const Time now = Now();
  Duration period = roles_.empty() ? Duration::zero() : Duration::max();
  for (const Role* role : roles_) period = std::min(period, role->BatchPeriod());
  turns_.Take(now, batch_.value_or(period));
  if (turns_.next_at() <= now) return;
  const Time until = std::min(turns_.next_at(), NextWake());
  if (until <= now) return;
  const timespec wait = ToTimespec(until - now);
  FallAsleep(until);
  nanosleep(&wait, nullptr);
  Awaken();
}

// Waits for input until `until`, and returns a time such that all input from before it has been delivered.
Time Loop::DeliverInput(Time until) {
  const bool new_round = slow_.empty();
  const Time start = Now();
  const timespec wait = ToTimespec(until > start ? until - start : Duration::zero());
  FallAsleep(until);
  const int count =
      epoll_pwait2(epoll_.get(), events_.data(), kMaxEvents, until == kNever ? nullptr : &wait, nullptr);
  Awaken();
  if (count < 0 && errno == EINTR) return kLongAgo;
  if (Checked(count, "epoll_pwait2") == 0) return std::max(start, until);

  busy_since_ = Now();
  expire_at_ = busy_since_ + kInputFirst;
  undelivered_ = std::span(events_).first(count);
  if (busy_since_ - kLongOverdue > now_) ExpireAt(busy_since_ - kLongOverdue);
  for (size_t delivered = 1; !undelivered_.empty(); ++delivered) {
    const epoll_event event = undelivered_.front();
    undelivered_ = undelivered_.subspan(1);
    const auto* watch = static_cast<Watch*>(event.data.ptr);
    if (watch != nullptr && std::ranges::count(gone_, watch) == 0) {
      if (!watch->slow_) {
        watch->Deliver(event.events);
      } else if (new_round) {
        slow_.push_back(event);
      }
    }
    KeepDeadlines();
    if (delivered % kEventsPerFlush == 0) RunDeferred();
  }
  return count == kMaxEvents ? kLongAgo : start;
}

// Takes about as long as the rest of the turn did, so that a busy node still gets its links.
void Loop::DeliverSlow() {
  if (slow_.empty()) return;
  const Time start = Now();
  const Time until = start + std::clamp(start - busy_since_, kFresh, kMostSlowWork);
  do {
    const epoll_event event = slow_.front();
    slow_.pop_front();
    static_cast<const Watch*>(event.data.ptr)->Deliver(event.events);
    KeepDeadlines();
  } while (!slow_.empty() && Now() < until);
  RunDeferred();
}

void Loop::KeepDeadlines() {
  if (Now() >= expire_at_) Expire();
}

void Loop::Expire() {
  const Time now = Now();
  expire_at_ = now + kInputFirst;
  ExpireAt(now);
}

void Loop::ExpireAt(Time now) {
  now_ = now;
  bool any = false;
  // By index, because a callback may drive or release a role.
  for (size_t next = 0; next < roles_.size();) any |= roles_[next++]->Expire(now_);
  if (any) RunDeferred();
}

void Loop::WakeDue() {
  // By index, because a callback may drive or release a role.
  for (size_t next = 0; next < roles_.size();) {
    Role& role = *roles_[next++];
    if (role.NextWake() <= now_) role.OnWake(now_);
  }
  for (size_t left = timers_.size(); left > 0 && !timers_.empty() && timers_.begin()->first <= now_; --left) {
    Timer& timer = *timers_.begin()->second;
    timer.Cancel();
    const auto on_due = timer.on_due_;  // which may destroy the timer
    on_due(now_);
  }
}

void Loop::RunDeferred() {
  while (!deferred_.empty()) {
    running_.swap(deferred_);
    for (const Task& task : running_) task();
    running_.clear();
  }
}

Time Loop::NextWake() const {
  Time next = timers_.empty() ? kNever : timers_.begin()->first;
  for (const Role* role : roles_) next = std::min(next, role->NextWake());
  return next;
}

void Loop::Stop() {
  Post([this] { stopped_ = true; });
}

void Loop::Post(Task task) { mailbox_->Put(std::move(task)); }

std::function<void(Loop::Task)> Loop::Poster() const {
  return [mailbox = mailbox_](Task task) { mailbox->Put(std::move(task)); };
}

std::function<void(Loop::Task)> Loop::Visitor() {
  if (!alarm_) {
    const int alarm = Checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create");
    alarm_ = std::make_unique<Watch>(*this, Descriptor(alarm), [alarm](uint32_t /*events*/) {
      eventfd_t expiries = 0;
      eventfd_read(alarm, &expiries);
    });
  }
  return [this, mailbox = mailbox_](Task task) {
    // Whoever waited for the lock could starve behind a busy loop.
    std::unique_lock turn(mailbox->turn, std::try_to_lock);
    if (turn && mailbox->running) return Visit(std::move(task));
    mailbox->Put(std::move(task));
  };
}

void Loop::Drive(Role& role) { roles_.push_back(&role); }
void Loop::Release(Role& role) { std::erase(roles_, &role); }

Watch::Watch(Loop& loop, Descriptor descriptor, std::function<void(uint32_t)> on_ready)
    : loop_(loop), descriptor_(std::move(descriptor)), on_ready_(std::move(on_ready)) {
  epoll_event event{awaited_, {this}};
  Checked(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, number(), &event), "epoll_ctl");
}

Watch::~Watch() {
  if (loop_.asleep_until_) loop_.gone_.push_back(this);
  for (epoll_event& event : loop_.undelivered_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
  std::erase_if(loop_.slow_, [this](const epoll_event& event) { return event.data.ptr == this; });
  // Closing is not enough while a child that was just forked still shares the descriptor.
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, number(), nullptr);
}

void Watch::Deliver(uint32_t events) const {
  const auto on_ready = on_ready_;  // which may destroy the watch
  on_ready(events);
}

void Watch::Await(uint32_t events) {
  if (std::exchange(awaited_, events) == events) return;
  epoll_event event{events, {this}};
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, number(), &event);
}

void Timer::Set(Time at) {
  Cancel();
  entry_ = loop_.timers_.emplace(at, this);
}

void Timer::Cancel() {
  if (entry_) loop_.timers_.erase(*entry_);
  entry_.reset();
}

}  // namespace tariff
