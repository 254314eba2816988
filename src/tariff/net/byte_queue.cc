#include "tariff/net/byte_queue.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>
#include <utility>

namespace tariff {
namespace {

// A new piece has room for as much as already waits, or as waited last time, up to this. So little is unused.
constexpr size_t kPieceBytes = 8 << 10;

// A string may have megabytes to spare, in pages that an earlier use has touched and that nobody counts.
void ReleaseSpareRoom(const std::string& bytes) {
  const auto page = static_cast<size_t>(getpagesize());
  void* spare = const_cast<char*>(bytes.data()) + bytes.size() + 1;
  size_t room = bytes.capacity() - bytes.size();
  if (std::align(page, page, spare, room) != nullptr) madvise(spare, room / page * page, MADV_DONTNEED);
}

}  // namespace

void ByteQueue::Append(std::string_view bytes) { bytes.copy(Extend(bytes.size()).data(), bytes.size()); }

void ByteQueue::Adopt(std::shared_ptr<const std::string> bytes) {
  if (bytes->empty()) return;
  ReleaseSpareRoom(*bytes);
  Piece& piece = AddPiece(0);
  size_ += piece.end = piece.capacity = bytes->size();
  piece.adopted = std::move(bytes);
}

ByteQueue::Piece& ByteQueue::AddPiece(size_t capacity) {
  auto* piece = new (operator new(sizeof(Piece) + capacity)) Piece{.capacity = capacity};
  last_ = (last_ != nullptr ? last_->next : first_) = piece;
  return *piece;
}

void ByteQueue::MakeRoom(size_t bytes) {
  AddPiece(bytes > kPieceBytes / 4
               ? bytes
               : std::clamp(std::max(size_, std::exchange(last_burst_, 0)), bytes, kPieceBytes));
}

size_t ByteQueue::Peek(std::span<iovec> pieces) const {
  size_t used = 0;
  for (Piece* piece = first_; piece != nullptr && used < pieces.size(); piece = piece->next)
    pieces[used++] = {piece->bytes() + piece->begin, piece->end - piece->begin};
  return used;
}

void ByteQueue::Drop(size_t bytes) {
  size_ -= bytes;
  while (first_ != nullptr && bytes >= first_->end - first_->begin) {
    bytes -= first_->end - first_->begin;
    Piece* gone = std::exchange(first_, first_->next);
    std::destroy_at(gone);
    operator delete(gone);
  }
  if (first_ != nullptr) first_->begin += bytes;
  if (first_ == nullptr) last_ = nullptr;
}

size_t ByteQueue::Take(std::span<char> into) {
  last_burst_ = std::max(last_burst_, size_);
  size_t taken = 0;
  while (taken < into.size() && !empty()) {
    const size_t copied = std::min(into.size() - taken, first_->end - first_->begin);
    std::copy_n(first_->bytes() + first_->begin, copied, &into[taken]);
    Drop(copied);
    taken += copied;
  }
  return taken;
}

void ByteQueue::Swap(ByteQueue& other) {
  std::swap(first_, other.first_);
  std::swap(last_, other.last_);
  std::swap(size_, other.size_);
  std::swap(last_burst_, other.last_burst_);
}

}  // namespace tariff
