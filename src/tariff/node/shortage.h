#pragma once

#include <string>
#include <system_error>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace tariff {

// The standard library throws when the system refuses it a thread. A node that runs needs no new one, and
// one that cannot start must say why.
inline absl::Status CatchThreadShortage(absl::FunctionRef<absl::Status()> run) try {
  return run();
} catch (const std::system_error& error) {
  if (error.code().value() != EAGAIN) throw;
  return absl::ResourceExhaustedError(
      std::string("cannot start a thread; raise the limit on threads or PIDs: ") + error.what());
}

}  // namespace tariff
