#include "tariff/node/host/ledger_reader.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_format.h"

namespace tariff {
namespace {

namespace format = ledger_format;
using format::Frame;
using format::Kind;
using Bytes = std::span<const std::byte>;

// With the time of any kind of first record.
constexpr size_t kOpeningBytes = sizeof(format::Header) + sizeof(Frame) + sizeof(format::VersionBody);

std::string Opening(const format::Segment& segment, size_t size) {
  return {reinterpret_cast<const char*>(segment.get()), std::min(size, kOpeningBytes)};
}

Time At(int64_t us) { return Time(Duration(us)); }

// Moves the front of `bytes` into `part`, if there is enough.
template <class Part>
bool Take(Bytes& bytes, Part& part) {
  if (bytes.size() < sizeof part) return false;
  std::memcpy(&part, bytes.data(), sizeof part);
  bytes = bytes.subspan(sizeof part);
  return true;
}

bool ReplayCut(Bytes bytes, Ledger& ledger) {
  format::CutBody cut{};
  if (!Take(bytes, cut)) return false;
  std::vector<Ledger::Step> steps;
  for (format::StepBody step{}; steps.size() < cut.steps;) {
    if (!Take(bytes, step) || static_cast<uint32_t>(step.job) >= cut.rooms) return false;
    steps.push_back({step.job, {step.worth}, {step.cost_ms}, static_cast<Ledger::Step::Fate>(step.fate)});
  }
  std::vector<Compute> rooms;
  for (float room = 0; rooms.size() < cut.rooms; rooms.push_back({room})) {
    if (!Take(bytes, room)) return false;
  }
  ledger.OnCut(At(cut.at_us), rooms, steps);
  return true;
}

bool Replay(Kind kind, Bytes bytes, Ledger& ledger) {
  if (format::GrantBody body{}; kind == Kind::kGrant && Take(bytes, body)) {
    ledger.OnGrant({body.request_id, At(body.start_us), Duration(body.duration_us), body.optional != 0});
    return true;
  }
  if (format::VersionBody body{}; kind == Kind::kVersion && Take(bytes, body)) {
    ledger.OnVersion(At(body.at_us), Version{body.version}, body.allowance);
    return true;
  }
  if (format::RefusalBody body{}; kind == Kind::kRefusal && Take(bytes, body)) {
    ledger.OnRefusal(At(body.at_us), {body.request_id,
                                      static_cast<v1::Refusal::Reason>(body.reason),
                                      Duration(body.time_left_us),
                                      {body.needed_ms},
                                      {body.available_ms}});
    return true;
  }
  return kind == Kind::kCut && ReplayCut(bytes, ledger);
}

}  // namespace

absl::Status LedgerReader::ReadNew(Ledger& ledger, const std::function<void()>& on_start) {
  // Listed before any is read: a segment that has a successor by now gets no more records.
  // A segment leaves memory only after its copy is whole, so memory is looked at first.
  const auto recent = format::ListSegments(format::RecentPath(folder_));
  auto numbers = format::ListSegments(folder_);
  if (!numbers.ok()) return absl::IsNotFound(numbers.status()) ? absl::OkStatus() : numbers.status();
  if (recent.ok()) numbers->insert(numbers->end(), recent->begin(), recent->end());
  std::ranges::sort(*numbers);
  numbers->erase(std::unique(numbers->begin(), numbers->end()), numbers->end());
  if (absl::Status same = CheckUnreplaced(*numbers); !same.ok()) return same;
  for (const uint64_t number : *numbers) {
    if (number < number_) continue;
    if (number > number_) {
      const uint64_t missing = std::exchange(number_, number);
      offset_ = 0;
      return absl::DataLossError(format::SegmentPath(folder_, missing).string() +
                                 " was deleted before it was read");
    }
    absl::Status status = ReadSegment(ledger, on_start);
    if (status.ok() ? number != numbers->back() : absl::IsDataLoss(status)) {
      openings_.try_emplace(number_++);
      offset_ = 0;
    }
    if (!status.ok()) return status;
  }
  return absl::OkStatus();
}

absl::StatusOr<format::Segment> LedgerReader::Open(uint64_t number) const {
  absl::StatusOr<format::Segment> recent =
      format::OpenSegment(format::SegmentPath(format::RecentPath(folder_), number));
  // Other users see only what has been saved.
  if (!absl::IsNotFound(recent.status()) && !absl::IsPermissionDenied(recent.status())) return recent;
  return format::OpenSegment(format::SegmentPath(folder_, number));
}

absl::Status LedgerReader::CheckUnreplaced(const std::vector<uint64_t>& numbers) {
  if (numbers.empty()) return absl::OkStatus();
  openings_.erase(openings_.begin(), openings_.lower_bound(numbers.front()));
  std::optional<uint64_t> replaced;
  for (auto read = openings_.end(); read != openings_.begin();) {
    const auto& [number, opening] = *--read;
    if (number > numbers.back()) replaced = number;
    if (!std::ranges::binary_search(numbers, number)) continue;
    const absl::StatusOr<format::Segment> segment = Open(number);
    if (absl::IsDataLoss(segment.status())) continue;
    if (!segment.ok()) return segment.status();
    if (opening.empty() || Opening(*segment, opening.size()) != opening) {
      replaced = number;
    } else if (opening.size() == kOpeningBytes) {
      break;
    }
  }
  if (!replaced) return absl::OkStatus();
  number_ = openings_.begin()->first == *replaced ? numbers.front() : *replaced;
  offset_ = 0;
  openings_.erase(openings_.lower_bound(number_), openings_.end());
  return absl::DataLossError(format::SegmentPath(folder_, *replaced).string() +
                             " is no longer the one that was read");
}

absl::Status LedgerReader::ReadSegment(Ledger& ledger, const std::function<void()>& on_start) {
  const std::filesystem::path path = format::SegmentPath(folder_, number_);
  const absl::StatusOr<format::Segment> segment = Open(number_);
  if (!segment.ok()) return segment.status();
  const Bytes whole(segment->get(), format::kSegmentBytes);
  if (offset_ == 0) {
    format::Header header;
    std::memcpy(&header, whole.data(), sizeof header);
    if (header.starts_process != 0 && on_start) on_start();
    offset_ = sizeof header;
  }
  const absl::Cleanup remember = [&] { openings_[number_] = Opening(*segment, offset_); };
  while (offset_ < whole.size()) {
    const Frame frame = format::LoadFrame(*segment, offset_);
    if (frame.kind == Kind::kNothing) break;
    const Bytes rest = whole.subspan(offset_ + sizeof frame);
    if (frame.body_bytes > rest.size() || frame.body_bytes % sizeof frame != 0 ||
        !Replay(frame.kind, rest.first(frame.body_bytes), ledger)) {
      return absl::DataLossError(absl::StrFormat("%s is damaged at byte %d", path.string(), offset_));
    }
    offset_ += sizeof frame + frame.body_bytes;
  }
  return absl::OkStatus();
}

}  // namespace tariff
