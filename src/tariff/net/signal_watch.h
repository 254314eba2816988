#pragma once

#include <csignal>

#include "tariff/net/loop.h"

namespace tariff {

// Runs `task` on the loop in place of a signal's action, while it exists. One at a time for each signal.
class SignalWatch {
 public:
  SignalWatch(Loop& loop, int signal, Loop::Task task);
  ~SignalWatch();

  // Whether the signal has come since its last watch began, even if the loop is stuck. For any thread.
  static bool Raised(int signal);

 private:
  const int signal_;
  Watch doorbell_;
  struct sigaction before_ {};
};

// The kernel drops a signal to process 1, as in a container, that has no handler. This makes SIGTERM and
// SIGINT end it as they would any other, until they are watched.
void HeedSignalsAsInit();

}  // namespace tariff
