#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "tariff/disk/descriptor.h"
#include "tariff/host/ledger.h"
#include "tariff/mesh/role.h"
#include "tariff/node/host/ledger_saver.h"

namespace tariff {

// Keeps a host's ledger in files in shared memory, from where a LedgerSaver takes it to the disk. A record
// costs no system call, and outlives the process however that ends, though not a power cut. Times are
// CLOCK_MONOTONIC's. A disk that fails or stalls costs records, never answers.
class LedgerWriter final : public Ledger {
 public:
  // Cuts are bulky, so only a sample of this many bytes a second is kept.
  static constexpr double kCutBytesPerSecond = 8 << 10;

  // Goes on after what earlier processes left in `folder`, which only one may use at a time. The oldest
  // segments are deleted to stay within `most_bytes`.
  static absl::StatusOr<std::unique_ptr<LedgerWriter>> Open(const std::filesystem::path& folder,
                                                            uint64_t most_bytes);
  LedgerWriter(const LedgerWriter&) = delete;
  LedgerWriter& operator=(const LedgerWriter&) = delete;

  void OnGrant(const Grant& grant) override;
  void OnVersion(Time now, Version version, double allowance) override;
  void OnRefusal(Time now, const Refusal& refusal) override;
  void OnCut(Time now, std::span<const Compute> rooms, std::span<const Step> steps) override;
  bool WantsCut(Time now) const override { return now >= cuts_paid_at_; }

  void Collect(MetricSink& sink) const;

 private:
  explicit LedgerWriter(Descriptor lock) : lock_(std::move(lock)) {}

  absl::Status Begin(const std::filesystem::path& folder, uint64_t most_bytes);
  void Append(Time now, ledger_format::Kind kind, std::span<const std::byte> body);
  absl::Status Store(ledger_format::Kind kind, std::span<const std::byte> body);
  absl::Status NextSegment();

  Descriptor lock_;
  std::filesystem::path recent_;
  std::optional<LedgerSaver> saver_;
  uint64_t newest_ = 0;
  // Without memory to write to, `segment_` is null, and each record is a write to `file_`.
  Descriptor file_;
  ledger_format::Segment segment_;
  size_t used_ = ledger_format::kSegmentBytes;
  bool behind_ = false;
  Time retry_at_ = kLongAgo;
  Time cuts_paid_at_ = kLongAgo;
  std::vector<std::byte> cut_;
  uint64_t lost_ = 0;
};

}  // namespace tariff
