#include "tariff/models/onnx/data_names.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <mutex>
#include <set>

#include "absl/hash/hash.h"
#include "absl/strings/str_cat.h"

namespace tariff::models {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChunkBytes = 1 << 20;

// It outlives any one source, which an edit of the manifest replaces.
struct Loaded {
  std::mutex mutex;
  std::map<std::string, size_t> hashes;
  std::map<std::string, DataNames::Written> written;
  std::set<std::string> in_doubt;
};

Loaded& TheLoaded() {
  static Loaded loaded;
  return loaded;
}

absl::StatusOr<size_t> HashOfFile(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string chunk(kChunkBytes, '\0');
  size_t hash = 0;
  while (file.read(chunk.data(), kChunkBytes).gcount() > 0)
    hash = absl::HashOf(hash, std::string_view(chunk.data(), file.gcount()));
  if (!file.eof()) return absl::FailedPreconditionError("cannot read " + path.string());
  return hash;
}

std::chrono::nanoseconds WrittenAt(const fs::path& path) {
  struct stat file {};
  stat(path.c_str(), &file);
  return std::chrono::seconds(file.st_mtim.tv_sec) + std::chrono::nanoseconds(file.st_mtim.tv_nsec);
}

}  // namespace

DataNames::DataNames(const fs::path& file, const std::string& graph)
    : file_(file), graph_hash_(absl::HashOf(graph)) {
  std::error_code unknown;
  const fs::path folder = fs::canonical(file, unknown).parent_path();
  struct stat found {};
  stat(folder.c_str(), &found);
  folder_ = absl::StrCat(found.st_ino, " ", folder.string());
}

absl::Status DataNames::Add(const fs::path& location, const fs::path& copy) {
  const absl::StatusOr<size_t> hash = HashOfFile(copy);
  if (!hash.ok()) return hash.status();
  const std::string data_key = absl::StrCat(folder_, "/", location.string());
  const std::string graph_key = absl::StrCat(data_key, " of ", file_.filename().string());
  hashes_[data_key] = *hash;
  hashes_[graph_key] = graph_hash_;
  const Written now = written_[graph_key] = {WrittenAt(file_), WrittenAt(file_.parent_path() / location)};
  Loaded& loaded = TheLoaded();
  const std::lock_guard lock(loaded.mutex);
  const auto differs = [&](const std::string& key) {
    const auto before = loaded.hashes.find(key);
    return before != loaded.hashes.end() && before->second != hashes_[key];
  };
  if (const auto before = loaded.written.find(graph_key); before != loaded.written.end()) {
    const auto [graph, data] = before->second;
    const auto apart = std::chrono::abs(graph - data);
    if ((differs(data_key) && std::chrono::abs(graph - now.data) <= apart) ||
        (differs(graph_key) && std::chrono::abs(now.graph - data) <= apart)) {
      loaded.in_doubt.insert(graph_key);
    }
  }
  const std::string subject = "its external data " + location.string();
  constexpr const char* kRename = "Give each version's data a new name, or a folder of its own";
  if (loaded.in_doubt.contains(graph_key)) {
    return absl::FailedPreconditionError(
        absl::StrCat(subject, " may have been loaded in the middle of a copy, with another version's graph. ",
                     "Restart the host once the copy has ended. ", kRename));
  }
  if (!differs(data_key) && !differs(graph_key)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(subject, " was loaded with ",
                                                    differs(data_key) ? "other contents" : "another graph",
                                                    ", so the files may be of two versions. ", kRename));
}

void DataNames::Remember() const {
  Loaded& loaded = TheLoaded();
  const std::lock_guard lock(loaded.mutex);
  loaded.hashes.insert(hashes_.begin(), hashes_.end());
  loaded.written.insert(written_.begin(), written_.end());
}

bool DataNames::InDoubt() const {
  Loaded& loaded = TheLoaded();
  const std::lock_guard lock(loaded.mutex);
  return std::ranges::any_of(written_,
                             [&](const auto& name) { return loaded.in_doubt.contains(name.first); });
}

}  // namespace tariff::models
