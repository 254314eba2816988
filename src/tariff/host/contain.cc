#include "tariff/host/contain.h"

#include <exception>

namespace tariff {

absl::Status CaughtError() {
  try {
    throw;
  } catch (const std::exception& exception) {
    return absl::InternalError(exception.what());
  } catch (...) {
    return absl::InternalError("it threw something that is not a std::exception");
  }
}

}  // namespace tariff
