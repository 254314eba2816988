#include "tariff/models/onnx/data_names.h"

#include <openssl/evp.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <mutex>
#include <set>

#include "absl/functional/function_ref.h"
#include "absl/hash/hash.h"
#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"

namespace tariff::models {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChunkBytes = 1 << 20;
// One export or copy writes all of a version's files within the first, and the time that its data takes.
constexpr std::chrono::seconds kLongestPause(60);
constexpr uintmax_t kSlowestBytesASecond = 10'000'000;
constexpr const char* kRename = "Give each version's data a new name, or a folder of its own";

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

absl::Status ReadChunks(const fs::path& path, absl::FunctionRef<void(std::string_view)> take) {
  std::ifstream file(path, std::ios::binary);
  std::string chunk(kChunkBytes, '\0');
  while (file.read(chunk.data(), kChunkBytes).gcount() > 0)
    take(std::string_view(chunk.data(), file.gcount()));
  return file.eof() ? absl::OkStatus() : absl::FailedPreconditionError("cannot read " + path.string());
}

std::chrono::nanoseconds WrittenAt(const fs::path& path) {
  struct stat file {};
  stat(path.c_str(), &file);
  return std::chrono::seconds(file.st_mtim.tv_sec) + std::chrono::nanoseconds(file.st_mtim.tv_nsec);
}

}  // namespace

absl::Status CheckDigest(const fs::path& location, const fs::path& copy, const std::string& checksum) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> sha(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestInit(sha.get(), EVP_sha1()) != 1)
    return absl::FailedPreconditionError("OpenSSL has no SHA-1");
  absl::Status read = ReadChunks(
      copy, [&](std::string_view chunk) { EVP_DigestUpdate(sha.get(), chunk.data(), chunk.size()); });
  if (!read.ok()) return read;
  std::string digest(EVP_MD_get_size(EVP_sha1()), '\0');
  EVP_DigestFinal(sha.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  if (absl::EqualsIgnoreCase(absl::BytesToHexString(digest), checksum)) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("its external data ", location.string(),
                                             " does not have the checksum that its graph states"));
}

absl::Status CheckWrittenTogether(const fs::path& file, const DataFiles& data) {
  uintmax_t bytes = 0;
  for (const auto& [location, checksum] : data) {
    std::error_code missing;
    bytes += fs::file_size(file.parent_path() / location, missing);
    if (missing) {
      return absl::FailedPreconditionError(
          absl::StrCat("cannot read its external data ", location.string(), ": ", missing.message()));
    }
  }
  for (const auto& [location, checksum] : data) {
    const auto apart = std::chrono::floor<std::chrono::seconds>(
        std::chrono::abs(WrittenAt(file) - WrittenAt(file.parent_path() / location)));
    if (!checksum.empty() || apart <= kLongestPause + std::chrono::seconds(bytes / kSlowestBytesASecond))
      continue;
    return absl::UnavailableError(absl::StrCat(
        "its graph and its external data ", location.string(), " were written ", apart.count(),
        " s apart, so they may be of two versions. If they belong together, `touch` both. ", kRename));
  }
  return absl::OkStatus();
}

DataNames::DataNames(const fs::path& file, const std::string& graph)
    : file_(file), graph_hash_(absl::HashOf(graph)) {
  std::error_code unknown;
  const fs::path folder = fs::canonical(file, unknown).parent_path();
  struct stat found {};
  stat(folder.c_str(), &found);
  folder_ = absl::StrCat(found.st_ino, " ", folder.string());
}

absl::Status DataNames::Add(const fs::path& location, const fs::path& copy) {
  size_t hash = 0;
  absl::Status read = ReadChunks(copy, [&](std::string_view chunk) { hash = absl::HashOf(hash, chunk); });
  if (!read.ok()) return read;
  const std::string data_key = absl::StrCat(folder_, "/", location.string());
  const std::string graph_key = absl::StrCat(data_key, " of ", file_.filename().string());
  hashes_[data_key] = hash;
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
