#pragma once

#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/hash/hash.h"
#include "tariff/host/counted.h"
#include "tariff/host/kept_answer.h"
#include "tariff/mesh/pooled.h"
#include "tariff/mesh/prefetch.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The load of one write, which its answers share.
class SharedLoad final : public Pooled, public frame::HostLoad {
  friend Counted<SharedLoad>;
  int owners_ = 0;
};

// A host's requests by their key, so that copies of one share a run. A request is sent again when something
// is slow, which is when a second run would cost most.
//
// Runs are numbered as they open, and lie in a ring. A bucket names its newest run, and each run the one
// before it. Nothing is ever unlinked: a chain ends at the first number that the ring has passed.
class Runs {
 public:
  // Where a run's replies go.
  struct Copy {
    LinkId link{};
    uint64_t id = 0;
    // How long it lay unread, and the part of that which was for lack of processor time.
    Duration waited{};
    Duration core_wait{};
  };
  class Run {
   public:
    bool answered() const { return !latest.empty(); }
    bool finished() const { return ended_after_ != 0; }

   private:
    friend class Runs;
    uint64_t key_ = 0;
    uint64_t previous_ = 0;
    Time due_;
    // How many runs had opened when it ended, or 0 until then.
    uint64_t ended_after_ = 0;

   public:
    absl::InlinedVector<Copy, 1> copies;
    // As in its `Work`.
    uint64_t affinity = 0;
    KeptAnswer latest;
    // What went with that answer.
    Counted<SharedLoad> load;
  };

  // Finished runs take no more than this after an Open, and twice this between two. A copy of one that has
  // been dropped runs again.
  static constexpr size_t kMostKeptBytes = size_t{32} << 20;

  Runs() { Resize(kLeastRoom); }

  // There is no run of this key. A finished run is remembered until another opens after it is due, or needs
  // its room. References to runs hold until the next Open.
  Run& Open(Time now, uint64_t key, Time due);
  // Find is about to be asked for this key.
  void Expect(uint64_t key) { Prefetch(BucketOf(HashOf(key))); }
  Run* Find(uint64_t key) {
    const size_t hash = HashOf(key);
    const uint64_t bucket = BucketOf(hash);
    if ((bucket & MarkOf(hash)) == 0) return nullptr;
    for (uint64_t number = bucket >> kMarks; number >= oldest_; number = At(number).previous_) {
      if (Run& run = At(number); run.key_ == key) return Forgotten(run) ? nullptr : &run;
    }
    return nullptr;
  }
  // The run that Open has just made has this number, at least until the next Open.
  uint64_t newest() const { return next_ - 1; }
  // A run that has not ended, without a look at the buckets if it still has that number.
  Run& Unfinished(uint64_t key, uint64_t number) { return number >= oldest_ ? At(number) : *Find(key); }
  // Its work has ended. Without an answer, a later copy may try again.
  void End(Run& run) {
    run.ended_after_ = opened_;
    run.copies.clear();
    if (kept_bytes_ + BytesOf(run) > 2 * kMostKeptBytes) run.latest.Release();
    kept_bytes_ += BytesOf(run);
  }
  // The keys of the runs that owe replies on the link, in order.
  std::vector<uint64_t> KeysOn(LinkId link) const;
  // How many runs it has memory for.
  size_t room() const { return ring_.size(); }
  size_t kept_bytes() const { return kept_bytes_; }

 private:
  static constexpr size_t kLeastRoom = 4;
  static constexpr size_t kBucketsARun = 4;
  // A bucket has the number of its newest run above so many bits, of which each key in its chain marks one.
  // So few new keys look at any run, which would be a cache miss.
  static constexpr int kMarks = 8;

  Run& At(uint64_t number) { return ring_[number & mask_]; }
  static size_t HashOf(uint64_t key) { return absl::Hash<uint64_t>()(key); }
  static uint64_t MarkOf(size_t hash) { return uint64_t{1} << (hash >> 40) % kMarks; }
  uint64_t& BucketOf(size_t hash) { return buckets_[hash & (buckets_.size() - 1)]; }
  bool Forgotten(const Run& run) const {
    return run.finished() && (!run.answered() || (run.due_ <= opened_at_ && run.ended_after_ != opened_));
  }
  static size_t BytesOf(const Run& finished) { return sizeof(Run) + finished.latest.size(); }
  // Makes the run at `next_` the newest.
  void Link(Run& run);
  void MakeRoom(Time due);
  void Resize(size_t room);

  // Both sizes are powers of two.
  std::vector<Run> ring_;
  std::vector<uint64_t> buckets_;
  size_t mask_ = 0;
  // The ring holds the numbers from the first up to the second.
  uint64_t oldest_ = 1;
  uint64_t next_ = 1;
  uint64_t opened_ = 0;
  // Of the finished runs in the ring.
  size_t kept_bytes_ = 0;
  Time opened_at_ = kLongAgo;
};

}  // namespace tariff
