#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace tariff {

// The reports that one gateway has been sent, and has yet to read. Requests share its stream and wait behind
// them, so a backlog of reports is sent a little at a time.
class ReportWindow {
 public:
  // `number` counts the stream's requests, from 1.
  void OnSent(uint64_t number, size_t bytes) {
    unread_.push_back({number, bytes});
    bytes_ += bytes;
  }
  void OnRead(uint64_t read) {
    for (; bytes_ > 0 && unread_.front().number <= read; unread_.pop_front()) bytes_ -= unread_.front().bytes;
  }
  bool full() const { return bytes_ >= kBytes; }

 private:
  // A gateway parses this much in a few milliseconds.
  static constexpr size_t kBytes = 256 << 10;

  struct Report {
    uint64_t number = 0;
    size_t bytes = 0;
  };

  std::deque<Report> unread_;
  size_t bytes_ = 0;
};

}  // namespace tariff
