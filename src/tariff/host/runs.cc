#include "tariff/host/runs.h"

#include <algorithm>

#include "tariff/mesh/prefetch.h"

namespace tariff {
namespace {

// More than one, so that the ring's end moves faster than runs open.
constexpr int kMostMoves = 2;
// A ring that is emptier than this by far would only spread its runs over more of the cache.
constexpr size_t kSparsest = 16;
constexpr size_t kSparsestWithBuffers = 8;

}  // namespace

Runs::Run& Runs::Open(Time now, uint64_t key, Time due) {
  ++opened_;
  opened_at_ = now;
  MakeRoom(due);
  Run& run = At(next_);
  run.key_ = key;
  run.due_ = due;
  run.ended_after_ = 0;
  Link(run);
  // The ring is too large to stay in the cache.
  run.latest.Prefetch();
  Prefetch(At(next_ + 1));
  Prefetch(At(oldest_ + 2));
  return run;
}

void Runs::Link(Run& run) {
  const size_t hash = HashOf(run.key_);
  uint64_t& bucket = BucketOf(hash);
  run.previous_ = bucket >> kMarks;
  const uint64_t marks = run.previous_ >= oldest_ ? bucket % (1 << kMarks) : 0;
  bucket = next_++ << kMarks | marks | MarkOf(hash);
}

// Products' deadlines differ. A run that outlasts the new one moves to the front, so that it holds up none.
void Runs::MakeRoom(Time due) {
  for (int moves = 0; oldest_ != next_; ++oldest_) {
    Run& run = At(oldest_);
    const bool over = kept_bytes_ > kMostKeptBytes;
    if (Forgotten(run) || (over && run.finished())) {
      kept_bytes_ -= BytesOf(run);
      // Buffers that wait long for their next answer would add up.
      next_ - oldest_ < ring_.size() / kSparsestWithBuffers ? run.latest.Release() : run.latest.Clear();
      run.load = nullptr;
      continue;
    }
    if (!over && (run.due_ <= due || ++moves > kMostMoves)) break;
    Run& front = At(next_);
    if (&front != &run) std::swap(front, run);
    Link(front);
  }
  const size_t size = next_ - oldest_;
  if (size == ring_.size()) return Resize(size * 2);
  if (size < ring_.size() / kSparsest) Resize(ring_.size() / 2);
}

void Runs::Resize(size_t room) {
  std::vector<Run> before = std::exchange(ring_, std::vector<Run>(room));
  const size_t mask = std::exchange(mask_, room - 1);
  buckets_.assign(room * kBucketsARun, 0);
  for (const uint64_t end = std::exchange(next_, oldest_); next_ != end;)
    Link(At(next_) = std::move(before[next_ & mask]));
}

std::vector<uint64_t> Runs::KeysOn(LinkId link) const {
  std::vector<uint64_t> keys;
  for (const Run& run : ring_) {
    if (std::ranges::count(run.copies, link, &Copy::link) > 0) keys.push_back(run.key_);
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace tariff
