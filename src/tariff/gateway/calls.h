#pragma once

#include <array>
#include <memory>
#include <string>

#include "tariff/gateway/cell_map.h"
#include "tariff/gateway/estimators.h"
#include "tariff/gateway/pressure.h"
#include "tariff/gateway/standings.h"
#include "tariff/gateway/starved_cells.h"
#include "tariff/gateway/streams.h"
#include "tariff/gateway/tally.h"
#include "tariff/gateway/usage.h"
#include "tariff/mesh/dispatcher.h"

namespace tariff {

struct Inquiry : OpenRequest {
  Time arrived;
  // How long it lay unread in the gateway's own socket before that.
  Duration waited{};
  // As in `RankRequest`.
  Duration margin{};
  bool may_bounce = false;
  bool refused_before = false;
  // A matcher has had no room for it, but for a stall and not for want of allowance.
  bool stalled = false;
  Addressee caller;
  // 0 if the policy had none of that name when it arrived.
  ProductId product{};
  // Its product's, on its side of any staged change.
  Duration deadline{};
  Split::Ticket ticket;
  // As in `RankResponse.product_deadline_us`.
  Duration told_deadline{};
  // Of its value, from 0 to 1. Only worked out under pressure.
  float rank = 1;
  bool ranked = false;
  // Of the latest attempt. Negative without one, or if the policy no longer has it.
  int region = -1;
  // As its final reply states it.
  Duration lane_time{};
  // Set once it has started.
  Usage::Sums* usage = nullptr;
  // What to say if nothing better comes in time.
  std::unique_ptr<v1::Answer> baseline;
  Charge baseline_memory;
};

// A gateway's requests in flight. It picks each one's region and cell, and gives it exactly one final
// response in time.
class Calls final : private Dispatcher::Hop {
 public:
  struct Parts {
    MeshRole& mesh;
    CellMap& cells;
    RegionRouter& router;
    Streams& streams;
    Estimators& estimators;
    Tally& tally;
    WarmProducts& warm;
  };

  // The parts outlive it.
  Calls(Parts parts, std::string region, uint64_t seed)
      : parts_(parts), region_(std::move(region)), standings_(seed) {}

  void Adopt(const SnapshotPtr& snapshot);
  Dispatcher& dispatcher() { return dispatcher_; }
  const Dispatcher& dispatcher() const { return dispatcher_; }
  size_t size() const { return dispatcher_.requests().size(); }
  // No call of a plain caller, who has no timer of its own, is due sooner.
  Time NextPlainDue() const {
    const Time due = dispatcher_.requests().NextDue();
    return due <= plain_until_ ? due : kNever;
  }

  // Start, Reject or the dispatcher's Finish must follow.
  Inquiry& Open(Time now, Time due, const Addressee& caller);
  // Whether it is a plain caller's, and among those that no region has the time for, or that have waited too
  // long in such an overload. It is then not worth an estimate, and the dispatcher's Finish must follow. The
  // library keeps such requests back itself.
  bool Sheds(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller,
             const v1::RankRequest& request);
  void Start(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller);
  void Reject(Time now, Inquiry& call, std::string error);
  // Its caller no longer wants it.
  void Cancel(Time now, uint64_t id);
  // As Role::Expect.
  void Expect(std::span<const uint64_t> ids) const;
  void OnReply(Time now, Peer& matcher, wire::Reply& reply);

  const Pressure& pressure(int region) const { return pressures_.at(region); }
  // The share of requests that no region has the processor time for.
  float Shed(Time now);
  // Whether it has lately sent work there.
  bool Uses(Time now, int region) const { return now < used_until_.at(region); }
  Usage& usage() { return usage_; }
  const Usage& usage() const { return usage_; }

 private:
  static constexpr Duration kInUseFor = std::chrono::seconds(3);

  Upstream* Choose(Time now, OpenRequest& request) override;
  bool Send(Time now, OpenRequest& request, Upstream& to) override;
  void Cancel(const OpenRequest& request, const Upstream& at) override {
    parts_.mesh.SendCancel(at.link, request.message.work());
  }
  void Probe(Time now, Upstream& peer) override { parts_.mesh.SendBeat(now, static_cast<Peer&>(peer), true); }
  void OnHealth(Time /*now*/, Upstream& /*peer*/) override { parts_.cells.Invalidate(); }
  void Warn(Time now, OpenRequest& request) override;
  void OnLastTry(Time now, OpenRequest& request) override;
  void Finish(Time now, OpenRequest& request) override;

  // The cell that the plan's shares name, or null if no region is near enough.
  Peer* ByPlan(Time now, Inquiry& call, const CellMap::Timing& time);
  // For a first attempt: a cell that has room and the model on trial, if the call is in a trial and there is
  // one.
  Peer* ForTrial(Time now, Inquiry& call, const Pipeline& pipeline);
  bool Admits(Time now, const Inquiry& call, int region) const {
    return call.rank >= pressures_.at(region).Shed(now);
  }
  // Its one attempt waits in a queue that moves, and no cell in reach has room. A copy through another
  // gateway would join such a queue too.
  bool OnlyWaitsItsTurn(Time now, const Inquiry& call);
  // Where processor time is too short for any depth, it is too short for copies.
  bool DeniesCopy(Time now, const Inquiry& call) const {
    return call.region >= 0 && dispatcher_.IsQueued(call) && pressures_.at(call.region).Level(now) >= 1;
  }
  bool MayBounceToCaller(Time now, const Inquiry& call);
  void NoteTransit(Time now, int region, Duration transit, Duration deadline);
  void Respond(Time now, Inquiry& call, wire::Message&& message);
  CellMap& cells(Time now) { return parts_.cells.Refreshed(now); }

  Parts parts_;
  std::string region_;
  SnapshotPtr snapshot_;
  // The cells and the router follow only versions that have this gateway's region.
  std::optional<int> home_;
  Dispatcher dispatcher_{*this, Dispatcher::Peers::kRouters};
  Standings standings_;
  Usage usage_;
  std::array<Pressure, kMaxRegions> pressures_;
  std::array<Time, kMaxRegions> used_until_{};
  StarvedCells starved_cells_;
  // Of the last request that ended unanswered. A reply that comes after its request has ended is judged by
  // it.
  Duration missed_deadline_{};
  Time pressed_until_ = kLongAgo;
  Time overloaded_until_ = kLongAgo;
  Time plain_until_ = kLongAgo;
};

}  // namespace tariff
