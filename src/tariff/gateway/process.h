#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>

#include "tariff/wire/report.pb.h"

namespace tariff {

// What makes the roles on one process's threads one gateway to the rest of the fleet. Any thread may call it.
class GatewayProcess {
 public:
  // How many serve.
  uint32_t threads() const { return threads_; }
  void set_threads(uint32_t threads) { threads_ = threads; }

  // A further thread leaves its report here.
  void Deposit(uint32_t thread, const wire::GatewayReport& report);
  // The first thread adds to its own what has been left since the last call. The report then has the oldest
  // version of any thread, and names a model only if all hold it.
  void Complete(wire::GatewayReport& report);

 private:
  std::atomic<uint32_t> threads_ = 1;
  std::mutex mutex_;
  wire::GatewayReport counts_;
  std::map<uint32_t, wire::GatewayReport> latest_;
};

}  // namespace tariff
