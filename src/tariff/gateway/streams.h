#pragma once

#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/link_clock.h"
#include "tariff/mesh/role.h"
#include "tariff/mesh/silence.h"

namespace tariff {

// Whom a response goes to.
struct Addressee {
  LinkId stream{};
  uint64_t request_id = 0;
  uint64_t tag = 0;
  // The caller gets the baseline at once, and pulses until then.
  bool provisional = false;
};

// A gateway's callers. Each link is one gRPC call: a unary request or a stream.
class Streams {
 public:
  explicit Streams(Network& network) : network_(network) {}

  void SetDeadline(Duration deadline);
  // `onward` is as in `Pulse`. Callers hear of a change at once.
  void SetServing(Time now, bool serving, Duration onward);
  Duration onward() const { return onward_; }
  bool serving() const { return serving_; }

  void OnPing(Time now, LinkId link, const v1::RankRequest& ping);
  // Returns how long the request waited in buffers.
  Duration OnRequest(Time now, LinkId link, const v1::RankRequest& request);
  void OnGone(LinkId link);

  // `first` is whether the request has had no response before.
  void Respond(Time now, const Addressee& to, bool first, wire::Message&& message);
  // Tells a caller that takes pulses that it had better try another gateway too.
  void Warn(Time now, const Addressee& to, bool stuck);

  Time NextCheck() const { return pulse_at_; }
  // Sends the pulses that are due.
  void Check(Time now);

 private:
  struct Stream {
    LinkId link{};
    LinkClock clock;
    Pulser pulser;
    uint64_t received = 0;
    bool listed = false;  // in `pulsed_`
  };

  Stream& Open(LinkId link, bool wants_pulses);
  Duration Waited(Time now, Stream& stream, const v1::RankRequest& request);
  void Pulse(Time now, Stream& stream, uint64_t tag, bool struggling = false, bool stuck = false);

  Network& network_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Stream>> streams_;
  // The streams that want pulses.
  std::vector<Stream*> pulsed_;
  Duration deadline_ = std::chrono::seconds(1);
  Rhythm rhythm_ = Rhythm::For({});
  Lag lag_;
  StandingDelay standing_;
  bool serving_ = false;
  std::chrono::milliseconds onward_{};
  Time pulse_at_ = kNever;
};

}  // namespace tariff
