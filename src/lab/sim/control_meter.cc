#include "lab/sim/control_meter.h"

#include <ctime>

namespace tariff::lab::sim {

void ControlMeter::Count(const wire::Message& message, bool received) {
  if (message.has_work() || message.has_reply() || message.has_cancel() || message.has_call() ||
      message.has_response())
    return;
  reading_.other_bytes += static_cast<double>(message.ByteSizeLong());
  if (!timed_) return;
  const std::string bytes = message.SerializeAsString();
  if (received) wire::Message().ParseFromString(bytes);
}

void ControlMeter::Count(const SnapshotPtr& state, uint64_t& peer_tables) {
  const Packing& packing = state->packing();
  const bool has_tables = std::exchange(peer_tables, packing.tables_digest()) == packing.tables_digest();
  reading_.version_bytes +=
      static_cast<double>(packing.abridged().size() + state->signature().ByteSizeLong() +
                          (has_tables ? 0 : packing.tables().size()));
  if (newest_ && newest_->version() >= state->version()) return;
  if (timed_) Snapshot::Unpack(packing.abridged() + packing.tables(), newest_).IgnoreError();
  newest_ = state;
}

double ControlMeter::ThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace tariff::lab::sim
