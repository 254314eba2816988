#include "tariff/net/line_writer.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "tariff/net/errands.h"

namespace tariff {
namespace {

constexpr size_t kMaxWaitingBytes = 1 << 20;
constexpr Duration kLongestFlush = std::chrono::seconds(1);

// Leaves the file alone if another process has written to it since.
void TakeBack(int descriptor, off_t bytes) {
  const int error = errno;
  struct stat file {};
  const off_t end = lseek(descriptor, 0, SEEK_CUR);
  if (fstat(descriptor, &file) == 0 && file.st_size == end && ftruncate(descriptor, end - bytes) == 0) {
    lseek(descriptor, end - bytes, SEEK_SET);
  }
  errno = error;
}

}  // namespace

bool WriteLine(int descriptor, std::string_view line) {
  for (size_t done = 0; done < line.size();) {
    const ssize_t written = write(descriptor, &line[done], line.size() - done);
    if (written >= 0) {
      done += written;
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd room{descriptor, POLLOUT, 0};
      poll(&room, 1, -1);
    } else {
      if (done > 0) TakeBack(descriptor, static_cast<off_t>(done));
      return false;
    }
  }
  return true;
}

struct LineWriter::Queue {
  void Drain() {
    std::unique_lock lock(mutex);
    while (!lines.empty()) {
      const std::string line = std::move(lines.front());
      lock.unlock();
      if (!sink(line)) ++lost;
      lock.lock();
      lines.pop_front();
      bytes -= line.size();
      changed.notify_all();
    }
    draining = false;
  }

  Sink sink;
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> lines;
  size_t bytes = 0;
  bool draining = false;
  std::atomic<size_t> lost = 0;
};

LineWriter::LineWriter(Sink sink) : queue_(std::make_shared<Queue>()) { queue_->sink = std::move(sink); }

void LineWriter::Write(std::string line) {
  std::unique_lock lock(queue_->mutex);
  if (queue_->bytes >= kMaxWaitingBytes) {
    ++queue_->lost;
    return;
  }
  queue_->bytes += line.size();
  queue_->lines.push_back(std::move(line));
  if (std::exchange(queue_->draining, true)) return;
  lock.unlock();
  RunErrand([queue = queue_] { queue->Drain(); });
}

void LineWriter::Flush() {
  std::unique_lock lock(queue_->mutex);
  queue_->changed.wait_for(lock, kLongestFlush, [this] { return queue_->lines.empty(); });
}

size_t LineWriter::lost() const { return queue_->lost; }

}  // namespace tariff
