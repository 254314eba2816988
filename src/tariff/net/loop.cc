#include "tariff/net/loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <ctime>
#include <deque>
#include <mutex>
#include <system_error>

#include "tariff/mesh/silence.h"
#include "tariff/net/core_time.h"

namespace tariff {
namespace {

constexpr size_t kMaxEvents = 1024;
// The prompt descriptors share this much time in each look, beyond a read each. Output waits no longer.
constexpr Duration kLookTime = std::chrono::milliseconds(4);
constexpr Duration kShortLookTime = std::chrono::microseconds(500);
// A look for input that is older than this may have been followed by a stall.
constexpr Duration kFresh = std::chrono::microseconds(500);
// The same where timers are favoured, and only a stall that could pass for a link's death matters.
constexpr Duration kFreshEnough = kDeadAfter / 24;
// So that endless input cannot keep a timer waiting.
constexpr int kMaxLooks = 8;
constexpr Duration kMostLookingAgain = 2 * kLookTime;
// Input has this long before a due request is ended, because after a stall its answer may be among it.
constexpr Duration kInputFirst = std::chrono::milliseconds(1);
// Not so for one that has been due this long. Its answer would be late too, and another stall may follow.
constexpr Duration kLongOverdue = std::chrono::milliseconds(5);
// The least and the most that a later rank gets in a turn. The first is also its descriptors' quantum.
constexpr Duration kLeastService = std::chrono::milliseconds(1);
constexpr Duration kMostService = std::chrono::milliseconds(10);
// No longer than the margin that a plain caller is usually left.
constexpr Duration kLightSleep = std::chrono::milliseconds(8);
// Enough to keep the side thread busy while the loop naps.
constexpr int kMostAside = 16;

Duration ProcessorTime() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec / 1000);
}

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

  std::deque<Loop::Task> Take() {
    const std::lock_guard lock(mutex_);
    eventfd_t rings = 0;
    eventfd_read(doorbell_, &rings);
    return std::exchange(tasks_, {});
  }

  // They stay ahead of those that have come since.
  void PutBack(std::deque<Loop::Task> tasks) {
    const std::lock_guard lock(mutex_);
    std::ranges::move(tasks_, std::back_inserter(tasks));
    tasks_.swap(tasks);
    eventfd_write(doorbell_, 1);
  }

  std::deque<Loop::Task> Close() {
    const std::lock_guard lock(mutex_);
    doorbell_ = -1;
    return std::exchange(tasks_, {});
  }

 private:
  std::mutex mutex_;
  int doorbell_;
  std::deque<Loop::Task> tasks_;
};

class SideThread : public asio::thread_pool {
 public:
  SideThread() : asio::thread_pool(1) {}
};

