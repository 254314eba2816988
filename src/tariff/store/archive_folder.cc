#include "tariff/store/archive_folder.h"

#include <sys/stat.h>

#include <utility>

#include "absl/strings/str_replace.h"
#include "tariff/disk/files.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;

// The coordinator's votes, and perhaps a member of the store, need the same disk.
constexpr uintmax_t kLeastFree = 256 << 20;
constexpr const char* kSettledFile = "settled";

bool IsHistory(const std::string& key) { return NumberIn(key, kHistoryPrefix).has_value(); }

// The history, or one product's models.
std::string_view SeriesOf(std::string_view key) { return key.substr(0, key.rfind('/')); }

}  // namespace

ArchiveFolder::ArchiveFolder(fs::path folder) : folder_(std::move(folder)) {
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); !error && file != end(file); file.increment(error)) {
    const std::string key = absl::StrReplaceAll(file->path().filename().string(), {{" ", "/"}});
    std::error_code gone;
    if (const uintmax_t size = file->file_size(gone); !gone && (IsHistory(key) || ModelAt(key)))
      sizes_[key] = size;
  }
  settled_ = NumberIn(ReadFile(folder_ / kSettledFile).value_or(""), "").value_or(0);
}

fs::path ArchiveFolder::FileOf(const std::string& key) const {
  return folder_ / absl::StrReplaceAll(key, {{"/", " "}});
}

std::optional<std::string> ArchiveFolder::Get(const std::string& key) {
  std::string value = ReadFile(FileOf(key)).value_or("");
  const std::optional<ModelName> model = ModelAt(key);
  if (model ? IsModel(value, *model) : IsVersion(value, key.substr(SeriesOf(key).size() + 1))) return value;
  Erase(key);
  return std::nullopt;
}

void ArchiveFolder::ForgetDamaged() {
  for (const auto& [key, size] : std::map(sizes_)) Get(key);
}

bool ArchiveFolder::MakeRoom(const std::string& key, size_t bytes) {
  for (const auto& [other, size] : sizes_)
    bytes += other != key && IsHistory(other) == IsHistory(key) ? size : 0;
  while (bytes > kMostBytes) {
    const auto oldest = sizes_.lower_bound(std::string(SeriesOf(key)) + "/");
    if (oldest == sizes_.end() || oldest->first >= key) return false;
    bytes -= oldest->second;
    Erase(std::string(oldest->first));
  }
  return true;
}

bool ArchiveFolder::Put(const std::string& key, const std::string& value) {
  std::error_code error;
  if (fs::space(folder_.parent_path(), error).available < kLeastFree || !MakeRoom(key, value.size()))
    return false;
  mkdir(folder_.c_str(), S_IRWXU);
  sizes_[key] = value.size();
  if (WriteDurably(FileOf(key), value).ok()) return true;
  Erase(key);
  return false;
}

void ArchiveFolder::Erase(const std::string& key) {
  std::error_code ignored;
  fs::remove(FileOf(key), ignored);
  sizes_.erase(key);
}

void ArchiveFolder::Settle(uint64_t version) {
  settled_ = version;
  WriteDurably(folder_ / kSettledFile, Digits(version)).IgnoreError();
}

}  // namespace tariff::store
