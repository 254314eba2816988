#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tariff/economy/last_found.h"
#include "tariff/gateway/shed_share.h"
#include "tariff/mesh/held_answers.h"
#include "tariff/mesh/link_map.h"
#include "tariff/mesh/tagged_calls.h"
#include "tariff/mesh/upstream.h"

namespace tariff {

// What a gateway keeps for one caller's link.
struct CallerStream {
  struct Timing {
    LinkClock clock;
    Lag link_lag;
  };

  LinkId link{};
  // From its first stamped message. A unary call has none.
  std::unique_ptr<Timing> timing;
  Pulser pulser;
  uint64_t received = 0;
  // The least time that its caller gives a request, as its pings state, or zero.
  Duration shortest_timeout{};
  // The last announcement that it has heard.
  uint64_t told = 0;
  // Its place among the streams that want pulses.
  std::optional<size_t> place;
  // From its first call.
  std::optional<TaggedCalls> calls;
  // The last edition of the deadlines that it has heard.
  uint64_t edition = 0;
  ShedShare shed_share;
};

// Whom a response goes to.
struct Addressee {
  // Whoever keeps this must drop it when the link goes.
  CallerStream* stream = nullptr;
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
    bool opening = false;
    Duration onward{};
    Duration room{};
    // Beyond the gateway's own input.
    Duration lag{};
    // Each stream is told a share of its own.
    bool sheds = false;
    uint32_t threads = 1;
  };

  // How long a message waited in buffers. Only the part in the gateway's own socket says anything of the
  // gateway. The rest is its caller's trouble, and nobody else's.
  struct Wait {
    Duration whole{};
    Duration here{};
  };

  explicit Streams(Network& network) : network_(network) {}

  // The policy's, and the products' that differ from it. A change is announced.
  void SetDeadlines(Time now, Duration deadline, v1::Deadlines products);
  // Whether products, weights or shares may put requests in another order than their values.
  void SetWeighted(bool weighted) { weighted_ = weighted; }
  // A few callers hear at once of a change that matters. Telling thousands would itself be a stall, so the
  // rest hear in turn, or with their next request or ping.
  void Announce(Time now, const News& news);
  const News& news() const { return told_; }

  // Replies with `pulse` and the news.
  void OnPing(Time now, LinkId link, const frame::Call& ping, v1::Pulse pulse);
  struct Arrival {
    Addressee caller;
    Wait waited;
  };
  Arrival OnRequest(Time now, LinkId link, const frame::Call& call);
  // For each request while the gateway sheds. Returns the share of such requests that its caller is to send.
  float OnJudged(Time now, LinkId link, const frame::Request& request, const ShedShare::Verdict& verdict);
  // Notes a call that a cancel with its tag would mean. It is among `open` until its final response.
  static void OnOpen(const Addressee& caller, uint64_t call, const OpenRequests& open) {
    std::optional<TaggedCalls>& calls = caller.stream->calls;
    if (!calls) calls.emplace(open);
    calls->Add(caller.tag, call);
  }
  std::vector<uint64_t> CallsOf(LinkId link, uint64_t tag);
  // Returns its open calls, which must then end without a response.
  std::vector<uint64_t> OnGone(LinkId link);

  std::optional<Charge> ChargeFor(const Addressee& to, const frame::Answer& held) {
    return ChargeForAnswer(network_, to.stream->link, held);
  }
  // A hint, for the processor's cache: these are about to be responded to.
  void Prepare(std::span<const CallerStream* const> streams) const;
  // `first` is whether the request has had no response before.
  void Respond(Time now, const Addressee& to, uint64_t call, bool first, frame::Response& response);
  void Respond(Time now, const Addressee& to, v1::Reported&& reported);
  // For a caller that takes pulses. If the gateway is `struggling`, that had better try another one too.
  void TellCasualties(Time now, const Addressee& to, uint32_t casualties, bool struggling);

  Time NextPulse() const { return std::min(pulse_at_, untold_ > 0 ? tell_at_ : kNever); }
  void SendPulses(Time now);

 private:
  using Stream = CallerStream;

  Stream& Open(LinkId link);
  void StartPulses(Stream& stream);
  Wait Waited(Time now, Stream& stream, const frame::Call& call);
  static Stream& OnResponse(Time now, const Addressee& to, bool first);
  void TellAll(Time now);
  void TellSome(Time now);
  void Pulse(Time now, Stream& stream);
  void Pulse(Time now, Stream& stream, uint64_t tag, v1::Pulse pulse, uint32_t casualties = 0);

  Network& network_;
  LinkMap<std::unique_ptr<Stream>> streams_;
  LastFound<LinkId, Stream> last_;
  // The streams that want pulses.
  std::vector<Stream*> pulsed_;
  Duration deadline_ = std::chrono::seconds(1);
  v1::Deadlines products_;
  // Counts the changes of those two. 0 until there is a policy.
  uint64_t edition_ = 0;
  Rhythm rhythm_ = Rhythm::For({});
  bool weighted_ = false;
  Lag input_lag_;
  // The latest, and as it was last announced.
  News news_;
  News told_;
  uint64_t announcements_ = 0;
  // The place in `pulsed_` whose turn it is to be told, and how many places are still to have theirs.
  size_t turn_ = 0;
  size_t untold_ = 0;
  Time tell_at_ = kLongAgo;
  Time pulse_at_ = kNever;
};

}  // namespace tariff
