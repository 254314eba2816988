#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tariff/mesh/requests.h"

namespace tariff {

// Requests in flight, by id and by two timers. Each is closed when it is due at the latest, which is what
// keeps anything from leaking.
//
// Nearly every timer is cancelled, so that is a single store. Ids are consecutive and lie in pages, and only
// pages are queued, each by a lower bound of its timers. Asking for the first timer raises the bounds that
// stand in the way. Timers fire in the order of their times, and then of their ids.
class OpenRequests {
 public:
  // Ids start at 1. The reference holds until Close.
  template <class Request>
  Request& Open(Time due) {
    // Value-initializing would zero the room that it keeps for lists.
    return static_cast<Request&>(Add(std::make_unique_for_overwrite<Request>(), due));
  }
  OpenRequest* Find(uint64_t id) const {
    const Page* page = PageAt(id / kPageSize);
    return page != nullptr ? page->requests[id % kPageSize].get() : nullptr;
  }
  std::unique_ptr<OpenRequest> Close(uint64_t id);
  // Starts to fetch these requests, or their first so many bytes. Those of a busy router have left
  // the cache by the time that a reply comes.
  void Prefetch(std::span<const uint64_t> ids, size_t request_bytes) const;
  size_t size() const { return size_; }
  // In the order of their ids.
  void ForEach(absl::FunctionRef<void(OpenRequest&)> visit) const;
  // The ids of those that have an open attempt on the link.
  std::vector<uint64_t> On(LinkId link) const;

  void SetDue(OpenRequest& request, Time due) { Set(kDue, request.id, request.due = due); }
  void SetResend(OpenRequest& request, Time at) { Set(kResend, request.id, request.resend_at = at); }
  Time NextDue() const { return First(kDue).at; }
  Time NextResend() const { return First(kResend).at; }
  OpenRequest* FirstDue(Time now) const { return NextDue() <= now ? Find(First(kDue).id) : nullptr; }
  OpenRequest* FirstResend(Time now) const { return NextResend() <= now ? Find(First(kResend).id) : nullptr; }

 private:
  enum Timer { kDue, kResend, kTimers };
  static constexpr size_t kPageSize = 32;

  struct Page : Pooled {
    Page();

    size_t open = 0;
    // None of the page's timers is earlier, and the page is queued at this time unless it is kNever.
    std::array<Time, kTimers> bounds;
    std::array<std::unique_ptr<OpenRequest>, kPageSize> requests;
    std::array<std::array<Time, kPageSize>, kTimers> times;
  };
  struct Alarm {
    Time at = kNever;
    uint64_t id = 0;
  };
  // A bound and a page's number. It is outdated once the page has another bound.
  using Entry = std::pair<Time, uint64_t>;
  struct Queue {
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> pages;
    // The first timer, while that is known.
    std::optional<Alarm> first;
  };

  Page* PageAt(uint64_t number) const {
    return number - first_page_ < page_count_ ? ring_[number & ring_mask_].get() : nullptr;
  }
  void AddPage();
  void DropPage(uint64_t number);
  OpenRequest& Add(std::unique_ptr<OpenRequest> request, Time due);
  void Set(Timer timer, uint64_t id, Time at) {
    Page* page = PageAt(id / kPageSize);
    if (page != nullptr && page->requests[id % kPageSize]) Set(timer, *page, id, at);
  }
  void Set(Timer timer, Page& page, uint64_t id, Time at) {
    page.times[timer][id % kPageSize] = at;
    std::optional<Alarm>& first = queues_[timer].first;
    if (first && (id == first->id || (at != kNever && at <= first->at))) first.reset();
    if (at != kNever && at < page.bounds[timer]) Requeue(timer, page, id / kPageSize, at);
  }
  void Requeue(Timer timer, Page& page, uint64_t number, Time bound) const;
  const Alarm& First(Timer timer) const {
    std::optional<Alarm>& first = queues_[timer].first;
    return first ? *first : first.emplace(Search(timer));
  }
  Alarm Search(Timer timer) const;

  // Pages by their numbers, modulo a power of two. One is null once all its ids have been opened and closed.
  std::vector<std::unique_ptr<Page>> ring_ = decltype(ring_)(1);
  uint64_t ring_mask_ = 0;
  uint64_t first_page_ = 0;
  uint64_t page_count_ = 0;
  mutable std::array<Queue, kTimers> queues_;
  uint64_t last_id_ = 0;
  size_t size_ = 0;
};

}  // namespace tariff
