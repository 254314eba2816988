#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "tariff/client/backlog.h"
#include "tariff/client/product_deadlines.h"
#include "tariff/client/report_window.h"
#include "tariff/economy/last_found.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/link_map.h"
#include "tariff/mesh/upstream.h"

namespace tariff {

// The gateways that a client has links to, and which of them a request should go to.
class Gateways {
 public:
  struct Gateway : Upstream {
    // As in `Pulse`.
    float shed_share = 0;
    std::optional<v1::ShedShares> shed_shares;
    std::shared_ptr<const ProductDeadlines> deadlines;  // null until it states them
    bool opening = false;
    // Whether it takes a request that only the library's own fields put over the limit.
    bool has_envelope_room = false;
    Backlog backlog;
    ReportWindow reports;
    // When it was last pinged in its turn, and what `sent` was then.
    Time pinged_at = kLongAgo;
    uint64_t sent_by_ping = 0;
    // Whether its nearest cells are crowded, when they last were, and what `room_ms` then said.
    bool crowded = false;
    Duration room{};
    Time crowded_at = kLongAgo;
    // When it was first found usable, and when its slow start ends if it has one.
    Time usable_since = kNever;
    Time warm_at = kLongAgo;
    std::string address;   // as it was dialled
    bool retired = false;  // its link stays only for the requests that it has
    // The rest is for ThreadLinks. All links to one process have the same `first_link`.
    LinkId first_link{};
    uint32_t threads = 0;
    // What `sent` was when the rate was last taken, and when that was.
    uint64_t counted = 0;
    Time counted_at = kLongAgo;

    bool further() const { return first_link != link; }
    void NoteRoom(Time now, Duration stated) {
      const bool was = std::exchange(crowded, stated > Duration::zero());
      if (was || crowded) crowded_at = now;
      if (crowded) room = stated;
    }
    // Its way, or the longer one to where it has lately had to look for room.
    Duration WayToRoom(Time now) const {
      return crowded || now < crowded_at + kWindow ? std::max(way(), round_trip() + room) : way();
    }
    bool heard() const { return clock.round_trip().known() && !silent(); }
    bool works() const { return serving && heard(); }
    bool usable() const { return works() && !retired; }
  };
  using Filter = absl::FunctionRef<bool(const Gateway&)>;

  explicit Gateways(uint64_t seed) : turn_(seed), random_(seed) {}

  // The reference holds until Remove.
  Gateway& Add(LinkId link, int region);
  void Remove(LinkId link);
  Gateway* Find(LinkId link) const {
    return last_found_.Get(link, [this](LinkId id) {
      const auto found = by_link_.find(id);
      return found == by_link_.end() ? nullptr : found->second;
    });
  }
  const Gateway* Find(const std::string& address) const {
    const auto found = std::ranges::find(all_, address, &Gateway::address);
    return found == all_.end() ? nullptr : found->get();
  }
  const std::vector<std::unique_ptr<Gateway>>& all() const { return all_; }
  // A gateway's health or figures have changed.
  void Invalidate() { survey_at_ = kLongAgo; }

  // Takes turns among the nearest region's gateways. Null if the turn is an outlier's. A request that would
  // find no room in reach from there goes straight to where there is some. Requests that can share a write
  // share a turn.
  Gateway* Next(Time now, Duration time_left, const Rhythm& rhythm, const Network& network);
  // The round trip beyond which a gateway is not in one of the kNearRegions.
  Duration NearTrip() const;
  // The one with the best score, among those whose way is shorter than `time_left`. One that is still opening
  // comes last. Unless the request `needs_hosts`, one that does not serve will do if none does. May be null.
  Gateway* Best(Time now, Duration time_left, const Rhythm& rhythm, Filter eligible, bool needs_hosts = true);
  // One of the nearest region that has been heard since then, whether or not it serves. May be null.
  const Gateway* NearestHeard(Time since) const;
  // Whether the nearest region has more than one.
  bool several() const { return nearest_.size() > 1; }

 private:
  void Survey(Time now, const Rhythm& rhythm);
  // A region that comes back is started slowly, while another serves. Its routers come up one by one, have
  // yet to find their hosts, and would refuse much of a whole region's traffic.
  void NoteUsable(Time now, Gateway& gateway);
  // Whether the request should pass this gateway by, for want of room within its reach.
  bool Spills(Time now, const Gateway& gateway, Duration time_left);

  std::vector<std::unique_ptr<Gateway>> all_;
  LinkMap<Gateway*> by_link_;
  LastFound<LinkId, Gateway> last_found_;
  // For each process, the links that take turns.
  std::vector<absl::InlinedVector<Gateway*, 1>> nearest_;
  const Gateway* best_ = nullptr;
  Time survey_at_ = kLongAgo;
  double spill_ = 0;
  Time spill_at_ = kLongAgo;
  uint64_t turn_;
  // Whose turn it was last, and how many requests it got.
  LinkId last_{};
  Gateway* turn_of_ = nullptr;  // null after a survey
  int run_ = 0;
  Random random_;
};

}  // namespace tariff
