#pragma once

#include <cstdint>
#include <vector>

#include "tariff/economy/units.h"

namespace tariff {

// Dates the bytes of a socket that is never found empty. What did not yet lie in it at some moment was sent
// later, but for the way here. That holds only while the socket has room, since more waits behind a full one.
class ArrivalMarks {
 public:
  // A socket's bytes. Its memory also counts what has been read of packets that the kernel has joined.
  struct Level {
    uint64_t unread = 0;
    uint64_t memory = 0;
    uint64_t buffer = 0;
  };

  // Notes how much lies in the socket. It does nothing unless that is at least half empty.
  void Mark(Time now, int socket);
  void Mark(Time now, const Level& level);
  // Returns the earliest that these bytes can have been sent, or kLongAgo if that is no news.
  Time OnRead(size_t bytes);
  // The socket was found empty. Returns whether that shows that nothing waited behind it. After a long
  // backlog TCP pauses now and then, as for a dropped packet, and all but always in the middle of a record.
  bool OnEmpty(bool mid_record);

 private:
  struct Entry {
    uint64_t offset = 0;
    Time at;
  };

  // Their offsets rise, and none has been reached.
  std::vector<Entry> marks_;
  uint64_t read_ = 0;
  Time full_since_ = kNever;
  // It has been full for long, and the sender may still hold more. That ends if it has room after a whole
  // buffer's worth has been read without a pause or another such spell.
  bool held_back_ = false;
  // The offset of the last of those.
  uint64_t steady_from_ = 0;
};

}  // namespace tariff
