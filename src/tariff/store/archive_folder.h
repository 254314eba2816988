#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "absl/status/status.h"

namespace tariff::store {

// Copies of the store's history entries and models, one file for each key.
class ArchiveFolder {
 public:
  // The history may take this much, and so may the models.
  static constexpr size_t kMostBytes = 64 << 20;

  explicit ArchiveFolder(std::filesystem::path folder);

  // The size of each key's value.
  const std::map<std::string, size_t>& keys() const { return sizes_; }
  // Nothing if it is damaged. It is then forgotten.
  std::optional<std::string> Get(const std::string& key);
  // Reads every file, so that a damaged one does not pass for a copy.
  void ForgetDamaged();
  // It makes room by dropping older keys of the same kind, and fails if there is none even so.
  bool Put(const std::string& key, const std::string& value);
  void Erase(const std::string& key);

  // The last break in the history below which the store has been given all that is here, or 0.
  uint64_t settled() const { return settled_; }
  void Settle(uint64_t version);

 private:
  std::filesystem::path FileOf(const std::string& key) const;
  bool MakeRoom(const std::string& key, size_t bytes);

  std::filesystem::path folder_;
  std::map<std::string, size_t> sizes_;
  uint64_t settled_ = 0;
};

}  // namespace tariff::store
