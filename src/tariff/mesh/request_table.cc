#include "tariff/mesh/request_table.h"

#include <algorithm>

#include "tariff/mesh/prefetch.h"

namespace tariff {

OpenRequests::Page::Page() {
  bounds.fill(kNever);
  for (auto& of_timer : times) of_timer.fill(kNever);
}

[[gnu::noinline]] void OpenRequests::AddPage() {
  const uint64_t end = first_page_ + page_count_;
  if (page_count_ == ring_.size()) {
    decltype(ring_) larger(2 * ring_.size());
    for (uint64_t number = first_page_; number < end; ++number)
      larger[number % larger.size()] = std::move(ring_[number & ring_mask_]);
    ring_ = std::move(larger);
    ring_mask_ = ring_.size() - 1;
  }
  ring_[end & ring_mask_] = std::make_unique<Page>();
  ++page_count_;
}

[[gnu::noinline]] void OpenRequests::DropPage(uint64_t number) {
  ring_[number & ring_mask_].reset();
  for (; page_count_ > 0 && !ring_[first_page_ & ring_mask_]; ++first_page_) --page_count_;
}

OpenRequest& OpenRequests::Add(std::unique_ptr<OpenRequest> request, Time due) {
  const uint64_t id = request->id = ++last_id_;
  if (id / kPageSize == first_page_ + page_count_) AddPage();
  Page& page = *ring_[id / kPageSize & ring_mask_];
  OpenRequest& added = *(page.requests[id % kPageSize] = std::move(request));
  ++page.open;
  ++size_;
  Set(kDue, page, id, added.due = due);
  return added;
}

std::unique_ptr<OpenRequest> OpenRequests::Close(uint64_t id) {
  Page& page = *ring_[id / kPageSize & ring_mask_];
  Set(kDue, page, id, kNever);
  Set(kResend, page, id, kNever);
  std::unique_ptr<OpenRequest> closed = std::move(page.requests[id % kPageSize]);
  --size_;
  if (--page.open == 0 && id / kPageSize < (last_id_ + 1) / kPageSize) DropPage(id / kPageSize);
  return closed;
}

void OpenRequests::Prefetch(std::span<const uint64_t> ids, size_t request_bytes) const {
  for (const uint64_t id : ids) {
    const Page* page = PageAt(id / kPageSize);
    if (page == nullptr) continue;
    tariff::Prefetch(page->requests[id % kPageSize].get(), request_bytes);
    for (const auto& times : page->times) __builtin_prefetch(&times[id % kPageSize]);
  }
}

void OpenRequests::ForEach(absl::FunctionRef<void(OpenRequest&)> visit) const {
  for (uint64_t number = first_page_; number < first_page_ + page_count_; ++number) {
    const Page* page = PageAt(number);
    for (size_t place = 0; page != nullptr && place < kPageSize; ++place) {
      if (page->requests[place]) visit(*page->requests[place]);
    }
  }
}

std::vector<uint64_t> OpenRequests::On(LinkId link) const {
  std::vector<uint64_t> ids;
  ForEach([&](const OpenRequest& request) {
    const Attempt* attempt = request.On(link);
    if (attempt != nullptr && attempt->open()) ids.push_back(request.id);
  });
  return ids;
}

void OpenRequests::Requeue(Timer timer, Page& page, uint64_t number, Time bound) const {
  page.bounds[timer] = bound;
  if (bound != kNever) queues_[timer].pages.emplace(bound, number);
}

OpenRequests::Alarm OpenRequests::Search(Timer timer) const {
  for (auto& queue = queues_[timer].pages; !queue.empty();) {
    const auto [bound, number] = queue.top();
    Page* page = PageAt(number);
    if (page == nullptr || page->bounds[timer] != bound) {
      queue.pop();
      continue;
    }
    const auto& times = page->times[timer];
    Time least = kNever;
#pragma GCC unroll 8
    for (const Time time : times) least = std::min(least, time);
    if (least == bound)
      return {bound, number * kPageSize + (std::ranges::find(times, least) - times.begin())};
    queue.pop();
    Requeue(timer, *page, number, least);
  }
  return {};
}

}  // namespace tariff
