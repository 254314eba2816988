#include "tariff/store/guard/wal.h"

#include <endian.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include <sstream>
#include "absl/strings/str_cat.h"
#include "tariff/disk/descriptor.h"
#include "tariff/disk/files.h"
#include "tariff/store/checksum.h"
#include "tariff/wire/etcd.pb.h"

namespace tariff::store {
namespace {

namespace etcd = wire::etcd;
namespace fs = std::filesystem;
using Report = wire::GuardReport;

// A record follows a little-endian word. Its low 56 bits are the length, and the next 3 count the padding.
constexpr size_t kWord = 8;
constexpr int kLengthBits = 56;
constexpr uint64_t kHasPadding = 0x80;
// Far above the largest request that etcd is allowed.
constexpr uint64_t kMaxRecord = uint64_t{16} << 20;
// A crash loses whole sectors, and etcd writes into space that is filled with zeros.
constexpr size_t kSector = 512;
constexpr off_t kSegmentSize = 64'000'000;

struct Frame {
  size_t size = 0;  // with its word and padding; 0 if the word makes no sense
  std::optional<etcd::WalRecord> record;
};

Frame FrameAt(std::string_view bytes) {
  uint64_t word = 0;
  if (bytes.size() >= kWord) std::memcpy(&word, bytes.data(), kWord);
  word = le64toh(word);
  const uint64_t length = word & ((uint64_t{1} << kLengthBits) - 1);
  const uint64_t padding = -length % kWord;
  if (length == 0 || length > kMaxRecord || word >> kLengthBits != (padding == 0 ? 0 : kHasPadding | padding))
    return {};
  Frame frame{kWord + length + padding, std::nullopt};
  etcd::WalRecord record;
  if (frame.size <= bytes.size() && record.ParseFromArray(&bytes[kWord], static_cast<int>(length)) &&
      record.type() != etcd::WalRecord::NONE && etcd::WalRecord::Type_IsValid(record.type())) {
    frame.record = std::move(record);
  }
  return frame;
}

bool IsBlank(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string_view::npos; }

// Whether the unreadable frame at `at` looks like a write of which only a part reached the disk.
bool LooksTorn(std::string_view file, size_t at) {
  const size_t end = at + std::max(kWord, FrameAt(file.substr(at)).size);
  if (IsBlank(file.substr(at, kWord))) return true;
  for (size_t inside = at + kWord; inside < end; inside += kWord) {
    const std::string_view rest = file.substr(std::min(inside, file.size()));
    if (IsBlank(inside % kSector == 0 ? rest.substr(0, kSector) : rest)) return true;
    // Then it is the length that is wrong.
    if (FrameAt(rest).record) return false;
  }
  return end > file.size();
}

// Without the 64 MB that are only reserved, where the file system can tell.
absl::StatusOr<std::string> ReadSegment(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string bytes;
  for (off_t data = 0; file && (data = lseek(file.get(), std::ssize(bytes), SEEK_DATA)) >= 0;) {
    const off_t hole = lseek(file.get(), data, SEEK_HOLE);
    if (hole <= data) break;
    bytes.resize(hole);
    errno = EIO;
    if (pread(file.get(), &bytes[data], hole - data, data) != hole - data) break;
  }
  if (errno != ENXIO) return absl::ErrnoToStatus(errno, "cannot read " + path.string());
  return bytes;
}

etcd::LoggedRequest RequestIn(const etcd::WalEntry& entry) {
  etcd::LoggedRequest request;
  if (entry.type() != etcd::WalEntry::NORMAL || !request.ParseFromString(entry.data())) request.Clear();
  return request;
}

bool Writes(const etcd::LoggedRequest& request) {
  return std::ranges::any_of(request.txn().success(), &etcd::TxnRequest::Op::has_put);
}

// A retirement changes only an address.
bool ChangesSeats(const etcd::WalEntry& entry) {
  etcd::ConfChange change;
  return entry.type() != etcd::WalEntry::NORMAL &&
         !(change.ParseFromString(entry.data()) && change.type() == etcd::ConfChange::UPDATE);
}

struct Log {
  uint64_t member_id = 0;
  etcd::WalState state;
  LogEnd last_entry;
  std::vector<LogEnd> snapshots;
  // The running checksum. Absent where it cannot be known: at the start, and after damage.
  std::optional<uint32_t> crc;
  // Where the next record goes.
  fs::path file;
  size_t size = 0;
  // Whether an entry has been read since the last damage.
  bool end_known = true;
  std::function<void(const etcd::WalEntry&)> on_entry;

  // Takes records from `size` on, until one is unreadable.
  void Follow(std::string_view bytes) {
    for (Frame frame; (frame = FrameAt(bytes.substr(size))).record; size += frame.size) {
      if (crc && frame.record->crc() != Checksum(frame.record->data(), *crc)) return;
      if (!Apply(*frame.record)) return;
      crc = frame.record->crc();
    }
  }

