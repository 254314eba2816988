#include "tariff/node/threads.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <system_error>
#include <thread>

#include "tariff/net/core_time.h"
#include "tariff/net/log.h"
#include "tariff/net/metrics.h"
#include "tariff/node/cores.h"

namespace tariff {
namespace {

// How often loads are measured, and figures published.
constexpr Duration kReviewPeriod = FromMillis(250);
// The same while a thread starts or drains.
constexpr Duration kWatchPeriod = FromMillis(10);
constexpr Duration kSettling = FromMillis(750);

// Time that a thread spends on short waits must not start another thread.
void LeaveRoom(Loop& loop, int count) {
  if (count == 0) loop.turns().brevity().set_most_busy(0.8 * kBusyThread);
}

}  // namespace

// For the thread that made it.
class Threads::LoadMeter {
 public:
  LoadMeter() { core_time_.Take(); }

  // Over the last whole period.
  ThreadLoad Take(Time now) {
    if (now - since_ < kReviewPeriod) return load_;
    const double elapsed = Seconds(now - std::exchange(since_, now));
    const CoreTime::Spell spell = core_time_.Take();
    return load_ = {Seconds(spell.ran) / elapsed, Seconds(spell.waited) / elapsed};
  }

 private:
  CoreTime core_time_;
  Time since_ = Now();
  ThreadLoad load_;
};

class Threads::Thread {
 public:
  // What it last published.
  struct State {
    ThreadLoad load;
    bool has_served = false;
    bool wound_up = false;
    std::shared_ptr<const Scrape> figures;
  };

  // Throws std::system_error if the process can have no more threads or files.
  Thread(Node& node, int count, Maker make)
      : thread_([this, &node, count, make = std::move(make)] { Run(node, count, make); }) {}
  ~Thread() {
    loop_.Stop();
    thread_.join();
  }

  void Post(std::function<void(Part&)> task) {
    loop_.Post([this, task = std::move(task)] { task(*part_); });
  }
  void Drain() {
    Post([this](Part& part) {
      draining_ = true;
      part.role().Drain(loop_.Tick());
      part.OnDrain();
      publish_->Set(Now());
    });
  }
  State state() const {
    const std::lock_guard lock(mutex_);
    return state_;
  }

 private:
  void Run(Node& node, int count, const Maker& make) {
    LeaveRoom(loop_, count);
    const std::unique_ptr<Switchboard> board = node.NetworkOn(loop_);
    part_ = make(*board);
    LoadMeter meter;
    publish_.emplace(loop_, [&](Time now) { Publish(now, meter.Take(now)); }).Set(Now());
    board->Attach(part_->role());
    loop_.Run();
    board->Detach();
    part_.reset();
  }

  void Publish(Time now, ThreadLoad load) {
    const Role& role = part_->role();
    const auto figures = std::make_shared<Scrape>();
    role.Collect(*figures);
    part_->Collect(*figures);
    const bool wound_up = draining_ && role.Drained() && part_->WindUp();
    const std::lock_guard lock(mutex_);
    state_ = {load, state_.has_served || role.Serving(), wound_up, figures};
    publish_->Set(now + (draining_ || !state_.has_served ? kWatchPeriod : kReviewPeriod));
  }

  Loop loop_;
  std::unique_ptr<Part> part_;
  std::optional<Timer> publish_;
  bool draining_ = false;
  mutable std::mutex mutex_;
  State state_;
  std::thread thread_;
};

Threads::Threads(Node& node, Options options)
    : node_(node), options_(std::move(options)), meter_(std::make_unique<LoadMeter>()) {
  node.merge_threads = [this](Scrape& scrape) {
    scrape.Gauge("tariff_threads", "Threads that serve requests.", serving_, {});
    for (int number = 1; number < serving_; ++number)
      scrape.Merge(*further_[number - 1]->state().figures, "thread", std::to_string(number));
  };
  node.on_drain = [this, own = std::move(node.on_drain)] {
    review_.Cancel();
    for (const auto& thread : further_) thread->Drain();
    own();
  };
  node.wind_up = [this, own = std::move(node.wind_up)] {
    return own() && std::ranges::all_of(further_, [](const auto& one) { return one->state().wound_up; });
  };
  LeaveRoom(node.loop(), options_.count);
  if (options_.count != 1) review_.Set(Now());
}

Threads::~Threads() = default;

void Threads::Post(int number, std::function<void(Part&)> task) {
  further_[number - 1]->Post(std::move(task));
}

void Threads::Review(Time now) {
  std::vector loads = {meter_->Take(now)};
  bool all_serve = true;
  for (const auto& thread : further_) {
    const Thread::State state = thread->state();
    loads.push_back(state.load);
    all_serve = all_serve && state.has_served;
  }
  const auto count = static_cast<int>(loads.size());
  if (all_serve && serving_ < count) {
    serving_ = count;
    settled_at_ = now + kSettling;
    spdlog::info("serving on {} threads", count);
    options_.on_grown();
  }
  const bool fixed = options_.count > 0;
  const int wanted = fixed ? options_.count : WantedThreads(loads);
  if (all_serve && now >= settled_at_ && wanted > count) {
    settled_at_ = now + kSettling;
    Grow(fixed ? wanted : std::min(wanted, AllowedCores()));
  }
  review_.Set(now + (serving_ <= std::ssize(further_) ? kWatchPeriod : kReviewPeriod));
}

void Threads::Grow(int count) {
  try {
    for (int number = serving_; number < count; ++number) {
      Maker make = options_.prepare(number);
      if (!make) return;
      further_.push_back(std::make_unique<Thread>(node_, options_.count, std::move(make)));
    }
  } catch (const std::system_error& error) {
    WarnRarely(std::string("cannot start another thread: ") + error.what());
  }
}

}  // namespace tariff
