#pragma once

#include <filesystem>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/wire/etcd.pb.h"
#include "tariff/wire/guard.pb.h"

// etcd's write-ahead log, in its data folder.
namespace tariff::store {

using Damage = wire::GuardReport::Damage;

struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  Damage damage = wire::GuardReport::INTACT;
  // The term and index of an entry after which no version or model is written.
  std::pair<uint64_t, uint64_t> last_write = {};
};

// The last entry that the log is known to have held, committed or not. A write that a crash cut short is no
// damage, and is left out as etcd would leave it out. etcd must not be running.
LogEnd ReadLogEnd(const std::filesystem::path& data);

// The writes, committed or not, that an intact log holds after the one that stored `value`, or all if it has
// no such one. Those that etcd refused because of an alarm are left out.
std::vector<wire::etcd::TxnRequest> WritesAfter(const std::filesystem::path& data, std::string_view value);

// Whether an intact log has every entry after `index`, and none of those adds, promotes or removes a seat.
bool KeepsMembershipAfter(const std::filesystem::path& data, uint64_t index);

// Whether a running etcd has logged any entry, or a snapshot in their place.
bool LogHasEntries(const std::filesystem::path& data);

// Makes the empty log of a learner. With it, etcd waits for the leader. Without, it would first ask its peers
// for the membership and look up all their names, which takes up to 30 s if one is gone.
absl::Status BeginLog(const std::filesystem::path& data, uint64_t cluster, uint64_t member);

// Copies the log into another data folder, with every entry marked as committed and the member as a voter.
// `etcd --force-new-cluster` drops what this member does not know to be committed, and that can include a
// write which the leader has acknowledged.
absl::Status CopyAsCommitted(const std::filesystem::path& data, const std::filesystem::path& copy);

}  // namespace tariff::store