Loop::Loop() : epoll_(Checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")), events_(kMaxEvents) {
  const int doorbell = Checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  mailbox_ = std::make_shared<Mailbox>(doorbell);
  doorbell_ = std::make_unique<Watch>(*this, Descriptor(doorbell), [this](uint32_t /*events*/) {
    // A flood of tasks must not keep the sockets unread, or peers would seem silent.
    const Time until = Now() + quantum_;
    for (std::deque<Task> tasks = mailbox_->Take(); !tasks.empty();) {
      tasks.front()();
      tasks.pop_front();
      KeepDeadlines();
      if (tasks.empty() || Now() < until) continue;
      Hurry();
      return mailbox_->PutBack(std::move(tasks));
    }
  });
  for (Queue& queue : std::span(queues_).subspan(1)) {
    queue.epoll =
        std::make_unique<Watch>(*this, Descriptor(Checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
                                [&queue](uint32_t /*events*/) { queue.ready = true; });
  }
}

Loop::~Loop() {
  side_thread_.reset();
  mailbox_->Close();
  deferred_.clear();
  doorbell_.reset();
  for (Queue& queue : queues_) queue.epoll.reset();
}

void Loop::Run() {
  prctl(PR_SET_TIMERSLACK, 1000UL);
  core_time_ = std::make_unique<CoreTime>();
  core_time_->Take();
  busy_ = {};
  Time counted_at = Now();
  RunDeferred();
  while (!stopped_) {
    if (now_ >= counted_at + Turns::kCountFor && !batch_) {
      const CoreTime::Spell spell = core_time_->Take();
      turns_.CountCoreTime(spell.waited, spell.ran);
      turns_.CountSpareTime(now_ - std::exchange(counted_at, now_), spell.waited, spell.ran);
    }
    if (!std::exchange(hurried_, false)) Nap();
    LookAgain(DeliverInput(std::min(NextWake(), sleeps_lightly_ ? Now() + kLightSleep : kNever)));
    WakeDue();
    RunDeferred();
    for (const Rank rank : {Rank::kLight, Rank::kHeavy, Rank::kSlow}) Serve(rank);
  }
  stopped_ = false;
  core_time_.reset();
}

Duration Loop::BusyWithin(Time now, Duration span) {
  if (core_time_ && busy_.WantsReading(now)) {
    const std::optional<CoreTime::Spell> total = core_time_->Total();
    busy_.Add(now, total ? ProcessorTime() + total->waited : now.time_since_epoch());
  }
  return busy_.Within(now, span);
}

// A role must not take a stall of its own for its peers' silence, so it is woken only after a fresh look. The
// limit is on processor time, which a flood uses up and a stall does not.
void Loop::LookAgain(Time looked_at) {
  const Duration fresh = favours_timers_ ? kFreshEnough : kFresh;
  std::optional<Duration> limit;
  for (int looks = 1; Tick() - looked_at > fresh && NextWake() <= now_ && looks < kMaxLooks; ++looks) {
    if (!limit) {
      limit = ProcessorTime() + kMostLookingAgain;
    } else if (ProcessorTime() < *limit) {
      Expire();
      RunDeferred();
    } else {
      return;
    }
    looked_at = DeliverInput(kLongAgo);
  }
}

// Sleeps until its next turn. While the loop naps it is not waiting on epoll, so senders need not wake it.
void Loop::Nap() {
  const Time now = Now();
  Duration period = roles_.empty() ? Duration::zero() : Duration::max();
  for (const Role* role : roles_) period = std::min(period, role->BatchPeriod());
  turns_.Take(now, batch_.value_or(period));
  if (turns_.next_at() <= now) return;
  Time until = std::min(turns_.next_at(), timers_.empty() ? kNever : timers_.begin()->first);
  for (const Role* role : roles_)
    until = std::min({until, turns_.Postpone(role->NextWake()), role->NextExactWake()});
  if (until <= now) return;
  const timespec wait = ToTimespec(until - now);
  nanosleep(&wait, nullptr);
}

// Waits for input until `until`, and returns a time such that all input from before it has been delivered.
Time Loop::DeliverInput(Time until) {
  const Time start = Now();
  const timespec wait = ToTimespec(until > start ? until - start : Duration::zero());
  const int count =
      epoll_pwait2(epoll_.get(), events_.data(), kMaxEvents, until == kNever ? nullptr : &wait, nullptr);
  if (count < 0 && errno == EINTR) return kLongAgo;
  // All was quiet while it slept. Time past `until` may have been a stall.
  const Time woke = Checked(count, "epoll_pwait2") == 0 ? until : Now();
  for (Queue& queue : queues_) queue.clear_at += std::max(std::min(woke, until), start) - start;
  if (count == 0) return NoteClear(std::max(start, until));

  busy_since_ = woke;
  expire_at_ = busy_since_ + kInputFirst;
  flush_at_ = busy_since_ + LookTime();
  quantum_ = LookTime() / count;
  turns_.CountReads(count);
  hurried_ = count == kMaxEvents;
  undelivered_ = std::span(events_).first(count);
  if (EndLongOverdue(busy_since_)) RunDeferred();
  while (!undelivered_.empty()) {
    const epoll_event event = undelivered_.front();
    undelivered_ = undelivered_.subspan(1);
    const auto* watch = static_cast<Watch*>(event.data.ptr);
    if (watch != nullptr) watch->Deliver(event.events);
    KeepDeadlines();
  }
  if (count < static_cast<int>(kMaxEvents)) NoteClear(start);
  return hurried_ && !favours_timers_ ? kLongAgo : start;
}

Duration Loop::LookTime() const { return favours_timers_ ? kShortLookTime : kLookTime; }

Time Loop::NoteClear(Time looked_at) {
  for (Queue& queue : queues_) {
    if (!queue.ready) queue.clear_at = std::max(queue.clear_at, looked_at);
  }
  return looked_at;
}

void Loop::Serve(Rank rank) {
  Queue& queue = QueueOf(rank);
  if (!std::exchange(queue.ready, false)) return;
  const Time start = Now();
  const Time until = start + std::clamp(start - busy_since_, kLeastService, kMostService);
  quantum_ = kLeastService;
  Time looked_at = start;
  for (epoll_event event{}; looked_at < until && epoll_wait(EpollOf(rank), &event, 1, 0) == 1;) {
    Watch& watch = *static_cast<Watch*>(event.data.ptr);
    // It joined the rotation no sooner than its last turn, and all that were ahead of it have had theirs.
    queue.clear_at = std::max(queue.clear_at, std::exchange(watch.served_at_, looked_at));
    turns_.CountReads(1);
    watch.Deliver(event.events);
    KeepDeadlines();
    if (rank == Rank::kSlow && aside_ >= kMostAside) return RunDeferred();
    looked_at = Now();
  }
  if (looked_at < until) {
    queue.clear_at = looked_at;
  } else {
    Hurry();
  }
  RunDeferred();
}

int Loop::EpollOf(Rank rank) { return rank == Rank::kPrompt ? epoll_.get() : QueueOf(rank).epoll->number(); }

void Loop::KeepDeadlines() {
  const Time now = Now();
  if (now >= expire_at_) Expire();
  if (now < flush_at_) return;
  RunDeferred();
  flush_at_ = Now() + LookTime();
}

void Loop::Expire() {
  const Time now = Now();
  expire_at_ = now + kInputFirst;
  if (ExpireAt(now)) RunDeferred();
}

// Any step may have met a stall, and on a busy machine the next write is likely to bring another.
bool Loop::EndLongOverdue(Time now) { return now - kLongOverdue > now_ && ExpireAt(now - kLongOverdue); }

bool Loop::ExpireAt(Time now) {
  now_ = now;
  bool any = false;
  // By index, because a callback may drive or release a role.
  for (size_t next = 0; next < roles_.size();) any |= roles_[next++]->Expire(now_);
  return any;
}

void Loop::WakeDue() {
  // By index, because a callback may drive or release a role.
  for (size_t next = 0; next < roles_.size();) {
    Role& role = *roles_[next++];
    if (role.NextWake() <= now_) role.OnWake(now_);
  }
  // Timers that fall due during a stall here must wait for a fresh look.
  const Time due = now_;
  for (size_t left = timers_.size();
       left > 0 && !timers_.empty() && timers_.begin()->second->earliest_ <= due; --left) {
    Timer& timer = *timers_.begin()->second;
    timer.Cancel();
    const auto on_due = timer.on_due_;  // which may destroy the timer
    on_due(now_);
    EndLongOverdue(Now());
  }
}

void Loop::RunDeferred() {
  while (!deferred_.empty()) {
    running_.swap(deferred_);
    for (const Task& task : running_) {
      task();
      EndLongOverdue(Now());
    }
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

void Loop::RunAside(Task work, Task then) {
  try {
    if (!side_thread_) side_thread_ = std::make_unique<SideThread>();
  } catch (const std::system_error&) {
    // A late turn is better than no link.
    work();
    return Post(std::move(then));
  }
  Watch& slow = *queues_.back().epoll;
  if (++aside_ >= kMostAside) slow.Await(0);
  asio::post(*side_thread_, [this, &slow, work = std::move(work), then = std::move(then)]() mutable {
    work();
    Post([this, &slow, then = std::move(then)] {
      if (--aside_ < kMostAside) slow.Await(EPOLLIN);
      then();
    });
  });
}

void Loop::Drive(Role& role) { roles_.push_back(&role); }
void Loop::Release(Role& role) { std::erase(roles_, &role); }

Watch::Watch(Loop& loop, Descriptor descriptor, std::function<void(uint32_t)> on_ready)
    : loop_(loop), descriptor_(std::move(descriptor)), on_ready_(std::move(on_ready)) {
  epoll_event event{awaited_, {this}};
  Checked(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, number(), &event), "epoll_ctl");
}

Watch::~Watch() {
  for (epoll_event& event : loop_.undelivered_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
  // Closing is not enough while a child that was just forked still shares the descriptor.
  epoll_ctl(loop_.EpollOf(rank_), EPOLL_CTL_DEL, number(), nullptr);
}

void Watch::SetRank(Rank rank) {
  epoll_event event{awaited_, {this}};
  if (rank == rank_ || epoll_ctl(loop_.EpollOf(rank), EPOLL_CTL_ADD, number(), &event) != 0) return;
  epoll_ctl(loop_.EpollOf(std::exchange(rank_, rank)), EPOLL_CTL_DEL, number(), nullptr);
}

void Watch::Deliver(uint32_t events) const {
  const auto on_ready = on_ready_;  // which may destroy the watch
  on_ready(events);
}

void Watch::Await(uint32_t events) {
  if (std::exchange(awaited_, events) == events) return;
  epoll_event event{events, {this}};
  epoll_ctl(loop_.EpollOf(rank_), EPOLL_CTL_MOD, number(), &event);
}

void Timer::Set(Time at, Duration slack) {
  Cancel();
  earliest_ = at;
  entry_ = loop_.timers_.emplace(at + slack, this);
}

void Timer::Cancel() {
  if (entry_) loop_.timers_.erase(*entry_);
  entry_.reset();
}

}  // namespace tariff
