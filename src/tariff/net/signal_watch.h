#pragma once

#include <csignal>

#include "tariff/net/loop.h"

namespace tariff {

// Runs `task` on the loop in place of a signal's action, while it exists. One at a time for each signal.
class SignalWatch {
 public:
  SignalWatch(Loop& loop, int signal, Loop::Task task);
  ~SignalWatch();

 private:
  const int signal_;
  Watch doorbell_;
  struct sigaction before_ {};
};

}  // namespace tariff
