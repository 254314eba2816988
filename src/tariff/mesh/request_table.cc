#include "tariff/mesh/request_table.h"

#include <algorithm>

#include "tariff/mesh/prefetch.h"

namespace tariff {

OpenRequests::Page::Page() {
  bounds.fill(kNever);
  for (auto& of_timer : times) of_timer.fill(kNever);
}

OpenRequest& OpenRequests::Add(std::unique_ptr<OpenRequest> request, Time due) {
  const uint64_t id = request->id = ++last_id_;
  if (id / kPageSize == first_page_ + pages_.size()) pages_.push_back(std::make_unique<Page>());
  Page& page = *pages_.back();
  OpenRequest& added = *(page.requests[id % kPageSize] = std::move(request));
  ++page.open;
  ++size_;
  SetDue(added, due);
  return added;
}

std::unique_ptr<OpenRequest> OpenRequests::Close(uint64_t id) {
  for (const Timer timer : {kDue, kResend}) Set(timer, id, kNever);
  std::unique_ptr<Page>& page = pages_[id / kPageSize - first_page_];
  std::unique_ptr<OpenRequest> closed = std::move(page->requests[id % kPageSize]);
  --size_;
  if (--page->open == 0 && id / kPageSize < (last_id_ + 1) / kPageSize) {
    page.reset();
    for (; !pages_.empty() && !pages_.front(); ++first_page_) pages_.pop_front();
  }
  return closed;
}

void OpenRequests::Prefetch(std::span<const uint64_t> ids, size_t request_bytes) const {
  for (const uint64_t id : ids) {
    const OpenRequest* request = Find(id);
    if (request == nullptr) continue;
    tariff::Prefetch(request, request_bytes);
    for (const auto& times : PageAt(id / kPageSize)->times) __builtin_prefetch(&times[id % kPageSize]);
  }
}

void OpenRequests::ForEach(absl::FunctionRef<void(OpenRequest&)> visit) const {
  for (const auto& page : pages_) {
    for (size_t place = 0; page && place < kPageSize; ++place) {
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

void OpenRequests::Set(Timer timer, uint64_t id, Time at) {
  Page* page = PageAt(id / kPageSize);
  if (page == nullptr || !page->requests[id % kPageSize]) return;
  page->times[timer][id % kPageSize] = at;
  Queue& queue = queues_[timer];
  if (queue.first && (id == queue.first->id || (at <= queue.first->at && at != kNever))) queue.first.reset();
  if (at < page->bounds[timer]) queue.pages.emplace(page->bounds[timer] = at, id / kPageSize);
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
    const auto* const least = std::ranges::min_element(times);
    if (*least == bound) return {bound, number * kPageSize + (least - times.begin())};
    queue.pop();
    page->bounds[timer] = *least;
    if (*least != kNever) queue.emplace(*least, number);
  }
  return {};
}

}  // namespace tariff
