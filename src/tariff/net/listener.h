#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/stream.h"

namespace tariff {

struct ListenLimits {
  size_t connections = 16'384;
  // Connections whose peer is not yet verified.
  size_t handshakes = 1024;
};

// Accepts streams until it is dropped. Connections past a limit are closed at once.
class Listener {
 public:
  using Accept = std::function<void(std::unique_ptr<Stream>)>;

  // `address` is HOST:PORT, where port 0 asks for any free one. A name stands for all of its addresses that
  // this machine has. `accept` must not drop the listener.
  static absl::StatusOr<std::unique_ptr<Listener>> Open(Loop& loop, const std::string& address,
                                                        StreamOptions options, Accept accept,
                                                        ListenLimits limits = {});
  const std::string& address() const { return address_; }

 private:
  Listener(Loop& loop, StreamOptions options, Accept accept, ListenLimits limits);
  void AcceptSome(Watch& port);

  Loop& loop_;
  const StreamOptions options_;
  const Accept accept_;
  const ListenLimits limits_;
  std::string address_;
  std::vector<std::unique_ptr<Watch>> ports_;
  Timer resume_;
  const Stream::Ticket open_ = std::make_shared<bool>();
  const Stream::Ticket unverified_ = std::make_shared<bool>();
};

}  // namespace tariff