  // Moves on to the next record that can be trusted, because its checksum continues the one before it.
  bool SkipDamage(std::string_view bytes) {
    for (size_t at = size; at < bytes.size(); at += kWord) {
      const Frame first = FrameAt(bytes.substr(at));
      const Frame next = first.record ? FrameAt(bytes.substr(at + first.size)) : Frame();
      if (!first.record || !next.record || next.record->data().empty() ||
          next.record->crc() != Checksum(next.record->data(), first.record->crc())) {
        continue;
      }
      crc = first.record->crc();
      size = at + first.size;
      return true;
    }
    return false;
  }

  // No checksum covers a record's type, so this is false if its contents do not fit that.
  bool Apply(const etcd::WalRecord& record) {
    const auto is = [&](etcd::WalRecord::Type type, auto& message) {
      return record.type() == type && message.ParseFromString(record.data());
    };
    if (etcd::WalEntry entry; is(etcd::WalRecord::ENTRY, entry)) {
      if (!etcd::WalEntry::Type_IsValid(entry.type()) || entry.term() == 0) return false;
      // Entries that are not in the log may have been writes.
      const bool follows = last_entry.index != 0 && entry.index() == last_entry.index + 1;
      last_entry = {entry.term(), entry.index(), Report::INTACT,
                    follows && !Writes(RequestIn(entry)) ? last_entry.last_write
                                                         : std::pair(entry.term(), entry.index())};
      end_known = true;
      if (on_entry) on_entry(entry);
    }
    if (etcd::WalSnapshot at; is(etcd::WalRecord::SNAPSHOT, at))
      snapshots.push_back({at.term(), at.index(), Report::INTACT, {at.term(), at.index()}});
    if (etcd::WalMetadata metadata; is(etcd::WalRecord::METADATA, metadata)) member_id = metadata.member_id();
    if (etcd::WalState next; is(etcd::WalRecord::STATE, next)) {
      if (next.term() < state.term()) return false;
      state = next;
    }
    return true;
  }

  // A snapshot from the leader stands for entries that were never written here, once it is marked committed.
  LogEnd End() const {
    LogEnd end = last_entry;
    for (const LogEnd& snapshot : snapshots) {
      if (snapshot.index > end.index && snapshot.index <= state.commit()) end = snapshot;
    }
    return end;
  }

