#pragma once

namespace tariff::models {

// ONNX Runtime divides whole numbers without looking at them, so one zero in a request would end the process.
// While a thread holds one of these, such a division throws std::domain_error instead.
class DivisionTrap {
 public:
  DivisionTrap();
  DivisionTrap(const DivisionTrap&) = delete;
  DivisionTrap& operator=(const DivisionTrap&) = delete;
  ~DivisionTrap();
};

}  // namespace tariff::models
