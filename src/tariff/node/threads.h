#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "tariff/node/node.h"

namespace tariff {

// Spreads a node over the cores that it may use. Each further thread runs a whole role, with a loop and links
// of its own, so no request crosses threads. Links beat, and light threads batch less, so threads start only
// once those that there are have been busy for a quarter of a second. They stay until the node stops.
class Threads {
 public:
  // What runs on a further thread. It is made, used and destroyed there.
  class Part {
   public:
    virtual ~Part() = default;
    virtual Role& role() = 0;
    // These three are as in Node.
    virtual void Collect(MetricSink& sink) const = 0;
    virtual void OnDrain() = 0;
    virtual bool WindUp() = 0;
  };
  using Maker = std::function<std::unique_ptr<Part>(Switchboard&)>;

  struct Options {
    // If above 0, it has this many from the start, with the node's own.
    int count = 0;
    // For the thread of this number, from 1. Null if there can be no more.
    std::function<Maker(int number)> prepare;
    // serving() has risen.
    std::function<void()> on_grown;
  };

  // It adds to the node's `on_drain` and `wind_up`, which must be set. Its calls and callbacks are on the
  // node's thread.
  Threads(Node& node, Options options);
  ~Threads();

  // Those below this number have begun to serve. The node's own is 0.
  int serving() const { return serving_; }
  // Runs `task` on a further thread that serves.
  void Post(int number, std::function<void(Part&)> task);

 private:
  class LoadMeter;
  class Thread;

  void Review(Time now);
  void Grow(int count);

  Node& node_;
  const Options options_;
  const std::unique_ptr<LoadMeter> meter_;
  std::vector<std::unique_ptr<Thread>> further_;
  int serving_ = 1;
  // Callers need time to move, and until then the load says nothing.
  Time settled_at_ = kLongAgo;
  Timer review_{node_.loop(), [this](Time now) { Review(now); }};
};

}  // namespace tariff
