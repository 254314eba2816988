#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/upstream.h"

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
  // What pulses say of the gateway, as in `Pulse`.
  struct News {
    bool serving = false;
    Duration onward{};
    // Beyond the gateway's own input.
    Duration lag{};
    float shed_share = 0;
  };

  explicit Streams(Network& network) : network_(network) {}

  void SetDeadline(Duration deadline);
  // Callers hear at once of a change that matters.
  void Announce(Time now, const News& news);
  const News& news() const { return told_; }

  // Replies with `pulse` and the news.
  void OnPing(Time now, LinkId link, const v1::RankRequest& ping, v1::Pulse pulse);
  // Returns how long the request waited in buffers.
  Duration OnRequest(Time now, LinkId link, const v1::RankRequest& request, Duration unread);
  // Notes the call that a cancel with this tag would mean.
  void OnOpen(const Addressee& caller, uint64_t call);
  std::optional<uint64_t> CallOf(LinkId link, uint64_t tag) const;
  // Returns its open calls.
  std::vector<uint64_t> OnGone(LinkId link);

  // `first` is whether the request has had no response before.
  void Respond(Time now, const Addressee& to, bool first, wire::Message&& message);
  // Tells a caller that takes pulses that it had better try another gateway too.
  void Warn(Time now, const Addressee& to);

  Time NextPulse() const { return pulse_at_; }
  void SendPulses(Time now);

 private:
  struct Stream {
    LinkId link{};
    LinkClock clock;
    Pulser pulser;
    uint64_t received = 0;
    absl::flat_hash_map<uint64_t, uint64_t> calls;  // by tag
    // Its place in `pulsed_`.
    std::optional<size_t> place;
  };

  Stream& Open(LinkId link, bool wants_pulses);
  Duration Waited(Time now, Stream& stream, const v1::RankRequest& request);
  void Pulse(Time now, Stream& stream, uint64_t tag, v1::Pulse pulse = {});

  Network& network_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Stream>> streams_;
  // The streams that want pulses.
  std::vector<Stream*> pulsed_;
  Duration deadline_ = std::chrono::seconds(1);
  bool told_deadline_ = false;
  Rhythm rhythm_ = Rhythm::For({});
  Lag input_lag_;
  // The latest, and as every caller last heard it.
  News news_;
  News told_;
  Time pulse_at_ = kNever;
};

}  // namespace tariff
