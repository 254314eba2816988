#include "tariff/models/onnx/data_names.h"

#include <sys/stat.h>

#include <fstream>
#include <mutex>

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

}  // namespace

DataNames::DataNames(const fs::path& file, const std::string& graph)
    : file_name_(file.filename()), graph_hash_(absl::HashOf(graph)) {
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
  const std::string graph_key = absl::StrCat(data_key, " of ", file_name_);
  hashes_[data_key] = *hash;
  hashes_[graph_key] = graph_hash_;
  Loaded& loaded = TheLoaded();
  const std::lock_guard lock(loaded.mutex);
  for (const std::string& key : {data_key, graph_key}) {
    const auto before = loaded.hashes.find(key);
    if (before == loaded.hashes.end() || before->second == hashes_[key]) continue;
    return absl::FailedPreconditionError(absl::StrCat("its external data ", location.string(),
                                                      " was loaded with ",
                                                      key == data_key ? "other contents" : "another graph",
                                                      ", so the files may be of two versions. Give each "
                                                      "version's data a new name, or a folder of its own"));
  }
  return absl::OkStatus();
}

void DataNames::Remember() const {
  Loaded& loaded = TheLoaded();
  const std::lock_guard lock(loaded.mutex);
  loaded.hashes.insert(hashes_.begin(), hashes_.end());
}

}  // namespace tariff::models
