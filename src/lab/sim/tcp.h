#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "lab/sim/control_meter.h"
#include "lab/sim/notary.h"
#include "lab/sim/packet.h"
#include "lab/sim/paths.h"
#include "tariff/economy/random.h"
#include "tariff/net/busy_history.h"
#include "tariff/net/turns.h"

namespace tariff::lab::sim {

// One node's way onto the wire, and its present moment.
class Port {
 public:
  Port(MachineId id, Scheduler& scheduler, const Paths& paths, uint64_t seed)
      : id_(id), scheduler_(scheduler), paths_(paths), random_(seed) {}

  void Emit(Instant at, MachineId to, PacketPtr packet) {
    scheduler_.Push({at, id_, to, serial_++, std::move(packet)});
  }
  void Advance(Instant now) { now_ = now; }
  // Whether the process has a core or waits for one, from now on.
  void SetRunnable(bool runnable) {
    busy_ = busy();
    runnable_since_ = runnable ? now_ : kEndOfTime;
  }
  // How long that has been so, in all.
  Duration busy() const { return busy_ + (now_ - std::min(now_, runnable_since_)); }

  MachineId id() const { return id_; }
  Instant now() const { return now_; }
  const Paths& paths() const { return paths_; }
  Random& random() { return random_; }

 private:
  MachineId id_;
  Scheduler& scheduler_;
  const Paths& paths_;
  Random random_;
  Instant now_{0};
  Duration busy_{};
  Instant runnable_since_ = kEndOfTime;
  uint64_t serial_ = 0;
};

// One node's ends of its connections, as Linux's TCP and a TLS handshake behave. A cut path is silent:
// what was sent waits for a retransmission, and these back off. A lost packet delays all behind it. A link
// that is stuck after a cut is given up as in net/loss_recovery.h.
class Tcp final : public Network {
 public:
  // Each packet takes up to `jitter` longer than its path. `meter` may be null.
  Tcp(Port& port, Duration jitter, ControlMeter* meter, Credential::Kind kind)
      : port_(port), jitter_(jitter), meter_(meter), notary_(kind == Credential::Kind::kCoordinator) {}

  LinkId Dial(const std::string& address) override;
  void Send(LinkId link, wire::Message&& message) override;
  void SendFrame(LinkId link, frame::AnyConst frame) override;
  void SendState(LinkId link, const SnapshotPtr& snapshot) override;
  void Close(LinkId link) override;
  float Loss(LinkId link) const override;
  Duration CoreWait(Time now, Duration waited) override {
    if (busy_.WantsReading(now)) busy_.Add(now, port_.busy());
    return busy_.Within(now, waited);
  }
  Notary* notary() override { return &notary_; }

  // While it is corked, what is sent waits for Write.
  void Cork(bool corked) { corked_ = corked; }
  // The packets that wait on the link that is written next, or 0 if there is none.
  size_t NextWrite();
  void Write();
  // Whether nothing has been read from `link` in this look for input yet.
  bool IsFirstRead(LinkId link, uint32_t look);
  Turns& turns() { return turns_; }
  size_t links() const { return ends_.size(); }

  // The kernel's part, on arrival. True if the packet now waits for the process.
  bool Accept(MachineId from, const Packet& packet, bool listening);
  // The process's part.
  void Deliver(Time now, Packet&& packet, const Credential& peer, Role& role);
  // The process died.
  void CloseAll();

  // `tap` sees every message that the process sends or is given, and each frame as one.
  void Tap(std::function<void(const wire::Message&)> tap) { tap_ = std::move(tap); }

 private:
  struct End {
    MachineId peer = 0;
    bool open = false;
    bool metered = false;
    bool known = false;   // to the role
    bool closed = false;  // by the role; the end stays until `held` is out
    bool tending = false;
    bool replaceable = true;
    // Packets sent while no acknowledgement could come back, and when the first went.
    uint8_t unacknowledged = 0;
    uint8_t retries = 0;
    Instant unacknowledged_since{};
    Instant tried_at{};
    Instant next_try_at{};
    Instant heard_at{};
    Instant sent_at{};
    Instant arrives_at{};
    std::vector<PacketPtr> held;
    PacketPtr unwritten;
    uint32_t read_in_look = 0;
    uint64_t peer_tables = 0;
  };

  void Put(LinkId link, End& end, PacketPtr packet);
  void Queue(LinkId link, End& end, PacketPtr packet);
  bool MayTransmit(End& end);
  void Transmit(End& end, PacketPtr packet);
  void AwaitRetransmission(LinkId link, End& end);
  void Retransmit(LinkId link, End& end);
  void AwaitTending(LinkId link, End& end);
  bool IsStuck(const End& end) const;
  // Whether the process is to give the link up.
  bool Tend(LinkId link, End& end);
  // A packet that is never sent again.
  void SendOnce(Packet::Kind kind, LinkId link, MachineId to);
  void SendReset(LinkId link, MachineId to);
  Duration RoundTrip(const End& end) const { return 2 * port_.paths().OneWay(port_.id(), end.peer); }
  Duration Timeout(const End& end, const Packet& packet) const;

  Port& port_;
  Duration jitter_;
  std::function<void(const wire::Message&)> tap_;
  ControlMeter* meter_;
  KeylessNotary notary_;
  absl::flat_hash_map<LinkId, End> ends_;
  uint32_t dialled_ = 0;
  bool corked_ = false;
  std::vector<LinkId> to_write_;
  size_t written_ = 0;
  Turns turns_;
  BusyHistory busy_;
};

}  // namespace tariff::lab::sim
