#pragma once

#include <optional>
#include <string>

#include "tariff/store/guard/disk.h"
#include "tariff/store/guard/options.h"
#include "tariff/store/rpc.h"

// A seed is the database that every member of a new generation starts from.
namespace tariff::store {

// With neither a copy nor a backup, the seed is empty.
struct SeedSource {
  std::optional<Copy> copy;
  std::string backup;
  // Set if versions may have been lost. The newest is then written again, above this and above any lost one.
  // What is damaged is then left out. Otherwise it is an error.
  std::optional<Version> above;
  // Of the other members' databases, which were made by the same log.
  std::vector<Holdings> witnesses = {};
  // The seed fails with OutOfRange unless it has this version.
  std::optional<wire::LineageTip> keeps = {};
};

// Runs a private etcd in the scratch folder. The source stays as it was.
absl::StatusOr<std::string> MakeSeed(const GuardOptions& options, Rpc& rpc, const SeedSource& source,
                                     int lock);

// Makes a labelled copy from which this member can vote.
absl::StatusOr<Copy> PlantSeed(const GuardOptions& options, const wire::Founding& founding,
                               const std::string& seed, int lock);

// The database of the etcd at `url`, with its checksum.
absl::StatusOr<std::string> FetchDatabase(Rpc& rpc, const std::string& url);

}  // namespace tariff::store
