#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "tariff/store/guard/bolt.h"
#include "tariff/wire/guard.pb.h"

// The check of a whole database. It is passed before a database founds a generation, gets a vote or is called
// a backup, and before another is deleted in its favour.
namespace tariff::store {

using Holdings = wire::Holdings;

// What can be read, and whether anything is damaged or missing.
Holdings TakeStock(const Keyspace& keys);
// A file that cannot be read is damaged. Nothing if a running etcd wrote to it and so spoiled the reading.
std::optional<Holdings> TakeStockOfFile(const std::filesystem::path& file);

// Whether `later` has all that `earlier` has, or has let it go with age.
bool Covers(const Holdings& later, const Holdings& earlier);
// Whether other databases of the same log show that `own` has lost or changed something.
bool Refute(const std::vector<Holdings>& witnesses, const Holdings& own);

// Only the entries that can be read, with the newest such version as the store's newest.
std::map<std::string, std::string> Salvage(const Keyspace& keys);
// The newest version to delete from the history, so that all which is kept takes at most `bytes`.
std::optional<uint64_t> Overflow(const Keyspace& keys, int64_t bytes);

}  // namespace tariff::store
