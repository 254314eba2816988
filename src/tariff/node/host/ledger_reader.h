#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "tariff/host/ledger.h"
#include "tariff/node/host/ledger_format.h"

namespace tariff {

// Replays a LedgerWriter's folder in the order that it was written, across the host's restarts. The host may
// still be writing. Nothing is held open between calls, so one process can follow thousands of hosts.
class LedgerReader {
 public:
  explicit LedgerReader(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Replays what earlier calls have not. `on_start` is called where a new process took over. A folder that
  // does not exist yet is empty. DataLoss means damage, or that segments were deleted unread or replaced. It
  // is said once, and the next call goes on with the next segment that is new.
  absl::Status ReadNew(Ledger& ledger, const std::function<void()>& on_start = {});

 private:
  absl::StatusOr<ledger_format::Segment> Open(uint64_t number) const;
  // Goes back if what it has read is no longer what the folder's `numbers` hold.
  absl::Status CheckUnreplaced(const std::vector<uint64_t>& numbers);
  absl::Status ReadSegment(Ledger& ledger, const std::function<void()>& on_start);

  std::filesystem::path folder_;
  uint64_t number_ = 1;
  size_t offset_ = 0;
  // The first bytes that it read of each segment, which hold a time. An emptied folder uses its numbers
  // again. They are empty for one that could not be opened.
  std::map<uint64_t, std::string> openings_;
};

}  // namespace tariff
