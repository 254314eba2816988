#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/net/address.h"
#include "tariff/net/loop.h"
#include "tariff/net/tls.h"

namespace tariff {

// Past this many unsent bytes, the peer is taken to have stopped reading and the stream fails.
inline constexpr size_t kMaxUnsentBytes = 64 << 20;

struct StreamOptions {
  // Without it a stream is plaintext, and must stay on loopback.
  TlsPtr tls{};
  // The kinds of credential that the other end may have.
  std::vector<Credential::Kind> peers{};
  // The source IP address of outbound connections; the system chooses if empty.
  std::string bind{};
  // The TLS application protocol that this end speaks, if it has a name.
  std::string protocol{};
  // The other end is one of many callers, whose input can wait for that of peers and for timers.
  bool caller = false;
  // The end that dialled will dial again, and sends again what it must. So a stuck connection is given up.
  bool replaceable = false;
  // The other end's certificate is not asked for or checked, so it counts as a client.
  bool any_peer = false;
  // The other end may answer before it has read all, and close. What it sent is then delivered before OnEnd.
  bool reads_after_failed_write = false;
};

// A TCP connection, with mutual TLS or on loopback. Dropping it sends what the socket will take at once,
// and closes it. No call blocks or calls back.
class Stream {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Connected, and the peer is verified. A plaintext peer counts as a client.
    virtual void OnReady(Time now, const Credential& peer) = 0;
    virtual void OnBytes(Time now, std::string_view bytes) = 0;
    // The last chance to add to Output() before it is written.
    virtual void OnFlush(Time /*now*/) {}
    // The peer sends no more, but may still read. Returns whether to stay open until Finish, or until a write
    // shows that the peer has gone. It must not drop the stream.
    virtual bool OnInputEnd(Time /*now*/) { return false; }
    // The last call. `why` is empty if the peer simply closed.
    virtual void OnEnd(Time now, std::string_view why) = 0;
  };

  // Whoever hands these out can count their holders.
  using Ticket = std::shared_ptr<void>;

  // `address` is HOST:PORT or unix:PATH.
  static std::unique_ptr<Stream> Dial(Loop& loop, const std::string& address, const StreamOptions& options);
  // Takes a socket that was accepted. It holds one ticket for life, and one until the peer is verified or
  // the socket is closed.
  static std::unique_ptr<Stream> Adopt(Loop& loop, Descriptor socket, const std::string& address,
                                       const StreamOptions& options, Ticket open, Ticket unverified);

  virtual ~Stream() = default;
  // Nothing happens before this. `handler` may drop the stream from inside any of its calls.
  virtual void Start(Handler& handler) = 0;
  // What is appended to it is written at the end of the turn. Only after OnReady.
  virtual std::string& Output() = 0;
  // The same for what may be large: it is sealed where it lies, and may be sent at once.
  virtual void Write(std::string_view bytes) = 0;
  // Sends bytes that need no protection between two TLS records. What was written just before must make the
  // other end's handler call ReadBeside.
  virtual void WriteBeside(std::string_view bytes) = 0;
  // In OnBytes, at the end of its bytes: appends the next `size` of the socket to `into`, before any more
  // OnBytes. Only with TLS.
  virtual void ReadBeside(size_t size, std::string& into) = 0;
  // Bytes that the socket has yet to take.
  virtual size_t Unsent() const = 0;
  // Whether the other end has acknowledged all that was written. Until then, closing can lose some.
  virtual bool Delivered() const { return Unsent() == 0; }
  // As Network::Loss.
  virtual float Loss() const = 0;
  // Whether the socket is full.
  virtual bool Blocked() const = 0;
  // In OnFlush: whether to write no more, because the socket is full or others must have their turn. OnFlush
  // is then called again.
  virtual bool Sated() const = 0;
  // Ends the stream, with OnEnd, once everything is written.
  virtual void Finish() = 0;
  // In OnBytes, from a caller: the earliest that the bytes can have been sent, but for the way here.
  virtual Time arrived() const = 0;
  // The other end, for logs.
  virtual const std::string& address() const = 0;
  virtual bool secure() const = 0;
};

}  // namespace tariff
