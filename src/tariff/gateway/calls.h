#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "tariff/frame/kept.h"
#include "tariff/gateway/admission.h"
#include "tariff/gateway/cell_map.h"
#include "tariff/gateway/estimators.h"
#include "tariff/gateway/standings.h"
#include "tariff/gateway/starved_cells.h"
#include "tariff/gateway/streams.h"
#include "tariff/gateway/tally.h"
#include "tariff/gateway/usage.h"
#include "tariff/mesh/dispatcher.h"

namespace tariff {

// What to say if nothing better comes in time.
struct HeldBaseline : Pooled {
  frame::Kept<frame::Answer, 768> answer;
  Charge memory;
};

struct Inquiry : OpenRequest {
  Time arrived;
  // Its rank is only worked out under pressure.
  Admission::Request claim;
  bool ranked = false;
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
  // Of the latest attempt. Negative without one, or if the policy no longer has it.
  int region = -1;
  // It counts in that region's window.
  bool in_window = false;
  // As its final reply states them.
  Duration lane_time{};
  uint32_t depth = kBaseline;
  // Its latest answer is a service's 4xx.
  bool rejected = false;
  // Set once it has started.
  Usage::Sums* usage = nullptr;
  std::unique_ptr<HeldBaseline> baseline;
  // Ready to send again, once it has started.
  frame::Kept<frame::Work, 96> work;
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
      : parts_(parts), region_(std::move(region)), standings_(seed), plain_standings_(seed + 2) {}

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
  // Whether it would wait too long for its value, in every region within its reach. It is then not worth an
  // estimate, and the dispatcher's Finish must follow.
  bool Sheds(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller,
             const frame::Request& request) {
    admission_.OnArrival(now, call.claim);
    return admission_.Binds(now) && Judge(now, call, pipeline, caller, request);
  }
  void Start(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller);
  void Reject(Time now, Inquiry& call, std::string_view error);
  // Its caller no longer wants it.
  void Cancel(Time now, uint64_t id);
  // Its caller's link has gone.
  void Abandon(Time now, uint64_t id);
  // As Role::Expect.
  void Expect(std::span<const uint64_t> ids) const;
  void OnReply(Time now, Peer& matcher, frame::Reply& reply);

  const Admission& admission() const { return admission_; }
  // Whether it has lately sent work there.
  bool Uses(Time now, int region) const { return now < used_until_.at(region); }
  Usage& usage() { return usage_; }
  const Usage& usage() const { return usage_; }

 private:
  static constexpr Duration kInUseFor = std::chrono::seconds(3);
  // As in Admission::Room.
  static constexpr float kAmpleRoom = 0.7F;

  Upstream* Choose(Time now, OpenRequest& request) override;
  bool Send(Time now, OpenRequest& request, Upstream& to) override;
  void Cancel(const OpenRequest& request, const Upstream& at) override {
    parts_.mesh.SendCancel(at.link, static_cast<const Inquiry&>(request).work);
  }
  void Probe(Time now, Upstream& peer) override { parts_.mesh.SendBeat(now, static_cast<Peer&>(peer), true); }
  void OnHealth(Time /*now*/, Upstream& /*peer*/) override { parts_.cells.Invalidate(); }
  void Warn(Time now, OpenRequest& request) override;
  void OnLastTry(Time now, OpenRequest& request) override;
  void Finish(Time now, OpenRequest& request) override;
  bool sends_to_matchers() const override { return true; }
  bool crowded() const override { return parts_.cells.Strained(opened_at_); }

  bool Judge(Time now, Inquiry& call, const Pipeline& pipeline, const std::string& caller,
             const frame::Request& request);
  // What its caller keeps back follows the most `room` that any region had for it.
  void SteerCaller(Time now, const Inquiry& call, const frame::Request& request, float room);
  // The regions that a first attempt may go to.
  RegionSet InReach(Time now, const Inquiry& call, const Holders::Product* product);
  // The cell that the plan's shares name, or null if no region is near enough.
  Peer* ByPlan(Time now, Inquiry& call, const CellMap::Timing& time);
  // For a request that has no `planned` cell with room, or `stays_near`.
  Peer* Search(Time now, Inquiry& call, const CellMap::Timing& time, Peer* planned, bool stays_near);
  // For a first attempt: a cell that has room and the model on trial, if the call is in a trial and there is
  // one.
  Peer* ForTrial(Time now, Inquiry& call, const Pipeline& pipeline);
  bool Admits(Time now, const Inquiry& call, int region) {
    return !admission_.Binds(now, region) || admission_.Room(now, region, call.claim) >= 0;
  }
  void LeaveWindow(Time now, Inquiry& call, bool missed = false);
  // Its one attempt waits in a queue that moves, and no cell in reach has room. A copy through another
  // gateway would join such a queue too.
  bool OnlyWaitsItsTurn(Time now, const Inquiry& call);
  // Where processor time is too short for any depth, it is too short for copies.
  bool DeniesCopy(Time now, const Inquiry& call) const {
    return call.region >= 0 && dispatcher_.IsQueued(call) && admission_.Level(now, call.region) >= 1;
  }
  bool MayBounceToCaller(Time now, const Inquiry& call);
  void OnRefusal(Time now, Peer& matcher, Inquiry& call, const frame::Reply& reply, Duration below);
  void OnAnswer(Time now, Inquiry& call, frame::Reply& reply);
  void Respond(Time now, Inquiry& call, frame::Response& response);
  CellMap& cells(Time now) { return parts_.cells.Refreshed(now); }

  Parts parts_;
  std::string region_;
  SnapshotPtr snapshot_;
  // The cells and the router follow only versions that have this gateway's region.
  std::optional<int> home_;
  Dispatcher dispatcher_{*this, Dispatcher::Peers::kRouters};
  Standings standings_;
  // Plain callers keep nothing back, so the gateway first does that for them, as for one caller.
  Standings plain_standings_;
  ShedShare plain_share_;
  Usage usage_;
  Admission admission_;
  std::array<Time, kMaxRegions> used_until_{};
  StarvedCells starved_cells_;
  Time plain_until_ = kLongAgo;
  // Of the latest call.
  Time opened_at_ = kLongAgo;
};

}  // namespace tariff
