#pragma once

#include <mutex>
#include <thread>

#include "tariff/host/host.h"
#include "tariff/net/loop.h"

namespace tariff {

// A host that the loop drives and that lanes report to from their own threads, so that a lane has its next
// call without a wake-up. The lock covers only the host's decisions: reading, decrypting and writing go on
// beside it.
class GuardedHost final : public Role {
 public:
  // On the loop's thread.
  GuardedHost(Loop& loop, std::unique_ptr<Host> host);

  // For any thread. It does nothing after Close.
  void OnCallDone(int lane, const CallResult& result);
  // Destroys the host, and lets go of the loop. Nothing else may be called afterwards.
  void Close();

  // The rest is for the loop's thread.
  std::string Trouble() const;
  // For what else the host's decisions touch, such as its ledger.
  std::unique_lock<std::mutex> Lock() const;

  void Start(Time now) override { Enter(now)->Start(now); }
  void OnOpen(Time now, LinkId link, const Credential& peer) override { Enter(now)->OnOpen(now, link, peer); }
  void OnClose(Time now, LinkId link) override { Enter(now)->OnClose(now, link); }
  void OnMessage(Time now, LinkId link, wire::Message&& message) override {
    Enter(now)->OnMessage(now, link, std::move(message));
  }
  void OnFrame(Time now, LinkId link, frame::Any frame) override { Enter(now)->OnFrame(now, link, frame); }
  void OnState(Time now, LinkId link, SnapshotPtr snapshot) override {
    Enter(now)->OnState(now, link, std::move(snapshot));
  }
  Time NextWake() const override;
  void OnWake(Time now) override { Enter(now)->OnWake(now); }
  bool Expire(Time now) override { return Enter(now)->Expire(now); }
  Duration BatchPeriod() const override { return Enter()->BatchPeriod(); }
  bool Serving() const override { return Enter()->Serving(); }
  void Drain(Time now) override { Enter(now)->Drain(now); }
  bool Drained() const override { return Enter()->Drained(); }
  Duration LongestRequest() const override { return Enter()->LongestRequest(); }
  void Collect(MetricSink& sink) const override { Enter()->Collect(sink); }

 private:
  // The host, locked until the end of the statement.
  struct Locked {
    Host* operator->() const { return host; }

    std::unique_lock<std::mutex> lock;
    Host* host;
  };

  Locked Enter() const { return {Lock(), host_.get()}; }
  // Also moves `now` up to any later time that a lane has given the host.
  Locked Enter(Time& now);
  // kNever turns it off.
  void SetAlarm(Time at) const;

  const std::thread::id loop_thread_ = std::this_thread::get_id();
  mutable std::mutex mutex_;
  std::unique_ptr<Host> host_;
  Time now_ = kLongAgo;
  // The loop will look at the host by then: because NextWake told it to, or by the alarm that a lane has set
  // since.
  mutable Time awaited_ = kNever;
  mutable bool alarm_set_ = false;
  std::unique_ptr<Watch> alarm_;
};

}  // namespace tariff
