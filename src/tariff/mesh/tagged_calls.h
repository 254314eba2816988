#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "tariff/mesh/request_table.h"

namespace tariff {

// One stream's open calls, by the tags that its caller gave them. Callers need not make tags unique.
//
// Only a cancel looks a tag up, and few come. So calls are merely listed, and the list is indexed when one
// does. Either way a call is indexed once at most.
class TaggedCalls {
 public:
  // `open` tells which of the calls are still in flight.
  explicit TaggedCalls(const OpenRequests& open) : open_(open) {}

  void Add(uint64_t tag, uint64_t call);
  // Once for each call, which has by then left `open`.
  void Remove(uint64_t tag, uint64_t call);
  // Both in the order of the calls.
  std::vector<uint64_t> With(uint64_t tag);
  std::vector<uint64_t> All() const;

 private:
  using Entry = std::pair<uint64_t, uint64_t>;  // tag and call

  bool IsOpen(const Entry& entry) const { return open_.Find(entry.second) != nullptr; }

  const OpenRequests& open_;
  // Each open call is in one of these. The list also has ended ones, up to about as many again.
  absl::InlinedVector<Entry, 1> listed_;
  absl::btree_set<Entry> indexed_;
  size_t size_ = 0;
};

}  // namespace tariff
