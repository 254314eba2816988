#pragma once

#include <functional>
#include <vector>

#include "lab/sim/scheduler.h"
#include "tariff/mesh/role.h"

namespace tariff::lab::sim {

struct Packet {
  enum class Kind {
    // The kernel answers these three, even while the process is paused.
    kSyn,
    kRetransmit,
    kKnock,
    // The process looks whether a link is stuck, by its timer or on the answer to its knock.
    kTend,
    kKnockAnswered,
    // The rest of the TCP and TLS 1.3 handshakes.
    kSynAck,
    kClientHello,
    kServerHello,
    kFinished,
    kMessage,
    kFrame,
    kState,
    kClose,
    // Not on a link: the process runs `task`.
    kTask,
    // Not for the process: its machine's cores are handed out.
    kDispatch,
  };

  Kind kind = Kind::kTask;
  LinkId link{};  // the receiver's name for it
  wire::Message message;
  // A frame's type byte, and its body.
  std::string frame;
  SnapshotPtr state;
  // For ControlMeter: the cells that a hello's sender has, or that a state's takes the receiver to have.
  uint64_t cells = 0;
  std::function<void(Time)> task;
  std::vector<PacketPtr> rest;  // of the same write
};

inline PacketPtr MakePacket(Packet::Kind kind, LinkId link = {}) {
  PacketPtr packet(new Packet);
  packet->kind = kind;
  packet->link = link;
  return packet;
}

}  // namespace tariff::lab::sim
