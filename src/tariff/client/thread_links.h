#pragma once

#include <map>
#include <string>
#include <vector>

#include "tariff/client/gateways.h"

namespace tariff {

// A caller's further links to the gateways that serve on several threads.
//
// A gateway deals new links to its threads in turn, and they stay there. So whenever it has more threads, the
// caller makes a new set of links, and then retires the old set. The first link stays for the directory, and
// carries requests only while no further one does.
class ThreadLinks {
 public:
  // A link for each so many requests a second is a few percent of a thread's load, so chance evens out.
  static constexpr double kRateALink = 4000;

  ThreadLinks(Network& network, Gateways& gateways) : network_(network), gateways_(gateways) {}

  // If the link is one of these, adds it to the gateways and returns it.
  Gateways::Gateway* OnOpen(LinkId link);
  void OnClose(LinkId link) { links_.erase(link); }
  // Dials and retires links. Returns those to close, which have been retired for as long as `linger`.
  std::vector<LinkId> Update(Time now, Duration linger);

 private:
  struct Link {
    // The gateway's first link, and what it said when this one was dialled.
    LinkId first{};
    uint32_t threads = 0;
    std::string address;
    int region = 0;
    Time dialled_at;
    Time retired_at = kNever;
  };

  void Tend(Time now, Gateways::Gateway& first);
  size_t Wanted(Time now, Gateways::Gateway& first) const;

  Network& network_;
  Gateways& gateways_;
  std::map<LinkId, Link> links_;
};

}  // namespace tariff
