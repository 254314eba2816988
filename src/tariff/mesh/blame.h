#pragma once

#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/requests.h"
#include "tariff/mesh/upstream.h"

namespace tariff {

// Tells a request that brings its peers down from one that meets peers which are failing anyway, as a rack's
// do. Each peer that is lost without the request excuses one that was lost with it.
class Blame {
 public:
  // A host that is silent may be dumping core. A router is far more often cut off.
  explicit Blame(bool silence_counts) : silence_counts_(silence_counts) {}

  void SetDeadline(Duration deadline) { deadline_ = deadline; }
  // The peer has timed out by this rhythm. That is kept until it is gone.
  void OnSilence(const Upstream& peer, const Rhythm& rhythm) { timed_out_by_[peer.link] = rhythm; }
  void OnGone(LinkId link) { timed_out_by_.erase(link); }
  // The peer's link has closed, or its ranker has lost a call or begun to give errors. Odd requests cause
  // errors all the time, so those excuse no crash or hang.
  void OnLoss(Time now, const Upstream& peer, bool only_erred = false);
  // Of a peer that is silent, or whose link has just closed. One that was gone before the request got there
  // did not fail of it.
  bool MayHaveFelled(Time now, const Attempt& attempt, const Upstream& peer) const;
  // How many of the request's peers have been lost with it and are not excused. Its other copies may have
  // taken `earlier` of the same peers, and one more from `shared_since`.
  uint32_t Unexcused(const OpenRequest& request, std::span<Upstream* const> peers, uint32_t earlier,
                     Time shared_since) const;

 private:
  struct Loss {
    LinkId link{};
    Time at;
    bool only_erred = false;
  };

  // A silent peer had stopped by then.
  Time GoneBy(const Upstream& peer) const;

  bool silence_counts_;
  Duration deadline_ = std::chrono::seconds(1);
  // One of each kind for each link.
  std::vector<Loss> losses_;
  absl::flat_hash_map<LinkId, Rhythm> timed_out_by_;
};

}  // namespace tariff
