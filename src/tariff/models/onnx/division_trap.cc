#include "tariff/models/onnx/division_trap.h"

#include <csignal>
#include <mutex>
#include <stdexcept>

namespace tariff::models {
namespace {

thread_local volatile std::sig_atomic_t trapping = 0;

// The kernels' inner loops have nothing to clean up, so the stack unwinds as from a call.
void OnFault(int number, siginfo_t* fault, void* /*context*/) {
  if (trapping != 0 && fault->si_code == FPE_INTDIV)
    throw std::domain_error("a whole number is divided by zero, or the quotient overflows");
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

DivisionTrap::DivisionTrap() {
  static std::once_flag installed;
  std::call_once(installed, [] {
    struct sigaction action {};
    action.sa_sigaction = OnFault;
    // The handler does not return, so nothing would unblock the signal.
    action.sa_flags = SA_SIGINFO | SA_NODEFER;
    sigaction(SIGFPE, &action, nullptr);
  });
  trapping = 1;
}

DivisionTrap::~DivisionTrap() { trapping = 0; }

}  // namespace tariff::models