  void Append(std::ostream& out, etcd::WalRecord::Type type, const google::protobuf::MessageLite& message) {
    etcd::WalRecord record;
    record.set_type(type);
    record.set_data(message.SerializeAsString());
    record.set_crc(crc.emplace(Checksum(record.data(), crc.value_or(0))));
    const std::string bytes = record.SerializeAsString();
    const uint64_t padding = -bytes.size() % kWord;
    const uint64_t word = htole64(bytes.size() | (padding == 0 ? 0 : (kHasPadding | padding) << kLengthBits));
    out.write(reinterpret_cast<const char*>(&word), sizeof word) << bytes << std::string(padding, '\0');
  }
};

std::set<fs::path> Segments(const fs::path& data) {
  std::error_code error;
  std::set<fs::path> files;
  for (const auto& entry : fs::directory_iterator(data / "member/wal", error)) {
    if (entry.path().extension() == ".wal") files.insert(entry.path());
  }
  return files;
}

// The last file may have just been begun; the one before it is full of entries.
std::set<fs::path> LastSegments(const fs::path& data) {
  std::set<fs::path> files = Segments(data);
  while (files.size() > 2) files.erase(files.begin());
  return files;
}

// As far as etcd would read it.
Log ReadReplayable(const fs::path& data, std::function<void(const etcd::WalEntry&)> on_entry = nullptr) {
  Log log;
  log.on_entry = std::move(on_entry);
  for (const fs::path& file : LastSegments(data)) {
    log.file = file;
    log.size = 0;
    log.Follow(ReadSegment(file).value_or(""));
  }
  return log;
}

}  // namespace

LogEnd ReadLogEnd(const fs::path& data) {
  const std::set<fs::path> files = LastSegments(data);
  Log log;
  bool damaged = false;
  std::optional<LogEnd> tear;
  for (const fs::path& file : files) {
    const std::string read = ReadSegment(file).value_or("");
    const std::string_view bytes = read;
    log.size = 0;
    for (log.Follow(bytes); log.size == 0 || !IsBlank(bytes.substr(log.size)); log.Follow(bytes)) {
      if (file == *files.rbegin() && log.size > 0 && LooksTorn(bytes, log.size)) {
        if (!tear) tear = log.End();
      } else {
        damaged = true;
      }
      log.end_known = false;
      if (log.SkipDamage(bytes)) continue;
      log.crc.reset();
      break;
    }
  }
  // A commit is noted after its entry, in a later write unless other members hold that entry too.
  if (tear && !damaged && log.state.commit() <= tear->index) return *tear;
  LogEnd end = log.End();
  if (tear || damaged) end.damage = Report::HOLE;
  if (!log.end_known || log.member_id == 0 || log.state.commit() > end.index) end.damage = Report::END_LOST;
  end.index = std::max(end.index, log.state.commit());
  return end;
}

std::vector<etcd::TxnRequest> WritesAfter(const fs::path& data, std::string_view value) {
  std::map<uint64_t, etcd::LoggedRequest> requests;
  ReadReplayable(data, [&](const etcd::WalEntry& entry) {
    // A later leader's entry replaces the rest of the log.
    requests.erase(requests.lower_bound(entry.index()), requests.end());
    etcd::LoggedRequest request = RequestIn(entry);
    if (Writes(request) || request.has_alarm()) requests[entry.index()] = std::move(request);
  });
  std::vector<etcd::TxnRequest> writes;
  // By member and kind. etcd logs writes during an alarm, and then refuses them.
  std::set<std::pair<uint64_t, int>> alarms;
  bool saw_alarm = false;
  for (auto& [index, request] : requests) {
    const etcd::AlarmRequest& alarm = request.alarm();
    if (alarm.action() == etcd::AlarmRequest::ACTIVATE) {
      saw_alarm = true;
      alarms.emplace(alarm.member_id(), alarm.kind());
    } else if (alarm.action() == etcd::AlarmRequest::DEACTIVATE) {
      // It is older than this part of the log.
      if (!std::exchange(saw_alarm, true)) writes.clear();
      alarms.erase({alarm.member_id(), alarm.kind()});
    } else if (request.has_txn() && alarms.empty()) {
      writes.push_back(std::move(*request.mutable_txn()));
    }
  }
  const auto stored = std::ranges::find_if(writes, [&](const etcd::TxnRequest& write) {
    return std::ranges::any_of(write.success(),
                               [&](const auto& op) { return op.has_put() && op.put().value() == value; });
  });
  if (stored != writes.end()) writes.erase(writes.begin(), std::next(stored));
  return writes;
}

bool KeepsMembershipAfter(const fs::path& data, uint64_t index) {
  uint64_t next = index + 1;
  bool kept = true;
  const Log log = ReadReplayable(data, [&](const etcd::WalEntry& entry) {
    if (entry.index() <= index) return;
    kept = kept && entry.index() <= next && !ChangesSeats(entry);
    next = entry.index() + 1;
  });
  return kept && log.End().index + 1 == next;
}

bool LogHasEntries(const fs::path& data) { return ReadReplayable(data).End().index > 0; }

absl::Status BeginLog(const fs::path& data, uint64_t cluster, uint64_t member) {
  const fs::path path = data / "member/wal/0000000000000000-0000000000000000.wal";
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  etcd::WalMetadata metadata;
  metadata.set_member_id(member);
  metadata.set_cluster_id(cluster);
  std::ostringstream records;
  Log log;
  log.Append(records, etcd::WalRecord::CRC, etcd::Empty());
  log.Append(records, etcd::WalRecord::METADATA, metadata);
  log.Append(records, etcd::WalRecord::SNAPSHOT, etcd::WalSnapshot());
  if (absl::Status written = WriteFile(path, records.str()); !written.ok()) return written;
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  const int failure = posix_fallocate(file.get(), 0, kSegmentSize);
  return failure == 0 ? absl::OkStatus() : absl::ErrnoToStatus(failure, "cannot write " + path.string());
}

absl::Status CopyAsCommitted(const fs::path& data, const fs::path& copy) {
  for (const fs::path& file : Segments(data)) {
    const absl::StatusOr<std::string> bytes = ReadSegment(file);
    absl::Status copied =
        bytes.ok() ? WriteFile(copy / "member/wal" / file.filename(), *bytes) : bytes.status();
    if (!copied.ok()) return copied;
  }
  Log log = ReadReplayable(copy);
  if (log.member_id == 0) return absl::DataLossError("no log can be read in " + data.string());

  // A learner alone could not elect itself. For a voter, etcd ignores this.
  etcd::ConfChange promotion;
  promotion.set_member_id(log.member_id);
  promotion.set_context(absl::StrCat(R"({"id":)", log.member_id, R"(,"isPromote":true})"));
  etcd::WalEntry entry;
  entry.set_type(etcd::WalEntry::CONF_CHANGE);
  entry.set_term(std::max(log.state.term(), log.End().term));
  entry.set_index(log.End().index + 1);
  entry.set_data(promotion.SerializeAsString());
  etcd::WalState state;
  state.set_term(entry.term());
  state.set_commit(entry.index());

  std::error_code error;
  fs::resize_file(log.file, log.size, error);
  std::ofstream out(log.file, std::ios::binary | std::ios::app);
  log.Append(out, etcd::WalRecord::ENTRY, entry);
  log.Append(out, etcd::WalRecord::STATE, state);
  if (error || !out.flush()) return absl::UnavailableError("cannot write " + log.file.string());
  return absl::OkStatus();
}

}  // namespace tariff::store
