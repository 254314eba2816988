#pragma once

#include <memory>

#include "tariff/net/loop.h"

namespace tariff {

// The queue of a loop's long conversions to and from JSON. They run on other threads.
//
// Invariant: a conversion waits only while its ticket is held. Its holder has been charged for its bytes, and
// drops the ticket at its deadline.
class Conversions {
 public:
  // Answers go first, since their requests have been paid for.
  enum class Kind { kAnswer, kRequest };

  class Ticket {
   public:
    virtual ~Ticket() = default;
    virtual bool begun() const = 0;
  };

  // At most so many run at once.
  Conversions(Loop& loop, int threads);

  // How long a conversion that is added now should wait for a thread, and how long it should then take.
  Duration Wait() const;
  Duration Forecast(Kind kind, size_t bytes) const;

  // `work` owns all that it touches. `then` runs on the loop afterwards, unless the ticket has been dropped.
  std::unique_ptr<Ticket> Add(Kind kind, size_t bytes, Loop::Task work, Loop::Task then);

 private:
  class Queue;

  const std::shared_ptr<Queue> queue_;
};

}  // namespace tariff
