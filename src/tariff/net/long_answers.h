#pragma once

#include <list>

#include "tariff/net/stream.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The replies on one link whose payloads would hold up all others. Each goes in parts, for which the stream
// has room, and other requests' messages pass between those.
class LongAnswers {
 public:
  // Whether the reply must go this way: it is long, or must stay behind one that is.
  bool Wants(const wire::Reply& reply) const;
  void Add(wire::Message&& message);
  // For each message that passes them.
  void Note(const wire::Message& message);
  // As much as the stream has room for, from its OnFlush. Or `all`, before it is dropped.
  void Write(Time now, Stream& stream, bool all = false);
  size_t bytes() const { return bytes_; }

 private:
  // A reply to no request, with what the sender last said of itself. It keeps the link from seeming silent,
  // and a reply that has waited says the same in place of its old news.
  wire::Message pulse_;
  std::list<wire::Message> waiting_;
  // Of the first one's payload.
  size_t written_ = 0;
  size_t bytes_ = 0;
};

}  // namespace tariff
