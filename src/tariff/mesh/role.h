#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "tariff/economy/units.h"
#include "tariff/frame/types.h"
#include "tariff/mesh/notary.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Names one connection. Never 0, and never used twice by one process.
enum class LinkId : uint64_t {};

// TCP's own retries back off for far longer than a healed link may wait.
inline constexpr Duration kRedialPeriod = FromMillis(250);

// What the other end's certificate says.
struct Credential {
  // A team's name is PRODUCT/PERSON, and it may change only that product.
  enum class Kind { kClient, kHost, kRouter, kCoordinator, kOperator, kTeam };
  Kind kind = Kind::kClient;
  std::string name;
};

// Memory that is charged to a caller until this is dropped.
using Charge = std::shared_ptr<void>;

// A role's effects. Links are ordered and reliable until they close. No call blocks or calls back into the
// role, and a call on a closed link does nothing.
class Network {
 public:
  virtual ~Network() = default;

  // Connects to HOST:PORT. OnOpen or OnClose follows, unless packets vanish. While they do, it asks again
  // every kRedialPeriod.
  virtual LinkId Dial(const std::string& address) = 0;
  // May take the message's contents. Only after OnOpen.
  virtual void Send(LinkId link, wire::Message&& message) = 0;
  // For a message that may have to be sent again.
  virtual void SendCopy(LinkId link, const wire::Message& message) { Send(link, wire::Message(message)); }
  // What each request causes travels as a frame, in order with the messages.
  virtual void SendFrame(LinkId link, frame::AnyConst frame);
  // Whether megabytes already wait to be sent on it, so that more would only grow stale.
  virtual bool BackedUp(LinkId /*link*/) const { return false; }
  // Whether it is about to be written anyway, so that one more message would share that write.
  virtual bool Writing(LinkId /*link*/) const { return false; }
  // The share of its latest packets that were lost, if it is short. A message may be late for that alone.
  virtual float Loss(LinkId /*link*/) const { return 0; }
  // When its last bytes came, which may be only a part of a message.
  virtual Time ReceivedAt(LinkId /*link*/) const { return kLongAgo; }
  // Of a message's wait that ends `now`: the part in which this thread was running or waiting for a core. The
  // rest was a stall, or the network's. Where that is not known, all of it.
  virtual Duration CoreWait(Time /*now*/, Duration waited) { return waited; }
  // The share of their usual length that waits to share a write should have. It is below 1 while the thread
  // is busy, and yet has time to spare.
  virtual float Brevity() const { return 1; }
  // A hint, for the processor's cache: something is about to be sent on each of these.
  virtual void Prepare(std::span<const LinkId> /*links*/) const {}
  // For bytes that are held for a caller's link. Nothing if they would pass the limit on memory.
  virtual std::optional<Charge> ChargeFor(LinkId /*link*/, size_t /*bytes*/) { return Charge(); }
  virtual void SendState(LinkId link, const SnapshotPtr& snapshot) = 0;
  // Nothing more is heard of the link, not even OnClose.
  virtual void Close(LinkId link) = 0;
  // The same, for a cause that an operator must hear of.
  virtual void Refuse(LinkId link, const std::string& /*why*/) { Close(link); }
  // Signs and checks versions with the links' credentials. Null if they have none.
  virtual Notary* notary() { return nullptr; }
};

// Receives a role's figures when they are scraped.
class MetricSink {
 public:
  using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;
  struct Buckets {
    std::span<const int32_t> bounds_us;
    // One more than the bounds.
    std::span<const uint64_t> counts;
    Duration sum;
  };

  virtual ~MetricSink() = default;
  virtual void Histogram(std::string_view /*name*/, std::string_view /*help*/, const Buckets& /*buckets*/,
                         Labels /*labels*/) {}
  virtual void Counter(std::string_view name, std::string_view help, double total, Labels labels = {}) = 0;
  virtual void Gauge(std::string_view name, std::string_view help, double value, Labels labels = {}) = 0;
};

// A state machine without clock, socket, thread or unseeded randomness. Daemons and the simulator drive
// the same one, from one thread, with times that never fall.
class Role {
 public:
  virtual ~Role() = default;

  virtual void Start(Time now) = 0;
  // A link was dialled or accepted. Each gRPC call is a link that carries `call` and `response`.
  virtual void OnOpen(Time now, LinkId link, const Credential& peer) = 0;
  virtual void OnClose(Time now, LinkId link) = 0;
  virtual void OnMessage(Time now, LinkId link, wire::Message&& message) = 0;
  virtual void OnFrame(Time now, LinkId link, frame::Any frame);
  virtual void OnState(Time now, LinkId link, SnapshotPtr snapshot) = 0;

  // Replies with these ids, or responses with these tags, are about to be delivered. It is only a hint, for
  // the processor's cache, and the numbers are unchecked.
  virtual void Expect(std::span<const uint64_t> /*ids*/) const {}
  // Requests were refused on this role's behalf, before they reached it.
  virtual void CountRefusals(v1::Refusal::Reason /*reason*/, uint32_t /*count*/) {}

  // Any other call may move it. Input that is already waiting is delivered before OnWake, so that a node
  // does not take its own stall for its peers' silence. Waking a role early is harmless.
  virtual Time NextWake() const = 0;
  virtual void OnWake(Time now) = 0;
  // Ends the callers' requests that are due, as OnWake does, and says whether there were any. It may be
  // called while input is still waiting, so it must not judge a peer.
  virtual bool Expire(Time /*now*/) { return false; }
  // How long input may wait while the node is busy, so that many messages share a wake-up and a write.
  virtual Duration BatchPeriod() const { return Duration::zero(); }
  // Wakes before this one may wait for a very busy node's next turn, as input does.
  virtual Time NextExactWake() const { return NextWake(); }

  // Whether the node takes work.
  virtual bool Serving() const = 0;
  // Sends new work elsewhere. Once Drained(), the process can exit and lose nothing.
  virtual void Drain(Time now) = 0;
  virtual bool Drained() const = 0;
  // How long a request that it has taken may stay open.
  virtual Duration LongestRequest() const { return Duration::zero(); }
  // The same of one product's.
  virtual Duration LongestRequestOf(std::string_view /*product*/) const { return LongestRequest(); }

  virtual void Collect(MetricSink& sink) const = 0;
};

}  // namespace tariff
