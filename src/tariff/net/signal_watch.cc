#include "tariff/net/signal_watch.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <atomic>

namespace tariff {
namespace {

// A signalfd would need the signal blocked in every thread, those of libraries and users too.
std::array<std::atomic<int>, NSIG> doorbells;
std::array<std::atomic<bool>, NSIG> raised;

void Ring(int signal) {
  const int error = errno;
  raised[signal] = true;
  eventfd_write(doorbells[signal], 1);
  errno = error;
}

}  // namespace

SignalWatch::SignalWatch(Loop& loop, int signal, Loop::Task task)
    : signal_(signal),
      doorbell_(loop, Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
                [this, task = std::move(task)](uint32_t /*events*/) {
                  eventfd_t rings = 0;
                  eventfd_read(doorbell_.number(), &rings);
                  task();
                }) {
  raised[signal] = false;
  doorbells[signal] = doorbell_.number();
  struct sigaction action {};
  action.sa_handler = Ring;
  action.sa_flags = SA_RESTART;
  sigaction(signal, &action, &before_);
}

SignalWatch::~SignalWatch() { sigaction(signal_, &before_, nullptr); }

bool SignalWatch::Raised(int signal) { return raised[signal]; }

void HeedSignalsAsInit() {
  if (getpid() != 1) return;
  for (const int signal : {SIGTERM, SIGINT}) {
    const auto before = std::signal(signal, [](int number) { _exit(128 + number); });
    if (before != SIG_DFL) std::signal(signal, before);
  }
}

}  // namespace tariff
