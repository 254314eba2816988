#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/local_users.h"
#include "tariff/net/stream.h"

namespace tariff {

struct ListenLimits {
  size_t connections = 16'384;
  // Connections whose peer is not yet verified. Past this the oldest is closed, so idle ones keep nobody out.
  size_t handshakes = 1024;
  // Allows plaintext from any machine and user, for a port that holds nothing private.
  bool for_anyone = false;
  // Otherwise plaintext is only for root, this process's user and these.
  LocalUsers local_users;
  // If set, only the IP addresses that it accepts may connect.
  std::function<bool(const std::string& address)> admits;
  // If set, it gives what another user or address is sent, in the port's protocol.
  std::function<std::string(const std::string& why)> refusal;
};

// Accepts streams until it is dropped. Connections past the limit are closed at once.
class Listener {
 public:
  using Accept = std::function<void(std::unique_ptr<Stream>)>;
  // A socket that was accepted. It counts against the limit for as long as the ticket is held.
  struct Arrival {
    Descriptor socket;
    std::string peer;
    Stream::Ticket open;
  };

  // One that does not listen, and only takes another's sockets.
  Listener(Loop& loop, StreamOptions options, Accept accept, ListenLimits limits = {});
  // `address` is HOST:PORT, where port 0 asks for any free one. A name stands for all of its addresses that
  // this machine has. `accept` must not drop the listener.
  static absl::StatusOr<std::unique_ptr<Listener>> Open(Loop& loop, const std::string& address,
                                                        StreamOptions options, Accept accept,
                                                        ListenLimits limits = {});
  // Leaves connections waiting in the system's queue until then.
  void PauseUntil(Time until);
  const std::string& address() const { return address_; }
  void Take(Arrival arrival);

  // If set, it gets each socket, and has this listener or one on another thread take it.
  std::function<void(Arrival)> deal;

 private:
  bool IsOnlyLocal() const { return !options_.tls && !limits_.for_anyone; }
  void AcceptSome(Watch& port);
  void CheckUser(Arrival arrival);
  void Admit(Arrival arrival) { deal ? deal(std::move(arrival)) : Take(std::move(arrival)); }
  void TurnAway(Descriptor socket, const std::string& why);
  Stream::Ticket AwaitHandshake(int socket);

  Loop& loop_;
  const StreamOptions options_;
  const Accept accept_;
  const ListenLimits limits_;
  std::string address_;
  std::vector<std::unique_ptr<Watch>> ports_;
  Timer resume_;
  const Stream::Ticket open_ = std::make_shared<bool>();
  // Oldest first, each the number of its socket.
  std::deque<std::weak_ptr<int>> unverified_;
  // The last few that were turned away. To close one at once could reset it before its refusal is read.
  std::deque<Descriptor> refused_;
  LocalGate gate_{loop_, limits_.local_users};
};

}  // namespace tariff
